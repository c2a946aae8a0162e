"""The driver of confluent-kafka, the Python binding of librdkafka."""

import itertools
import os
import sys
import threading
import time

import confluent_kafka
from confluent_kafka import Consumer, KafkaError, KafkaException, Message, Producer, TopicPartition

from driver import Settings, print_event, print_failure, print_record, run_driver

POLL_TIMEOUT_SECONDS = 0.5
TRANSFORM_BATCH_SECONDS = 0.1
ABORT_PERIOD = 5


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
    if "CERTIFICATE_FILE" in os.environ:
        settings |= {
            "security.protocol": "SSL",
            "ssl.certificate.location": os.environ["CERTIFICATE_FILE"],
            "ssl.key.location": os.environ["KEY_FILE"],
        }
    if "TOKEN_URL" in os.environ:
        settings |= {
            "sasl.oauthbearer.method": "oidc",
            "sasl.oauthbearer.token.endpoint.url": os.environ["TOKEN_URL"],
            "sasl.oauthbearer.client.id": os.environ["SASL_USER"],
            "sasl.oauthbearer.client.secret": os.environ["SASL_PASSWORD"],
        }
    return settings


def get_group_settings(classic_settings: Settings) -> Settings:
    is_classic = os.environ.get("GROUP_PROTOCOL") != "consumer"
    return {"group.id": os.environ["TOPIC"]} | (classic_settings if is_classic else {"group.protocol": "consumer"})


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
    consumer = Consumer(get_connection_settings() | get_group_settings({}) | {"client.rack": os.environ.get("RACK", "")})
    consumer.subscribe(os.environ["CONSUMED_TOPICS"].split(","), on_assign=report_rebalance, on_revoke=report_rebalance)
    while True:
        message = consumer.poll()
        report_message("consumed", message.error(), message)


def rewind_consumer(consumer: Consumer) -> None:
    for committed in consumer.committed(consumer.assignment()):
        committed.offset = max(committed.offset, 0)
        consumer.seek(committed)


def transform_records(transactional_id: str) -> None:
    topic, settings = os.environ["TOPIC"], get_connection_settings()
    producer = Producer(settings | {"transactional.id": transactional_id, "transaction.timeout.ms": 10_000})
    producer.init_transactions()
    group_settings = get_group_settings({"session.timeout.ms": 6000, "heartbeat.interval.ms": 1000})
    consumer = Consumer(settings | group_settings | {"auto.offset.reset": "earliest", "enable.auto.commit": False})
    messages: list[Message] = []

    def drop_messages(_consumer: Consumer, partitions: list[TopicPartition]) -> None:
        revoked = {partition.partition for partition in partitions}
        messages[:] = [message for message in messages if message.partition() not in revoked]

    consumer.subscribe([topic], on_revoke=drop_messages)
    for count in itertools.count(1):
        messages.clear()
        deadline = time.monotonic() + TRANSFORM_BATCH_SECONDS
        while not messages or time.monotonic() < deadline:
            message = consumer.poll(TRANSFORM_BATCH_SECONDS)
            if message is not None and message.error() is not None:
                raise KafkaException(message.error())
            if message is not None:
                messages.append(message)
                group_metadata = consumer.consumer_group_metadata()
        next_offsets = {message.partition(): message.offset() + 1 for message in messages}
        offsets = [TopicPartition(topic, partition, offset) for partition, offset in next_offsets.items()]
        producer.begin_transaction()
        for message in messages:
            producer.produce(f"{topic}-output", key=message.key(), value=message.value())
        producer.send_offsets_to_transaction(offsets, group_metadata)
        if count % ABORT_PERIOD == 0:
            producer.flush()
            producer.abort_transaction()
            rewind_consumer(consumer)
            continue
        producer.commit_transaction()
        for message in messages:
            print_record("acknowledged", message.key(), -1, -1)


if __name__ == "__main__":
    version = f"{confluent_kafka.__version__}, librdkafka {confluent_kafka.libversion()[0]}"
    run_driver(version, produce_records, consume_records, transform_records)
