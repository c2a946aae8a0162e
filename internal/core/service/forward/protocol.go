package forward

import (
	"fmt"
	"time"

	"github.com/churnlog/churnlog/internal/base/codec"
	"github.com/churnlog/churnlog/internal/base/errcode"
	"github.com/churnlog/churnlog/internal/base/identity"
	"github.com/churnlog/churnlog/internal/core/data/partition"
	"github.com/churnlog/churnlog/internal/core/data/replica"
	"github.com/churnlog/churnlog/internal/core/peer/network"
	"github.com/churnlog/churnlog/internal/core/raft"
	"github.com/churnlog/churnlog/internal/core/statemachine"
)

type messageKind uint8

const (
	messagePropose  messageKind = 1 // proposeRequest and a command; answered with proposeResponse
	messageRead     messageKind = 2 // readRequest; answered with one readResult per query
	messageWatch    messageKind = 3 // a list of watchedGroup; answered with an empty document
	messageCancel   messageKind = 4 // ends the watch with the same call ID
	messageMethod   messageKind = 5 // a name, and a request as command; answered with methodResponse
	messageResponse messageKind = 6
)

// message is one element of a frame.
type message struct {
	kind     messageKind
	callID   uint64
	document []byte
	command  []byte
}

func (m message) appendTo(frame *codec.Gather) {
	frame.Tail = codec.AppendUvarint(append(frame.Tail, byte(m.kind)), m.callID)
	for _, field := range [][]byte{m.document, m.command} {
		frame.Tail = codec.AppendUvarint(frame.Tail, uint64(len(field)))
		frame.AppendShared(field)
	}
}

// visitMessages calls visit for each message of frame, whose memory they share, until an error.
func visitMessages(frame []byte, visit func(message) error) error {
	for reader := codec.NewReader(frame); reader.Len() > 0; {
		m := message{messageKind(reader.ReadUint8()), reader.ReadUvarint(), reader.ReadBytes(), reader.ReadBytes()}
		if err := reader.Err(); err != nil {
			return err
		}
		if err := visit(m); err != nil {
			return err
		}
	}
	return nil
}

func newMessageKindError(kind messageKind) error {
	return fmt.Errorf("unexpected forwarding message of kind %d: %w", kind, codec.ErrMalformed)
}

type proposeRequest struct {
	GroupID identity.GroupID `cbor:"1,keyasint"`
	Timeout time.Duration    `cbor:"2,keyasint"`
	// ResponseCount is the number of responses that the origin had received on the
	// connection. It tells the leader which failures the origin has reacted to.
	ResponseCount    uint64 `cbor:"3,keyasint"`
	IgnoresDiskLimit bool   `cbor:"4,keyasint,omitempty"`
}

// proposeResponse is the outcome of a replica.Proposal.
type proposeResponse struct {
	Leader          replica.Leader    `cbor:"1,keyasint"`
	Err             *errcode.Error    `cbor:"2,keyasint,omitempty"`
	ResultValue     uint64            `cbor:"3,keyasint,omitempty"`
	ResultErr       *errcode.Error    `cbor:"4,keyasint,omitempty"`
	LeaderAddresses network.Addresses `cbor:"10,keyasint,omitzero"`
	IsDuplicate     bool              `cbor:"120,keyasint,omitempty"`
}

func (r *proposeResponse) copyTo(proposal *replica.Proposal) {
	proposal.Leader, proposal.Err = r.Leader, decodeError(r.Err)
	proposal.Result = statemachine.Result{Value: r.ResultValue, Err: decodeError(r.ResultErr), IsDuplicate: r.IsDuplicate}
}

type readRequest struct {
	Queries []Query `cbor:"1,keyasint"`
	// MaxBytes bounds the batches of all results, unless they are a single batch.
	MaxBytes int `cbor:"2,keyasint"`
	// IsLimitStrict asks for only the size of a single batch above MaxBytes.
	IsLimitStrict bool `cbor:"3,keyasint,omitempty"`
}

// readResult is the outcome of a Read.
type readResult struct {
	Leader          replica.Leader    `cbor:"1,keyasint"`
	Err             *errcode.Error    `cbor:"2,keyasint,omitempty"`
	AppliedIndex    raft.Index        `cbor:"3,keyasint,omitempty"`
	StartOffset     int64             `cbor:"4,keyasint,omitempty"`
	EndOffset       int64             `cbor:"5,keyasint,omitempty"`
	Batches         []byte            `cbor:"6,keyasint,omitempty"`
	FoundOffset     int64             `cbor:"7,keyasint,omitempty"`
	FoundMillis     int64             `cbor:"8,keyasint,omitempty"`
	WithheldBytes   int               `cbor:"9,keyasint,omitempty"`
	LeaderAddresses network.Addresses `cbor:"10,keyasint,omitzero"`
	// IsStoreError means that the leader has confirmed the read, and that Err is due to remote storage.
	IsStoreError  bool  `cbor:"60,keyasint,omitempty"`
	CleanedOffset int64 `cbor:"70,keyasint,omitempty"`

	UnstableCount int64                    `cbor:"80,keyasint,omitempty"`
	Aborted       []partition.AbortedRange `cbor:"81,keyasint,omitempty"`
}

func (r *readResult) getOffsets() partition.Offsets {
	return partition.Offsets{Start: r.StartOffset, End: r.EndOffset, UnstableCount: r.UnstableCount}
}

// watchedGroup is the state of a group that a read has returned.
type watchedGroup struct {
	GroupID      identity.GroupID `cbor:"1,keyasint"`
	Leader       replica.Leader   `cbor:"2,keyasint"`
	AppliedIndex raft.Index       `cbor:"3,keyasint"`
}

func encodeError(err error) *errcode.Error {
	if err == nil {
		return nil
	}
	return errcode.From(err)
}

func decodeError(err *errcode.Error) error {
	if err == nil {
		return nil
	}
	return err
}
