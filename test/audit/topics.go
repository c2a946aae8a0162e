package audit

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/churnlog/churnlog/internal/testing/poll"
	"github.com/churnlog/churnlog/test/audit/history"
	"github.com/churnlog/churnlog/test/audit/store"
)

const (
	// From 128 partitions, a Fetch skips those that are idle.
	wideTopic, widePartitionCount = "wide", 140
	minReplicaCount               = 3
	remoteExpiringTopic           = "remote-expiring"
	remoteSizedTopic              = "remote-sized"
	segmentBytes                  = 16 << 10
	tombstoneTime                 = 10 * time.Second
	retentionTime                 = 8 * time.Second
	// outputTopic gets only the records of the pipeline, which reads inputTopic.
	inputTopic, outputTopic = "plain", "pipeline-output"
)

// topic describes which features meet in one topic.
type topic struct {
	name                string
	isRemote, isTrimmed bool
	// policies replace each other at random. With isTrimmed, the last one has a retention limit.
	policies []history.Policy
}

var (
	compactingPolicy = history.Policy{TombstoneTime: tombstoneTime}
	expiringPolicy   = history.Policy{RetentionTime: retentionTime}

	sizePolicies = []history.Policy{{}, {RetentionBytes: 200 << 10}, {RetentionBytes: 50 << 10}}

	topics = []topic{
		{name: inputTopic},
		{name: "remote", isRemote: true},
		{name: "expiring", isTrimmed: true, policies: []history.Policy{{}, expiringPolicy}},
		{name: remoteExpiringTopic, isRemote: true, isTrimmed: true, policies: []history.Policy{{}, expiringPolicy}},
		{name: wideTopic, isTrimmed: true, policies: []history.Policy{{}, compactingPolicy, expiringPolicy}},
		{name: "compacted", policies: []history.Policy{compactingPolicy}},
		{name: "switching", isTrimmed: true, policies: []history.Policy{{}, compactingPolicy, {RetentionTime: 2 * retentionTime, TombstoneTime: tombstoneTime}}},
		{name: "sized", isTrimmed: true, policies: sizePolicies},
		{name: remoteSizedTopic, isRemote: true, isTrimmed: true, policies: sizePolicies},
	}
	// sizedTopics get only batches whose size the audit knows, except for their last records.
	unsizedTopics, sizedTopics = topics[:len(topics)-2], topics[len(topics)-2:]
)

func getPartitionCount(topicName string) int32 {
	if topicName == wideTopic {
		return widePartitionCount
	}
	if isFloodTopic(topicName) {
		return floodPartitionCount
	}
	return 3
}

func choosePartition(topicName string) history.Partition {
	return history.Partition{Topic: topicName, Index: rand.Int32N(getPartitionCount(topicName))}
}

func chooseAnyPartition() history.Partition { return choosePartition(chooseOne(unsizedTopics).name) }

func chooseSizedPartition() history.Partition { return choosePartition(chooseOne(sizedTopics).name) }

func (r *run) createTopics(ctx context.Context) error {
	for _, created := range append([]topic{{name: outputTopic}}, topics...) {
		if err := r.testbed.runCommands(ctx, fmt.Sprintf("topic create %s --partitions %d --replicas %d", created.name, getPartitionCount(created.name), r.ReplicaCount)); err != nil {
			return err
		}
	}
	return r.testbed.runCommands(ctx, fmt.Sprintf("topic create %s --replicas %d --retention-bytes 32MiB", burstTopic, r.ReplicaCount))
}

// enableStorageFeatures makes segments roll, compact and upload within seconds.
func (r *run) enableStorageFeatures(ctx context.Context) error {
	commands := []string{fmt.Sprintf("remote-storage set s3://%s/logs --region local --endpoint %s --deletion-delay 10s", store.Bucket, r.testbed.store.URL)}
	for _, altered := range topics {
		flags := fmt.Sprintf("--segment-bytes %d --max-compaction-lag 2s --delete-retention-time %v", segmentBytes, tombstoneTime)
		if altered.isRemote {
			flags = "--segment-bytes 2KiB --remote-storage --local-retention-time 500ms"
		}
		commands = append(commands, "topic alter "+altered.name+" "+flags)
	}
	return r.testbed.runCommands(ctx, commands...)
}

