package audit

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"time"

	"github.com/churnlog/churnlog/internal/testing/poll"
)

// clockShifts exceed the 10 s by which the manual lets a wrong clock move the cluster time.
var clockShifts = []time.Duration{time.Minute, time.Hour, 8 * 24 * time.Hour, 3650 * 24 * time.Hour}

func (t *testbed) getClockPath(nodeIndex int) string {
	return t.getPath(fmt.Sprint("clock-", nodeIndex))
}

// setClockShift steps the wall clock of a node that runs the output of build-instrumented.
func (t *testbed) setClockShift(nodeIndex int, shift time.Duration) error {
	file, err := os.OpenFile(t.getClockPath(nodeIndex), os.O_WRONLY|os.O_CREATE, 0o600) // truncating a mapped file would crash the node
	if err != nil {
		return err
	}
	return errors.Join(binary.Write(file, binary.NativeEndian, int64(shift/time.Second)), file.Close())
}

// stepClocks corrects all clocks, and then shifts up to two until the next such fault.
func (i *injection) stepClocks() (err error) {
	for index := range i.NodeCount {
		err = errors.Join(err, i.testbed.setClockShift(index, 0))
	}
	i.sleepForFault()
	i.wrongClockCount = i.random.IntN(3)
	for rank, index := range i.random.Perm(i.NodeCount)[:i.wrongClockCount] {
		shift := clockShifts[i.random.IntN(len(clockShifts))]
		if rank == 1 || i.wrongClockCount == 1 && i.random.IntN(3) == 0 { // two clocks that agree can be a majority of the running nodes
			shift = -shift
		}
		i.logf("shift the clock of the node index %d by %v", index, shift)
		err = errors.Join(err, i.testbed.setClockShift(index, shift))
	}
	return err
}

// checkClockWarnings requires that `status` names as many nodes as have a wrong clock. That also fails if no step took effect.
func (n *nemesis) checkClockWarnings(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, operationTimeout)
	defer cancel()
	return poll.WaitUntil(ctx, func() error {
		status, err := n.testbed.runCommandOn(ctx, n.testbed.cluster, "status", "--json")
		if count := bytes.Count(status, []byte(`"clock-skew"`)); err == nil && count != n.wrongClockCount {
			return fmt.Errorf("status reports clock-skew for %d nodes, expected %d", count, n.wrongClockCount)
		}
		return err
	})
}
