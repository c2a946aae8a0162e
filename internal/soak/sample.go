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
const restartsPerSample = 40

// The size of a node's logs follows the replicas that it holds, so logMetrics are
// summed over all nodes. processMetrics are summed over the observed ones.
var (
	logMetrics = map[string]Quantity{
		"churnlog_wal_retained_bytes": walRetainedBytes,
		"churnlog_raft_log_bytes":     raftLogBytes,
	}
	processMetrics = map[string]Quantity{
		"go_goroutines":                 goroutineCount,
		"process_open_fds":              descriptorCount,
		"process_resident_memory_bytes": residentBytes,
	}
)

// takeSample pauses the appends, whose most recent entries would dominate the logs.
func (r *bloatRun) takeSample(ctx context.Context) (sample, error) {
	r.appendPause.Lock()
	defer r.appendPause.Unlock()
	// The first request for each page initializes state that belongs in the baseline.
	if _, err := r.readUsage(ctx); err != nil {
		return nil, err
	}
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
	values, err := r.readUsage(ctx)
	if err != nil {
		return nil, err
	}
	restartTime, err := measureRestart(ctx, r.restartedNode)
	values[restartMicros] = restartTime.Microseconds()
	return values, err
}

func (r *bloatRun) readUsage(ctx context.Context) (sample, error) {
	values := sample{}
	for index, node := range r.cluster.Nodes {
		local, err := r.waitForLocalState(ctx, node, isMember)
		if err != nil {
			return nil, err
		}
		values.addLocalState(local)
		metricsPage, err := fetchPage(ctx, node, "/metrics")
		if err != nil {
			return nil, err
		}
		isObserved := index < observedNodeCount
		err = errors.Join(values.addMetrics(metricsPage, logMetrics), values.addFiles(node, isObserved))
		if isObserved {
			values[metricSeriesCount] += countSeries(metricsPage)
			err = errors.Join(err, values.addMetrics(metricsPage, processMetrics), values.addHeap(ctx, node))
		}
		if err != nil {
			return nil, fmt.Errorf("read the resource use of %s: %w", node.Name, err)
		}
	}
	return values, nil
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
		return fmt.Errorf("parse the heap profile: %w", err)
	}
	s[heapBytes] += sizeBytes
	return nil
}

func countSeries(metricsPage string) (seriesCount int64) {
	for line := range strings.Lines(metricsPage) {
		if !strings.HasPrefix(line, "#") {
			seriesCount++
		}
	}
	return seriesCount
}

func (s sample) addMetrics(metricsPage string, quantitiesByMetric map[string]Quantity) error {
	foundCount := 0
	for line := range strings.Lines(metricsPage) {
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
		return fmt.Errorf("found only %d of the metrics %v", foundCount, quantitiesByMetric)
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
func measureRestart(ctx context.Context, node *devcluster.Node) (time.Duration, error) {
	minDuration := time.Duration(math.MaxInt64)
	for range restartsPerSample {
		node.Kill()
		startTime := time.Now()
		if err := node.Start(); err != nil {
			return 0, err
		}
		// Any poll interval would be a large part of the result.
		err := runStep(ctx, func(ctx context.Context) error {
			for {
				if _, err := fetchPage(ctx, node, "/readyz"); err == nil || ctx.Err() != nil || !node.IsRunning() {
					return err
				}
			}
		})
		if err != nil {
			return 0, errors.Join(err, node.CheckRunning())
		}
		minDuration = min(minDuration, time.Since(startTime))
	}
	return minDuration, nil
}
