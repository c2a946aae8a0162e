package admin

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"net/url"
	"strings"

	"github.com/churnlog/churnlog/internal/core/control/controller"
	"github.com/churnlog/churnlog/internal/core/service/coordinator"
)

const consumerGroupsPath = "/v1/consumer-groups"

// ConsumerGroupList is the response of GET /v1/consumer-groups, ordered by name.
type ConsumerGroupList struct {
	ConsumerGroups []ConsumerGroupSummary `json:"consumer_groups"`
}

// ConsumerGroupSummary describes a consumer group without its members and offsets.
type ConsumerGroupSummary struct {
	Name string `json:"name"`
	// Type is the group's protocol: classic or consumer.
	Type string `json:"type"`
	// State is Kafka's name: Empty, PreparingRebalance, CompletingRebalance, Assigning, Reconciling or Stable.
	State string `json:"state"`
	// Generation increases with each rebalance.
	Generation   int32  `json:"generation"`
	ProtocolType string `json:"protocol_type"`
	Protocol     string `json:"protocol"`
	MemberCount  int    `json:"member_count"`
}

// ConsumerGroup is the response of GET /v1/consumer-groups/{name}.
type ConsumerGroup struct {
	ConsumerGroupSummary
	// Lag is the sum of the known lags of Partitions.
	Lag     int64                 `json:"lag"`
	Members []ConsumerGroupMember `json:"members"`
	// Partitions has all those of each topic in which the group has an offset, or to which a member subscribes.
	Partitions []ConsumerGroupPartition `json:"partitions"`
}

// ConsumerGroupMember is one consumer.
type ConsumerGroupMember struct {
	MemberID       string `json:"member_id"`
	InstanceID     string `json:"instance_id"`
	ClientID       string `json:"client_id"`
	ClientHost     string `json:"client_host"`
	PartitionCount int    `json:"partition_count"`
}

// ConsumerGroupPartition is the progress of a consumer group in one partition.
type ConsumerGroupPartition struct {
	Topic     string `json:"topic"`
	Partition int32  `json:"partition"`
	// MemberID is empty if the partition is not assigned.
	MemberID string `json:"member_id"`
	// CommittedOffset is nil before the first commit.
	CommittedOffset *int64 `json:"committed_offset"`
	// HighWatermark and Lag are nil if the partition has no leader. Lag counts the retained
	// records from CommittedOffset on, or all of them if that is nil.
	HighWatermark *int64 `json:"high_watermark"`
	Lag           *int64 `json:"lag"`
}

// ListConsumerGroups returns all consumer groups.
func (c *Client) ListConsumerGroups(ctx context.Context) (ConsumerGroupList, error) {
	var list ConsumerGroupList
	err := c.Call(ctx, Request{Method: http.MethodGet, Path: consumerGroupsPath}, &list)
	return list, err
}

// DescribeConsumerGroup returns a consumer group with its members, offsets and lag.
func (c *Client) DescribeConsumerGroup(ctx context.Context, name string) (ConsumerGroup, error) {
	var group ConsumerGroup
	err := c.Call(ctx, Request{Method: http.MethodGet, Path: formatConsumerGroupPath(name)}, &group)
	return group, err
}

// DeleteConsumerGroup deletes a consumer group that has no members, and returns its last description.
// After an unknown outcome it retries only while the group is unchanged, because a commit creates it again.
func (c *Client) DeleteConsumerGroup(ctx context.Context, name string) (ConsumerGroup, error) {
	group, err := c.DescribeConsumerGroup(ctx, name)
	if err != nil {
		return ConsumerGroup{}, err
	}
	path, mayBeDeleted := formatConsumerGroupPath(name), false
	err = c.retry(ctx, func() error {
		if mayBeDeleted {
			var current ConsumerGroup
			if err := c.callOnce(ctx, Request{Method: http.MethodGet, Path: path}, &current); err != nil {
				return err
			}
			if current.ConsumerGroupSummary != group.ConsumerGroupSummary || !maps.Equal(current.collectOffsets(), group.collectOffsets()) {
				return fmt.Errorf("delete consumer group %q: %w", name, controller.ErrSuperseded)
			}
		}
		err := c.callOnce(ctx, Request{Method: http.MethodDelete, Path: path}, &struct{}{})
		mayBeDeleted = mayBeDeleted || isOutcomeUnknown(err)
		return err
	})
	if errors.Is(err, coordinator.ErrGroupNotFound) { // an earlier attempt has succeeded
		return group, nil
	}
	return group, err
}

func (g *ConsumerGroup) collectOffsets() map[coordinator.TopicPartition]int64 {
	offsets := map[coordinator.TopicPartition]int64{}
	for _, partition := range g.Partitions {
		if partition.CommittedOffset != nil {
			offsets[partition.getKey()] = *partition.CommittedOffset
		}
	}
	return offsets
}

func formatConsumerGroupPath(name string) string { return consumerGroupsPath + "/" + escapeName(name) }

// escapeName also escapes dots, because "." and ".." are valid names.
func escapeName(name string) string { return strings.ReplaceAll(url.PathEscape(name), ".", "%2E") }
