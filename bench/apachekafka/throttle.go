package apachekafka

import (
	"cmp"
	"context"
	"fmt"
	"strconv"
	"strings"

	"github.com/twmb/franz-go/pkg/kadm"
)

// throttleMoves limits the sources and the targets of moves. The settings remain afterwards,
// because Kafka never delays a replica that is in sync.
func (a *Admin) throttleMoves(ctx context.Context, moves []reassignment) error {
	if a.config.ThrottleBytesPerSecond == 0 {
		return nil
	}
	sources, targets := map[string][]string{}, map[string][]string{} // by topic
	for _, move := range moves {
		sources[move.topic] = appendReplicaNames(sources[move.topic], move.partition, move.replicas)
		targets[move.topic] = appendReplicaNames(targets[move.topic], move.partition, subtractIDs(move.targetReplicas, move.replicas))
	}
	for topic := range sources {
		settings := listThrottleSettings("replicas", strings.Join(sources[topic], ","), strings.Join(targets[topic], ","))
		if err := findAlterError(a.client.AlterTopicConfigs(ctx, settings, topic)); err != nil {
			return fmt.Errorf("throttle topic %q: %w", topic, err)
		}
	}
	brokers, err := a.client.ListBrokers(ctx)
	if err != nil {
		return err
	}
	rate := strconv.FormatUint(a.config.ThrottleBytesPerSecond, 10)
	return findAlterError(a.client.AlterBrokerConfigs(ctx, listThrottleSettings("rate", rate, rate), brokers.NodeIDs()...))
}

func appendReplicaNames(names []string, partition int32, brokerIDs []int32) []string {
	for _, id := range brokerIDs {
		names = append(names, fmt.Sprintf("%d:%d", partition, id))
	}
	return names
}

func listThrottleSettings(suffix, leaderValue, followerValue string) []kadm.AlterConfig {
	return []kadm.AlterConfig{
		{Name: "leader.replication.throttled." + suffix, Value: &leaderValue},
		{Name: "follower.replication.throttled." + suffix, Value: &followerValue},
	}
}

func findAlterError(responses kadm.AlterConfigsResponses, err error) error {
	for _, response := range responses {
		err = cmp.Or(err, response.Err)
	}
	return err
}
