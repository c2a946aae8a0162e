package node_test

import (
	"context"
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/churnlog/churnlog/internal/base/sched"
	"github.com/churnlog/churnlog/internal/node/nodetest"
	"github.com/churnlog/churnlog/internal/platform/ossched"
)

// blockedScheduler keeps a node from opening its data directory until ctx ends.
type blockedScheduler struct {
	ossched.System
	ctx context.Context
}

func (s blockedScheduler) NewQueue(name string) sched.Queue {
	<-s.ctx.Done()
	return s.System.NewQueue(name)
}

func TestNodeThatOpensItsDataSlowlyDoesNotRefuseItsPeers(t *testing.T) {
	t.Parallel()
	blocked, unblock := context.WithCancel(t.Context())
	defer unblock()
	config := nodetest.NewConfig(t, "host-0")
	config.Scheduler = blockedScheduler{ctx: blocked}
	started := nodetest.StartNode(t, config)

	require.Eventually(t, func() bool {
		socket, err := new(net.Dialer).DialContext(t.Context(), "tcp", config.PeerListenAddress)
		return err == nil && socket.Close() == nil
	}, nodetest.Timeout, 50*time.Millisecond)

	unblock()
	_, err := started.NewClient().Init(nodetest.NewContext(t))
	require.NoError(t, err)
}
