package storage

import (
	"errors"
	"io/fs"

	"github.com/churnlog/churnlog/internal/codec"
	"github.com/churnlog/churnlog/internal/storage/vfs"
)

const viewVersion = 1

// viewFile is the state of the persisted metadata view, which is opaque here.
type viewFile struct {
	loaded    []byte
	isWriting bool
	// encodeNext is the newest view that waits for the running write, and callbacks
	// belong to it and to the views that it superseded.
	encodeNext func() []byte
	callbacks  []func()
}

// TakeView returns the view that Open loaded, once. It is nil if the file was absent
// or damaged.
func (s *Store) TakeView() []byte {
	view := s.view.loaded
	s.view.loaded = nil
	return view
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
	s.documentQueue.Post(func() {
		view := encode()
		write := func() error { return vfs.WriteDocument(s.config.FS, s.config.getPath(viewFileName), viewVersion, view) }
		s.saveDocument("metadata view", write, func() {
			for _, done := range callbacks {
				done()
			}
			s.view.isWriting = false
			s.writeNextView()
		})
	})
}

func (s *Store) loadView() (err error) {
	s.view.loaded, err = vfs.ReadDocument[[]byte](s.config.FS, s.config.getPath(viewFileName), viewVersion)
	switch {
	case errors.Is(err, codec.ErrCorruption):
		s.config.Logger.Warn("the metadata view is damaged", "error", err)
	case !errors.Is(err, fs.ErrNotExist):
		return err
	}
	return nil
}
