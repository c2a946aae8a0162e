package cli

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/churnlog/churnlog/internal/core/control/metadata"
	"github.com/churnlog/churnlog/internal/platform/wakeup"
)

// partitionCountTimeout is how long append and read wait for the controller before their first record.
const partitionCountTimeout = 2 * time.Second

var errUnconfirmedPartitionCount = errors.New("no node has confirmed the partition count with the controller")

// partitionCountReport is the partition count in the view of one node, or 0 if that is unknown.
type partitionCountReport struct {
	partitionCount int32
	isCurrent      bool
}

// confirmPartitionCount sets o.partitionCount to include every change of the topic that preceded the
// call, also its deletion. After an error, o.partitionCount is the highest count that any node has reported.
func (o *brokerOptions) confirmPartitionCount(commandCtx context.Context, mainClient *kgo.Client, timeout time.Duration) error {
	client, err := o.newSecondaryClient(mainClient)
	if err != nil {
		return err
	}
	defer client.Close()
	ctx, cancel := context.WithTimeout(commandCtx, timeout)
	defer cancel()
	reports := make(chan partitionCountReport)
	pollBroker := func(broker *kgo.Broker) {
		for isActive := true; isActive; isActive = wakeup.Sleep(ctx, brokerRetryDelay) {
			select {
			case reports <- queryPartitionCount(ctx, broker, o.topic):
			case <-ctx.Done():
			}
		}
	}
	for len(client.DiscoveredBrokers()) == 0 && ctx.Err() == nil {
		if _, err := client.Request(ctx, newTopicMetadataRequest(o.topic)); err != nil || len(client.DiscoveredBrokers()) == 0 {
			wakeup.Sleep(ctx, brokerRetryDelay)
		}
	}
	for _, broker := range client.DiscoveredBrokers() {
		go pollBroker(broker)
	}
	for {
		select {
		case report := <-reports:
			switch {
			case !report.isCurrent:
				o.partitionCount = max(o.partitionCount, report.partitionCount)
			case report.partitionCount == 0:
				return fmt.Errorf("topic %q: %w", o.topic, metadata.ErrTopicNotFound)
			default:
				o.partitionCount = report.partitionCount // a higher count belongs to a deleted topic
				return nil
			}
		case <-ctx.Done():
			if commandCtx.Err() != nil {
				return errInterrupted
			}
			return fmt.Errorf("topic %q may have partitions above %d: %w within %s", o.topic, o.partitionCount-1, errUnconfirmedPartitionCount, timeout)
		}
	}
}

func newTopicMetadataRequest(topic string) *kmsg.MetadataRequest {
	return &kmsg.MetadataRequest{Topics: []kmsg.MetadataRequestTopic{{Topic: &topic}}}
}

// queryPartitionCount also asks for the partition after the last one. Metadata may come from an
// outdated view, but a node reports a partition as unknown only after it has synchronized its view.
// That is only an upper bound, so the synchronized view must then have the same count.
func queryPartitionCount(ctx context.Context, broker kmsg.Requestor, topic string) (report partitionCountReport) {
	var ok bool
	if report.partitionCount, ok = fetchPartitionCount(ctx, broker, topic); !ok {
		return report
	}
	next := kmsg.NewListOffsetsRequestTopicPartition()
	next.Partition = report.partitionCount
	request := kmsg.NewPtrListOffsetsRequest()
	request.Topics = []kmsg.ListOffsetsRequestTopic{{Topic: topic, Partitions: []kmsg.ListOffsetsRequestTopicPartition{next}}}
	listed, err := request.RequestWith(ctx, broker)
	if err == nil && len(listed.Topics) == 1 && len(listed.Topics[0].Partitions) == 1 &&
		listed.Topics[0].Partitions[0].ErrorCode == kerr.UnknownTopicOrPartition.Code {
		syncedCount, ok := fetchPartitionCount(ctx, broker, topic)
		report.isCurrent = ok && syncedCount == report.partitionCount
	}
	return report
}

// fetchPartitionCount returns 0 and true if broker reports that topic does not exist.
func fetchPartitionCount(ctx context.Context, broker kmsg.Requestor, topic string) (partitionCount int32, ok bool) {
	described, err := newTopicMetadataRequest(topic).RequestWith(ctx, broker)
	if err != nil || len(described.Topics) != 1 {
		return 0, false
	}
	partitionCount = int32(len(described.Topics[0].Partitions))
	return partitionCount, partitionCount > 0 || described.Topics[0].ErrorCode == kerr.UnknownTopicOrPartition.Code
}
