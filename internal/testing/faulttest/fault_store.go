package faulttest

import (
	"context"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	"github.com/churnlog/churnlog/internal/platform/wakeup"
	"github.com/churnlog/churnlog/internal/testing/poll"
)

// The nodes reach the store through the symbolic link storeLinkName, which faults redirect.
const (
	storeLinkName      = "object-store"
	storeDirectoryName = "objects"
	// damagedObjectFraction of the objects are damaged together, so that readers meet some.
	damagedObjectFraction = 0.3
	maxDamagedObjectCount = 500
)

// storeFaults run beside the others if the topics have remote storage.
var storeFaults = []fault{
	{name: "store-outage", class: classStore, inject: (*injection).disconnectStore},
	{name: "wrong-store", class: classStore, inject: (*injection).replaceStore},
	{name: "damaged-objects", class: classStore, inject: (*injection).damageObjects},
}

// linkStore atomically points the store's link to a name in the cluster's directory.
func (t *testbed) linkStore(targetName string) error {
	path := filepath.Join(t.cluster.Directory, storeLinkName)
	return errors.Join(os.Symlink(targetName, path+".new"), os.Rename(path+".new", path))
}

func (i *injection) redirectStore(ctx context.Context, targetName string) error {
	if err := i.linkStore(targetName); err != nil {
		return err
	}
	wakeup.Sleep(ctx, i.chooseDuration(minFaultDuration, maxFaultDuration))
	return i.linkStore(storeDirectoryName)
}

func (i *injection) disconnectStore(ctx context.Context) error { return i.redirectStore(ctx, "absent") }

// replaceStore acts like an unmounted volume, whose empty mount point accepts writes.
func (i *injection) replaceStore(ctx context.Context) error {
	directory, err := os.MkdirTemp(i.cluster.Directory, "mount-point")
	if err != nil {
		return err
	}
	err = i.redirectStore(ctx, filepath.Base(directory))
	// A write that has already resolved the link can add an entry during the deletion.
	return errors.Join(err, poll.WaitUntil(ctx, func() error { return os.RemoveAll(directory) }))
}

// damageObjects flips a bit in some objects, and restores them as an operator would.
func (i *injection) damageObjects(ctx context.Context) error {
	var damaged []damagedObject
	err := filepath.WalkDir(filepath.Join(i.cluster.Directory, storeDirectoryName), func(path string, _ fs.DirEntry, err error) error {
		isObject := strings.HasSuffix(path, ".segment") || strings.HasSuffix(path, ".index")
		if err == nil && isObject && len(damaged) < maxDamagedObjectCount && i.random.Float64() < damagedObjectFraction {
			var object damagedObject
			if object, err = damageObject(path, i.random.Float64()); err == nil {
				damaged = append(damaged, object)
			}
		}
		if errors.Is(err, fs.ErrNotExist) { // garbage collection has deleted it
			return nil
		}
		return err
	})
	wakeup.Sleep(ctx, i.chooseDuration(minFaultDuration, maxFaultDuration))
	for _, object := range damaged {
		err = errors.Join(err, object.flipBit(), object.file.Close())
	}
	return err
}

// damagedObject stays open, so that its repair affects no later object with the same key.
type damagedObject struct {
	file     *os.File
	position int64
}

func damageObject(path string, positionFraction float64) (damagedObject, error) {
	file, err := os.OpenFile(path, os.O_RDWR, 0)
	if err != nil {
		return damagedObject{}, err
	}
	info, err := file.Stat()
	if err != nil {
		return damagedObject{}, errors.Join(err, file.Close())
	}
	object := damagedObject{file, int64(positionFraction * float64(info.Size()))}
	return object, object.flipBit()
}

func (o damagedObject) flipBit() error {
	var value [1]byte
	if _, err := o.file.ReadAt(value[:], o.position); err != nil {
		return err
	}
	_, err := o.file.WriteAt([]byte{value[0] ^ 1}, o.position)
	return err
}
