package metadata

import (
	"fmt"

	"github.com/churnlog/churnlog/internal/base/codec"
	"github.com/churnlog/churnlog/internal/base/errcode"
)

// Command is a batch of operations, applied in order. Each operation is atomic and
// independent: a refused one changes nothing and does not stop the others. Only the
// first error is reported, so a request that needs an answer is a command of its own.
//
// A command is safe to delay or duplicate. An operation whose effect already holds
// succeeds without a change, and one that would overwrite a change made after
// BaseVersion is refused with ErrStale.
type Command struct {
	// BaseVersion is the version of the view from which Operations were planned.
	BaseVersion uint64      `cbor:"2,keyasint"`
	Operations  []Operation `cbor:"3,keyasint"`
}

type commandDocument struct {
	FormatVersion uint32 `cbor:"1,keyasint"`
	Command
}

// NewCommand returns a command of operations that were planned from v.
func (v *View) NewCommand(operations ...Operation) Command {
	return Command{BaseVersion: v.Version, Operations: operations}
}

// Encode returns the form of c that Machine.Apply accepts.
func (c Command) Encode() []byte { return codec.Marshal(commandDocument{FormatVersion, c}) }

// Operation is a union: exactly one field is set.
type Operation struct {
	Join               *Join               `cbor:"1,keyasint,omitempty"`
	SetNodeState       *SetNodeState       `cbor:"2,keyasint,omitempty"`
	SetAddresses       *SetAddresses       `cbor:"3,keyasint,omitempty"`
	RetireNode         *RetireNode         `cbor:"4,keyasint,omitempty"`
	CreateTopic        *CreateTopic        `cbor:"5,keyasint,omitempty"`
	AlterTopic         *AlterTopic         `cbor:"6,keyasint,omitempty"`
	DeleteTopic        *DeleteTopic        `cbor:"7,keyasint,omitempty"`
	ReplaceGroup       *ReplaceGroup       `cbor:"8,keyasint,omitempty"`
	OpenMove           *OpenMove           `cbor:"9,keyasint,omitempty"`
	AbortMove          *AbortMove          `cbor:"10,keyasint,omitempty"`
	ReportGroup        *ReportGroup        `cbor:"11,keyasint,omitempty"`
	SetPreferredLeader *SetPreferredLeader `cbor:"12,keyasint,omitempty"`
	CreateUser         *CreateUser         `cbor:"18,keyasint,omitempty"`
	DeleteUser         *DeleteUser         `cbor:"19,keyasint,omitempty"`
	CreateCoordinators *CreateCoordinators `cbor:"13,keyasint,omitempty"`
	ActivateVersion    *ActivateVersion    `cbor:"36,keyasint,omitempty"`
	SetMaintenance     *SetMaintenance     `cbor:"24,keyasint,omitempty"`
	ChangeSettings     *ChangeSettings     `cbor:"25,keyasint,omitempty"`
	CommitLineage      *CommitLineage      `cbor:"44,keyasint,omitempty"`
	Recover            *Recover            `cbor:"32,keyasint,omitempty"`
	ResizeTopic        *ResizeTopic        `cbor:"100,keyasint,omitempty"`
	EndAssignment      *EndAssignment      `cbor:"101,keyasint,omitempty"`
	ChangeCredentials  *ChangeCredentials  `cbor:"95,keyasint,omitempty"`
	SetRemoteStore     *SetRemoteStore     `cbor:"60,keyasint,omitempty"`
	ChangeACLs         *ChangeACLs         `cbor:"90,keyasint,omitempty"`
	ChangeQuotas       *ChangeQuotas       `cbor:"92,keyasint,omitempty"`
	AdvanceOwnerToken  *AdvanceOwnerToken  `cbor:"61,keyasint,omitempty"`
}

func (o *Operation) apply(t *transaction) error {
	switch {
	case o.Join != nil:
		return o.Join.apply(t)
	case o.SetNodeState != nil:
		return o.SetNodeState.apply(t)
	case o.SetAddresses != nil:
		return o.SetAddresses.apply(t)
	case o.CommitLineage != nil:
		return o.CommitLineage.apply(t)
	case o.RetireNode != nil:
		return o.RetireNode.apply(t)
	case o.CreateTopic != nil:
		return o.CreateTopic.apply(t)
	case o.AlterTopic != nil:
		return o.AlterTopic.apply(t)
	case o.ResizeTopic != nil:
		return o.ResizeTopic.apply(t)
	case o.DeleteTopic != nil:
		return o.DeleteTopic.apply(t)
	case o.ReplaceGroup != nil:
		return o.ReplaceGroup.apply(t)
	case o.OpenMove != nil:
		return o.OpenMove.apply(t)
	case o.AbortMove != nil:
		return o.AbortMove.apply(t)
	case o.ReportGroup != nil:
		return o.ReportGroup.apply(t)
	case o.SetPreferredLeader != nil:
		return o.SetPreferredLeader.apply(t)
	case o.EndAssignment != nil:
		return o.EndAssignment.apply(t)
	case o.SetMaintenance != nil:
		return o.SetMaintenance.apply(t)
	case o.ChangeSettings != nil:
		return o.ChangeSettings.apply(t)
	case o.Recover != nil:
		return o.Recover.apply(t)
	case o.CreateUser != nil:
		return o.CreateUser.apply(t)
	case o.DeleteUser != nil:
		return o.DeleteUser.apply(t)
	case o.ChangeCredentials != nil:
		return o.ChangeCredentials.apply(t)
	case o.ChangeACLs != nil:
		return o.ChangeACLs.apply(t)
	case o.ChangeQuotas != nil:
		return o.ChangeQuotas.apply(t)
	case o.CreateCoordinators != nil:
		return o.CreateCoordinators.apply(t)
	case o.ActivateVersion != nil:
		return o.ActivateVersion.apply(t)
	case o.SetRemoteStore != nil:
		return o.SetRemoteStore.apply(t)
	case o.AdvanceOwnerToken != nil:
		return o.AdvanceOwnerToken.apply(t)
	default:
		return fmt.Errorf("%w: operation has no known field", errcode.ErrInvalidArgument)
	}
}

// ApplyCommand returns the view after command, the delta to it, and the error of the
// first refused operation. The view is valid even with an error. If no row changed,
// it is v and the delta is nil.
func (v *View) ApplyCommand(command Command) (*View, *Delta, error) {
	t := beginTransaction(v, command.BaseVersion)
	var firstErr error
	for i := range command.Operations {
		if err := command.Operations[i].apply(t); firstErr == nil {
			firstErr = err
		}
	}
	delta := t.buildDelta()
	if delta.CountRows() == 0 && delta.Counters == v.Counters {
		return v, nil, firstErr
	}
	return t.View, delta, firstErr
}
