package networktest

import (
	"io"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/churnlog/churnlog/internal/base/sched/schedtest"
	"github.com/churnlog/churnlog/internal/core/peer/network"
)

type recorder struct {
	conn   network.Conn
	frames []string
	err    error
}

func (r *recorder) HandleFrame(payload []byte) { r.frames = append(r.frames, string(payload)) }
func (r *recorder) HandleClose(err error)      { r.err = err }

// fixture is an established connection from host "client" to host "server".
type fixture struct {
	*Fabric
	client, server   *Host
	dialed, accepted recorder
}

func newFixture(t *testing.T) *fixture {
	f := &fixture{Fabric: NewFabric(schedtest.NewSimulator(1))}
	f.client, f.server = f.startHost("client"), f.startHost("server")
	listener, err := f.server.Listen(":1", func(conn network.Conn) network.Handler {
		f.accepted.conn = conn
		return &f.accepted
	})
	require.NoError(t, err)
	f.dialed.conn = f.client.Dial(listener.GetAddress(), &f.dialed)
	f.simulator.RunFor(time.Second)
	return f
}

func (f *fixture) startHost(name string) *Host {
	return f.NewHost(name, f.simulator.NewProcess().NewQueue("loop"))
}

func TestDelayKeepsTheOrderOfFrames(t *testing.T) {
	f := newFixture(t)
	f.SetDelay("client", "server", 3*time.Second)
	f.dialed.conn.Send([]byte("fir"), []byte("st"))
	f.Heal()
	f.dialed.conn.Send([]byte("second"))
	f.dialed.conn.Close()
	f.simulator.RunFor(2 * time.Second)
	require.Empty(t, f.accepted.frames)

	f.simulator.RunFor(2 * time.Second)
	require.Equal(t, []string{"first", "second"}, f.accepted.frames)
	require.ErrorIs(t, f.accepted.err, io.EOF)
	require.Zero(t, f.client.CountConnections()+f.server.CountConnections())
}

func TestBlockHoldsOneDirectionUntilHeal(t *testing.T) {
	f := newFixture(t)
	f.Block("client", "server")
	f.dialed.conn.Send([]byte("request"))
	f.accepted.conn.Send([]byte("response"))
	f.simulator.RunFor(time.Minute)
	require.Empty(t, f.accepted.frames)
	require.Equal(t, len("request"), f.dialed.conn.GetQueuedBytes())
	require.Equal(t, []string{"response"}, f.dialed.frames)

	f.Heal()
	f.simulator.RunFor(time.Second)
	require.Equal(t, []string{"request"}, f.accepted.frames)
	require.Zero(t, f.dialed.conn.GetQueuedBytes())
}

func TestKillClosesAndRefusesConnections(t *testing.T) {
	f := newFixture(t)
	f.server.Kill()
	var redialed recorder
	f.client.Dial("server:1", &redialed)
	f.simulator.RunFor(time.Second)
	require.ErrorIs(t, f.dialed.err, io.EOF)
	require.ErrorIs(t, redialed.err, syscall.ECONNREFUSED)
}

func TestPowerOffIsSilentUntilTheHostRestarts(t *testing.T) {
	f := newFixture(t)
	f.server.PowerOff()
	f.dialed.conn.Send([]byte("lost"))
	f.simulator.RunFor(time.Minute)
	require.NoError(t, f.dialed.err)

	f.startHost("server")
	f.simulator.RunFor(time.Second)
	require.ErrorIs(t, f.dialed.err, syscall.ECONNRESET)
	require.Empty(t, f.accepted.frames)
}

func TestOversizedFrameClosesBothEnds(t *testing.T) {
	f := newFixture(t)
	f.dialed.conn.Send(make([]byte, network.InitialFrameLimit+1))
	f.simulator.RunFor(time.Second)
	require.ErrorIs(t, f.accepted.err, network.ErrFrameTooLarge)
	require.ErrorIs(t, f.dialed.err, io.EOF)
}

func TestResolveExpandsAnAlias(t *testing.T) {
	f := newFixture(t)
	f.SetAlias("all", "server", "client")
	var actual []string
	f.client.Resolve("all:1", func(addresses []string, _ error) { actual = addresses })
	f.simulator.RunFor(time.Second)
	require.Equal(t, []string{"client:1", "server:1"}, actual)
}
