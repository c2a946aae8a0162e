package connlimit

import (
	"crypto/tls"
	"io"
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

const testMaxCount = 2 * pendingShareDivisor

// fixture is a full Listener whose connections are all pending.
type fixture struct {
	*Listener
	t        *testing.T
	accepted []net.Conn
}

func newFixture(t *testing.T) *fixture {
	t.Parallel()
	tcp, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	f := &fixture{Listener: NewListener(tcp, testMaxCount), t: t}
	t.Cleanup(func() { f.Close() })
	for range testMaxCount {
		f.addConn()
	}
	return f
}

func (f *fixture) trackConn(conn net.Conn, err error) net.Conn {
	require.NoError(f.t, err)
	f.t.Cleanup(func() { conn.Close() })
	return conn
}

func (f *fixture) addConn() {
	f.trackConn(net.Dial("tcp", f.Addr().String()))
	f.accepted = append(f.accepted, f.trackConn(f.Accept()))
}

func (f *fixture) listClosedIndexes() (indexes []int) {
	for index, conn := range f.accepted {
		if conn.SetDeadline(time.Time{}) != nil {
			indexes = append(indexes, index)
		}
	}
	return indexes
}

func setIdleTime(idleTime time.Duration, conns ...net.Conn) {
	for _, conn := range conns {
		MarkEstablished(tls.Server(conn, nil), func() time.Duration { return idleTime })
	}
}

func TestManyPendingConnectionsEvictOnlyEachOther(t *testing.T) {
	f := newFixture(t)
	setIdleTime(time.Hour, f.accepted[:testMaxCount-2]...)
	for range 3 {
		f.addConn()
	}
	require.Equal(t, []int{testMaxCount - 2, testMaxCount - 1, testMaxCount}, f.listClosedIndexes())
	require.GreaterOrEqual(t, time.Since(f.accepted[testMaxCount].(*Conn).admittedAt), minPendingTime)
	require.Equal(t, Stats{EvictedCount: 3}, f.GetStats())
}

func TestLongestIdleConnectionIsEvictedBeforeARecentPendingOne(t *testing.T) {
	f := newFixture(t)
	setIdleTime(time.Hour, f.accepted...)
	setIdleTime(2*time.Hour, f.accepted[3], f.accepted[7])
	f.addConn()
	f.addConn()
	require.Equal(t, []int{3, 7}, f.listClosedIndexes())
}

func TestClosedConnectionNoLongerCounts(t *testing.T) {
	f := newFixture(t)
	require.NoError(t, f.accepted[5].Close())
	f.addConn()
	require.Equal(t, []int{5}, f.listClosedIndexes())
}

func TestNewConnectionIsRefusedWhileAllOthersAreInUse(t *testing.T) {
	f := newFixture(t)
	setIdleTime(minIdleTime-1, f.accepted...)
	MarkEstablished(f.accepted[0], nil)
	refused := f.trackConn(net.Dial("tcp", f.Addr().String()))
	go func() {
		_, _ = io.Copy(io.Discard, refused)
		f.Close()
	}()
	_, err := f.Accept()
	require.ErrorIs(t, err, net.ErrClosed)
	require.Empty(t, f.listClosedIndexes())
	require.Equal(t, Stats{RefusedCount: 1}, f.GetStats())
}

func TestEvictionsShareOneScanAndSpareAConnectionThatWasUsedSince(t *testing.T) {
	f := newFixture(t)
	idleTimes, callCount := make([]time.Duration, testMaxCount), 0
	for index, conn := range f.accepted {
		idleTimes[index] = time.Hour - time.Duration(index)*time.Minute
		MarkEstablished(conn, func() time.Duration {
			callCount++
			return idleTimes[index]
		})
	}
	for range 3 {
		f.addConn()
		setIdleTime(0, f.accepted[len(f.accepted)-1])
		idleTimes[1] = minIdleTime
	}
	require.Equal(t, []int{0, 2, 3}, f.listClosedIndexes())
	require.Less(t, callCount, 2*testMaxCount)
}
