// Package soak tests a local cluster of real processes, under a light checked load,
// for two failures: resource use that grows with past membership changes (RunBloat),
// and a slow or disruptive recovery after all nodes restart (RunStorm).
//
// A run returns an error if it cannot finish, and otherwise a report that lists its
// failures. It reads /proc, so it needs Linux. See docs/testing.md.
package soak

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log"
	"os"
	"path/filepath"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/churnlog/churnlog/internal/api/admin"
	"github.com/churnlog/churnlog/internal/platform/auth"
	"github.com/churnlog/churnlog/internal/testing/poll"
	"github.com/churnlog/churnlog/internal/tool/devcluster"
)

const (
	topicName = "events"
	// stepTimeout turns a hang into an error.
	stepTimeout = 3 * time.Minute
)

// Environment holds the settings that all runs share.
type Environment struct {
	// BinaryPath is the churnlog executable.
	BinaryPath string
	// ParentDirectory receives a directory for data and logs, which a passed run deletes.
	// Empty selects the temporary directory.
	ParentDirectory string
	// BasePort is as in devcluster.Config.
	BasePort int
	// Progress receives one line per step.
	Progress io.Writer

	isSecured bool
}

// Result is the part that all reports share.
type Result struct {
	HasPassed bool     `json:"passed"`
	Failures  []string `json:"failures,omitempty"`
	// RecordCount is the number of records that were acknowledged, read and checked.
	RecordCount int64 `json:"record_count"`
}

func (r *Result) addFailure(format string, arguments ...any) {
	r.Failures = append(r.Failures, fmt.Sprintf(format, arguments...))
}

// testbed is a running cluster and its loads.
type testbed struct {
	cluster     *devcluster.Cluster
	admin       *admin.Client
	logger      *log.Logger
	loads       []*load
	appendPause appendPause
}

// runOnTestbed starts a cluster, calls run, checks the records and completes result.
func runOnTestbed(ctx context.Context, environment Environment, nodeCount int, result *Result, run func(context.Context, *testbed) error) (err error) {
	directory, err := os.MkdirTemp(environment.ParentDirectory, "churnlog-soak-")
	if err != nil {
		return err
	}
	t := &testbed{logger: log.New(environment.Progress, "", log.Ltime)}
	t.logger.Printf("starting %d nodes in %s", nodeCount, directory)
	secretFile := ""
	if environment.isSecured {
		secretFile = filepath.Join(directory, "secret")
		if err := os.WriteFile(secretFile, auth.GenerateSecrets().Encode(), 0o600); err != nil {
			return err
		}
	}
	t.cluster, err = devcluster.New(devcluster.Config{
		BinaryPath: environment.BinaryPath, Directory: directory, NodeCount: nodeCount, BasePort: environment.BasePort,
		ServeArguments: []string{"--removal-grace", "0s"}, SecretFile: secretFile,
	})
	if err != nil {
		return err
	}
	t.admin = t.cluster.NewAdminClient()
	ctx, cancel := context.WithCancel(ctx)
	defer func() {
		cancel()
		if err = errors.Join(err, t.close()); result.HasPassed {
			err = errors.Join(err, os.RemoveAll(directory))
		}
	}()
	if err := runStep(ctx, t.cluster.Start); err != nil {
		return err
	}
	if err := run(ctx, t); err != nil {
		return err
	}
	if err := t.checkRecords(ctx, result); err != nil {
		return err
	}
	result.HasPassed = len(result.Failures) == 0
	return nil
}

func (t *testbed) close() error {
	for _, load := range t.loads {
		<-load.finished
	}
	t.admin.Close()
	return t.cluster.Close()
}

func (t *testbed) waitUntilBalanced(ctx context.Context) (admin.Cluster, error) {
	ctx, cancel := context.WithTimeout(ctx, stepTimeout)
	defer cancel()
	return t.admin.WaitForCondition(ctx, admin.Balanced)
}

// waitForLocalState polls node until isReached holds, and fails if its process exits.
func (t *testbed) waitForLocalState(ctx context.Context, node *devcluster.Node, isReached func(admin.LocalReplicas) bool) (local admin.LocalReplicas, err error) {
	err = waitUntil(ctx, func(ctx context.Context) (err error) {
		if !node.IsRunning() {
			return nil
		}
		if local, err = t.admin.GetLocalReplicas(ctx, node.AdminAddress); err == nil && !isReached(local) {
			return fmt.Errorf("the state of %s is %+v", node.Name, local)
		}
		return err
	})
	return local, errors.Join(err, node.CheckRunning())
}

func runStep(ctx context.Context, step func(context.Context) error) error {
	ctx, cancel := context.WithTimeout(ctx, stepTimeout)
	defer cancel()
	return step(ctx)
}

// runOnNodes calls operation for all nodes concurrently, and returns the first error.
func runOnNodes(nodes []*devcluster.Node, operation func(*devcluster.Node) error) error {
	var group errgroup.Group
	for _, node := range nodes {
		group.Go(func() error { return operation(node) })
	}
	return group.Wait()
}

// waitUntil polls check for at most stepTimeout.
func waitUntil(ctx context.Context, check func(context.Context) error) error {
	return runStep(ctx, func(ctx context.Context) error {
		return poll.WaitUntil(ctx, func() error { return check(ctx) })
	})
}

func checkMinimum(name string, actual, minimum int) error {
	if actual < minimum {
		return fmt.Errorf("%s is %d and must be at least %d", name, actual, minimum)
	}
	return nil
}
