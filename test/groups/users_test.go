package groups

import (
	"fmt"
	"strings"
	"testing"

	"github.com/cespare/xxhash/v2"
	"github.com/stretchr/testify/require"
	"github.com/twmb/franz-go/pkg/kadm"
	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/sasl/plain"

	"github.com/churnlog/churnlog/internal/api/admin"
	"github.com/churnlog/churnlog/internal/core/service/coordinator"
	"github.com/churnlog/churnlog/internal/node/nodetest"
	"github.com/churnlog/churnlog/internal/platform/auth/authtest"
)

func newSecuredFixture(t *testing.T, partitionCount int32) *fixture {
	t.Parallel()
	f := &fixture{t: t, ctx: nodetest.NewContext(t), nodes: nodetest.StartSecuredCluster(t, 1)}
	f.admin = f.createUser("operator", "admin")
	f.createTopic(topicName, partitionCount)
	return f
}

// createUser returns a client of the new user.
func (f *fixture) createUser(name, role string) *kadm.Client {
	_, err := f.nodes[0].NewClient().CreateUser(f.ctx, admin.CreateUserRequest{Name: name, Role: role, Password: authtest.Password})
	require.NoError(f.t, err)
	return kadm.NewClient(f.newUserClient(name))
}

func (f *fixture) newUserClient(name string) *kgo.Client {
	return f.newClient(kgo.Dialer(f.nodes[0].LoadCredentials().DialTLS), kgo.SASL(plain.Auth{User: name, Pass: authtest.Password}.AsMechanism()))
}

func TestOneUserCannotFillAShard(t *testing.T) {
	const partitionCount, shardCount = 64, 16
	f := newSecuredFixture(t, partitionCount)
	var offsets kadm.Offsets
	for partition := range int32(partitionCount) {
		offsets.Add(kadm.Offset{Topic: topicName, Partition: partition, Metadata: strings.Repeat("x", coordinator.MaxOffsetMetadataBytes)})
	}
	nameCount := 0
	createGroupInFirstShard := func(user *kadm.Client) error {
		for {
			nameCount++
			if name := fmt.Sprint("group-", nameCount); xxhash.Sum64String(name)%shardCount == 0 {
				return user.CommitAllOffsets(f.ctx, name, offsets)
			}
		}
	}
	var err error
	for user := f.createUser("alice", "read"); err == nil; {
		err = createGroupInFirstShard(user)
	}
	require.ErrorIs(t, err, kerr.InvalidCommitOffsetSize)
	require.NoError(t, createGroupInFirstShard(f.createUser("bob", "read")))

	status, err := f.nodes[0].NewClient().WaitForCondition(f.ctx, admin.Healthy)
	require.NoError(t, err)
	require.Len(t, status.Warnings, 1)
	require.Contains(t, status.Warnings[0], `the share of user "alice"`)
}

func TestMonitorMeasuresLagButCannotCommit(t *testing.T) {
	f := newSecuredFixture(t, 1)
	monitor := f.createUser("prometheus", "monitor")
	var offsets kadm.Offsets
	offsets.AddOffset(topicName, 0, 0, -1)
	require.NoError(t, f.admin.CommitAllOffsets(f.ctx, "billing", offsets))
	require.ErrorIs(t, monitor.CommitAllOffsets(f.ctx, "billing", offsets), kerr.GroupAuthorizationFailed)

	lags, err := monitor.Lag(f.ctx)
	require.NoError(t, err)
	require.NoError(t, lags.Error())
	require.Len(t, lags["billing"].Lag[topicName], 1)
}
