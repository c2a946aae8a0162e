package audit

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"syscall"
	"time"

	"github.com/churnlog/churnlog/internal/platform/wakeup"
	"github.com/churnlog/churnlog/internal/tool/devcluster"
	"github.com/churnlog/churnlog/test/audit/volume"
)

func getVolume(node *devcluster.Node) volume.Volume {
	return volume.Volume(filepath.Join(filepath.Dir(node.LogPath), "volume"))
}

func getSnapshotDirectory(node *devcluster.Node) string {
	return filepath.Join(filepath.Dir(node.LogPath), "snapshot")
}

// createVolume moves the data directory of a node that has not started yet.
func (t *testbed) createVolume(node *devcluster.Node) error {
	created := getVolume(node)
	if err := created.Create(); err != nil {
		return err
	}
	t.volumes, node.DataDirectory = append(t.volumes, created), filepath.Join(string(created), "data")
	return nil
}

// cutPower first stops the process, so that it can act on no result of an interrupted sync.
func (i *injection) cutPower(node *devcluster.Node) error {
	disk := getVolume(node)
	canaryPath := filepath.Join(string(disk), "canary")
	err := errors.Join(node.Signal(syscall.SIGSTOP), os.WriteFile(canaryPath, []byte("unsynced"), 0o600), disk.CutPower(), rebootNode(node))
	if err := errors.Join(err, callWithTimeout(disk.Unmount)); err != nil {
		return err
	}
	if err := disk.Mount(); err != nil {
		return err
	}
	if content, _ := os.ReadFile(canaryPath); len(content) == 0 { // the file may be missing too
		i.addCount("power losses that dropped an unsynced write", 1)
	}
	return os.RemoveAll(canaryPath)
}

// fillDisks keeps taking every free block of a few nodes, and may restart the first one meanwhile.
func (i *injection) fillDisks() (err error) {
	nodes, isRestarted := i.chooseFew(), i.random.IntN(2) == 0
	for phase := range 2 {
		ctx, cancel := context.WithTimeout(i.ctx, time.Second+i.chooseDuration()/2)
		for isActive := true; isActive; isActive = wakeup.Sleep(ctx, 100*time.Millisecond) {
			for _, node := range nodes {
				err = errors.Join(err, getVolume(node).Fill())
			}
		}
		cancel()
		if phase == 0 && isRestarted {
			err = errors.Join(err, nodes[0].CheckRunning(), killNode(nodes[0]), nodes[0].Start())
		}
	}
	for _, node := range nodes {
		err = errors.Join(err, getVolume(node).Free())
	}
	return errors.Join(err, callWithTimeout(nodes[0].WaitUntilReady))
}
