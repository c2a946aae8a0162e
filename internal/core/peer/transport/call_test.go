package transport

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/churnlog/churnlog/internal/base/errcode"
	"github.com/churnlog/churnlog/internal/base/identity"
)

const callTimeout = 30 * time.Second

var echoMethod = Method[string, string]{Name: "echo"}

// serveEcho fails the request "fail" and never answers the request "ignore".
func serveEcho(node *testNode) {
	echoMethod.Handle(node.Transport, func(from identity.NodeID, request string, respond func(string, error)) {
		switch request {
		case "ignore":
		case "fail":
			respond("", fmt.Errorf("group 7: %w", errcode.ErrNotLeader))
		default:
			respond(fmt.Sprint(request, " from ", from), nil)
			respond("duplicate", nil)
		}
	})
}

type callResult struct {
	response  string
	err       error
	doneCount int
}

func (r *callResult) recordResult(response string, err error) {
	*r = callResult{response, err, r.doneCount + 1}
}

func (r *callResult) requireResponse(t *testing.T, expected string) {
	t.Helper()
	require.Equal(t, callResult{response: expected, doneCount: 1}, *r)
}

func (r *callResult) requireError(t *testing.T, expected *errcode.Error) {
	t.Helper()
	require.Equal(t, 1, r.doneCount)
	require.ErrorIs(t, r.err, expected)
	require.Equal(t, expected.Code, errcode.From(r.err).Code)
}

func callEcho(node *testNode, to identity.NodeID, request string) *callResult {
	result := &callResult{}
	echoMethod.Call(node.Transport, to, request, callTimeout, result.recordResult)
	require.Zero(node.t, result.doneCount, "done ran re-entrantly")
	return result
}

func callEchoAddress(node *testNode, address, request string) *callResult {
	result := &callResult{}
	echoMethod.CallAddress(node.Transport, address, request, callTimeout, result.recordResult)
	require.Zero(node.t, result.doneCount, "done ran re-entrantly")
	return result
}

func TestCallDialsOnDemandAndLeavesNothing(t *testing.T) {
	runSeeds(t, 10, func(t *testing.T, c *testCluster, local, remote *testNode) {
		serveEcho(local)
		serveEcho(remote)
		for _, to := range []identity.NodeID{remote.nodeID, local.nodeID} {
			succeeded, failed := callEcho(local, to, "request"), callEcho(local, to, "fail")
			reverse := callEcho(remote, local.nodeID, "reverse")
			var unknown, mistyped callResult
			Method[string, string]{Name: "other"}.Call(local.Transport, to, "", callTimeout, unknown.recordResult)
			Method[int, string]{Name: "echo"}.Call(local.Transport, to, 1, callTimeout, mistyped.recordResult)
			c.waitUntil(roundTripsTimeout, func() bool { return succeeded.doneCount > 0 })
			c.RunFor(2 * callTimeout)

			succeeded.requireResponse(t, fmt.Sprint("request from ", local.nodeID))
			reverse.requireResponse(t, fmt.Sprint("reverse from ", remote.nodeID))
			failed.requireError(t, errcode.ErrNotLeader)
			require.ErrorContains(t, failed.err, "group 7")
			unknown.requireError(t, ErrUnknownMethod)
			mistyped.requireError(t, errcode.ErrInvalidArgument)
			require.True(t, local.hasNoState() && remote.hasNoState())
		}
	})
}

func TestCallThatWasNeverSentIsUnavailable(t *testing.T) {
	c := newTestCluster(t, 1)
	local := c.startNode(1)
	const refusing, retired, withoutAddress, silent = 2, 3, 4, 5
	local.retired[retired], local.addresses[withoutAddress] = true, ""
	for _, to := range []identity.NodeID{0, refusing, retired, withoutAddress} {
		result := callEcho(local, to, "request")
		c.RunFor(roundTripsTimeout)
		result.requireError(t, errcode.ErrUnavailable)
	}

	c.Isolate(getHostName(silent))
	waiting := callEcho(local, silent, strings.Repeat("x", maxUnsentCallBytes))
	excess := callEcho(local, silent, "request")
	c.RunFor(roundTripsTimeout)
	excess.requireError(t, errcode.ErrUnavailable)
	require.Zero(t, waiting.doneCount)
	c.RunFor(callTimeout)
	waiting.requireError(t, errcode.ErrUnavailable)
	require.Zero(t, local.peers[silent].unsentCallBytes)
	c.waitUntil(2*idleTimeout, local.hasNoState)
}

