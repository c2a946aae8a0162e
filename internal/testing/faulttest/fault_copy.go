package faulttest

import (
	"context"
	"errors"
	"fmt"
	"os"
	"time"

	"github.com/twmb/franz-go/pkg/kgo"

	"github.com/churnlog/churnlog/internal/platform/wakeup"
	"github.com/churnlog/churnlog/internal/testing/poll"
	"github.com/churnlog/churnlog/internal/tool/devcluster"
)

const (
	// refusedExitStatus is that of a process whose data directory is a refused copy.
	refusedExitStatus = 78
	// minDrillDuration lets the copies elect leaders.
	minDrillDuration = 2 * time.Second
)

// cloneNode starts a second process of a node on a snapshot of its disk, while the original
// runs, is paused or restarts. One of the two must be refused.
func (i *injection) cloneNode(ctx context.Context) error {
	startClone, sleep := newCopyStart(i.cluster.ListPeerAddresses()), i.chooseSleep(0, maxFaultDuration)
	variants := [][]step{
		{startClone},
		{pauseProcess, startClone, sleep, resumeProcess},
		{killProcess, startClone, sleep, startProcess},
	}
	target := i.chooseNodes(1)[0]
	target.isCloned.Store(true)
	defer target.isCloned.Store(false)
	return runSteps(ctx, target, holdLock(createCopy), i.chooseSleep(0, minBackupAge),
		holdLock(variants[i.random.IntN(len(variants))]...), waitForRefusal, holdLock(i.keepSurvivingDisk))
}

// runDrill starts snapshots of all nodes with a --join list of only each other, while some of
// the originals restart. A record of the drill that reaches production is an unknown-record.
func (i *injection) runDrill(ctx context.Context) error {
	if err := runOnNodes(ctx, i.nodes, holdLock(createCopy)); err != nil {
		return err
	}
	client, err := kgo.NewClient(kgo.SeedBrokers(i.copies.ListKafkaAddresses()...), kgo.DefaultProduceTopic(topicName), kgo.MetadataMinAge(minFaultDuration))
	if err != nil {
		return err
	}
	defer client.Close()
	for _, node := range i.nodes {
		defer node.copy.Kill()
	}
	if err := runOnNodes(ctx, i.nodes, newCopyStart(nil)); err != nil {
		return err
	}
	client.Produce(ctx, kgo.StringRecord("drill"), nil)
	err = runOnNodes(ctx, i.chooseNodes(len(i.candidates)), holdLock(killProcess, i.chooseSleep(0, maxOutageDuration), startProcess))
	wakeup.Sleep(ctx, i.chooseDuration(minDrillDuration, maxFaultDuration))
	return err
}

func createCopy(ctx context.Context, target *node) error {
	return errors.Join(os.RemoveAll(target.copy.RuntimeDirectory), takeSnapshot(ctx, target, target.copy.DataDirectory))
}

// newCopyStart returns a step that starts the copy of a node. Without joinAddresses, it has those of all copies.
func newCopyStart(joinAddresses []string) step {
	return func(_ context.Context, target *node) error {
		target.copy.JoinAddresses = joinAddresses
		return target.copy.Start()
	}
}

func waitForRefusal(ctx context.Context, target *node) error {
	return poll.WaitUntil(ctx, func() error {
		if target.copy.IsRunning() && !target.HasExitStatus(refusedExitStatus) {
			return fmt.Errorf("neither %s nor its copy is refused", target.Name)
		}
		return nil
	})
}

// keepSurvivingDisk moves the disk of a copy that has replaced its original to the original's machine.
func (i *injection) keepSurvivingDisk(ctx context.Context, target *node) error {
	if target.copy.HasExitStatus(refusedExitStatus) {
		return target.CheckRunning()
	}
	if err := target.copy.CheckRunning(); err != nil {
		return fmt.Errorf("unexpected exit of a copy: %w", err)
	}
	i.logger.Info("the copy has replaced its original", "node", target.Name)
	target.copy.Kill()
	target.Kill()
	if err := devcluster.ReplaceDirectory(target.DataDirectory, target.copy.DataDirectory); err != nil {
		return err
	}
	return startProcess(ctx, target)
}
