package e2e

import (
	"errors"
	"fmt"

	"github.com/stretchr/testify/require"
	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/churnlog/churnlog/internal/testing/poll"
)

// joinStaticConsumer leaves again once it has the partition. Unless mayWait is set, its first response must have that.
func (c storedCluster) joinStaticConsumer(memberID string, mayWait bool) {
	client, err := kgo.NewClient(append(c.Credentials.ListKafkaOptions(), kgo.SeedBrokers(c.ListKafkaAddresses()...))...)
	require.NoError(c.t, err)
	defer client.Close()
	request := &kmsg.ConsumerGroupHeartbeatRequest{
		Group: "reconciled", MemberID: memberID, InstanceID: new("host-1"), RebalanceTimeoutMillis: 60_000, SubscribedTopicRegex: new("so.e"),
	}
	require.NoError(c.t, poll.WaitUntil(newTestContext(c.t), func() error {
		response, err := request.RequestWith(newTestContext(c.t), client)
		if err != nil || response.ErrorCode != 0 {
			return errors.Join(err, fmt.Errorf("response %+v", response))
		}
		if len(response.Assignment.Topics) == 0 {
			require.True(c.t, mayWait, "the partition of the predecessor is lost")
			return fmt.Errorf("epoch %d has no partition", response.MemberEpoch)
		}
		return nil
	}))
	request.MemberEpoch = -2
	response, err := request.RequestWith(newTestContext(c.t), client)
	require.NoError(c.t, err)
	require.NoError(c.t, kerr.ErrorForCode(response.ErrorCode))
}

// writeConsumers leaves a static member of the consumer protocol that keeps its partition for a successor.
func (c storedCluster) writeConsumers() { c.joinStaticConsumer("writer", true) }

// checkConsumers must run within the session timeout of the cluster's start.
func (c storedCluster) checkConsumers() { c.joinStaticConsumer("reader", false) }
