package soak

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net/http"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"github.com/churnlog/churnlog/internal/api/admin"
	"github.com/churnlog/churnlog/internal/base/identity"
	"github.com/churnlog/churnlog/internal/core/storage/segment"
	"github.com/churnlog/churnlog/internal/platform/wakeup"
	"github.com/churnlog/churnlog/internal/tool/devcluster"
)

// heapReadingCount readings have a minimum without pooled buffers. It takes two collections to empty a
// sync.Pool, and two connections that are active at once between them keep a second TLS buffer of 264 kB.
const heapReadingCount = 6

var quantitiesByMetric = map[string]Quantity{
	"churnlog_wal_retained_bytes":   walRetainedBytes,
	"churnlog_raft_log_bytes":       raftLogBytes,
	"churnlog_peers":                totalPeerCount,
	"churnlog_peer_links":           totalLinkCount,
	"go_goroutines":                 goroutineCount,
	"process_open_fds":              descriptorCount,
	"process_resident_memory_bytes": residentBytes,
}

// takeSample measures the cluster at rest, with all replicas on the observed nodes.
// Otherwise the newest appends and the placement would outweigh a growth of 10%.
func (r *bloatRun) takeSample(ctx context.Context) (sample, error) {
	if err := r.changeChurnedNodes(ctx, "drain"); err != nil {
		return nil, err
	}
	r.appendPause.Lock()
	defer r.appendPause.Unlock()
	// The first request for each page initializes state that belongs in the baseline.
	if _, err := r.readUsage(ctx); err != nil {
		return nil, err
	}
	if !wakeup.Sleep(ctx, r.config.SettleTime) {
		return nil, ctx.Err()
	}
	values, err := r.readUsage(ctx)
	if err != nil {
		return nil, err
	}
	image, err := copyDisk(r.observedNodes[0], filepath.Join(r.cluster.Directory, fmt.Sprintf("image-%d", len(r.images))))
	r.images = append(r.images, image)
	return values, errors.Join(err, r.changeChurnedNodes(ctx, "undrain"))
}

// changeChurnedNodes returns once the cluster is balanced again.
func (r *bloatRun) changeChurnedNodes(ctx context.Context, operation string) error {
	for _, node := range r.churnedNodes {
		local, err := r.waitForLocalState(ctx, node, isMember)
		if err != nil {
			return err
		}
		if err := changeNode(ctx, r.admin, operation, local.NodeID); err != nil {
			return err
		}
	}
	status, err := r.waitUntilBalanced(ctx)
	if expected, actual := len(r.cluster.Nodes), len(status.Nodes); err == nil && actual != expected {
		r.report.addFailure("expected %d members, actual %+v", expected, status.Nodes)
	}
	return err
}

func (r *bloatRun) readUsage(ctx context.Context) (sample, error) {
	values := sample{}
	for _, node := range r.observedNodes {
		local, err := r.waitForLocalState(ctx, node, isMember)
		values.addLocalState(local)
		if err = errors.Join(err, values.addMetrics(ctx, node), values.addHeap(ctx, node), values.addFiles(node)); err != nil {
			return nil, fmt.Errorf("read the resource use of %s: %w", node.Name, err)
		}
	}
	return values, nil
}

// MeasureMemory returns heap_bytes and resident_bytes of one node.
func MeasureMemory(ctx context.Context, node *devcluster.Node) (heapSizeBytes, residentSizeBytes int64, err error) {
	values := sample{}
	err = errors.Join(values.addMetrics(ctx, node), values.addHeap(ctx, node))
	return values[heapBytes], values[residentBytes], err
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
			// A checkpoint holds the index of the load's records, which accumulate by design.
			s[walRetainedBytes] -= segment.EstimateIndexBytes(replica.LogBytes)
		}
	}
}

// addHeap reads the size that a heap profile records right after its garbage collection.
// The metric would include the garbage of writing that profile.
func (s sample) addHeap(ctx context.Context, node *devcluster.Node) error {
	var sizes []int64
	for range heapReadingCount {
		page, err := fetchPage(ctx, node, "/debug/pprof/heap?gc=1&debug=1")
		if err != nil {
			return err
		}
		var sizeBytes int64
		_, text, _ := strings.Cut(page, "# HeapAlloc = ")
		if _, err := fmt.Sscan(text, &sizeBytes); err != nil {
			return fmt.Errorf("parse the heap profile: %w", err)
		}
		sizes = append(sizes, sizeBytes)
	}
	s[heapBytes] += slices.Min(sizes)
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
		return fmt.Errorf("found only %d of the metrics %v", foundCount, quantitiesByMetric)
	}
	return nil
}

func fetchPage(ctx context.Context, node *devcluster.Node, path string) (string, error) {
	ctx, cancel := context.WithTimeout(ctx, stepTimeout)
	defer cancel()
	url, client, credentials := "http://"+node.AdminAddress+path, http.DefaultClient, node.GetCredentials()
	if credentials != nil {
		url, client = "https://"+node.AdminAddress+path, &http.Client{Transport: &http.Transport{DialTLSContext: credentials.DialTLS}}
	}
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, url, nil)
	if err != nil {
		return "", err
	}
	if request.Close = true; credentials != nil {
		credentials.SetAuthorization(request)
	}
	response, err := client.Do(request)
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

func (s sample) addFiles(node *devcluster.Node) error {
	return filepath.Walk(node.DataDirectory, func(path string, info fs.FileInfo, err error) error {
		if errors.Is(err, fs.ErrNotExist) {
			return nil // renamed or unlinked since the listing
		}
		if err != nil {
			return err
		}
		s[fileCount]++
		// Segments hold the records of the load, which accumulate by design.
		if !info.IsDir() && filepath.Ext(path) != ".segment" {
			s[directoryBytes] += info.Size()
		}
		return nil
	})
}
