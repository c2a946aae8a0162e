package soak

// maxGrowthPercent is the tolerated growth over the baseline.
const maxGrowthPercent = 10

// Quantity names a measured value. docs/soak.md defines each.
type Quantity string

const (
	clusterMetadataBytes      Quantity = "cluster_metadata_bytes"
	groupCheckpointBytes      Quantity = "group_checkpoint_bytes"
	controllerCheckpointBytes Quantity = "controller_checkpoint_bytes"
	walRetainedBytes          Quantity = "wal_retained_bytes"
	raftLogBytes              Quantity = "raft_log_bytes"
	directoryBytes            Quantity = "directory_bytes"
	fileCount                 Quantity = "file_count"
	heapBytes                 Quantity = "heap_bytes"
	goroutineCount            Quantity = "goroutine_count"
	descriptorCount           Quantity = "descriptor_count"
	metricSeriesCount         Quantity = "metric_series_count"
	peerCount                 Quantity = "peer_count"
	restartMillis             Quantity = "restart_ms"
)

func (q Quantity) isMetadata() bool {
	return q == clusterMetadataBytes || q == groupCheckpointBytes || q == controllerCheckpointBytes
}

// quantities is in the order of the report. An allowance is added to the limit. It covers
// variation that does not depend on the number of events.
var quantities = []struct {
	name      Quantity
	allowance int64
}{
	{clusterMetadataBytes, 0},
	{groupCheckpointBytes, 16},                       // integer widths
	{controllerCheckpointBytes, 16},                  // integer widths
	{walRetainedBytes, observedNodeCount * 32 << 10}, // the phase of the checkpoint cycle
	{raftLogBytes, observedNodeCount * 128 << 10},    // the last 10 s of the load, by placement
	{directoryBytes, observedNodeCount * 1 << 20},    // preallocated WAL files
	{fileCount, observedNodeCount},                   // the next WAL file
	{heapBytes, 0},
	{goroutineCount, 0},
	{descriptorCount, 0},
	{metricSeriesCount, 0},
	{peerCount, 0},
	{restartMillis, 25}, // scheduling and the poll interval
}

type sample map[Quantity]int64

// Series is the history of one quantity.
type Series struct {
	Quantity Quantity `json:"quantity"`
	// Values has one element per sample. The first is the baseline.
	Values []int64 `json:"values"`
	// Limit applies to the last value.
	Limit int64 `json:"limit"`
}

func (s Series) getLastValue() int64 { return s.Values[len(s.Values)-1] }

func (r *BloatReport) addSample(eventCount int, loadAverage float64, values sample) {
	r.EventCounts, r.LoadAverages = append(r.EventCounts, eventCount), append(r.LoadAverages, loadAverage)
	for index, quantity := range quantities {
		value := values[quantity.name]
		if index == len(r.Series) {
			r.Series = append(r.Series, Series{Quantity: quantity.name, Limit: value + value*maxGrowthPercent/100 + quantity.allowance})
		}
		r.Series[index].Values = append(r.Series[index].Values, value)
	}
}

func (r *BloatReport) checkLimits(checksOnlyMetadata bool) {
	for _, series := range r.Series {
		if actual := series.getLastValue(); actual > series.Limit && (series.Quantity.isMetadata() || !checksOnlyMetadata) {
			r.addFailure("%s grew from %d to %d, above its limit of %d", series.Quantity, series.Values[0], actual, series.Limit)
		}
	}
}
