package kafka

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/churnlog/churnlog/internal/base/acl"
	"github.com/churnlog/churnlog/internal/base/errcode"
	"github.com/churnlog/churnlog/internal/core/control/metadata"
	"github.com/churnlog/churnlog/internal/core/service/access"
	"github.com/churnlog/churnlog/internal/platform/auth"
	"github.com/churnlog/churnlog/internal/platform/eventloop"
)

// Every request passes the same steps: decode, resolve its names, authorize each resource, execute.
// A denied resource gets its own error code, and the request has no effect on it. resolveTargets
// authorizes partitions, groupCall.executeRequest consumer groups, and the other handlers their own resources.
//
// Clients take a denial as final, so the node first asks the controller for newer rules, and without an answer
// refuses with a code that they retry. A connection ends once a rule revokes a permission that it has used; see access.Session.

// ruleSyncTimeout limits the wait until the rules that cause a denial are durable.
const ruleSyncTimeout = 2 * time.Second

var denialCodes = map[acl.ResourceType]*kerr.Error{
	acl.Cluster:         kerr.ClusterAuthorizationFailed,
	acl.Topic:           kerr.TopicAuthorizationFailed,
	acl.Group:           kerr.GroupAuthorizationFailed,
	acl.TransactionalID: kerr.TransactionalIDAuthorizationFailed,
}

// errUnconfirmedDenial replaces a denial by rules that may be outdated.
var errUnconfirmedDenial = fmt.Errorf("the controller did not confirm that no newer ACL permits the request: %w", errcode.ErrUnavailable)

// getRetriableKind returns the code of errUnconfirmedDenial that clients retry for one resource of an API.
func getRetriableKind(key kmsg.Key, resourceType acl.ResourceType) *kerr.Error {
	switch {
	case slices.Contains([]kmsg.Key{kmsg.Produce, kmsg.Fetch, kmsg.ListOffsets, kmsg.OffsetForLeaderEpoch, kmsg.DeleteRecords, kmsg.DescribeProducers}, key):
		return kerr.NotLeaderForPartition
	case key == kmsg.Metadata:
		return kerr.LeaderNotAvailable
	case key == kmsg.FindCoordinator:
		return kerr.CoordinatorNotAvailable
	case key == kmsg.OffsetFetch && resourceType == acl.Topic:
		return kerr.UnstableOffsetCommit
	case resourceType == acl.Group, resourceType == acl.TransactionalID,
		slices.Contains([]kmsg.Key{kmsg.InitProducerID, kmsg.OffsetCommit, kmsg.TxnOffsetCommit, kmsg.OffsetDelete, kmsg.AddPartitionsToTxn}, key):
		return kerr.CoordinatorLoadInProgress
	default:
		return kerr.RequestTimedOut
	}
}

// authorizer applies Config.AccessPolicy to the resources of one call. It is safe for concurrent use.
type authorizer struct {
	client *connection
	api    *api
	// mayBlock is set for a handler that runs off the loop. Any other must call confirmRules after a denial, and authorize again.
	mayBlock bool
	ruleSync sync.Once
	// hasSyncedRules and hasDenied serve the log, which has one line per call.
	hasSyncedRules, hasDenied atomic.Bool
	// mayLackRules means that the controller did not answer syncRules.
	mayLackRules atomic.Bool
}

// prepareAuthorized gives received its authorizer, and prepares request.
func (c *connection) prepareAuthorized(api *api, received *call, request kmsg.Request) {
	received.client, received.api = c, api
	api.prepare(c, received, request)
}

// syncRules makes the rules as new as the controller's, if that answers. It blocks, once per call.
func (a *authorizer) syncRules() {
	a.ruleSync.Do(func() {
		defer a.hasSyncedRules.Store(true)
		if server := a.client.server; server.config.Authenticator != nil {
			_, isCurrent := server.views.syncView(a.client.closeContext)
			if a.mayLackRules.Store(!isCurrent); isCurrent {
				ctx, cancel := context.WithTimeout(a.client.closeContext, ruleSyncTimeout)
				defer cancel()
				_ = server.config.Authenticator.SyncACLs(ctx) // the view is current in any case
			}
		}
	})
}

// confirmRules is syncRules for a handler on the loop.
func (c *connection) confirmRules(caller *eventloop.Coroutine, current *call) {
	caller.Offload(current.syncRules)
}

// authorize returns the denial of the API's permission for a resource, or the zero refusal.
func (a *authorizer) authorize(resourceName string) refusal {
	return a.authorizePermission(a.api.permission, resourceName)
}

// authorizeTopic is authorize for a topic that may be named by its ID in view.
func (a *authorizer) authorizeTopic(view *metadata.View, key topicKey) refusal {
	if key.hasID() {
		topic, _ := view.GetTopicByID(key.id)
		return a.authorize(topic.Name)
	}
	return a.authorize(key.name)
}

// authorizeConfig is authorize for the settings of a topic. All other settings belong to the cluster.
func (a *authorizer) authorizeConfig(resource configResource) refusal {
	if resource.kind == kmsg.ConfigResourceTypeTopic {
		return a.authorize(resource.name)
	}
	return a.authorizePermission(access.Permission{Operation: a.api.permission.Operation, ResourceType: acl.Cluster}, "")
}

func (a *authorizer) authorizePermission(permission access.Permission, resourceName string) refusal {
	c := a.client
	err := c.login.session.Authorize(permission, resourceName)
	if err != nil && a.mayBlock {
		a.syncRules()
		err = c.login.session.Authorize(permission, resourceName)
	}
	if err == nil {
		return refusal{}
	}
	if a.mayLackRules.Load() && permission != access.AdministerCluster {
		return newRefusal(getRetriableKind(a.api.key, permission.ResourceType), "%s %v: %v", a.api.key.Name(), err, errUnconfirmedDenial)
	}
	denial := newRefusal(denialCodes[permission.ResourceType], "%v: %s %v", auth.ErrPermissionDenied, a.api.key.Name(), err)
	if a.hasSyncedRules.Load() && !a.hasDenied.Swap(true) {
		c.server.config.Logger.Warn("refused a Kafka request", "client_address", c.socket.RemoteAddr().String(),
			"resource", resourceName[:min(len(resourceName), acl.MaxNameBytes)], "error", *denial.message)
	}
	return denial
}

// checkPermission is authorizePermission for a caller that translates errors. It returns denialErr for a final denial.
func (a *authorizer) checkPermission(permission access.Permission, resourceName string, denialErr error) error {
	switch a.authorizePermission(permission, resourceName).code {
	case 0:
		return nil
	case denialCodes[permission.ResourceType].Code:
		return denialErr
	default:
		return errUnconfirmedDenial
	}
}

// listOperations returns the operations that the user may perform on a resource, as bits by their codes.
func (a *authorizer) listOperations(resourceType acl.ResourceType, resourceName string) (operations int32) {
	for _, operation := range resourceType.ListOperations() {
		if operation != acl.All && a.mayList(access.Permission{Operation: operation, ResourceType: resourceType}, resourceName) {
			operations |= 1 << operation
		}
	}
	return operations
}

// mayList reports whether a response that lists all resources may include one.
func (a *authorizer) mayList(permission access.Permission, resourceName string) bool {
	return a.client.login.session.MayList(permission, resourceName)
}
