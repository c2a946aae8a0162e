package faulttest

import (
	"bytes"
	"context"
	"errors"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/churnlog/churnlog/internal/testing/poll"
	"github.com/churnlog/churnlog/internal/tool/devcluster"
)

const (
	minBackupAge        = time.Second
	maxDamagedPathCount = 3
)

// The patterns are relative to a data directory. They omit the file `identity`, without
// which a node refuses to start.
var (
	filePatterns      = []string{"wal/*.wal", "replicas/*/*.segment", "view"}
	directoryPatterns = []string{"wal", "replicas/*", "replicas"}
)

// wipeNodes replaces nodes by name, without a drain or removal.
func (i *injection) wipeNodes(ctx context.Context) error {
	return runOnNodes(ctx, i.chooseMinority(), holdLock(killProcess, wipeDisk, i.chooseSleep(0, maxOutageDuration), startProcess), i.waitForJoin)
}

func (i *injection) removeDeadNode(ctx context.Context) error {
	return runOnNodes(ctx, i.chooseNodes(1), holdLock(killProcess, i.removeNode, wipeDisk, startProcess), i.waitForJoin)
}

// restoreBackups rolls disks back by seconds or, if a node still has a backup, by whole
// rounds. The runtime directory stays, so the marker must expose the rollback.
func (i *injection) restoreBackups(ctx context.Context) error {
	return runOnNodes(ctx, i.chooseMinority(),
		holdLock(createBackup), i.chooseSleep(minBackupAge, maxFaultDuration), holdLock(killProcess, restoreBackup, startProcess))
}

// restoreAmongStalePeers makes a majority of voters lack acknowledged records: some were
// down when those were committed, and the others are restored. They must not elect a
// leader while the nodes that have the records are down.
func (i *injection) restoreAmongStalePeers(ctx context.Context) error {
	for _, node := range i.nodes { // no other fault holds one mutex while it waits for a second
		node.mutex.Lock()
		defer node.mutex.Unlock()
	}
	nodes := append(shuffleNodes(i.random, i.candidates), i.churnTarget)
	restored, stale, current := nodes[:i.minoritySize], nodes[i.minoritySize:2*i.minoritySize], nodes[2*i.minoritySize:]
	i.logger.Info("chose targets", "restored", listNames(restored), "stale", listNames(stale))
	sleep := i.chooseSleep(minBackupAge, 2*minBackupAge)
	for _, phase := range []struct {
		targets []*node
		steps   []step
	}{
		{restored, []step{createBackup}},
		{stale, []step{killProcess, sleep}},
		{slices.Concat(restored, current), []step{killProcess}},
		{restored, []step{restoreBackup}},
		{slices.Concat(restored, stale), []step{startProcess, sleep}},
		{current, []step{startProcess}},
	} {
		if err := runOnNodes(ctx, phase.targets, phase.steps...); err != nil {
			return err
		}
	}
	return nil
}

func (i *injection) flipBits(ctx context.Context) error {
	return i.damageNodes(ctx, filePatterns, func(path string, random *rand.Rand) error {
		return rewriteFile(path, random, func(content []byte, index int) []byte {
			content[index] ^= 1 << random.IntN(8)
			return content
		})
	})
}

func (i *injection) truncateFiles(ctx context.Context) error {
	return i.damageNodes(ctx, filePatterns, func(path string, random *rand.Rand) error {
		return rewriteFile(path, random, func(content []byte, index int) []byte { return content[:index] })
	})
}

func (i *injection) deleteFiles(ctx context.Context) error {
	return i.damageNodes(ctx, slices.Concat(filePatterns, directoryPatterns), func(path string, _ *rand.Rand) error { return os.RemoveAll(path) })
}

// damageNodes kills a minority, applies damagePath to paths that match patterns, and restarts it.
func (i *injection) damageNodes(ctx context.Context, patterns []string, damagePath func(string, *rand.Rand) error) error {
	seed := i.random.Uint64()
	damageDisk := func(_ context.Context, target *node) error {
		target.isDamaged.Store(true)
		random := rand.New(rand.NewPCG(seed, uint64(target.endpoint)))
		for range 1 + random.IntN(maxDamagedPathCount) {
			paths, err := fs.Glob(os.DirFS(target.DataDirectory), patterns[random.IntN(len(patterns))])
			if len(paths) > 0 {
				path := paths[random.IntN(len(paths))]
				i.logger.Info("damaging path", "node", target.Name, "path", path)
				err = damagePath(filepath.Join(target.DataDirectory, path), random)
			}
			if err != nil {
				return err
			}
		}
		return nil
	}
	return runOnNodes(ctx, i.chooseMinority(), holdLock(killProcess, damageDisk, startProcess))
}

// rewriteFile calls modify with a random index before the file's preallocated zeros.
func rewriteFile(path string, random *rand.Rand, modify func(content []byte, index int) []byte) error {
	content, err := os.ReadFile(path)
	usedBytes := len(bytes.TrimRight(content, "\x00"))
	if err != nil || usedBytes == 0 {
		return err
	}
	return os.WriteFile(path, modify(content, random.IntN(usedBytes)), 0o644)
}

func deleteRuntimeDirectory(_ context.Context, target *node) error {
	return os.RemoveAll(target.RuntimeDirectory)
}

func wipeDisk(_ context.Context, target *node) error {
	target.isRemoved.Store(false)
	return errors.Join(target.Wipe(), os.RemoveAll(target.backupDirectory))
}

// createBackup keeps an earlier backup of the same incarnation.
func createBackup(ctx context.Context, target *node) error {
	if _, err := os.Stat(target.backupDirectory); err == nil {
		return nil
	}
	return takeSnapshot(ctx, target, target.backupDirectory)
}

// takeSnapshot copies the data directory of the paused process, like a volume snapshot.
func takeSnapshot(ctx context.Context, target *node, destination string) error {
	copyDirectory := func(ctx context.Context, target *node) error {
		// A rename or unlink that began before SIGSTOP can fail an attempt.
		return poll.WaitUntil(ctx, func() error { return devcluster.ReplaceDirectory(destination, target.DataDirectory) })
	}
	return runSteps(ctx, target, pauseProcess, copyDirectory, resumeProcess)
}

func restoreBackup(_ context.Context, target *node) error {
	return devcluster.ReplaceDirectory(target.DataDirectory, target.backupDirectory)
}
