// The consumer prints shipment events as a member of the group "tracking", until SIGINT or SIGTERM.
package main

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"log"
	"os"
	"os/signal"
	"strings"
	"syscall"

	"github.com/twmb/franz-go/pkg/kgo"
)

type shipmentEvent struct {
	ShipmentID string `json:"shipment_id"`
	Status     string `json:"status"`
}

func main() {
	if err := consumeEvents(cmp.Or(os.Getenv("CHURNLOG_BROKERS"), "127.0.0.1:9092")); err != nil {
		log.Fatal(err)
	}
}

func consumeEvents(brokers string) error {
	client, err := kgo.NewClient(
		kgo.SeedBrokers(strings.Split(brokers, ",")...),
		kgo.ConsumerGroup("tracking"),
		kgo.ConsumeTopics("events"),
		kgo.AutoCommitMarks())
	if err != nil {
		return err
	}
	defer client.Close() // commits the marked records and leaves the group

	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	for {
		fetches := client.PollFetches(ctx)
		if ctx.Err() != nil {
			return nil
		}
		fetches.EachError(func(_ string, partition int32, err error) { log.Printf("partition %d: %v", partition, err) })
		for record := range fetches.RecordsAll() {
			printEvent(record)
			client.MarkCommitRecords(record)
		}
	}
}

func printEvent(record *kgo.Record) {
	var event shipmentEvent
	if err := json.Unmarshal(record.Value, &event); err != nil {
		log.Printf("skipped offset %d of partition %d: %v", record.Offset, record.Partition, err)
		return
	}
	fmt.Println(event.ShipmentID, event.Status)
}
