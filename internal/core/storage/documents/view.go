package documents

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

// TakeView returns the view that LoadView found, once. It is nil if its file or that of its
// changes was absent or damaged.
func (d *Documents) TakeView() []byte {
	view := d.view.loaded
	d.view.loaded = nil
	return view
}

// TakeViewChanges returns the argument of the last SaveViewChanges before LoadView, once. That
// call may have preceded the last SaveView.
func (d *Documents) TakeViewChanges() [][]byte {
	changes := d.view.loadedChanges
	d.view.loadedChanges = nil
	return changes
}

// PeekView returns the results of TakeView and TakeViewChanges, and keeps them.
func (d *Documents) PeekView() (view []byte, changes [][]byte) {
	return d.view.loaded, d.view.loadedChanges
}

// SaveViewChanges replaces the list of changes, and calls done once it is durable. No
// other save of the view or its changes may be in progress.
func (d *Documents) SaveViewChanges(changes [][]byte, done func()) {
	d.config.Queue.Post(func() {
		d.saveDocument("metadata changes", func() error { return d.writeViewChanges(changes) }, done)
	})
}

func (d *Documents) writeViewChanges(changes [][]byte) error {
	return vfs.WriteDocument(d.config.FS, d.config.getPath(viewChangesFileName), viewVersion, changes)
}

// SaveView replaces the view with the result of encode, which runs off the loop. It
// calls done once this view, or that of a later call, is durable.
func (d *Documents) SaveView(encode func() []byte, done func()) {
	d.view.encodeNext, d.view.callbacks = encode, append(d.view.callbacks, done)
	d.writeNextView()
}

func (d *Documents) writeNextView() {
	encode, callbacks := d.view.encodeNext, d.view.callbacks
	if d.view.isWriting || encode == nil {
		return
	}
	d.view.isWriting, d.view.encodeNext, d.view.callbacks = true, nil, nil
	hasChangesFile := d.view.hasChangesFile
	d.view.hasChangesFile = true
	d.config.Queue.Post(func() {
		view := encode()
		write := func() error {
			if err := vfs.WriteDocument(d.config.FS, d.config.getPath(viewFileName), viewVersion, view); err != nil || hasChangesFile {
				return err
			}
			return d.writeViewChanges(nil)
		}
		d.saveDocument("metadata view", write, func() {
			for _, done := range callbacks {
				done()
			}
			d.view.isWriting = false
			d.writeNextView()
		})
	})
}

// LoadView treats damaged files as missing.
func (d *Documents) LoadView() error {
	view, viewErr := vfs.ReadDocument[[]byte](d.config.FS, d.config.getPath(viewFileName), viewVersion)
	changes, changesErr := vfs.ReadDocument[[][]byte](d.config.FS, d.config.getPath(viewChangesFileName), viewVersion)
	if d.view.hasChangesFile = changesErr == nil; d.view.hasChangesFile {
		d.view.loaded, d.view.loadedChanges = view, changes
	}
	for _, err := range []error{viewErr, changesErr} {
		if errors.Is(err, codec.ErrCorruption) {
			d.config.Logger.Warn("the metadata view is damaged", "error", err)
		} else if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	return nil
}
