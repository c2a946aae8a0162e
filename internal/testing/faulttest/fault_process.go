package faulttest

import (
	"context"
	"time"
)

// maxOutageDuration limits the downtime of faults that may stop a majority, during which
// the clients can observe nothing.
const maxOutageDuration = time.Second

func (i *injection) killNodes(ctx context.Context) error {
	return runOnNodes(ctx, i.chooseMinority(), holdLock(killProcess, i.chooseSleep(0, maxFaultDuration), startProcess))
}

func (i *injection) killAllNodes(ctx context.Context) error {
	return runOnNodes(ctx, i.nodes, holdLock(killProcess, i.chooseSleep(minFaultDuration, maxOutageDuration), startProcess))
}

func (i *injection) terminateNodes(ctx context.Context) error {
	return runOnNodes(ctx, i.chooseNodes(len(i.nodes)), holdLock(terminateProcess, i.chooseSleep(0, maxOutageDuration), startProcess))
}

func (i *injection) pauseNodes(ctx context.Context) error {
	return runOnNodes(ctx, i.chooseMinority(), holdLock(pauseProcess, i.chooseSleep(minFaultDuration, maxFaultDuration), resumeProcess))
}

// rebootNodes loses no unsynced write, because the page cache survives.
func (i *injection) rebootNodes(ctx context.Context) error {
	return runOnNodes(ctx, i.chooseNodes(len(i.nodes)),
		holdLock(killProcess, deleteRuntimeDirectory, i.chooseSleep(0, maxOutageDuration), startProcess))
}