// startAdministrators starts a sequential client for each topic's policy and for its trims, and for each consumer group's offsets.
func (r *run) startAdministrators(writers *workers) {
	for _, changed := range topics {
		if changed.policies != nil {
			r.startProber(writers, r.testbed.endpoint, false, 10*time.Second, func(p *prober) {
				if policy := chooseOne(changed.policies); policy.TombstoneTime == 0 || r.isFinalized.Load() {
					_ = p.setPolicy(changed.name, policy, chooseTimeout()) // the history has the outcome
				}
			})
		}
		if changed.isTrimmed {
			r.startProber(writers, r.testbed.endpoint, false, 4*time.Second, func(p *prober) { _ = p.trimPartition(choosePartition(changed.name)) })
		}
	}
	for _, group := range committedGroups {
		r.startProber(writers, r.testbed.endpoint, false, 50*time.Millisecond, func(p *prober) { _ = p.commitOffset(group) })
	}
}

// chooseTimeout makes a client abandon about a third of its changes.
func chooseTimeout() time.Duration {
	if rand.IntN(3) == 0 {
		return rand.N(20 * time.Millisecond)
	}
	return attemptTimeout
}

func (p *prober) setPolicy(topicName string, policy history.Policy, timeout time.Duration) error {
	retentionMillis, cleanupPolicy := int64(-1), "delete"
	if policy.TombstoneTime > 0 {
		cleanupPolicy = "compact"
	}
	if policy.RetentionTime > 0 {
		if retentionMillis = policy.RetentionTime.Milliseconds(); policy.TombstoneTime > 0 {
			cleanupPolicy = "compact,delete"
		}
	}
	request := &kmsg.IncrementalAlterConfigsRequest{Resources: []kmsg.IncrementalAlterConfigsRequestResource{{
		ResourceType: kmsg.ConfigResourceTypeTopic, ResourceName: topicName,
		Configs: []kmsg.IncrementalAlterConfigsRequestResourceConfig{
			{Name: "retention.ms", Value: new(fmt.Sprint(retentionMillis))},
			{Name: "cleanup.policy", Value: &cleanupPolicy},
			{Name: "retention.bytes", Value: new(fmt.Sprint(cmp.Or(policy.RetentionBytes, -1)))},
		},
	}}}
	isSized := slices.ContainsFunc(sizedTopics, func(sized topic) bool { return sized.name == topicName })
	if resource := &request.Resources[0]; p.run.isFinalized.Load() && !isSized {
		codec := chooseOne([]string{"producer", "producer", "uncompressed", "gzip", "zstd"}) // a retry can then meet another codec
		resource.Configs = append(resource.Configs, kmsg.IncrementalAlterConfigsRequestResourceConfig{Name: "compression.type", Value: &codec})
	}
	start := p.run.getTime()
	_, err := sendAttempt(p, request, timeout, func(r *kmsg.IncrementalAlterConfigsResponse) int16 { return r.Resources[0].ErrorCode })
	policy.Topic, policy.Interval, policy.Outcome = topicName, p.run.endInterval(start), getOutcome(err)
	addEvent(p.run.recorder, "policy "+string(policy.Outcome), &p.run.history.Policies, policy)
	return err
}

// endRetention returns once no topic has a retention limit.
func (r *run) endRetention(ctx context.Context) (err error) {
	p := r.newProber(r.testbed.endpoint, false)
	defer p.close()
	ctx, cancel := context.WithTimeout(ctx, operationTimeout)
	defer cancel()
	for _, changed := range topics {
		if len(changed.policies) > 1 {
			err = errors.Join(err, poll.WaitUntil(ctx, func() error { return p.setPolicy(changed.name, history.Policy{}, attemptTimeout) }))
		}
	}
	return err
}

func (p *prober) trimPartition(partition history.Partition) error {
	write := history.OffsetWrite{OffsetRead: history.OffsetRead{
		Register: history.Register{Partition: partition, Kind: history.StartOffset}, Offset: max(0, p.run.getEndOffset(partition)-rand.Int64N(1500)),
	}}
	request := &kmsg.DeleteRecordsRequest{TimeoutMillis: 5000, Topics: []kmsg.DeleteRecordsRequestTopic{{
		Topic: partition.Topic, Partitions: []kmsg.DeleteRecordsRequestTopicPartition{{Partition: partition.Index, Offset: write.Offset}},
	}}}
	start := p.run.getTime()
	_, err := sendAttempt(p, request, chooseTimeout(), func(r *kmsg.DeleteRecordsResponse) int16 { return r.Topics[0].Partitions[0].ErrorCode })
	write.Interval, write.Outcome = p.run.endInterval(start), getOutcome(err, kerr.PolicyViolation)
	addEvent(p.run.recorder, "trim "+string(write.Outcome), &p.run.history.OffsetWrites, write)
	return err
}
