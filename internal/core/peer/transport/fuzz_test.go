package transport

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/churnlog/churnlog/internal/base/codec"
	"github.com/churnlog/churnlog/internal/base/errcode"
	"github.com/churnlog/churnlog/internal/base/identity"
	"github.com/churnlog/churnlog/internal/base/version"
)

// discardingReceiver accepts any payload of a frameMessages, which testNode does not.
type discardingReceiver struct{ *testNode }

func (discardingReceiver) HandleMessages(identity.NodeID, []byte) {}

func joinFrames(frames ...[]byte) (joined []byte) {
	for _, frame := range frames {
		joined = codec.AppendBytes(joined, frame)
	}
	return joined
}

// FuzzConnection sends a hello and length-prefixed frames to a simulated node, as the
// dialer or as the acceptor. The node must release the connection and stay usable.
func FuzzConnection(f *testing.F) {
	const localID, rawID, maxFrameCount = 2, 3, 16
	frames := joinFrames([]byte{frameSelect}, []byte{frameHeartbeat, 1}, []byte{frameMessages, 1, 'x'},
		encodeRequest(1, "echo", codec.Marshal("request")), encodeResponse(1, codec.Marshal("response"), nil),
		encodeResponse(2, nil, errcode.ErrUnavailable))
	for _, isDialer := range []bool{false, true} {
		message := hello{ClusterID: testClusterID, NodeID: rawID, BootID: 1, Destination: localID, Versions: version.Supported}
		for message.Purpose = purposeLink; message.Purpose <= purposeForwarding; message.Purpose++ {
			f.Add(isDialer, encodeHello(message), frames)
			f.Add(isDialer, encodeHello(message), joinFrames(encodeRequest(1, "echo", nil)))
		}
		message.Refusal = ErrRetired
		f.Add(isDialer, encodeHello(message), []byte{})
	}
	f.Fuzz(func(t *testing.T, isDialer bool, encodedHello, frames []byte) {
		c := newTestCluster(t, 1)
		local, recorder := c.startNode(localID), &frameRecorder{}
		local.SetReceiver(discardingReceiver{local})
		serveEcho(local)
		raw := c.NewHost(getHostName(rawID), c.NewProcess().NewQueue("loop"))
		result := callEcho(local, rawID, "request")
		if isDialer {
			recorder.conn = raw.Dial(local.address, recorder)
		} else {
			_, err := raw.Listen(local.GetPeerAddress(rawID), recorder.acceptConn)
			require.NoError(t, err)
			c.waitUntil(time.Second, func() bool { return recorder.conn != nil })
		}
		recorder.conn.Send(encodedHello)
		for count, reader := 0, codec.NewReader(frames); count < maxFrameCount && reader.Len() > 0; count++ {
			recorder.conn.Send(reader.ReadBytes())
		}
		c.RunFor(roundTripsTimeout)
		raw.Kill()
		c.waitUntil(time.Minute, func() bool { return result.doneCount == 1 && local.hasNoState() })

		if local.retirementCount == 0 {
			clear(local.addresses)
			c.connectNodes(local, c.startNode(1))
		}
	})
}
