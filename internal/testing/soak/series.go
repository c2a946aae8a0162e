package soak

// maxGrowthPercent is the tolerated growth over the baseline.
const maxGrowthPercent = 10

// Quantity names a measured value. Those without a comment come from the metrics of the observed nodes.
type Quantity string

const (
	clusterMetadataBytes      Quantity = "cluster_metadata_bytes"      // the maximum
	groupCheckpointBytes      Quantity = "group_checkpoint_bytes"      // the maximum metadata_bytes of a replica
	controllerCheckpointBytes Quantity = "controller_checkpoint_bytes" // the same in the controller group
	walRetainedBytes          Quantity = "wal_retained_bytes"          // without the index of the load's records
	raftLogBytes              Quantity = "raft_log_bytes"
	directoryBytes            Quantity = "directory_bytes" // the data directory without segments
	fileCount                 Quantity = "file_count"      // its files and directories
	heapBytes                 Quantity = "heap_bytes"      // the least of heapReadingCount readings
	residentBytes             Quantity = "resident_bytes"
	goroutineCount            Quantity = "goroutine_count"
	descriptorCount           Quantity = "descriptor_count"
	metricSeriesCount         Quantity = "metric_series_count"
	peerCount                 Quantity = "peer_count"     // the maximum
	restartMicros             Quantity = "restart_us"     // the median time until /readyz on a copy of one disk
	restartCPUMicros          Quantity = "restart_cpu_us" // the CPU time of those starts

	// These two are only compared with each other.
	totalPeerCount Quantity = "total_peer_count"
	totalLinkCount Quantity = "total_link_count"
)

func (q Quantity) isMetadata() bool {
	return q == clusterMetadataBytes || q == groupCheckpointBytes || q == controllerCheckpointBytes
}

// computeLimit returns nil for a quantity that is only reported.
func (q Quantity) computeLimit(baseline int64) *int64 {
	switch q {
	case residentBytes:
		return nil // it includes the program's pages and the Go runtime's tables, which fill on first use
	case peerCount:
		return new(int64(observedNodeCount + churnedNodeCount - 1)) // each drained node watches a random source
	default:
		return new(ComputeGrowthLimit(baseline))
	}
}

// ComputeGrowthLimit returns the highest value that counts as no growth over baseline.
func ComputeGrowthLimit(baseline int64) int64 { return baseline + baseline*maxGrowthPercent/100 }

// quantities is in the order of the report.
var quantities = []Quantity{
	clusterMetadataBytes, groupCheckpointBytes, controllerCheckpointBytes,
	walRetainedBytes, raftLogBytes, directoryBytes, fileCount,
	heapBytes, residentBytes, goroutineCount, descriptorCount, metricSeriesCount, peerCount,
	restartMicros, restartCPUMicros,
}

type sample map[Quantity]int64

// Series is the history of one quantity.
type Series struct {
	Quantity Quantity `json:"quantity"`
	// Values has one element per sample. The first is the baseline.
	Values []int64 `json:"values"`
	// Limit, unless nil, applies to the last value.
	Limit *int64 `json:"limit,omitempty"`
}

func (s Series) getLastValue() int64 { return s.Values[len(s.Values)-1] }

func (r *BloatReport) addSample(values sample) {
	for index, quantity := range quantities {
		value := values[quantity]
		if index == len(r.Series) {
			r.Series = append(r.Series, Series{Quantity: quantity, Limit: quantity.computeLimit(value)})
		}
		r.Series[index].Values = append(r.Series[index].Values, value)
	}
}

func (r *BloatReport) checkLimits(checksOnlyMetadata bool) {
	for _, series := range r.Series {
		if actual := series.getLastValue(); series.Limit != nil && actual > *series.Limit && (series.Quantity.isMetadata() || !checksOnlyMetadata) {
			r.addFailure("%s grew from %d to %d, above its limit of %d", series.Quantity, series.Values[0], actual, *series.Limit)
		}
	}
}

// checkPeers fails if a node keeps a peer without a link. All members run, so that one is retired.
func (r *BloatReport) checkPeers(values sample) {
	if unlinkedCount := values[totalPeerCount] - values[totalLinkCount]; unlinkedCount != 0 {
		r.addFailure("%d of %d peers have no link", unlinkedCount, values[totalPeerCount])
	}
}
