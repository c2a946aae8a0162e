package groups

import (
	"net"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"github.com/twmb/franz-go/pkg/kadm"
	"golang.org/x/sync/errgroup"

	"github.com/churnlog/churnlog/internal/api/admin"
	"github.com/churnlog/churnlog/internal/node/nodetest"
)

func TestCoordinatorExitFailsNoRequestOfAClientWithoutMembership(t *testing.T) {
	f, offsets := newFixture(t, 3, 1), kadm.Offsets{}
	offsets.AddOffset(topicName, 0, 1, -1)
	require.NoError(t, f.admin.CommitAllOffsets(f.ctx, "billing", offsets))
	_, err := f.nodes[0].NewClient().WaitForCondition(f.ctx, admin.Balanced)
	require.NoError(t, err)
	committer := kadm.NewClient(f.newClient())
	require.NoError(t, committer.CommitAllOffsets(f.ctx, "billing", offsets))
	found := committer.FindGroupCoordinators(f.ctx, "billing")["billing"]
	address := net.JoinHostPort(found.Host, strconv.Itoa(int(found.Port)))

	const commitInterval = 200 * time.Millisecond // franz-go retries a request that is in flight at the exit
	exited := make(chan struct{})
	var commits errgroup.Group
	commits.Go(func() error {
		for remainingCount := 3; remainingCount > 0; {
			if _, err := committer.FetchOffsets(f.ctx, "billing"); err != nil {
				return err
			}
			if err := committer.CommitAllOffsets(f.ctx, "billing", offsets); err != nil {
				return err
			}
			select {
			case <-exited:
				remainingCount--
			case <-time.After(commitInterval):
			}
		}
		return nil
	})
	f.nodes[slices.IndexFunc(f.nodes, func(n *nodetest.Node) bool { return n.KafkaListenAddress == address })].Stop()
	close(exited)
	require.NoError(t, commits.Wait())
}
