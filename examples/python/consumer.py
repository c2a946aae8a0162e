"""Prints shipment events as a member of the group "tracking", until SIGINT or SIGTERM."""

import json
import os
import signal
import sys
from contextlib import closing
from threading import Event

from confluent_kafka import Consumer, Message


def print_event(message: Message) -> None:
    try:
        event = json.loads(message.value())
        print(event["shipment_id"], event["status"], flush=True)
    except (KeyError, TypeError, ValueError) as error:
        print(f"skipped offset {message.offset()} of partition {message.partition()}: {error!r}", file=sys.stderr)


def consume_events(brokers: str) -> None:
    stop_event = Event()
    for signal_number in (signal.SIGINT, signal.SIGTERM):
        signal.signal(signal_number, lambda _number, _frame: stop_event.set())

    settings = {
        "bootstrap.servers": brokers,
        "group.id": "tracking",
        "auto.offset.reset": "earliest",
        "enable.auto.offset.store": False,
    }
    with closing(Consumer(settings)) as consumer:  # close() commits the stored offsets and leaves the group
        consumer.subscribe(["events"])
        while not stop_event.is_set():
            message = consumer.poll(timeout=0.5)
            if message is None:
                continue
            if message.error():
                print(message.error(), file=sys.stderr)
                continue
            print_event(message)
            consumer.store_offsets(message)


if __name__ == "__main__":
    consume_events(os.environ.get("CHURNLOG_BROKERS") or "127.0.0.1:9092")
