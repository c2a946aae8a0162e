package forward_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/churnlog/churnlog/internal/core/control/metadata"
	"github.com/churnlog/churnlog/internal/core/coretest"
	"github.com/churnlog/churnlog/internal/core/data/replica"
)

// BenchmarkLocalProposal compares a request for 16 partitions on their leader with and without
// a Router. The machines reject the command, so the time is mostly that of Raft and the WAL.
func BenchmarkLocalProposal(b *testing.B) {
	cluster := coretest.NewCluster(b, coretest.Config{Seed: 1, NodeCount: 1})
	node, topic := cluster.Nodes[0], cluster.CreateTopic("events", 16, metadata.TopicSettings{ReplicaCount: 1})
	for name, propose := range map[string]func([]*replica.Proposal, time.Duration, func()){"host": node.Host.Propose, "router": node.Router.Propose} {
		b.Run(name, func(b *testing.B) {
			var proposals []*replica.Proposal
			for _, groupID := range topic.Groups {
				proposals = append(proposals, &replica.Proposal{GroupID: groupID, Command: []byte{0}})
			}
			b.ReportAllocs()
			for b.Loop() {
				isDone := false
				propose(proposals, coretest.RequestTimeout, func() { isDone = true })
				cluster.Simulator.RunUntil(coretest.Timeout, func() bool { return isDone })
			}
			require.NoError(b, proposals[0].Err)
		})
	}
}
