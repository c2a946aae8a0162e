package transport

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/churnlog/churnlog/internal/base/identity"
	"github.com/churnlog/churnlog/internal/base/version"
	"github.com/churnlog/churnlog/internal/core/peer/network"
)

// frameRecorder is a network.Handler.
type frameRecorder struct {
	conn   network.Conn
	frames []string
	err    error
}

func (r *frameRecorder) HandleFrame(payload []byte) { r.frames = append(r.frames, string(payload)) }
func (r *frameRecorder) HandleClose(err error)      { r.err = err }

func (r *frameRecorder) acceptConn(conn network.Conn) network.Handler {
	r.conn = conn
	return r
}

// sendRawFrames connects to the peer port of node without a transport.
func (c *testCluster) sendRawFrames(node *testNode, frames ...[]byte) *frameRecorder {
	recorder := &frameRecorder{}
	conn := c.NewHost("raw", c.NewProcess().NewQueue("loop")).Dial(node.address, recorder)
	for _, frame := range frames {
		conn.Send(frame)
	}
	return recorder
}

func TestLinkToTheWrongIdentityIsRefused(t *testing.T) {
	testCases := map[string]struct {
		clusterID identity.ClusterID
		nodeID    identity.NodeID
		expected  error
	}{
		"another cluster":     {identity.ClusterID{2}, 2, ErrClusterMismatch},
		"another incarnation": {testClusterID, 3, ErrNodeMismatch},
		"the dialer's own ID": {testClusterID, 1, ErrNodeMismatch},
		"no identity":         {identity.ClusterID{}, 0, ErrNodeMismatch},
	}
	for name, testCase := range testCases {
		t.Run(name, func(t *testing.T) {
			c := newTestCluster(t, 1)
			local, remote := c.startNode(1), c.startProcess(getHostName(2))
			remote.SetIdentity(testCase.clusterID, testCase.nodeID)
			remote.retired[1] = testCase.clusterID != testClusterID
			result := callEcho(local, 2, "request")
			c.RunFor(roundTripsTimeout)
			require.ErrorIs(t, result.err, testCase.expected)
			require.Empty(t, local.events)
			require.Zero(t, local.retirementCount, "only the node's own cluster can retire it")
			require.True(t, remote.hasNoState())
		})
	}
}

func TestAcceptorSelectsTheHighestCommonVersion(t *testing.T) {
	c := newTestCluster(t, 1)
	acceptor := c.startNode(1)
	acceptor.config.Versions = version.Range{Min: 2, Max: 4}
	offerVersions := func(offered version.Range) hello {
		recorder := c.sendRawFrames(acceptor, encodeHello(hello{Purpose: purposeCall, BootID: 1, Versions: offered}))
		c.RunFor(roundTripsTimeout)
		reply, err := decodeHello([]byte(recorder.frames[0]))
		require.NoError(t, err)
		return reply
	}
	require.Equal(t, version.Range{Min: 3, Max: 3}, offerVersions(version.Range{Min: 1, Max: 3}).Versions)
	require.Equal(t, version.Range{Min: 4, Max: 4}, offerVersions(version.Range{Min: 3, Max: 9}).Versions)
	refusal := offerVersions(version.Range{Min: 5, Max: 9}).Refusal
	require.ErrorIs(t, refusal, version.ErrUnsupported)
	require.ErrorContains(t, refusal, "offers 5 to 9, and its peer accepts 2 to 4")

	acceptor.SetMinVersion(4)
	require.ErrorIs(t, offerVersions(version.Range{Min: 1, Max: 3}).Refusal, version.ErrUnsupported)
}

func TestInvalidFramesCloseOnlyTheirConnection(t *testing.T) {
	encodePurpose := func(use purpose) []byte {
		return encodeHello(hello{Purpose: use, ClusterID: testClusterID, NodeID: 3, BootID: 1, Destination: 1, Versions: version.Supported})
	}
	linkHello, callHello, selection := encodePurpose(purposeLink), encodePurpose(purposeCall), []byte{frameSelect}
	testCases := map[string][][]byte{
		"empty hello":                  {nil},
		"wrong magic":                  {[]byte("another protocol")},
		"truncated hello":              {linkHello[:len(linkHello)-1]},
		"oversized hello":              {make([]byte, network.InitialFrameLimit+1)},
		"unknown purpose":              {encodePurpose(9)},
		"messages before select":       {linkHello, {frameMessages, 1, 'x'}},
		"empty frame":                  {linkHello, selection, nil},
		"unknown frame kind":           {linkHello, selection, {99}},
		"truncated heartbeat":          {linkHello, selection, {frameHeartbeat}},
		"truncated request":            {linkHello, selection, {frameRequest, 1, 9}},
		"truncated response":           {linkHello, selection, {frameResponse, 1, 1}},
		"messages in a call":           {callHello, {frameMessages, 1, 'x'}},
		"oversized call":               {callHello, encodeRequest(1, "echo", make([]byte, maxAddressRequestBytes))},
		"forwarding without a handler": {encodePurpose(purposeForwarding), {1}},
		"stream without a handler":     {encodePurpose(purposeStream), {1}},
	}
	for name, frames := range testCases {
		t.Run(name, func(t *testing.T) {
			c := newTestCluster(t, 1)
			local, remote := c.startNode(1), c.startNode(2)
			c.connectNodes(local, remote)
			recorder := c.sendRawFrames(local, frames...)
			c.waitUntil(roundTripsTimeout, func() bool { return recorder.err != nil })
			c.RunFor(time.Minute)
			require.Empty(t, local.received)
			require.Equal(t, []string{"up"}, remote.events)
			require.Equal(t, 1, local.CountPeers())
			require.Equal(t, 1, local.host.CountConnections())
		})
	}
}

func TestConnectionWithoutAHelloTimesOut(t *testing.T) {
	c := newTestCluster(t, 1)
	local := c.startNode(1)
	recorder := c.sendRawFrames(local)
	c.waitUntil(handshakeTimeout+roundTripsTimeout, func() bool { return recorder.err != nil })
	require.True(t, local.hasNoState())
}
