package fetchsession

import (
	"testing"

	"github.com/stretchr/testify/require"
	"github.com/twmb/franz-go/pkg/kmsg"
)

func newRequest(epoch int32, indexes ...int32) *kmsg.FetchRequest {
	topic := kmsg.FetchRequestTopic{Topic: "events"}
	for _, index := range indexes {
		topic.Partitions = append(topic.Partitions, kmsg.FetchRequestTopicPartition{Partition: index})
	}
	return &kmsg.FetchRequest{Version: 12, SessionID: 1, SessionEpoch: epoch, Topics: []kmsg.FetchRequestTopic{topic}}
}

func listActiveIndexes(s *Session[int]) (indexes []int32) {
	for _, p := range s.ListActive() {
		indexes = append(indexes, p.Index)
	}
	return indexes
}

func TestPartitionWithRecordsIsServedLast(t *testing.T) {
	s := New(func(*Partition[int]) {})
	require.Nil(t, s.ApplyRequest(newRequest(0, 0, 1, 2), 1))
	for epoch, expected := range [][]int32{{1, 2, 0}, {2, 0, 1}} {
		s.FinishRequest(func(index int) Outcome { return Outcome{HasRecords: index == 0} })
		require.Nil(t, s.ApplyRequest(newRequest(int32(epoch+1)), 2))
		require.Equal(t, expected, listActiveIndexes(s))
	}
}

func TestFullRequestWakesTheIdlePartitionsThatItChangesOrOmits(t *testing.T) {
	var wokenIndexes []int32
	s := New(func(p *Partition[int]) { wokenIndexes = append(wokenIndexes, p.Index) })
	require.Nil(t, s.ApplyRequest(newRequest(-1, 0, 1, 2), 1))
	require.Zero(t, s.GetID())
	s.FinishRequest(func(int) Outcome { return Outcome{IsIdle: true} })
	request := newRequest(-1, 3, 1, 0)
	request.Topics[0].Partitions[1].FetchOffset = 5
	require.Nil(t, s.ApplyRequest(request, 1))
	require.Equal(t, []int32{1, 2}, wokenIndexes)
	require.Equal(t, []int32{3, 1}, listActiveIndexes(s))
	require.Equal(t, 3, s.CountPartitions())
	require.NotNil(t, s.ApplyRequest(newRequest(-1, 0, 0), 1))
}
