package transport

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func (c *testCluster) openStream(local, remote *testNode) (dialed, accepted *frameRecorder) {
	dialed, accepted = &frameRecorder{}, &frameRecorder{}
	remote.HandleStreams(accepted.acceptConn)
	conn, err := local.OpenStream(remote.nodeID, dialed)
	require.NoError(c.t, err)
	dialed.conn = conn
	conn.Send([]byte("request"))
	c.waitUntil(roundTripsTimeout, func() bool { return len(accepted.frames) > 0 })
	return dialed, accepted
}

func TestStreamCarriesFramesAndLeavesNothing(t *testing.T) {
	runSeeds(t, 10, func(t *testing.T, c *testCluster, local, remote *testNode) {
		dialed, accepted := c.openStream(local, remote)
		c.RunFor(time.Minute)
		accepted.conn.Send([]byte("response"))
		c.RunFor(roundTripsTimeout)
		require.Equal(t, []string{"request"}, accepted.frames)
		require.Equal(t, []string{"response"}, dialed.frames)

		dialed.conn.Close()
		c.waitUntil(2*idleTimeout, func() bool { return local.hasNoState() && remote.hasNoState() })
		require.NoError(t, dialed.err)
		require.Error(t, accepted.err)
	})
}

func TestStreamFailsAtBothEndsWhenTheLinkIsSilent(t *testing.T) {
	runSeeds(t, 10, func(_ *testing.T, c *testCluster, local, remote *testNode) {
		dialed, accepted := c.openStream(local, remote)
		c.waitForLink(roundTripsTimeout, local, remote)
		c.Isolate(remote.hostName)
		c.waitUntil(2*defaultSilenceTimeout, func() bool { return dialed.err != nil && accepted.err != nil })
	})
}

func TestStreamDeliversNothingToAnotherIncarnation(t *testing.T) {
	c := newTestCluster(t, 1)
	local, rebuilt := c.startNode(1), c.startProcess(getHostName(2))
	rebuilt.SetIdentity(testClusterID, 3)
	var dialed, accepted frameRecorder
	rebuilt.HandleStreams(accepted.acceptConn)
	conn, err := local.OpenStream(2, &dialed)
	require.NoError(t, err)
	conn.Send([]byte("request"))
	c.RunFor(roundTripsTimeout)
	require.ErrorIs(t, dialed.err, ErrNodeMismatch)
	require.Nil(t, accepted.conn)
}

func TestActiveStreamDelaysTheFailureOfASilentLinkForABoundedTime(t *testing.T) {
	runSeeds(t, 10, func(t *testing.T, c *testCluster, local, remote *testNode) {
		c.connectNodes(local, remote)
		c.waitUntil(time.Minute, func() bool { return local.host.CountConnections() == 1 })
		c.StallConnection(local.hostName, remote.hostName, time.Hour)
		dialed, accepted := c.openStream(local, remote)
		sendFrames := func(duration time.Duration) {
			const frameCount = 100
			for range frameCount {
				dialed.conn.Send([]byte("request"))
				c.RunFor(duration / frameCount)
			}
		}
		sendFrames(2 * defaultSilenceTimeout)
		require.NoError(t, accepted.err)
		sendFrames(4 * defaultSilenceTimeout)
		require.Error(t, accepted.err)
	})
}
