package telemetry

import (
	"cmp"
	"fmt"
	"maps"
	"slices"

	"github.com/churnlog/churnlog/internal/base/stage"
	"github.com/churnlog/churnlog/internal/core/control/metadata"
)

const (
	// A node reports its maxReportedRowCount busiest topics, partitions and users. The history keeps
	// MaxRowCount of each and of the nodes, and the stages of maxSlowNodeCount nodes.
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
}

// byteCounts is indexed by stage.Kind.
type byteCounts [stage.KindCount]uint64

func (c byteCounts) add(other byteCounts) byteCounts {
	return byteCounts{c[stage.Produce] + other[stage.Produce], c[stage.Fetch] + other[stage.Fetch]}
}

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

// listNames sorts by descending sum of both kinds.
func (t byteTable) listNames() []string {
	return sortNames(t, func(counts byteCounts) float64 { return float64(counts[stage.Produce] + counts[stage.Fetch]) })
}

func sortNames[Value any](table map[string]Value, getWeight func(Value) float64) []string {
	weights := make(map[string]float64, len(table))
	for name, value := range table {
		weights[name] = getWeight(value)
	}
	return slices.SortedFunc(maps.Keys(table), func(left, right string) int {
		return cmp.Or(cmp.Compare(weights[right], weights[left]), cmp.Compare(left, right))
	})
}

// selectRows returns the part of table that has the first maxCount of sortedNames.
func selectRows[Table ~map[string]Value, Value any](table Table, sortedNames []string, maxCount int) Table {
	selected := Table{}
	for _, name := range sortedNames[:min(len(sortedNames), maxCount)] {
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

// selectSlowAppends returns how many requests of part are among the slowest 1% of t, and their total time.
// The bucket at the boundary contributes in proportion.
func (t stageTable) selectSlowAppends(part stageTable) (count float64, total stage.Seconds) {
	remainingCount := (1 - slowQuantile) * float64(t.countRequests())
	for _, bucket := range slices.Backward(slices.Sorted(maps.Keys(t))) {
		if remainingCount <= 0 {
			break
		}
		share := min(remainingCount/float64(max(t[bucket].RequestCount, 1)), 1)
		remainingCount -= float64(t[bucket].RequestCount)
		count += share * float64(part[bucket].RequestCount)
		for index, micros := range part[bucket].Micros {
			total[index] += share * float64(micros) / 1e6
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

// measureUsage omits the partitions that view lacks.
func measureUsage(nodeName string, view *metadata.View, traffic stage.Traffic, appends stage.Breakdown) *usage {
	u := &usage{Appends: newStageTable(appends)}
	for groupID, counts := range traffic.Partitions {
		u.TotalBytes = u.TotalBytes.add(*counts)
		if group, exists := view.GetGroup(groupID); exists {
			topic, _ := view.GetTopicByID(group.TopicID)
			u.Topics.addBytes(topic.Name, *counts)
			u.Partitions.addBytes(fmt.Sprintf("%s/%d", topic.Name, group.Partition), *counts)
		}
	}
	for name, counts := range traffic.Users {
		u.Users.addBytes(name, *counts)
	}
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

// listSlowNodes sorts by the descending time that the nodes spent on the slowest 1% of all appends.
func (u *usage) listSlowNodes() []string {
	return sortNames(u.NodeAppends, func(table stageTable) float64 {
		_, total := u.Appends.selectSlowAppends(table)
		return total.GetLatency()
	})
}

func (u *usage) truncateTables(maxRowCount int) {
	for _, table := range []*byteTable{&u.Topics, &u.Partitions, &u.Users, &u.Nodes} {
		*table = selectRows(*table, table.listNames(), maxRowCount)
	}
	u.NodeAppends = selectRows(u.NodeAppends, u.listSlowNodes(), maxSlowNodeCount)
}
