package bench

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"strconv"
	"time"

	"github.com/twmb/franz-go/pkg/kadm"
	"github.com/twmb/franz-go/pkg/kerr"
)

const (
	adminRetryInterval = 100 * time.Millisecond
	// defaultReplicaCount asks CreateTopics for the cluster's default.
	defaultReplicaCount = -1
)

// prepareTopic reports a missing topic at once. Later requests retry that error,
// because a broker that has just joined may not know the topic yet.
func prepareTopic(ctx context.Context, config *Config) error {
	var createErr error
	if config.CreatesTopic {
		// A user who may not create topics can still use one that exists.
		if createErr = createTopic(ctx, config); !errors.Is(createErr, kerr.TopicAuthorizationFailed) {
			return createErr
		}
	}
	var topics kadm.TopicDetails
	err := retryAdminRequest(ctx, config, "describe", func(ctx context.Context, admin *kadm.Client) (err error) {
		topics, err = admin.ListTopics(ctx, config.ListTopics()...)
		return err
	})
	for _, topic := range topics.Sorted() {
		if errors.Is(topic.Err, kerr.UnknownTopicOrPartition) {
			return cmp.Or(createErr, fmt.Errorf("topic %q does not exist: %w", topic.Topic, topic.Err))
		}
	}
	return err
}

func createTopic(ctx context.Context, config *Config) error {
	settings := map[string]*string{}
	if config.RetentionTime > 0 {
		settings["retention.ms"] = new(strconv.FormatInt(config.RetentionTime.Milliseconds(), 10))
	}
	replicaCount := int16(cmp.Or(config.ReplicaCount, defaultReplicaCount))
	return retryAdminRequest(ctx, config, "create", func(ctx context.Context, admin *kadm.Client) error {
		responses, err := admin.CreateTopics(ctx, int32(config.PartitionCount), replicaCount, settings, config.ListTopics()...)
		for _, response := range responses.Sorted() {
			switch {
			case response.Err == nil, errors.Is(response.Err, kerr.TopicAlreadyExists):
			case response.ErrMessage != "":
				return fmt.Errorf("%s: %w", response.ErrMessage, response.Err)
			default:
				return response.Err
			}
		}
		return err
	})
}

// offsetQuery is (*kadm.Client).ListStartOffsets or (*kadm.Client).ListEndOffsets.
type offsetQuery func(*kadm.Client, context.Context, ...string) (kadm.ListedOffsets, error)

// listOffsets returns an offset for every partition, in the order of topicSet.
func listOffsets(ctx context.Context, config *Config, query offsetQuery) ([]int64, error) {
	var offsets []int64
	err := retryAdminRequest(ctx, config, "list the offsets of", func(ctx context.Context, admin *kadm.Client) error {
		names := config.ListTopics()
		listed, err := query(admin, ctx, names...)
		if err = cmp.Or(err, listed.Error()); err != nil {
			return err
		}
		partitionCount := max(len(listed[names[0]]), 1)
		offsets = nil
		for _, name := range names {
			if count := len(listed[name]); count > 0 && count != partitionCount {
				return fmt.Errorf("topic %q has %d partitions, expected %d as in %q: %w", name, count, partitionCount, names[0], kerr.InvalidPartitions)
			}
			for partition := range int32(partitionCount) {
				result, ok := listed.Lookup(name, partition)
				if !ok {
					return fmt.Errorf("the response omits partition %d of %q", partition, name)
				}
				offsets = append(offsets, result.Offset)
			}
		}
		return nil
	})
	return offsets, err
}

// retryAdminRequest repeats request until it succeeds, a broker refuses it
// permanently, or config.Timeout has passed.
func retryAdminRequest(ctx context.Context, config *Config, operation string, request func(context.Context, *kadm.Client) error) error {
	client, err := newClient(config)
	if err != nil {
		return err
	}
	defer client.Close()
	ctx, cancel := context.WithTimeout(ctx, config.Timeout)
	defer cancel()

	var lastErr error
	for ctx.Err() == nil {
		err := request(ctx, kadm.NewClient(client))
		if err == nil {
			return nil
		}
		if refusal, ok := errors.AsType[*kerr.Error](err); ok && !refusal.Retriable {
			return fmt.Errorf("%s %s: %w", operation, config.DescribeTopics(), err)
		}
		select {
		case <-ctx.Done():
		case <-time.After(adminRetryInterval):
			lastErr = err
		}
	}
	return fmt.Errorf("%s %s within %s: %w", operation, config.DescribeTopics(), config.Timeout, cmp.Or(lastErr, ctx.Err()))
}
