package metadata

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"sync/atomic"
	"time"

	"github.com/churnlog/churnlog/internal/core/statemachine"
)

// Machine is one controller replica's copy of the metadata. It has no files: its
// state is an encoded View.
type Machine struct {
	view     *View
	onChange func(*View, *Delta)
	// prepared is the result of PrepareRestore, until the next Restore or Apply.
	prepared atomic.Pointer[decodedState]
}

type decodedState struct {
	state []byte
	view  *View
}

var _ statemachine.Machine = (*Machine)(nil)

// NewMachine returns an empty machine, which Restore must initialize before the
// first Apply. Both call onChange with each new view; after Restore the delta is nil.
func NewMachine(onChange func(*View, *Delta)) *Machine { return &Machine{onChange: onChange} }

// GetView returns the current view, or nil before the first Restore.
func (m *Machine) GetView() *View { return m.view }

// Apply executes an encoded Command. Result.Value is the version of the resulting
// view, and Result.Err is the error of the first refused operation.
//
// It panics on a command in a newer format: newer replicas execute that command, so
// refusing it would make this replica diverge.
func (m *Machine) Apply(_ uint64, command []byte) statemachine.Result {
	m.prepared.Store(nil)
	document, err := decodeDocument[commandDocument](command)
	if errors.Is(err, ErrUnsupportedFormat) {
		panic(fmt.Errorf("apply committed metadata command: %w", err))
	}
	if err != nil {
		return statemachine.Result{Value: m.view.Version, Err: err}
	}
	view, delta, err := m.view.ApplyCommand(document.Command)
	if delta != nil {
		m.view = view
		m.onChange(view, delta)
	}
	return statemachine.Result{Value: view.Version, Err: err}
}

// PrepareRestore implements statemachine.RestorePreparer. It leaves an error to Restore.
func (m *Machine) PrepareRestore(state []byte) {
	if view, err := DecodeView(state); err == nil {
		m.prepared.Store(&decodedState{state, view})
	}
}

// Restore replaces the view with an encoded one.
func (m *Machine) Restore(state []byte) (err error) {
	var view *View
	if prepared := m.prepared.Swap(nil); prepared != nil && bytes.Equal(prepared.state, state) {
		view = prepared.view
	} else if view, err = DecodeView(state); err != nil {
		return err
	}
	m.view = view
	m.onChange(view, nil)
	return nil
}

// TakeSnapshot takes constant time. The view is encoded when State is called.
func (m *Machine) TakeSnapshot() statemachine.Snapshot { return snapshot{m.view} }

// PlanCommand returns nil: the controller proposes all commands.
func (*Machine) PlanCommand(time.Time) []byte { return nil }

// ReadFile fails for every name.
func (*Machine) ReadFile(name string, _ int64, _ []byte) error {
	return fmt.Errorf("read metadata file %q: %w", name, fs.ErrNotExist)
}

// SizeBytes returns 0.
func (*Machine) SizeBytes() int64 { return 0 }

// IsSealed returns false: the controller group is never deleted.
func (*Machine) IsSealed() bool { return false }

// Close has nothing to release.
func (*Machine) Close() {}

type snapshot struct {
	view *View // nil for an empty machine
}

func (s snapshot) State() []byte {
	if s.view == nil {
		return nil
	}
	return s.view.Encode()
}

func (snapshot) Files() []statemachine.File { return nil }
func (snapshot) Sync() error                { return nil }
func (snapshot) DeleteObsoleteFiles() error { return nil }
