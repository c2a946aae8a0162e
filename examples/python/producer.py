"""Appends the events of three shipments to the topic "events"."""

import json
import os

from confluent_kafka import KafkaError, KafkaException, Message, Producer


def check_delivery(error: KafkaError | None, _message: Message) -> None:
    if error is not None:
        raise KafkaException(error)


def append_events(brokers: str) -> None:
    producer = Producer(
        {
            "bootstrap.servers": brokers,
            "enable.idempotence": True,
            "delivery.timeout.ms": 30_000,
            "partitioner": "murmur2_random",  # the hash of the Go, JavaScript and Java clients
        }
    )
    events = [
        {"shipment_id": shipment_id, "status": status}
        for status in ("picked_up", "in_transit", "delivered")
        for shipment_id in ("S-1001", "S-1002", "S-1003")
    ]
    for event in events:
        # The key selects the partition, so the events of a shipment keep their order.
        producer.produce("events", key=event["shipment_id"], value=json.dumps(event), on_delivery=check_delivery)
    producer.flush()
    print(f"appended {len(events)} events")


if __name__ == "__main__":
    append_events(os.environ.get("CHURNLOG_BROKERS") or "127.0.0.1:9092")
