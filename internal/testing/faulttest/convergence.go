package faulttest

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/churnlog/churnlog/internal/api/admin"
	"github.com/churnlog/churnlog/internal/core/service/verify"
	"github.com/churnlog/churnlog/internal/testing/poll"
)

const (
	// convergenceTimeout limits each wait for a cluster without faults.
	convergenceTimeout = time.Minute
	// cleanupTimeout is the promised time after which nothing is left of a retired node.
	cleanupTimeout   = 15 * time.Second
	stateDumpTimeout = 2 * time.Second
)

// checkRecovery requires the cluster to become healthy, with identical replicas. After
// it, no replica is recovering or damaged, so another minority may lose state.
func (t *testbed) checkRecovery(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, convergenceTimeout)
	defer cancel()
	if err := runOnNodes(ctx, t.nodes, func(ctx context.Context, target *node) error { return target.WaitUntilReady(ctx) }); err != nil {
		return err
	}
	if _, err := t.admin.WaitForCondition(ctx, admin.Healthy); err != nil {
		return err
	}
	return t.verifyReplicas(ctx)
}

// verifyReplicas repeats `verify`, which starts the repair of the damage that it finds,
// until it passes. Divergence, and damage that no fault caused, fail at once.
func (t *testbed) verifyReplicas(ctx context.Context) error {
	var violation error
	err := poll.WaitUntil(ctx, func() error {
		report, err := t.admin.Verify(ctx, admin.VerifyRequest{})
		if err != nil || report.HasPassed {
			return err
		}
		err = fmt.Errorf("%w: %v", report.Check(), report.Findings)
		if slices.ContainsFunc(report.Findings, t.isViolation) {
			violation, err = err, nil
		}
		return err
	})
	return errors.Join(violation, err)
}

func (t *testbed) isViolation(finding verify.Finding) bool {
	isInjected := slices.ContainsFunc(t.nodes, func(n *node) bool { return n.Name == finding.NodeName && n.isDamaged.Load() })
	return finding.Kind == verify.KindDiverged || (finding.Kind == verify.KindDamaged && !isInjected)
}

// checkProcesses reports each process that has exited. No fault may be running.
func (t *testbed) checkProcesses() error {
	var errs []error
	for _, node := range t.nodes {
		errs = append(errs, node.checkProcess())
	}
	return errors.Join(errs...)
}

// checkCleanup requires a balanced cluster that keeps nothing of retired nodes and replicas.
func (t *testbed) checkCleanup(ctx context.Context) error {
	cluster, err := t.admin.WaitForCondition(ctx, admin.Balanced)
	if err != nil {
		return err
	}
	if len(cluster.Nodes) != len(t.nodes) {
		return fmt.Errorf("expected %d members, actual %+v", len(t.nodes), cluster.Nodes)
	}
	ctx, cancel := context.WithTimeout(ctx, cleanupTimeout)
	defer cancel()
	return runOnNodes(ctx, t.nodes, func(ctx context.Context, target *node) error {
		return poll.WaitUntil(ctx, func() error { return t.checkLocalState(ctx, target, cluster) })
	})
}

func (t *testbed) checkLocalState(ctx context.Context, target *node, cluster admin.Cluster) error {
	local, err := t.admin.GetLocalReplicas(ctx, target.AdminAddress)
	if err != nil {
		return err
	}
	if local.PeerCount >= len(t.nodes) {
		return fmt.Errorf("%s keeps state for %d peers, expected at most %d", target.Name, local.PeerCount, len(t.nodes)-1)
	}
	for _, replica := range local.Replicas {
		for _, member := range replica.Members {
			if _, exists := cluster.FindNode(admin.NodeSelector{NodeID: member.NodeID}); !exists {
				return fmt.Errorf("replica %d on %s lists the retired node %d", replica.ReplicaID, target.Name, member.NodeID)
			}
		}
	}
	directories, err := fs.Glob(os.DirFS(target.DataDirectory), "replicas/*")
	if len(directories) > len(local.Replicas) {
		return fmt.Errorf("%s has %d replicas and the directories %v", target.Name, len(local.Replicas), directories)
	}
	return err
}

// dumpState writes replicas.json beside the log of each node that still answers.
func (t *testbed) dumpState() error {
	ctx, cancel := context.WithTimeout(context.Background(), stateDumpTimeout)
	defer cancel()
	return runOnNodes(ctx, t.nodes, func(ctx context.Context, target *node) error {
		if local, err := t.admin.GetLocalReplicas(ctx, target.AdminAddress); err == nil {
			return writeJSON(filepath.Join(filepath.Dir(target.LogPath), "replicas.json"), local)
		}
		return nil
	})
}

func writeJSON(path string, document any) error {
	encoded, err := json.MarshalIndent(document, "", "  ")
	if err != nil {
		return err
	}
	return os.WriteFile(path, append(encoded, '\n'), 0o644)
}
