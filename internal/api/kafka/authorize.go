package kafka

import (
	"net"
	"sync/atomic"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/churnlog/churnlog/internal/core/control/metadata"
	"github.com/churnlog/churnlog/internal/core/service/access"
	"github.com/churnlog/churnlog/internal/platform/auth"
)

// Every request passes the same steps: decode, resolve its names, authorize each resource, execute.
// A denied resource gets its own error code, and the request has no effect on it. resolveTargets
// authorizes partitions, groupCall.executeRequest consumer groups, and the other handlers their own resources.

var denialCodes = map[access.ResourceType]*kerr.Error{
	access.Cluster: kerr.ClusterAuthorizationFailed,
	access.Topic:   kerr.TopicAuthorizationFailed,
	access.Group:   kerr.GroupAuthorizationFailed,
}

// authorizer applies Config.AccessPolicy to the resources of one call. It is safe for concurrent use.
type authorizer struct {
	config    *Config
	api       *api
	principal *auth.Principal
	// socket and hasDenied serve the log, which has one line per call.
	socket    net.Conn
	hasDenied atomic.Bool
}

// prepareAuthorized gives received its authorizer, and prepares request.
func (c *connection) prepareAuthorized(api *api, received *call, request kmsg.Request) {
	a := &received.authorizer
	a.config, a.api, a.principal, a.socket = &c.server.config, api, c.login.principal, c.socket
	api.prepare(c, received, request)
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
	return a.authorizePermission(access.Permission{Operation: a.api.permission.Operation, ResourceType: access.Cluster}, "")
}

func (a *authorizer) authorizePermission(permission access.Permission, resourceName string) refusal {
	err := a.checkPolicy(permission, resourceName)
	if err == nil {
		return refusal{}
	}
	denial := newRefusal(denialCodes[permission.ResourceType], "%v: %s %v", auth.ErrPermissionDenied, a.api.key.Name(), err)
	if !a.hasDenied.Swap(true) {
		a.config.Logger.Warn("refused a Kafka request", "client_address", a.socket.RemoteAddr().String(), "error", *denial.message)
	}
	return denial
}

// mayList reports whether a response that lists all resources may include one.
func (a *authorizer) mayList(permission access.Permission, resourceName string) bool {
	return a.checkPolicy(permission, resourceName) == nil
}

func (a *authorizer) checkPolicy(permission access.Permission, resourceName string) error {
	return a.config.AccessPolicy(access.Subject{Name: a.principal.Name, Role: a.principal.Role}, permission, resourceName)
}
