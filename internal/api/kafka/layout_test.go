package kafka

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/churnlog/churnlog/internal/api/kafka/wire"
	"github.com/churnlog/churnlog/internal/core/control/metadata"
)

func TestStringAboveTheLimitClosesTheConnection(t *testing.T) {
	h, name := newHarness(t, Config{}), strings.Repeat("x", wire.MaxStringBytes+1)
	for _, request := range []kmsg.Request{
		newProduceRequest(name, nil),
		&kmsg.DescribeLogDirsRequest{Version: 4, Topics: []kmsg.DescribeLogDirsRequestTopic{{Topic: name}}},
		&kmsg.MetadataRequest{Version: 12, Topics: []kmsg.MetadataRequestTopic{{Topic: &name}}},
		&kmsg.OffsetFetchRequest{Version: 7, Topics: []kmsg.OffsetFetchRequestTopic{{Topic: name}}},
	} {
		client := h.connect()
		client.sendRequest(request)
		client.requireClosed()
	}
	requireCode(t, kerr.UnknownTopicOrPartition, h.connect().produceBatch(name[1:], nil).ErrorCode)
}

func TestPartitionKeyHasABoundedSize(t *testing.T) {
	longestName := strings.Repeat("x", metadata.MaxTopicNameBytes)
	require.Equal(t, longestName, newPartitionKey(longestName, 0).topicName)
	require.Empty(t, newPartitionKey(longestName+"x", 0).topicName)
}
