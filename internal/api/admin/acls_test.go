package admin_test

import (
	"context"
	"io"
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"github.com/twmb/franz-go/pkg/kadm"
	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kgo"

	"github.com/churnlog/churnlog/internal/api/admin"
	"github.com/churnlog/churnlog/internal/base/account"
	"github.com/churnlog/churnlog/internal/base/acl"
	"github.com/churnlog/churnlog/internal/core/control/metadata"
	"github.com/churnlog/churnlog/internal/node/nodetest"
	"github.com/churnlog/churnlog/internal/platform/auth"
	"github.com/churnlog/churnlog/internal/platform/auth/authtest"
)

// foreignName is that of a topic and of a consumer group, which the user "team" may not access.
const foreignName = "salaries"

type aclFixture struct {
	*nodetest.Node
	t    *testing.T
	ctx  context.Context
	root *admin.Client
	team *auth.Credentials
}

func newACLFixture(t *testing.T, role account.Role) *aclFixture {
	n := nodetest.StartSecuredCluster(t, 1)[0]
	f := &aclFixture{Node: n, t: t, ctx: nodetest.NewContext(t), root: n.NewClient(), team: authtest.LoadUser(t, n.SecretFile, "team", authtest.Password)}
	require.NoError(t, discardResult(f.root.CreateUser(f.ctx, admin.CreateUserRequest{Name: "team", Role: role.String(), Password: authtest.Password})))
	require.NoError(t, discardResult(f.root.CreateTopic(f.ctx, admin.CreateTopicRequest{Name: foreignName, PartitionCount: 1})))
	client, offsets := f.newKafkaClient(n.LoadCredentials()), kadm.Offsets{}
	require.NoError(t, client.ProduceSync(f.ctx, &kgo.Record{Topic: foreignName}).FirstErr())
	offsets.AddOffset(foreignName, 0, 1, -1)
	for _, group := range []string{foreignName, "team-group"} {
		require.NoError(t, kadm.NewClient(client).CommitAllOffsets(f.ctx, group, offsets))
	}
	return f
}

func (f *aclFixture) newKafkaClient(credentials *auth.Credentials) *kgo.Client {
	client, err := kgo.NewClient(append(credentials.ListKafkaOptions(), kgo.SeedBrokers(f.KafkaListenAddress))...)
	require.NoError(f.t, err)
	f.t.Cleanup(client.Close)
	return client
}

func newTeamRules(name string, isDenial bool) (rules []acl.Rule) {
	for _, resourceType := range []acl.ResourceType{acl.Topic, acl.Group} {
		rules = append(rules, acl.Rule{User: "team", ResourceType: resourceType, IsPrefix: true, Name: name, Operation: acl.All, IsDenial: isDenial})
	}
	return rules
}

// A route that lacks its check, or a list that lacks its filter, fails this test.
func TestEveryRouteHidesAndKeepsTheResourcesOfAnotherUser(t *testing.T) {
	t.Parallel()
	idDenial := acl.Rule{User: "team", ResourceType: acl.TransactionalID, IsPrefix: true, Name: foreignName, Operation: acl.All, IsDenial: true}
	for role, denials := range map[account.Role][]acl.Rule{account.RoleRestricted: nil, account.RoleWrite: append(newTeamRules(foreignName, true), idDenial)} {
		f := newACLFixture(t, role)
		require.NoError(t, f.root.CreateACLs(f.ctx, append(newTeamRules("team-", false), denials...)))
		client := &http.Client{Transport: &http.Transport{DialTLSContext: f.team.DialTLS}}
		callRoute := func(pattern, name string) (status int, body string) {
			method, path, _ := strings.Cut(strings.NewReplacer("{$}", "", "{name}", name, "{name...}", name).Replace(pattern), " ")
			request, err := http.NewRequestWithContext(f.ctx, method, "https://"+f.AdminListenAddress+path, strings.NewReader(`{"name":"`+name+`"}`))
			require.NoError(t, err)
			request.SetBasicAuth("team", authtest.Password)
			response, err := client.Do(request)
			require.NoError(t, err)
			defer response.Body.Close()
			content, err := io.ReadAll(response.Body)
			require.NoError(t, err)
			return response.StatusCode, string(content)
		}
		for pattern, minRole := range admin.ListRouteRoles() {
			status, body := callRoute(pattern, foreignName)
			require.NotContains(t, body, foreignName, pattern)
			require.Equal(t, account.RoleRestricted.Includes(minRole), status != http.StatusForbidden, "%s as %s: %s", pattern, role, body)
			if status == http.StatusForbidden {
				_, absentBody := callRoute(pattern, foreignName+"-absent")
				require.Equal(t, body, absentBody, pattern)
			}
		}
		status, body := callRoute("GET /v1/consumer-groups/{name...}", "team-group")
		require.Equal(t, http.StatusOK, status)
		require.NotContains(t, body, foreignName)
		client.CloseIdleConnections()
		require.NoError(t, discardResult(f.root.GetTopic(f.ctx, foreignName)))
		require.NoError(t, discardResult(f.root.DescribeConsumerGroup(f.ctx, foreignName)))
	}
}

