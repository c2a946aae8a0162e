package dirstore

import (
	"context"
	"errors"
	"io/fs"
	"os"
	"path"
	"slices"
	"strings"

	"github.com/churnlog/churnlog/internal/core/storage/objectstore"
)

// ListObjects implements objectstore.Backend.
func (b *Backend) ListObjects(ctx context.Context, prefix, startAfter string) (page []objectstore.ObjectInfo, err error) {
	err = b.runInRoot(ctx, func(root *os.Root) error {
		page, err = appendObjects(ctx, nil, root, prefix, startAfter)
		return err
	})
	return page, err
}

// appendObjects visits the directory prefix in key order, until page is full.
func appendObjects(ctx context.Context, page []objectstore.ObjectInfo, root *os.Root, prefix, startAfter string) ([]objectstore.ObjectInfo, error) {
	if err := ctx.Err(); err != nil {
		return nil, err
	}
	keys, err := listChildKeys(root, prefix)
	if err != nil {
		return nil, err
	}
	for _, key := range keys {
		switch isDirectory := strings.HasSuffix(key, "/"); {
		case len(page) == objectstore.MaxKeysPerRequest:
			return page, nil
		case isDirectory && (key > startAfter || strings.HasPrefix(startAfter, key)):
			page, err = appendObjects(ctx, page, root, key, startAfter)
		case !isDirectory && key > startAfter:
			var info fs.FileInfo
			if info, err = root.Stat(key); err == nil {
				page = append(page, objectstore.ObjectInfo{Key: key, SizeBytes: info.Size()})
			}
		}
		if err = ignoreAbsence(err); err != nil {
			return nil, err
		}
	}
	return page, nil
}

// listChildKeys returns the sorted keys of the entries of the directory prefix. Those of directories end with '/'.
func listChildKeys(root *os.Root, prefix string) ([]string, error) {
	entries, err := fs.ReadDir(root.FS(), path.Clean(prefix))
	var keys []string
	for _, entry := range entries {
		switch name := entry.Name(); {
		case strings.HasPrefix(name, ".") || name == "lost+found":
		case entry.IsDir():
			keys = append(keys, prefix+name+"/")
		default:
			keys = append(keys, prefix+name)
		}
	}
	slices.Sort(keys)
	return keys, ignoreAbsence(err)
}

// ignoreAbsence accepts that another node deletes an entry during the listing.
func ignoreAbsence(err error) error {
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return err
}
