package audit

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/churnlog/churnlog/internal/testing/poll"
	"github.com/churnlog/churnlog/test/audit/client"
	"github.com/churnlog/churnlog/test/audit/history"
	"github.com/churnlog/churnlog/test/audit/login"
)

// permission is a request of one user, and the ACL that alone decides it.
type permission struct {
	subject, user string
	// acl has no Principal or Host. It is nil if the request must always be denied.
	acl   *kmsg.CreateACLsRequestCreation
	probe func(*prober) error
}

var userRoles = map[string]string{"tenant": "restricted", "writer": "write"}

func newACL(effect kmsg.ACLPermissionType, operation kmsg.ACLOperation, resource kmsg.ACLResourceType, pattern kmsg.ACLResourcePatternType, name string) *kmsg.CreateACLsRequestCreation {
	return &kmsg.CreateACLsRequestCreation{PermissionType: effect, Operation: operation, ResourceType: resource, ResourcePatternType: pattern, ResourceName: name}
}

var permissions = []permission{
	{
		"literal write", "tenant", newACL(kmsg.ACLPermissionTypeAllow, kmsg.ACLOperationWrite, kmsg.ACLResourceTypeTopic, kmsg.ACLResourcePatternTypeLiteral, "expiring"),
		func(p *prober) error { return p.appendRecord(choosePartition("expiring")) },
	},
	{
		"prefixed read", "tenant", newACL(kmsg.ACLPermissionTypeAllow, kmsg.ACLOperationRead, kmsg.ACLResourceTypeTopic, kmsg.ACLResourcePatternTypePrefixed, "remo"),
		func(p *prober) error { return p.fetchRecords(choosePartition("remote")) },
	},
	{
		"denied write", "writer", newACL(kmsg.ACLPermissionTypeDeny, kmsg.ACLOperationWrite, kmsg.ACLResourceTypeTopic, kmsg.ACLResourcePatternTypeLiteral, "compacted"),
		func(p *prober) error { return p.appendRecord(choosePartition("compacted")) },
	},
	{
		"denied group", "writer", newACL(kmsg.ACLPermissionTypeDeny, kmsg.ACLOperationAll, kmsg.ACLResourceTypeGroup, kmsg.ACLResourcePatternTypePrefixed, "offsets-"),
		func(p *prober) error { return p.fetchCommittedOffset(chooseOne(committedGroups)) },
	},
	{"other read", "tenant", nil, func(p *prober) error { return p.fetchRecords(choosePartition("expiring")) }},
	{"other write", "tenant", nil, func(p *prober) error { return p.appendRecord(choosePartition("remote")) }},
	{"other offsets", "tenant", nil, func(p *prober) error { return p.listOffset(choosePartition(inputTopic)) }},
	{"other commit", "tenant", nil, func(p *prober) error { return p.commitOffset(committedGroups[0]) }},
	{"other trim", "tenant", nil, func(p *prober) error { return p.trimPartition(choosePartition("remote")) }},
	{"other transaction", "tenant", nil, func(p *prober) error { return (&rawProducer{transactionalID: "producer-0"}).initialize(p) }},
	{"other topic list", "tenant", nil, func(p *prober) error { return p.findTopic(inputTopic) }},
}

// startAccessChecks grants and revokes permissions, while their users keep connections to every node.
func (r *run) startAccessChecks(ctx context.Context, writers *workers) (err error) {
	endpoints := map[string]client.Endpoint{}
	for name, role := range userRoles {
		if endpoints[name], err = r.testbed.createUser(ctx, name, role); err != nil {
			return err
		}
	}
	ctx, cancel := context.WithTimeout(ctx, operationTimeout)
	defer cancel()
	initializer := r.newProber(r.testbed.endpoint, false)
	defer initializer.close()
	for _, changed := range permissions {
		if changed.acl == nil {
			continue
		}
		if err := poll.WaitUntil(ctx, func() error { return initializer.setPermission(changed, true, attemptTimeout) }); err != nil {
			return err
		}
		r.startProber(writers, r.testbed.endpoint, false, 12*time.Second, func(p *prober) { _ = p.setPermission(changed, rand.IntN(2) == 0, chooseTimeout()) })
	}
	for name := range endpoints {
		own := slices.DeleteFunc(slices.Clone(permissions), func(p permission) bool {
			return p.user != name || p.subject == "other transaction" && !r.HasTransactions
		})
		for index := range r.NodeCount {
			endpoint := endpoints[name]
			if index%3 != 0 { // the rules must not depend on the kind of login
				if endpoint, err = r.testbed.newIssuedEndpoint(r.testbed.issuer, index%3 == 1, name, login.Audience, time.Now().Add(24*time.Hour)); err != nil {
					return err
				}
			}
			r.startProber(writers, endpoint, index%2 == 0, 100*time.Millisecond, func(p *prober) {
				p.nodeIndex, p.expectedErrors = index, []error{kerr.OffsetOutOfRange, kerr.TopicAuthorizationFailed, kerr.GroupAuthorizationFailed, kerr.TransactionalIDAuthorizationFailed}
				p.requestAccess(chooseOne(own))
			})
		}
	}
	return nil
}

func (p *prober) requestAccess(requested permission) {
	start := p.run.getTime()
	if err := requested.probe(p); err == nil || isDenial(err) || errors.Is(err, kerr.OffsetOutOfRange) {
		access := history.Access{Interval: p.run.endInterval(start), Subject: requested.subject, Node: p.run.testbed.cluster.Nodes[p.nodeIndex].Name, IsAllowed: !isDenial(err)}
		addEvent(p.run.recorder, map[bool]string{true: "access allowed", false: "access denied"}[access.IsAllowed], &p.run.history.Accesses, access)
	}
}

func (p *prober) setPermission(changed permission, isAllowed bool, timeout time.Duration) (err error) {
	acl := *changed.acl
	acl.Principal, acl.Host = "User:"+changed.user, "*"
	start := p.run.getTime()
	if isAllowed == (acl.PermissionType == kmsg.ACLPermissionTypeAllow) {
		request := &kmsg.CreateACLsRequest{Creations: []kmsg.CreateACLsRequestCreation{acl}}
		_, err = sendAttempt(p, request, timeout, func(r *kmsg.CreateACLsResponse) int16 { return r.Results[0].ErrorCode })
	} else {
		request := &kmsg.DeleteACLsRequest{Filters: []kmsg.DeleteACLsRequestFilter{{
			ResourceType: acl.ResourceType, ResourceName: &acl.ResourceName, ResourcePatternType: acl.ResourcePatternType,
			Principal: &acl.Principal, Operation: acl.Operation, PermissionType: acl.PermissionType,
		}}}
		_, err = sendAttempt(p, request, timeout, func(r *kmsg.DeleteACLsResponse) int16 { return r.Results[0].ErrorCode })
	}
	grant := history.Grant{Interval: p.run.endInterval(start), Subject: changed.subject, IsAllowed: isAllowed, Outcome: getOutcome(err)}
	addEvent(p.run.recorder, "grant "+string(grant.Outcome), &p.run.history.Grants, grant)
	return err
}

// findTopic takes the absence of a topic from the list of all topics as a denial.
func (p *prober) findTopic(name string) error {
	response, err := sendAttempt(p, kmsg.NewPtrMetadataRequest(), attemptTimeout, func(*kmsg.MetadataResponse) int16 { return 0 })
	if err == nil && !slices.ContainsFunc(response.Topics, func(listed kmsg.MetadataResponseTopic) bool { return *listed.Topic == name }) {
		return kerr.TopicAuthorizationFailed
	}
	return err
}
