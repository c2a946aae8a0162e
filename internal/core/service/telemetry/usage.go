package telemetry

import (
	"cmp"
	"maps"
	"slices"
	"strconv"

	"github.com/churnlog/churnlog/internal/base/identity"
	"github.com/churnlog/churnlog/internal/base/stage"
	"github.com/churnlog/churnlog/internal/core/control/metadata"
)

const (
	// A node reports its maxReportedRowCount busiest topics and users. The history keeps
	// MaxRowCount of each list, and the stages of maxSlowNodeCount nodes.
	maxReportedRowCount = 100
	// MaxRowCount bounds each list of a Top.
	MaxRowCount      = 20
	maxSlowNodeCount = 5
	// mergedBucketCount buckets of package latency form one of a stageTable, which thus has two per doubling.
	mergedBucketCount = 4
	// slowQuantile is where the slow appends begin.
	slowQuantile = 0.99
)

// usage describes the requests of one or more nodes in one or more periods. The zero value is empty.
type usage struct {
	Topics byteTable `cbor:"1,keyasint"`
	// Partitions has keys of the form TOPIC/INDEX.
	Partitions byteTable `cbor:"2,keyasint"`
	Users      byteTable `cbor:"3,keyasint"`
	Nodes      byteTable `cbor:"4,keyasint"`
	// TotalBytes and Appends also include what truncateTables has dropped.
	TotalBytes  byteCounts            `cbor:"5,keyasint"`
	Appends     stageTable            `cbor:"6,keyasint"`
	NodeAppends map[string]stageTable `cbor:"7,keyasint"`
	Throttles   throttleTable         `cbor:"8,keyasint,omitempty"`
}

// byteCounts is indexed by stage.Kind.
type byteCounts [stage.KindCount]uint64

func (c byteCounts) add(other byteCounts) byteCounts {
	return byteCounts{c[stage.Produce] + other[stage.Produce], c[stage.Fetch] + other[stage.Fetch]}
}

func (c byteCounts) getWeight() float64 { return float64(c[stage.Produce] + c[stage.Fetch]) }

type byteTable map[string]byteCounts

func (t *byteTable) addBytes(name string, counts byteCounts) {
	if *t == nil {
		*t = byteTable{}
	}
	(*t)[name] = (*t)[name].add(counts)
}

func (t *byteTable) addTable(other byteTable) {
	for name, counts := range other {
		t.addBytes(name, counts)
	}
}

// listNames returns the maxCount busiest, by descending sum of both kinds.
func (t byteTable) listNames(maxCount int) []string {
	return listHeaviest(t, maxCount, byteCounts.getWeight)
}

// listHeaviest returns the names of the maxCount highest weights in descending order, without sorting the others.
func listHeaviest[Name cmp.Ordered, Value any](table map[Name]Value, maxCount int, getWeight func(Value) float64) (names []Name) {
	type row struct {
		name   Name
		weight float64
	}
	compareRows := func(left, right row) int {
		return cmp.Or(cmp.Compare(right.weight, left.weight), cmp.Compare(left.name, right.name))
	}
	var rows []row
	for name, value := range table {
		if candidate := (row{name, getWeight(value)}); len(rows) < maxCount || compareRows(candidate, rows[maxCount-1]) < 0 {
			index, _ := slices.BinarySearchFunc(rows, candidate, compareRows)
			rows = slices.Insert(rows[:min(len(rows), maxCount-1)], index, candidate)
		}
	}
	for _, selected := range rows {
		names = append(names, selected.name)
	}
	return names
}

func selectRows[Table ~map[string]Value, Value any](table Table, names []string) Table {
	selected := make(Table, len(names))
	for _, name := range names {
		selected[name] = table[name]
	}
	return selected
}

// stageTable is a stage.Breakdown with fewer buckets and a shorter encoding.
type stageTable map[uint8]stageRow

type stageRow struct {
	_            struct{} `cbor:",toarray"`
	RequestCount uint64
	Micros       [stage.Count]uint64
}

func (t *stageTable) addRow(bucket uint8, added stageRow) {
	if *t == nil {
		*t = stageTable{}
	}
	row := (*t)[bucket]
	row.RequestCount += added.RequestCount
	for index, micros := range added.Micros {
		row.Micros[index] += micros
	}
	(*t)[bucket] = row
}

func (t *stageTable) addTable(other stageTable) {
	for bucket, row := range other {
		t.addRow(bucket, row)
	}
}

func newStageTable(breakdown stage.Breakdown) (table stageTable) {
	for bucket, sum := range breakdown {
		row := stageRow{RequestCount: sum.RequestCount}
		for index, seconds := range sum.Seconds {
			row.Micros[index] = uint64(max(seconds, 0)*1e6 + 0.5)
		}
		table.addRow(bucket-bucket%mergedBucketCount, row)
	}
	return table
}

