package kafka

import (
	"context"
	"slices"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/churnlog/churnlog/internal/core/control/controller"
	"github.com/churnlog/churnlog/internal/core/control/metadata"
)

// resourceUpdate is what an AlterConfigs or IncrementalAlterConfigs request asks of one resource.
type resourceUpdate struct {
	configResource
	changes []settingChange
	// resetsOthers gives the settings that changes omits their defaults.
	resetsOthers bool
}

// brokerThrottles are the settings that Kafka's tool deletes from each broker after a reassignment. No node has them.
var brokerThrottles = []string{"leader.replication.throttled.rate", "follower.replication.throttled.rate", "replica.alter.log.dirs.io.max.bytes.per.second"}

func (u *resourceUpdate) clearsThrottles() bool {
	return u.kind == kmsg.ConfigResourceTypeBroker && len(u.changes) > 0 && !slices.ContainsFunc(u.changes, func(change settingChange) bool {
		return change.operation != kmsg.IncrementalAlterConfigOpDelete || !slices.Contains(brokerThrottles, change.name)
	})
}

func (c *connection) serveAlterConfigs(current *call, request *kmsg.AlterConfigsRequest) error {
	updates := make([]resourceUpdate, len(request.Resources))
	for index, resource := range request.Resources {
		update := &updates[index]
		update.configResource, update.resetsOthers = configResource{resource.ResourceType, resource.ResourceName}, true
		for _, entry := range resource.Configs {
			update.changes = append(update.changes, newAssignment(entry.Name, entry.Value))
		}
	}
	results, err := c.updateResources(current, updates, request.ValidateOnly)
	if err != nil {
		return err
	}
	return c.output.WriteResponse(current.header, &kmsg.AlterConfigsResponse{Version: request.Version, Resources: results})
}

func (c *connection) serveIncrementalAlterConfigs(current *call, request *kmsg.IncrementalAlterConfigsRequest) error {
	updates := make([]resourceUpdate, len(request.Resources))
	for index, resource := range request.Resources {
		update := &updates[index]
		update.configResource = configResource{resource.ResourceType, resource.ResourceName}
		for _, entry := range resource.Configs {
			update.changes = append(update.changes, settingChange{name: entry.Name, value: entry.Value, operation: entry.Op})
		}
	}
	results, err := c.updateResources(current, updates, request.ValidateOnly)
	if err != nil {
		return err
	}
	response := request.ResponseKind().(*kmsg.IncrementalAlterConfigsResponse)
	for _, result := range results {
		response.Resources = append(response.Resources, kmsg.IncrementalAlterConfigsResponseResource(result))
	}
	return c.output.WriteResponse(current.header, response)
}

// updateResources fails only with errExiting. The updates are idempotent, so the client can repeat all.
func (c *connection) updateResources(current *call, updates []resourceUpdate, validateOnly bool) ([]kmsg.AlterConfigsResponseResource, error) {
	ctx, cancel := c.newAdminContext(0)
	defer cancel()
	resourceCounts := countByKey(updates, func(update resourceUpdate) configResource { return update.configResource })
	changeTopic, results := c.server.newTopicChanger(ctx, validateOnly), make([]kmsg.AlterConfigsResponseResource, len(updates))
	submitConcurrently(len(updates), func(index int) {
		update := &updates[index]
		refused := current.authorizeConfig(update.configResource)
		switch {
		case refused.code != 0:
		case resourceCounts[update.configResource] > 1:
			refused = duplicateResourceRefusal
		case update.configResource == configResource{kind: kmsg.ConfigResourceTypeBroker}:
			refused = c.server.updateClusterSettings(ctx, c.server.syncTopics(ctx), update, validateOnly)
		case update.clearsThrottles():
		default:
			refused = changeTopic(update.name, func(ctx context.Context, topics topicCatalog) refusal {
				return c.server.updateResource(ctx, topics, update, validateOnly)
			})
		}
		results[index] = kmsg.AlterConfigsResponseResource{
			ErrorCode: refused.code, ErrorMessage: refused.message, ResourceType: update.kind, ResourceName: update.name,
		}
	})
	if slices.ContainsFunc(results, func(result kmsg.AlterConfigsResponseResource) bool { return result.ErrorCode == exitRefusal.code }) {
		return nil, errExiting
	}
	return results, nil
}

func (s *Server) updateResource(ctx context.Context, topics topicCatalog, update *resourceUpdate, validateOnly bool) refusal {
	if update.kind != kmsg.ConfigResourceTypeTopic {
		return newRefusal(kerr.InvalidRequest, "resource type is %d (%v): churnlog alters only the settings of topics and the defaults of all brokers", update.kind, update.kind)
	}
	topic, refused := topics.findTopic(update.name)
	if refused.code != 0 {
		return refused
	}
	alteration := &metadata.AlterTopic{}
	if update.resetsOthers {
		alteration = newReset()
	}
	alteration.ID = topic.ID
	if err := parseChanges(topics.view, alteration, topic.Settings, update.changes); err != nil {
		return newRefusal(kerr.InvalidConfig, "%v", err)
	}
	return s.alterTopic(ctx, topics.view, alteration, validateOnly)
}

// newReset returns the alteration that gives each setting its built-in default.
func newReset() *metadata.AlterTopic {
	return &metadata.AlterTopic{
		RetentionTime: new(time.Duration), RetentionBytes: new(int64), SegmentMillis: new(int64), SegmentBytes: new(int64),
		MaxBatchBytes: new(metadata.DefaultMaxBatchBytes), MinQuorumSize: new(0), Compaction: metadata.CompactionSettings{}.GetChange(),
		Records: metadata.RecordSettings{}.GetChange(),
		Remote:  metadata.RemoteChange{IsUploadPaused: new(false), LocalRetentionMillis: new(int64), LocalRetentionBytes: new(int64)},
	}
}

// alterTopic validates alteration in view and, unless validateOnly is set, commits it.
func (s *Server) alterTopic(ctx context.Context, view *metadata.View, alteration *metadata.AlterTopic, validateOnly bool) refusal {
	_, _, err := view.ValidateAlteration(alteration)
	if err == nil && !validateOnly {
		_, err = s.submitRequest(ctx, controller.Request{AlterTopic: alteration})
	}
	return translateControllerError(err)
}
