// The producer appends the events of three shipments to the topic "events".
package main

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"log"
	"os"
	"strings"
	"time"

	"github.com/twmb/franz-go/pkg/kgo"
)

const deliveryTimeout = 30 * time.Second

type shipmentEvent struct {
	ShipmentID string `json:"shipment_id"`
	Status     string `json:"status"`
}

func main() {
	if err := appendEvents(cmp.Or(os.Getenv("CHURNLOG_BROKERS"), "127.0.0.1:9092")); err != nil {
		log.Fatal(err)
	}
}

func appendEvents(brokers string) error {
	client, err := kgo.NewClient(kgo.SeedBrokers(strings.Split(brokers, ",")...), kgo.RecordDeliveryTimeout(deliveryTimeout))
	if err != nil {
		return err
	}
	defer client.Close()

	var records []*kgo.Record
	for _, status := range []string{"picked_up", "in_transit", "delivered"} {
		for _, shipmentID := range []string{"S-1001", "S-1002", "S-1003"} {
			value, err := json.Marshal(shipmentEvent{ShipmentID: shipmentID, Status: status})
			if err != nil {
				return err
			}
			// The key selects the partition, so the events of a shipment keep their order.
			records = append(records, &kgo.Record{Topic: "events", Key: []byte(shipmentID), Value: value})
		}
	}
	if err := client.ProduceSync(context.Background(), records...).FirstErr(); err != nil {
		return err
	}
	fmt.Printf("appended %d events\n", len(records))
	return nil
}
