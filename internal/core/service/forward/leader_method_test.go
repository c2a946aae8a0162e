package forward_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/churnlog/churnlog/internal/base/errcode"
	"github.com/churnlog/churnlog/internal/base/identity"
	"github.com/churnlog/churnlog/internal/core/service/forward"
)

func TestOnlyANodeThatIsCutOffEndsItsSearchForALeaderEarly(t *testing.T) {
	const timeout = 4 * time.Second
	method := forward.LeaderMethod[struct{}, struct{}]{Name: "test.refuse", IsRepeatable: func(*struct{}) bool { return true }}
	runWithFixture(t, func(t *testing.T, f *fixture) {
		for _, node := range f.Nodes {
			method.Handle(node.Router, func(_ identity.GroupID, _ *struct{}, respond func(struct{}, error)) {
				respond(struct{}{}, errcode.ErrNotLeader)
			})
		}
		measureSearch := func() time.Duration {
			var result error
			method.Call(f.leader.Router, f.groupID, struct{}{}, timeout, func(_ struct{}, err error) { result = err })
			return f.WaitUntil("the search has ended", func() bool { return result != nil })
		}
		require.GreaterOrEqual(t, measureSearch(), timeout)
		f.Fabric.Partition([]string{f.leader.HostName}, []string{f.outsider.HostName, f.followers[0].HostName, f.followers[1].HostName})
		f.WaitUntil("the node has lost the controller", func() bool { return !f.leader.Agent.HasControllerContact() })
		measureSearch() // the node may have yet to suspect its peers
		require.Less(t, measureSearch(), timeout/3)
	})
}
