package soak

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math"
	"net/http"
	"path/filepath"
	"strconv"
	"strings"
	"time"

	"github.com/churnlog/churnlog/internal/admin"
	"github.com/churnlog/churnlog/internal/devcluster"
	"github.com/churnlog/churnlog/internal/identity"
	"github.com/churnlog/churnlog/internal/poll"
)

// restartsPerSample is the number of restarts of which the fastest counts, because
// other processes can only add time.
const restartsPerSample = 5

var quantitiesByMetric = map[string]Quantity{
	"churnlog_wal_retained_bytes": walRetainedBytes,
	"churnlog_raft_log_bytes":     raftLogBytes,
	"go_goroutines":               goroutineCount,
	"process_open_fds":            descriptorCount,
}

func (r *bloatRun) takeSample(ctx context.Context) (sample, error) {
	if !poll.SleepFor(ctx, r.config.SettleTime) {
		return nil, ctx.Err()
	}
	status, err := r.waitUntilBalanced(ctx)
	if err != nil {
		return nil, err
	}
	if expected, actual := len(r.cluster.Nodes), len(status.Nodes); actual != expected {
		r.report.addFailure("expected %d members, actual %+v", expected, status.Nodes)
	}
	values := sample{}
	for _, node := range r.observedNodes {
		if err := errors.Join(values.addHeap(ctx, node), values.addMetrics(ctx, node)); err != nil {
			return nil, err
		}
	}
	for index, node := range r.cluster.Nodes {
		local, err := r.waitForLocalState(ctx, node, isMember)
		if err != nil {
			return nil, err
		}
		values.addLocalState(local)
		if err := values.addFiles(node, index < observedNodeCount); err != nil {
			return nil, err
		}
	}
	restartTime, err := r.measureRestart(ctx, r.restartedNode)
	values[restartMillis] = restartTime.Milliseconds()
	return values, err
}

func (s sample) raiseValue(quantity Quantity, value int) {
	s[quantity] = max(s[quantity], int64(value))
}

func (s sample) addLocalState(local admin.LocalReplicas) {
	s.raiseValue(peerCount, local.PeerCount)
	s.raiseValue(clusterMetadataBytes, local.ClusterMetadataBytes)
	for _, replica := range local.Replicas {
		if replica.GroupID == identity.ControllerGroupID {
			s.raiseValue(controllerCheckpointBytes, replica.MetadataBytes)
		} else {
			s.raiseValue(groupCheckpointBytes, replica.MetadataBytes)
		}
	}
}

// addHeap reads the size that a heap profile records right after its garbage collection.
// The metric would include the garbage of writing that profile.
func (s sample) addHeap(ctx context.Context, node *devcluster.Node) (err error) {
	var page string
	// The second collection empties every sync.Pool.
	for range 2 {
		if page, err = fetchPage(ctx, node, "/debug/pprof/heap?gc=1&debug=1"); err != nil {
			return err
		}
	}
	var sizeBytes int64
	_, text, _ := strings.Cut(page, "# HeapAlloc = ")
	if _, err := fmt.Sscan(text, &sizeBytes); err != nil {
		return fmt.Errorf("parse the heap profile of %s: %w", node.Name, err)
	}
	s[heapBytes] += sizeBytes
	return nil
}

func (s sample) addMetrics(ctx context.Context, node *devcluster.Node) error {
	page, err := fetchPage(ctx, node, "/metrics")
	if err != nil {
		return err
	}
	foundCount := 0
	for line := range strings.Lines(page) {
		if !strings.HasPrefix(line, "#") {
			s[metricSeriesCount]++
		}
		name, text, _ := strings.Cut(strings.TrimSpace(line), " ")
		if quantity, isSampled := quantitiesByMetric[name]; isSampled {
			value, err := strconv.ParseFloat(text, 64)
			if err != nil {
				return err
			}
			s[quantity] += int64(value)
			foundCount++
		}
	}
	if foundCount != len(quantitiesByMetric) {
		return fmt.Errorf("%s exports only %d of the metrics %v", node.Name, foundCount, quantitiesByMetric)
	}
	return nil
}

func fetchPage(ctx context.Context, node *devcluster.Node, path string) (string, error) {
	ctx, cancel := context.WithTimeout(ctx, stepTimeout)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, "http://"+node.AdminAddress+path, nil)
	if err != nil {
		return "", err
	}
	request.Close = true
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return "", err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return "", fmt.Errorf("get %s from %s: %s", path, node.Name, response.Status)
	}
	page, err := io.ReadAll(response.Body)
	return string(page), err
}

func (s sample) addFiles(node *devcluster.Node, isObserved bool) error {
	return filepath.Walk(node.DataDirectory, func(path string, info fs.FileInfo, err error) error {
		if errors.Is(err, fs.ErrNotExist) {
			return nil // renamed or unlinked since the listing
		}
		if err != nil {
			return err
		}
		s[fileCount]++
		// Segments hold the records of the load, which accumulate by design.
		if isObserved && !info.IsDir() && filepath.Ext(path) != ".segment" {
			s[directoryBytes] += info.Size()
		}
		return nil
	})
}

// measureRestart returns the time from the start of a killed node until it is ready.
func (t *testbed) measureRestart(ctx context.Context, node *devcluster.Node) (time.Duration, error) {
	minDuration := time.Duration(math.MaxInt64)
	for range restartsPerSample {
		node.Kill()
		startTime := time.Now()
		if err := node.Start(); err != nil {
			return 0, err
		}
		err := waitUntil(ctx, func(ctx context.Context) error {
			return t.admin.CallNode(ctx, node.AdminAddress, admin.Request{Method: http.MethodGet, Path: "/readyz"}, &struct{}{})
		})
		if err != nil {
			return 0, errors.Join(err, node.CheckRunning())
		}
		minDuration = min(minDuration, time.Since(startTime))
	}
	return minDuration, nil
}
