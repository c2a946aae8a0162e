package main

import (
	"context"
	"fmt"
	"time"

	"github.com/spf13/cobra"
	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"
	"golang.org/x/sync/errgroup"
)

func newRefreshCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "refresh TOPIC",
		Short: "Let many clients request the Kafka metadata of TOPIC from one node at once",
		Args:  cobra.ExactArgs(1),
	}
	clientCount := command.Flags().Uint("clients", 50, "number of clients")
	roundCount := command.Flags().Uint("rounds", 10, "requests per client, of which the first also connects")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		return refreshMetadata(command.Context(), arguments[0], *clientCount, *roundCount)
	}
	return command
}

func refreshMetadata(ctx context.Context, topic string, clientCount, roundCount uint) error {
	adminClient, nodes, err := connectToCluster(ctx)
	if err != nil {
		return err
	}
	adminClient.Close()
	credentials, err := loadCredentials()
	if err != nil {
		return err
	}
	brokers := make([]*kgo.Broker, clientCount)
	for index := range brokers {
		client, err := kgo.NewClient(append(credentials.ListKafkaOptions(), kgo.SeedBrokers(nodes[len(nodes)-1].KafkaAddress))...)
		if err != nil {
			return err
		}
		defer client.Close()
		brokers[index] = client.SeedBrokers()[0]
	}
	for round := range roundCount {
		var requests errgroup.Group
		startTime := time.Now()
		for _, broker := range brokers {
			requests.Go(func() error { return requestMetadata(ctx, broker, topic) })
		}
		if err := requests.Wait(); err != nil {
			return fmt.Errorf("request the metadata of topic %q: %w", topic, err)
		}
		fmt.Printf("round=%d milliseconds=%d\n", round+1, time.Since(startTime).Milliseconds())
	}
	return nil
}

func requestMetadata(ctx context.Context, broker *kgo.Broker, topic string) error {
	request := &kmsg.MetadataRequest{Topics: []kmsg.MetadataRequestTopic{{Topic: &topic}}}
	response, err := request.RequestWith(ctx, broker)
	if err != nil {
		return err
	}
	return kerr.ErrorForCode(response.Topics[0].ErrorCode)
}
