package kafka

import (
	"testing"

	"github.com/stretchr/testify/require"
	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/churnlog/churnlog/internal/base/account"
	"github.com/churnlog/churnlog/internal/base/acl"
	"github.com/churnlog/churnlog/internal/base/version"
	"github.com/churnlog/churnlog/internal/core/control/metadata"
)

type (
	upsertion          = kmsg.AlterUserSCRAMCredentialsRequestUpsertion
	credentialDeletion = kmsg.AlterUserSCRAMCredentialsRequestDeletion
)

func newUpsertion(userName string, mechanism account.Mechanism) upsertion {
	return upsertion{Name: userName, Mechanism: int8(mechanism), Iterations: 5000, Salt: []byte("salt"), SaltedPassword: make([]byte, 32*mechanism)}
}

func (c *rawClient) alterUser(deletions []credentialDeletion, upsertions ...upsertion) (errorCode int16) {
	results := c.callAPI(&kmsg.AlterUserSCRAMCredentialsRequest{Deletions: deletions, Upsertions: upsertions}).(*kmsg.AlterUserSCRAMCredentialsResponse).Results
	require.Len(c.t, results, 1)
	return results[0].ErrorCode
}

func (c *rawClient) describeUser(name string) kmsg.DescribeUserSCRAMCredentialsResponseResult {
	request := &kmsg.DescribeUserSCRAMCredentialsRequest{Users: []kmsg.DescribeUserSCRAMCredentialsRequestUser{{Name: name}}}
	return c.callAPI(request).(*kmsg.DescribeUserSCRAMCredentialsResponse).Results[0]
}

func TestUserKeepsItsRoleAndACLsThroughChangesOfItsCredentials(t *testing.T) {
	h := newSecuredHarness(t, Config{})
	client := h.logIn("admin")
	requireCode(t, kerr.UnacceptableCredential, client.alterUser(nil, newUpsertion("billing", account.SHA256)), "before cluster version 4")
	h.activateVersion(version.V4)
	requireCode(t, nil, client.alterUser(nil, newUpsertion("billing", account.SHA256)))
	created, _ := h.cluster.GetView().GetUser("billing")
	require.Equal(t, account.RoleRestricted, created.Role)
	rule := acl.Rule{User: "billing", ResourceType: acl.Topic, Name: "events", Operation: acl.Read}
	h.cluster.updateState(func(s *clusterState) {
		s.mustCommit(metadata.Operation{ChangeACLs: &metadata.ChangeACLs{Added: []acl.Rule{rule}}})
	})

	requireCode(t, nil, client.alterUser([]credentialDeletion{{Name: "billing", Mechanism: 1}}, newUpsertion("billing", account.SHA512)))
	require.Equal(t, []kmsg.DescribeUserSCRAMCredentialsResponseResultCredentialInfo{{Mechanism: 2, Iterations: 5000}}, client.describeUser("billing").CredentialInfos)
	view := h.cluster.GetView()
	require.Equal(t, view.Version, view.GetAccessVersion(), "the earlier logins are revoked")
	requireCode(t, kerr.ResourceNotFound, client.alterUser([]credentialDeletion{{Name: "billing", Mechanism: 1}}))
	requireCode(t, nil, client.alterUser([]credentialDeletion{{Name: "billing", Mechanism: 2}}))
	requireCode(t, kerr.ResourceNotFound, client.describeUser("billing").ErrorCode)
	require.Equal(t, []acl.Rule{rule}, h.cluster.GetView().GetACLs().ListRules())

	h.cluster.updateState(func(s *clusterState) {
		s.mustCommit(metadata.Operation{DeleteUser: &metadata.DeleteUser{Name: "billing", Version: created.Version}})
		require.Zero(t, s.committedView.CountUsers(), "a deletion that races a change of the password takes effect")
	})
}

func TestInvalidCredentialChangesNothing(t *testing.T) {
	h := newSecuredHarness(t, Config{})
	h.activateVersion(version.V4)
	client, view, valid := h.logIn("admin"), h.cluster.GetView(), newUpsertion("billing", account.SHA256)
	for index, damage := range []func(*upsertion){
		func(u *upsertion) { u.Iterations = account.MinIterationCount - 1 },
		func(u *upsertion) { u.Iterations = account.MaxIterationCount + 1 },
		func(u *upsertion) { u.Salt = nil },
		func(u *upsertion) { u.Salt = make([]byte, account.MaxSaltBytes+1) },
		func(u *upsertion) { u.SaltedPassword = u.SaltedPassword[1:] },
	} {
		invalid := newUpsertion("billing", account.SHA512)
		damage(&invalid)
		requireCode(t, kerr.UnacceptableCredential, client.alterUser(nil, valid, invalid), index)
	}
	requireCode(t, kerr.UnacceptableCredential, client.alterUser(nil, newUpsertion("__secret", account.SHA256)))
	requireCode(t, kerr.UnsupportedSaslMechanism, client.alterUser(nil, newUpsertion("billing", 3)))
	requireCode(t, kerr.DuplicateResource, client.alterUser([]credentialDeletion{{Name: "billing", Mechanism: 1}}, valid))
	require.Same(t, view, h.cluster.GetView())
	requireCode(t, kerr.SecurityDisabled, newHarness(t, Config{}).connect().alterUser(nil, valid))
}

func TestACLForAlterCannotTakeOverAUserWithARole(t *testing.T) {
	h := newSecuredHarness(t, Config{})
	h.activateVersion(version.V4)
	h.cluster.updateState(func(s *clusterState) {
		s.mustCommit(metadata.Operation{CreateUser: &metadata.CreateUser{Name: "operator", Role: account.RoleAdmin}})
	})
	requireCode(t, kerr.ClusterAuthorizationFailed, h.logIn("write").alterUser(nil, newUpsertion("billing", account.SHA256)))
	h.users.ChangeACLs([]acl.Rule{{User: "write", ResourceType: acl.Cluster, Operation: acl.Alter}}, nil)
	client := h.logIn("write")
	requireCode(t, nil, client.alterUser(nil, newUpsertion("billing", account.SHA256)))
	requireCode(t, kerr.ClusterAuthorizationFailed, client.alterUser(nil, newUpsertion("operator", account.SHA256)))
	requireCode(t, nil, h.logIn("admin").alterUser(nil, newUpsertion("operator", account.SHA256)))
}