func TestRestrictedUserManagesItsOwnTopicsUntilTheRevocation(t *testing.T) {
	t.Parallel()
	f := newACLFixture(t, account.RoleRestricted)
	rules, team, producer := newTeamRules("team-", false), f.NewClientAs(f.team), f.newKafkaClient(f.team)
	require.NoError(t, f.root.CreateACLs(f.ctx, rules))
	for _, name := range []string{"team-kept", "team-deleted"} {
		require.NoError(t, discardResult(team.CreateTopic(f.ctx, admin.CreateTopicRequest{Name: name, PartitionCount: 1})))
	}
	require.NoError(t, producer.ProduceSync(f.ctx, &kgo.Record{Topic: "team-kept"}).FirstErr())
	require.NoError(t, discardResult(team.TrimTopic(f.ctx, "team-kept", 0, 1)))
	require.NoError(t, discardResult(team.DeleteTopic(f.ctx, "team-deleted")))
	require.ErrorIs(t, team.CreateACLs(f.ctx, newTeamRules(foreignName, false)), auth.ErrPermissionDenied)

	require.ErrorIs(t, f.root.DeleteACLs(f.ctx, append(newTeamRules("mistyped-", false), rules...)), admin.ErrACLNotFound)
	require.ErrorIs(t, f.root.CreateACLs(f.ctx, []acl.Rule{{User: "absent", ResourceType: acl.Cluster, Operation: acl.All}}), metadata.ErrUserNotFound)
	list, err := f.root.ListACLs(f.ctx)
	require.NoError(t, err)
	require.Equal(t, admin.DescribeACLs(rules), list)
	require.NoError(t, f.root.DeleteACLs(f.ctx, rules))
	require.ErrorIs(t, producer.ProduceSync(f.ctx, &kgo.Record{Topic: "team-kept"}).FirstErr(), kerr.TopicAuthorizationFailed)
	require.ErrorIs(t, discardResult(team.GetTopic(f.ctx, "team-kept")), auth.ErrPermissionDenied)
}

func TestKafkaAPIsChangeTheSameACLs(t *testing.T) {
	t.Parallel()
	f := newACLFixture(t, account.RoleRestricted)
	client := kadm.NewClient(f.newKafkaClient(f.LoadCredentials()))
	for builder, expected := range map[*kadm.ACLBuilder]error{
		kadm.NewACLs().Topics("team-").Groups("team-").ResourcePatternType(kadm.ACLPatternPrefixed).Allow("User:team").Operations(kadm.OpAll): nil,
		kadm.NewACLs().Clusters().ResourcePatternType(kadm.ACLPatternLiteral).Deny("User:*").Operations(kadm.OpAlter):                         nil,
		kadm.NewACLs().Topics("a").ResourcePatternType(kadm.ACLPatternLiteral).Allow("User:absent").Operations(kadm.OpRead):                   kerr.InvalidRequest,
		kadm.NewACLs().Topics("a").ResourcePatternType(kadm.ACLPatternLiteral).Allow("Group:team").Operations(kadm.OpRead):                    kerr.InvalidRequest,
		kadm.NewACLs().Topics("a").ResourcePatternType(kadm.ACLPatternLiteral).Allow("User:team").AllowHosts("::1").Operations(kadm.OpRead):   kerr.InvalidRequest,
	} {
		results, err := client.CreateACLs(f.ctx, builder)
		require.NoError(t, err)
		require.ErrorIs(t, results[0].Err, expected)
	}
	denial := acl.Rule{User: acl.Wildcard, ResourceType: acl.Cluster, Operation: acl.Alter, IsDenial: true}
	list, err := f.root.ListACLs(f.ctx)
	require.NoError(t, err)
	require.Equal(t, admin.DescribeACLs(append([]acl.Rule{denial}, newTeamRules("team-", false)...)), list)

	newFilter := func(pattern kadm.ACLPattern) *kadm.ACLBuilder {
		return kadm.NewACLs().Topics("team-events").ResourcePatternType(pattern).Allow().AllowHosts().Operations(kadm.OpAny)
	}
	for pattern, expectedCount := range map[kadm.ACLPattern]int{kadm.ACLPatternAny: 0, kadm.ACLPatternMatch: 1} {
		described, err := client.DescribeACLs(f.ctx, newFilter(pattern))
		require.NoError(t, err)
		require.Len(t, described[0].Described, expectedCount)
	}
	deleted, err := client.DeleteACLs(f.ctx, newFilter(kadm.ACLPatternMatch))
	require.NoError(t, err)
	require.Len(t, deleted[0].Deleted, 1)
	list, err = f.root.ListACLs(f.ctx)
	require.NoError(t, err)
	require.Equal(t, admin.DescribeACLs([]acl.Rule{denial, newTeamRules("team-", false)[1]}), list)
}
