package telemetry

import (
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/churnlog/churnlog/internal/base/stage"
)

// UsageHistory is what a member of the controller group knows about the traffic of the recent past.
type UsageHistory struct {
	Windows usageWindows `cbor:"1,keyasint"`
	// The history is complete from FirstSlot to LastSlot.
	FirstSlot slot `cbor:"2,keyasint"`
	LastSlot  slot `cbor:"3,keyasint"`
}

// Top ranks the traffic and the slow appends of one period.
type Top struct {
	StartUnixMillis int64 `json:"start_ms"`
	EndUnixMillis   int64 `json:"end_ms"`
	// Total is exact. Each list has the busiest first. A row lacks the windows in which it was not among the busiest.
	Total      Traffic   `json:"total"`
	Topics     []Traffic `json:"topics"`
	Partitions []Traffic `json:"partitions"`
	Users      []Traffic `json:"users"`
	Nodes      []Traffic `json:"nodes"`
	// Throttled has the longest waits first.
	Throttled []Throttled `json:"throttled"`

	// AppendCount is the number of Produce requests.
	AppendCount uint64 `json:"append_count"`
	// TypicalAppend is the mean of the middle fifth of them, and SlowAppend that of the slowest 1%.
	TypicalAppend Stages `json:"typical_append"`
	SlowAppend    Stages `json:"slow_append"`
	// SlowNodes has the nodes that spent most time on that 1%, in descending order.
	SlowNodes []SlowNode `json:"slow_nodes"`
}

// Traffic is the mean rate of record batches.
type Traffic struct {
	// Name is empty for the total, and for the clients of a cluster without logins.
	Name string `json:"name"`
	// Partition is set in Top.Partitions, where Name is the topic.
	Partition              *int32  `json:"partition,omitempty"`
	AppendedBytesPerSecond float64 `json:"appended_bytes_per_second"`
	FetchedBytesPerSecond  float64 `json:"fetched_bytes_per_second"`
}

// Stages is the mean of some Produce requests.
type Stages struct {
	LatencySeconds float64        `json:"latency_seconds"`
	LongestStage   string         `json:"longest_stage"`
	Seconds        *stage.Seconds `json:"seconds"`
}

// SlowNode describes one node's part of the slowest 1% of all appends.
type SlowNode struct {
	Name string `json:"name"`
	// Share is the node's fraction of those appends.
	Share float64 `json:"share"`
	Stages
}

func describeStages(mean stage.Seconds) Stages {
	described := Stages{LatencySeconds: mean.GetLatency(), Seconds: &mean}
	if described.LatencySeconds > 0 {
		described.LongestStage = mean.FindLongestStage().String()
	}
	return described
}

// Summarize covers duration before endTime, or before the end of the history if endTime is zero or later.
// It widens that period to whole windows. It may run on any goroutine.
func (h *UsageHistory) Summarize(duration time.Duration, endTime time.Time) Top {
	end := h.LastSlot
	if !endTime.IsZero() {
		end = min(end, roundUp(findSlot(endTime)))
	}
	start := min(max(end-roundUp(slot((duration+Interval-1)/Interval)), h.FirstSlot), end)
	windows := slices.DeleteFunc(slices.Clone(h.Windows), func(w usageWindow) bool { return w.getEnd() <= start || w.getStart() >= end })
	if len(windows) > 0 {
		start, end = min(start, windows[0].getStart()), max(end, windows[len(windows)-1].getEnd())
	}
	u, seconds := windows.sumUsages(), (time.Duration(max(end-start, 1)) * Interval).Seconds()
	describeBytes := func(name string, counts byteCounts) Traffic {
		return Traffic{Name: name, AppendedBytesPerSecond: float64(counts[stage.Produce]) / seconds, FetchedBytesPerSecond: float64(counts[stage.Fetch]) / seconds}
	}
	listRows := func(table byteTable) []Traffic {
		rows := []Traffic{}
		for _, name := range table.listNames(MaxRowCount) {
			rows = append(rows, describeBytes(name, table[name]))
		}
		return rows
	}
	appends := u.Appends.convertToBreakdown()
	top := Top{
		StartUnixMillis: start.getEnd().UnixMilli(), EndUnixMillis: end.getEnd().UnixMilli(), Total: describeBytes("", u.TotalBytes),
		Topics: listRows(u.Topics), Partitions: listRows(u.Partitions), Users: listRows(u.Users), Nodes: listRows(u.Nodes),
		AppendCount: u.Appends.countRequests(), SlowNodes: u.describeSlowNodes(), Throttled: u.Throttles.listRows(seconds),
		TypicalAppend: describeStages(appends.ComputeMean(0.4, 0.6)), SlowAppend: describeStages(appends.ComputeMean(slowQuantile, 1)),
	}
	for index := range top.Partitions {
		row := &top.Partitions[index]
		topicName, indexText, _ := strings.Cut(row.Name, "/") // a topic's name has no slash
		partitionIndex, _ := strconv.ParseInt(indexText, 10, 32)
		row.Name, row.Partition = topicName, new(int32(partitionIndex))
	}
	return top
}

func roundUp(slotCount slot) slot { return (slotCount + usageSlots - 1) / usageSlots * usageSlots }

func (u *usage) describeSlowNodes() []SlowNode {
	nodes := []SlowNode{}
	buckets := u.Appends.listSlowBuckets()
	slowCount, _ := u.Appends.sumBuckets(buckets)
	for _, name := range u.listSlowNodes() {
		if count, total := u.NodeAppends[name].sumBuckets(buckets); count > 0 {
			var mean stage.Seconds
			mean.AddScaled(&total, 1/count)
			nodes = append(nodes, SlowNode{Name: name, Share: count / slowCount, Stages: describeStages(mean)})
		}
	}
	return nodes
}
