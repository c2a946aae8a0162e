package kafka

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/churnlog/churnlog/internal/base/identity"
	"github.com/churnlog/churnlog/internal/core/control/metadata"
)

func BenchmarkLongPollAfterLeaderChangesOfAllPartitions(b *testing.B) {
	request, changes := &kmsg.FetchRequest{Topics: []kmsg.FetchRequestTopic{{Topic: "events"}}}, map[leaderChange]time.Time{}
	var set readSet
	for groupID := range identity.GroupID(metadata.MaxPartitionCount) {
		set.targets = append(set.targets, target{groupID: 1 + groupID})
		changes[leaderChange{topicKey{"events", identity.Token{1}}, 1 + groupID}] = time.Now()
	}
	for b.Loop() {
		f := fetch{readSet: set, connection: &connection{}, request: request}
		require.False(b, f.mayDelayMove(changes))
	}
}
