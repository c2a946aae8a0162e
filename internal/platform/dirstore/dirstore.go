// Package dirstore implements objectstore.Backend on a directory that all nodes share.
//
// A key is a relative path. An object is written to a temporary file, synced and renamed.
// A context is checked between system calls, so it cannot interrupt one on a hung volume.
package dirstore

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path"
	"syscall"
	"time"

	"github.com/churnlog/churnlog/internal/core/storage/objectstore"
)

const (
	// temporaryDirectory is no valid key, so listings omit it.
	temporaryDirectory = ".tmp"
	// maxTemporaryAge is when an unmodified temporary file counts as left by a crash. It covers skewed clocks.
	maxTemporaryAge = 24 * time.Hour

	maxRenameAttemptCount = 100

	directoryMode = 0o750
	fileMode      = 0o640
)

// Backend stores objects under an existing directory. It never creates that directory,
// because its absence may mean that a volume is not mounted.
type Backend struct{ directory string }

// New returns the Backend of directory. It does no I/O.
func New(directory string) *Backend { return &Backend{directory} }

// runInRoot calls operation with the directory, and gives its error a class.
func (b *Backend) runInRoot(ctx context.Context, operation func(*os.Root) error) error {
	if err := ctx.Err(); err != nil {
		return classifyError(err)
	}
	root, err := os.OpenRoot(b.directory)
	if errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("%w: %w", objectstore.ErrDenied, err)
	}
	if err != nil {
		return classifyError(err)
	}
	defer root.Close()
	return classifyError(operation(root))
}

func classifyError(err error) error {
	switch {
	case err == nil || errors.Is(err, objectstore.ErrNotFound):
		return err
	case errors.Is(err, fs.ErrPermission) || errors.Is(err, syscall.EROFS) || errors.Is(err, syscall.ENOTDIR):
		return fmt.Errorf("%w: %w", objectstore.ErrDenied, err)
	default:
		return fmt.Errorf("%w: %w", objectstore.ErrUnavailable, err)
	}
}

// PutObject implements objectstore.Backend.
func (b *Backend) PutObject(ctx context.Context, key string, body io.Reader, sizeBytes int64) error {
	return b.runInRoot(ctx, func(root *os.Root) error {
		temporaryPath := path.Join(temporaryDirectory, rand.Text())
		err := writeFile(root, temporaryPath, contextReader{ctx, body}, sizeBytes)
		if err == nil {
			err = renameDurably(root, temporaryPath, key)
		}
		if err != nil {
			_ = root.Remove(temporaryPath) // deleteTemporaryFiles repeats it
		}
		return err
	})
}

func writeFile(root *os.Root, name string, body io.Reader, sizeBytes int64) error {
	if err := root.MkdirAll(path.Dir(name), directoryMode); err != nil {
		return err
	}
	file, err := root.OpenFile(name, os.O_WRONLY|os.O_CREATE|os.O_EXCL, fileMode)
	if err != nil {
		return err
	}
	if copiedBytes, err := io.CopyN(file, body, sizeBytes); err != nil {
		return errors.Join(fmt.Errorf("copy the body after %d of %d bytes: %w", copiedBytes, sizeBytes, err), file.Close())
	}
	return errors.Join(file.Sync(), file.Close())
}

// renameDurably syncs every ancestor of key, because the process that created one may have crashed before its own sync.
func renameDurably(root *os.Root, temporaryPath, key string) error {
	if err := renameWithParents(root, temporaryPath, key); err != nil {
		return err
	}
	for name := key; name != "."; {
		name = path.Dir(name)
		directory, err := root.Open(name)
		if err != nil {
			return err
		}
		if err := errors.Join(directory.Sync(), directory.Close()); err != nil {
			return err
		}
	}
	return nil
}

// renameWithParents starts again if a DeleteObjects, on any node, removes a parent of key that is still empty.
func renameWithParents(root *os.Root, temporaryPath, key string) (err error) {
	for range maxRenameAttemptCount {
		if err = root.MkdirAll(path.Dir(key), directoryMode); err == nil {
			err = root.Rename(temporaryPath, key)
		}
		if !errors.Is(err, fs.ErrNotExist) && !errors.Is(err, fs.ErrExist) {
			break
		}
	}
	return err
}

// GetObject implements objectstore.Backend.
func (b *Backend) GetObject(ctx context.Context, key string, position, maxBytes int64) (body io.ReadCloser, err error) {
	err = b.runInRoot(ctx, func(root *os.Root) error {
		file, err := root.Open(key)
		if errors.Is(err, fs.ErrNotExist) {
			return fmt.Errorf("%w: %q in %q", objectstore.ErrNotFound, key, b.directory)
		}
		if err == nil {
			body = objectstore.NewBody(contextReader{ctx, io.NewSectionReader(file, position, maxBytes)}, file, classifyError)
		}
		return err
	})
	return body, err
}

// DeleteObjects implements objectstore.Backend. It also deletes the directories that become
// empty, and the temporary files that crashes have left.
func (b *Backend) DeleteObjects(ctx context.Context, keys []string) error {
	return b.runInRoot(ctx, func(root *os.Root) error {
		for _, key := range keys {
			if err := root.Remove(key); err != nil && !errors.Is(err, fs.ErrNotExist) {
				return err
			}
			for parent := path.Dir(key); parent != "." && root.Remove(parent) == nil; {
				parent = path.Dir(parent)
			}
			if err := ctx.Err(); err != nil {
				return err
			}
		}
		deleteTemporaryFiles(root)
		return nil
	})
}

// deleteTemporaryFiles ignores errors, because other nodes create and rename these files meanwhile.
func deleteTemporaryFiles(root *os.Root) {
	entries, _ := fs.ReadDir(root.FS(), temporaryDirectory)
	for _, entry := range entries {
		if info, err := entry.Info(); err == nil && time.Since(info.ModTime()) > maxTemporaryAge {
			_ = root.Remove(path.Join(temporaryDirectory, entry.Name()))
		}
	}
}

// contextReader fails once ctx has ended.
type contextReader struct {
	ctx    context.Context
	reader io.Reader
}

func (r contextReader) Read(buffer []byte) (int, error) {
	if err := r.ctx.Err(); err != nil {
		return 0, err
	}
	return r.reader.Read(buffer)
}