func TestCallWithoutAResponseHasAnUnknownOutcome(t *testing.T) {
	runSeeds(t, 2, func(t *testing.T, c *testCluster, local, remote *testNode) {
		serveEcho(remote)
		timedOut := callEcho(local, remote.nodeID, "ignore")
		c.RunFor(callTimeout - time.Second)
		require.Zero(t, timedOut.doneCount, "a pending call keeps the link")
		c.RunFor(2 * time.Second)
		timedOut.requireError(t, errcode.ErrUnknownOutcome)

		results := []*callResult{callEcho(local, remote.nodeID, "ignore"), callEchoAddress(local, remote.address, "ignore")}
		c.RunFor(roundTripsTimeout)
		remote.kill()
		c.RunFor(roundTripsTimeout)
		for _, result := range results {
			result.requireError(t, errcode.ErrUnknownOutcome)
		}
	})
}

func TestCallAddressIdentifiesOnlyMembers(t *testing.T) {
	c := newTestCluster(t, 1)
	member, other, newcomer, foreign := c.startNode(1), c.startNode(2), c.startProcess("newcomer"), c.startProcess("foreign")
	foreign.SetIdentity(identity.ClusterID{2}, 2)
	serveEcho(member)
	serveEcho(newcomer)
	fromMember := callEchoAddress(other, member.address, "request")
	fromSelf := callEchoAddress(member, member.address, "request")
	fromNewcomer := callEchoAddress(newcomer, member.address, "request")
	toNewcomer := callEchoAddress(member, newcomer.address, "request")
	fromForeign := callEchoAddress(foreign, member.address, "request")
	refused := callEchoAddress(member, "absent:9093", "request")
	oversized := callEchoAddress(other, member.address, strings.Repeat("x", maxAddressRequestBytes))
	c.RunFor(roundTripsTimeout)

	fromMember.requireResponse(t, "request from 2")
	fromSelf.requireResponse(t, "request from 1")
	fromNewcomer.requireResponse(t, "request from 0")
	toNewcomer.requireResponse(t, "request from 0")
	fromForeign.requireError(t, errcode.ErrUnavailable)
	require.ErrorIs(t, fromForeign.err, ErrClusterMismatch)
	refused.requireError(t, errcode.ErrUnavailable)
	oversized.requireError(t, errcode.ErrInvalidArgument)
	require.Equal(t, map[identity.NodeID]string{2: other.address}, member.addresses)
	require.Equal(t, map[identity.NodeID]string{1: member.address}, other.addresses)
	for _, node := range []*testNode{member, other, newcomer, foreign} {
		require.True(t, node.hasNoState())
	}
}

func TestCloseFailsEveryCall(t *testing.T) {
	runSeeds(t, 2, func(t *testing.T, c *testCluster, local, remote *testNode) {
		serveEcho(remote)
		sent := []*callResult{callEcho(local, remote.nodeID, "ignore"), callEchoAddress(local, remote.address, "ignore")}
		c.RunFor(roundTripsTimeout)
		local.Close()
		unsent := []*callResult{
			callEcho(local, remote.nodeID, ""), callEcho(local, local.nodeID, ""), callEchoAddress(local, remote.address, ""),
		}
		c.RunFor(roundTripsTimeout)
		for _, result := range sent {
			result.requireError(t, errcode.ErrUnknownOutcome)
		}
		for _, result := range unsent {
			result.requireError(t, errcode.ErrUnavailable)
		}
		require.True(t, local.hasNoState())
		require.Equal(t, []string{"up"}, local.events)
		require.Equal(t, []string{"up", "down"}, remote.events)
	})
}
