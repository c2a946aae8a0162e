package kafka

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/churnlog/churnlog/internal/base/identity"
	"github.com/churnlog/churnlog/internal/core/control/controller"
	"github.com/churnlog/churnlog/internal/core/control/metadata"
	"github.com/churnlog/churnlog/internal/core/service/access"
	"github.com/churnlog/churnlog/internal/platform/logging"
)

const (
	// minAutoCreationFlagVersion is the first version of Metadata in which a client can decline a creation.
	minAutoCreationFlagVersion = 4
	// autoCreationTimeout and viewSyncTimeout are together below the 5 s for which kafka-go waits for a response.
	autoCreationTimeout = 2 * time.Second
)

// createRequestedTopics creates the topics of keys that view, which is current, lacks, if the client, its permissions and the
// cluster allow that. It returns the resulting view. isCurrent is false if a creation is still undecided, so that the client asks again.
func (c *connection) createRequestedTopics(
	current *call, request *kmsg.MetadataRequest, view *metadata.View, keys []topicKey,
) (_ *metadata.View, isCurrent bool) {
	if request.Version >= minAutoCreationFlagVersion && !request.AllowAutoTopicCreation || !view.AutoCreatesTopics() || selectsAllTopics(request) {
		return view, true
	}
	now := c.server.config.GetCommandTime()
	keys = slices.DeleteFunc(slices.Clone(keys), func(key topicKey) bool {
		_, exists := view.GetTopic(key.name)
		return exists || key.hasID() || metadata.ValidateTopicName(key.name) != nil || view.CheckAutoCreation(key.name, now) != nil ||
			!current.mayList(access.CreateTopic, key.name) || current.authorizePermission(access.CreateTopic, key.name).code != 0
	})
	if len(keys) == 0 {
		return view, true
	}
	ctx, cancel := c.newAdminContext(int32(autoCreationTimeout.Milliseconds()))
	defer cancel()
	isDecided := make([]bool, len(keys))
	submitConcurrently(len(keys), func(index int) { isDecided[index] = c.createTopicAutomatically(ctx, keys[index].name) })
	c.server.waitForView(ctx, func(latest *metadata.View) bool {
		return !slices.ContainsFunc(keys, func(key topicKey) bool {
			_, exists := key.findServedTopic(latest)
			return exists && !isTopicUsable(latest, key)
		})
	})
	return c.server.config.Cluster.GetView(), !slices.Contains(isDecided, false)
}

// createTopicAutomatically reports whether the local view has the outcome. The clients of one node share a submission.
func (c *connection) createTopicAutomatically(ctx context.Context, name string) (isDecided bool) {
	s := c.server
	_, err, _ := s.autoCreations.Do(name, func() (any, error) {
		creation := controller.NewCreateTopic(identity.NewToken(newRandom()), name, &metadata.AlterTopic{})
		creation.IsAutomatic = true
		_, err := s.submitRequest(ctx, controller.Request{CreateTopic: creation})
		logger := s.config.Logger.With("topic", name, "client_address", c.socket.RemoteAddr().String(), "client_user", c.login.GetUserName())
		switch {
		case err == nil:
			logger.With(logging.Audit).Info("created a topic automatically")
		case errors.Is(err, metadata.ErrTopicExists):
			_, err = s.callController(ctx, s.config.Cluster.SyncView)
		default:
			logger.Warn("failed to create a topic automatically", "error", err)
		}
		return nil, err
	})
	return err == nil || slices.ContainsFunc(controllerErrorCodes, func(mapping errorMapping) bool { return errors.Is(err, mapping.sentinel) })
}
