package soak

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"time"

	"github.com/churnlog/churnlog/internal/tool/devcluster"
)

// diskImage is the pair of directories from which a node starts.
type diskImage struct{ dataDirectory, runtimeDirectory string }

func (i diskImage) attachTo(node *devcluster.Node) {
	node.DataDirectory, node.RuntimeDirectory = i.dataDirectory, i.runtimeDirectory
}

// copyDisk copies what SIGKILL would leave of node into directory.
func copyDisk(node *devcluster.Node, directory string) (diskImage, error) {
	image := diskImage{filepath.Join(directory, "data"), filepath.Join(directory, "run")}
	return image, errors.Join(
		node.Signal(syscall.SIGSTOP),
		os.CopyFS(image.runtimeDirectory, os.DirFS(node.RuntimeDirectory)),
		os.CopyFS(image.dataDirectory, os.DirFS(node.DataDirectory)),
		node.Signal(syscall.SIGCONT),
	)
}

// compareRestarts returns the median restart time of node from each of images, and its median CPU time. The
// images take turns, because the speed of a machine varies by more than the limit during
// a run. The cluster is down meanwhile, so no peer sees an old image.
func (t *testbed) compareRestarts(
	ctx context.Context, node *devcluster.Node, images []diskImage, roundCount int,
) (wallTimes, cpuTimes []time.Duration, err error) {
	if err := runOnNodes(t.cluster.Nodes, killNode); err != nil {
		return nil, nil, err
	}
	original := diskImage{node.DataDirectory, node.RuntimeDirectory}
	wallSamples, cpuSamples := make([][]time.Duration, len(images)), make([][]time.Duration, len(images))
	for range roundCount {
		for index, image := range images {
			image.attachTo(node)
			duration, err := measureRestart(ctx, node)
			if err != nil {
				return nil, nil, fmt.Errorf("restart %s from %q: %w", node.Name, image.dataDirectory, err)
			}
			wallSamples[index], cpuSamples[index] = append(wallSamples[index], duration), append(cpuSamples[index], node.GetCPUTime())
		}
	}
	original.attachTo(node)
	return computeMedians(wallSamples), computeMedians(cpuSamples), runStep(ctx, t.cluster.Start)
}

func computeMedians(samples [][]time.Duration) (medians []time.Duration) {
	for _, durations := range samples {
		medians = append(medians, slices.Sorted(slices.Values(durations))[len(durations)/2])
	}
	return medians
}

// measureRestart returns the time from the start of node until it is ready, and kills it.
func measureRestart(ctx context.Context, node *devcluster.Node) (time.Duration, error) {
	defer node.Kill()
	startTime := time.Now()
	if err := node.Start(); err != nil {
		return 0, err
	}
	// Any poll interval would be a large part of the result.
	err := runStep(ctx, func(ctx context.Context) error {
		for {
			if _, err := fetchPage(ctx, node, "/readyz"); err == nil || ctx.Err() != nil || !node.IsRunning() {
				return errors.Join(err, node.CheckRunning())
			}
		}
	})
	return time.Since(startTime), err
}
