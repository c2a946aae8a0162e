"""The driver of confluent-kafka, the Python binding of librdkafka."""

import os
import sys
import threading

import confluent_kafka
from confluent_kafka import Consumer, KafkaError, Message, Producer, TopicPartition

from driver import Settings, print_event, print_failure, print_record, run_driver

POLL_TIMEOUT_SECONDS = 0.5


def report_client_error(error: KafkaError) -> None:
    """Report the errors that librdkafka cannot recover from. The others are informational."""
    if error.fatal() or error.code() == KafkaError._AUTHENTICATION:
        print_failure(error)


def get_connection_settings() -> Settings:
    settings: Settings = {"bootstrap.servers": os.environ["BROKERS"], "error_cb": report_client_error}
    if "SASL_MECHANISM" in os.environ:
        settings |= {
            "security.protocol": "SASL_SSL",
            "ssl.ca.location": os.environ["CA_FILE"],
            "sasl.mechanism": os.environ["SASL_MECHANISM"],
            "sasl.username": os.environ["SASL_USER"],
            "sasl.password": os.environ["SASL_PASSWORD"],
        }
    return settings


def report_message(kind: str, error: KafkaError | None, message: Message) -> None:
    if error is None:
        print_record(kind, message.key(), message.partition(), message.offset())
    else:
        print_failure(error)


def report_delivery(error: KafkaError | None, message: Message) -> None:
    report_message("acknowledged", error, message)


def report_rebalance(_consumer: Consumer, partitions: list[TopicPartition]) -> None:
    print_event(f"rebalanced {len(partitions)} partitions")


def poll_results(producer: Producer, is_input_ended: threading.Event) -> None:
    while not is_input_ended.is_set():
        producer.poll(POLL_TIMEOUT_SECONDS)
    producer.flush()


def produce_records(settings: Settings) -> None:
    """Send the input. The process exits when the polling threads have flushed their producers."""
    producers: dict[str, Producer] = {}
    is_input_ended = threading.Event()
    try:
        for line in sys.stdin:
            key, value, name, topic = [*line.split(), "0", os.environ["TOPIC"]][:4]
            if name not in producers:
                producers[name] = Producer(get_connection_settings() | settings)
                threading.Thread(target=poll_results, args=(producers[name], is_input_ended)).start()
            producers[name].produce(topic, key=key, value=value, on_delivery=report_delivery)
    finally:
        is_input_ended.set()


def consume_records() -> None:
    consumer = Consumer(get_connection_settings() | {"group.id": os.environ["TOPIC"]})
    consumer.subscribe(os.environ["CONSUMED_TOPICS"].split(","), on_assign=report_rebalance, on_revoke=report_rebalance)
    while True:
        message = consumer.poll()
        report_message("consumed", message.error(), message)


if __name__ == "__main__":
    version = f"{confluent_kafka.__version__}, librdkafka {confluent_kafka.libversion()[0]}"
    run_driver(version, produce_records, consume_records)
