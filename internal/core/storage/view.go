package storage

import (
	"errors"
	"io/fs"

	"github.com/churnlog/churnlog/internal/base/codec"
	"github.com/churnlog/churnlog/internal/core/storage/vfs"
)

const viewVersion = 1

// viewFile is the state of the persisted metadata view, which is opaque here.
type viewFile struct {
	loaded        []byte
	loadedChanges [][]byte
	// hasChangesFile is set if that file is intact, or is being written. A view is loaded
	// only with it, because the loss of its changes would otherwise go unnoticed.
	hasChangesFile bool
	isWriting      bool
	// encodeNext is the newest view that waits for the running write, and callbacks
	// belong to it and to the views that it superseded.
	encodeNext func() []byte
	callbacks  []func()
}

// TakeView returns the view that Open loaded, once. It is nil if its file or that of its
// changes was absent or damaged.
func (s *Store) TakeView() []byte {
	view := s.view.loaded
	s.view.loaded = nil
	return view
}

// TakeViewChanges returns the argument of the last SaveViewChanges before Open, once. That
// call may have preceded the last SaveView.
func (s *Store) TakeViewChanges() [][]byte {
	changes := s.view.loadedChanges
	s.view.loadedChanges = nil
	return changes
}

// SaveViewChanges replaces the list of changes, and calls done once it is durable. No
// other save of the view or its changes may be in progress.
func (s *Store) SaveViewChanges(changes [][]byte, done func()) {
	s.documentQueue.Post(func() {
		s.saveDocument("metadata changes", func() error { return s.writeViewChanges(changes) }, done)
	})
}

func (s *Store) writeViewChanges(changes [][]byte) error {
	return vfs.WriteDocument(s.config.FS, s.config.getPath(viewChangesFileName), viewVersion, changes)
}

// SaveView replaces the view with the result of encode, which runs off the loop. It
// calls done once this view, or that of a later call, is durable.
func (s *Store) SaveView(encode func() []byte, done func()) {
	s.view.encodeNext, s.view.callbacks = encode, append(s.view.callbacks, done)
	s.writeNextView()
}

func (s *Store) writeNextView() {
	encode, callbacks := s.view.encodeNext, s.view.callbacks
	if s.view.isWriting || encode == nil {
		return
	}
	s.view.isWriting, s.view.encodeNext, s.view.callbacks = true, nil, nil
	hasChangesFile := s.view.hasChangesFile
	s.view.hasChangesFile = true
	s.documentQueue.Post(func() {
		view := encode()
		write := func() error {
			if err := vfs.WriteDocument(s.config.FS, s.config.getPath(viewFileName), viewVersion, view); err != nil || hasChangesFile {
				return err
			}
			return s.writeViewChanges(nil)
		}
		s.saveDocument("metadata view", write, func() {
			for _, done := range callbacks {
				done()
			}
			s.view.isWriting = false
			s.writeNextView()
		})
	})
}

func (s *Store) loadView() error {
	view, viewErr := vfs.ReadDocument[[]byte](s.config.FS, s.config.getPath(viewFileName), viewVersion)
	changes, changesErr := vfs.ReadDocument[[][]byte](s.config.FS, s.config.getPath(viewChangesFileName), viewVersion)
	if s.view.hasChangesFile = changesErr == nil; s.view.hasChangesFile {
		s.view.loaded, s.view.loadedChanges = view, changes
	}
	for _, err := range []error{viewErr, changesErr} {
		if errors.Is(err, codec.ErrCorruption) {
			s.config.Logger.Warn("the metadata view is damaged", "error", err)
		} else if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	return nil
}