func (t stageTable) convertToBreakdown() stage.Breakdown {
	breakdown := stage.Breakdown{}
	for bucket, row := range t {
		seconds := new(stage.Seconds)
		for index, micros := range row.Micros {
			seconds[index] = float64(micros) / 1e6
		}
		breakdown[bucket] = stage.Sum{RequestCount: row.RequestCount, Seconds: seconds}
	}
	return breakdown
}

// slowBucket is a bucket with some of the slowest 1% of the requests, and the fraction of its requests that are among them.
type slowBucket struct {
	number uint8
	share  float64
}

func (t stageTable) listSlowBuckets() (buckets []slowBucket) {
	remainingCount := (1 - slowQuantile) * float64(t.countRequests())
	for _, number := range slices.Backward(slices.Sorted(maps.Keys(t))) {
		if count := float64(t[number].RequestCount); remainingCount > 0 {
			buckets = append(buckets, slowBucket{number, min(remainingCount/max(count, 1), 1)})
			remainingCount -= count
		}
	}
	return buckets
}

// sumBuckets returns the number of requests in buckets, and their total time.
func (t stageTable) sumBuckets(buckets []slowBucket) (count float64, total stage.Seconds) {
	for _, bucket := range buckets {
		row := t[bucket.number]
		count += bucket.share * float64(row.RequestCount)
		for index, micros := range row.Micros {
			total[index] += bucket.share * float64(micros) / 1e6
		}
	}
	return count, total
}

func (t stageTable) countRequests() (count uint64) {
	for _, row := range t {
		count += row.RequestCount
	}
	return count
}

func sumKinds[Key comparable](table stage.ByteTable[Key]) map[Key]byteCounts {
	merged := make(map[Key]byteCounts, len(table[stage.Produce]))
	for _, byKey := range table {
		for key := range byKey {
			merged[key] = byteCounts{table[stage.Produce][key], table[stage.Fetch][key]}
		}
	}
	return merged
}

// measureUsage omits the partitions that view lacks.
func measureUsage(nodeName string, view *metadata.View, traffic stage.Traffic, appends stage.Breakdown) *usage {
	u := &usage{Appends: newStageTable(appends)}
	byGroup, byTopic := sumKinds(traffic.Partitions), map[identity.Token]byteCounts{}
	for groupID, counts := range byGroup {
		group, _ := view.GetGroup(groupID)
		u.TotalBytes, byTopic[group.TopicID] = u.TotalBytes.add(counts), byTopic[group.TopicID].add(counts)
	}
	for topicID, counts := range byTopic {
		if topic, exists := view.GetTopicByID(topicID); exists {
			u.Topics.addBytes(topic.Name, counts)
		}
	}
	for _, groupID := range listHeaviest(byGroup, MaxRowCount, byteCounts.getWeight) {
		if group, exists := view.GetGroup(groupID); exists {
			topic, _ := view.GetTopicByID(group.TopicID)
			u.Partitions.addBytes(topic.Name+"/"+strconv.Itoa(int(group.Partition)), byGroup[groupID])
		}
	}
	u.Users, u.Throttles = sumKinds(traffic.Users), newThrottleTable(traffic.Throttles)
	u.Nodes, u.NodeAppends = byteTable{nodeName: u.TotalBytes}, map[string]stageTable{nodeName: newStageTable(appends)}
	u.truncateTables(maxReportedRowCount)
	return u
}

// add shares no memory with other afterwards.
func (u *usage) add(other *usage) {
	u.Topics.addTable(other.Topics)
	u.Partitions.addTable(other.Partitions)
	u.Users.addTable(other.Users)
	u.Nodes.addTable(other.Nodes)
	u.Throttles.addTable(other.Throttles)
	u.TotalBytes = u.TotalBytes.add(other.TotalBytes)
	u.Appends.addTable(other.Appends)
	if u.NodeAppends == nil {
		u.NodeAppends = map[string]stageTable{}
	}
	for name, added := range other.NodeAppends {
		table := u.NodeAppends[name]
		table.addTable(added)
		u.NodeAppends[name] = table
	}
}

// listSlowNodes returns the nodes that spent most time on the slowest 1% of all appends, in descending order.
func (u *usage) listSlowNodes() []string {
	buckets := u.Appends.listSlowBuckets()
	return listHeaviest(u.NodeAppends, maxSlowNodeCount, func(table stageTable) float64 {
		_, total := table.sumBuckets(buckets)
		return total.GetLatency()
	})
}

// truncateTables keeps maxSharedCount topics and users, whose bytes can be spread over all nodes.
func (u *usage) truncateTables(maxSharedCount int) {
	u.Topics, u.Users = selectRows(u.Topics, u.Topics.listNames(maxSharedCount)), selectRows(u.Users, u.Users.listNames(maxSharedCount))
	u.Partitions, u.Nodes = selectRows(u.Partitions, u.Partitions.listNames(MaxRowCount)), selectRows(u.Nodes, u.Nodes.listNames(MaxRowCount))
	u.Throttles = selectRows(u.Throttles, u.Throttles.listNames(maxSharedCount))
	u.NodeAppends = selectRows(u.NodeAppends, u.listSlowNodes())
}
