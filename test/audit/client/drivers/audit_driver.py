"""The audit's driver of librdkafka, through confluent-kafka. process.go describes the protocol."""

import os
import sys
import threading
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from functools import partial

from confluent_kafka import Consumer, KafkaError, KafkaException, Message, Producer, TopicPartition

TIMEOUT_SECONDS = 60
MAX_POLL_COUNT = 500
LISTING_INTERVAL = 1000
output_lock = threading.Lock()


def describe_error(error: object) -> str:
    return "_".join(repr(error).split())


def call_with_retries(function: Callable[[], None]) -> None:
    """Repeat a transactional call after a retriable error, as librdkafka's manual requires."""
    while True:
        try:
            return function()
        except KafkaException as error:
            if not error.args[0].retriable() or error.args[0].code() == KafkaError._TIMED_OUT:
                raise


class Session:
    def __init__(self) -> None:
        self.executor = ThreadPoolExecutor(max_workers=1)
        self.producer: Producer | None = None
        self.consumer: Consumer | None = None
        self.is_unsequenced = self.lists_topics = False
        self.messages: list[Message] = []
        self.polled_offsets: dict[tuple[str, int], int] = {}

    def answer_request(self, session_id: str, command: str, *arguments: str) -> None:
        handlers = {
            "open": self.open_clients,
            "send": self.send_records,
            "poll": self.poll_records,
            "commit-offsets": self.commit_offsets,
            "begin": lambda: self.producer.begin_transaction(),
            "commit": self.commit_transaction,
            "abort": lambda: call_with_retries(partial(self.producer.abort_transaction, TIMEOUT_SECONDS)),
            "close": self.close_clients,
        }
        try:
            response = ["ok", *(handlers[command](*arguments) or [])]
        except Exception as error:
            response = ["error", describe_error(error)]
        with output_lock:
            print(session_id, *response, flush=True)

    def open_clients(self, options: str) -> None:
        brokers, ca_file, user, password, compression, transactional_id, timeout_millis, topic, partition_count, group, is_read_committed, *rest = options.split(",")
        is_unsequenced, zone, uses_consumer_protocol, lists_topics = rest
        self.is_unsequenced, self.lists_topics = is_unsequenced == "true", lists_topics == "true"
        connection = {"bootstrap.servers": brokers.replace(";", ",")}
        if ca_file:
            connection |= {"security.protocol": "SASL_SSL", "ssl.ca.location": ca_file, "sasl.mechanism": "PLAIN", "sasl.username": user, "sasl.password": password}
        if transactional_id or not topic:
            settings = {"enable.idempotence": not self.is_unsequenced, "compression.type": compression or "none"}
            if self.is_unsequenced:
                settings["debug"] = "broker"  # the only trace of a connection that librdkafka closes
            if transactional_id:
                settings |= {"transactional.id": transactional_id, "transaction.timeout.ms": timeout_millis}
            self.producer = Producer(connection | settings)
        if transactional_id:
            call_with_retries(partial(self.producer.init_transactions, TIMEOUT_SECONDS))
        if not topic:
            return
        protocol = {"group.protocol": "consumer"} if uses_consumer_protocol == "true" else {"session.timeout.ms": 10000}
        self.consumer = Consumer(connection | protocol | {
            "group.id": group or f"{user}-unused",  # librdkafka looks up its coordinator, which needs an ACL
            "auto.offset.reset": "earliest",
            "enable.auto.commit": False,
            "client.rack": zone,
            "check.crcs": True,
            "isolation.level": "read_committed" if is_read_committed == "true" else "read_uncommitted",
        })
        if group:
            self.consumer.subscribe([topic], on_revoke=self.discard_messages)
        else:
            # With OFFSET_BEGINNING, a leader change can make librdkafka apply two ListOffsets responses, and go back.
            self.consumer.assign([TopicPartition(topic, index, 0) for index in range(int(partition_count))])

    def send_records(self, *records: str) -> list[str]:
        results = ["undelivered"] * len(records)

        def store_result(index: int, error: KafkaError | None, message: Message) -> None:
            results[index] = describe_error(error) if error else str(message.offset())

        for index, record in enumerate(records):
            topic, partition, _, timestamp, key, value, header = record.split(",")
            self.producer.produce(
                topic, key=key, value=value or None, partition=int(partition), timestamp=int(timestamp),
                headers={"id": header}, on_delivery=partial(store_result, index),
            )
            if self.is_unsequenced and index % 4 == 0:
                time.sleep(0.001)
            if self.lists_topics and index % LISTING_INTERVAL == LISTING_INTERVAL // 2:
                # A response that omits a broker makes the client repeat the batches in flight to it.
                threading.Thread(target=self.producer.list_topics, kwargs={"timeout": TIMEOUT_SECONDS}).start()
        self.producer.flush()
        return results

    def poll_records(self) -> list[str]:
        self.messages = []
        while len(self.messages) < MAX_POLL_COUNT and (message := self.consumer.poll(0 if self.messages else 0.2)) is not None:
            self.messages.append(message)
        results, self.polled_offsets = [], {}
        for message in self.messages:
            if message.error():
                raise KafkaException(message.error())
            self.polled_offsets[message.topic(), message.partition()] = message.offset() + 1
            fields = [message.topic(), message.partition(), message.offset(), message.timestamp()[1], message.key(), message.value() or "", message.headers()[0][1]]
            results.append(",".join(field.decode() if isinstance(field, bytes) else str(field) for field in fields))
        return results

    def discard_messages(self, _consumer: Consumer, partitions: list[TopicPartition]) -> None:
        """Drop what the current poll has collected of partitions, because the next owner resumes at the committed offsets."""
        revoked = {partition.partition for partition in partitions}
        self.messages[:] = [message for message in self.messages if message.partition() not in revoked]

    def commit_offsets(self) -> None:
        self.consumer.commit(asynchronous=False)

    def commit_transaction(self) -> None:
        if self.consumer is not None:
            offsets = [TopicPartition(*partition, offset) for partition, offset in self.polled_offsets.items()]
            call_with_retries(partial(self.producer.send_offsets_to_transaction, offsets, self.consumer.consumer_group_metadata(), TIMEOUT_SECONDS))
        call_with_retries(partial(self.producer.commit_transaction, TIMEOUT_SECONDS))

    def close_clients(self) -> None:
        if self.producer is not None:
            self.producer.purge()
        if self.consumer is not None:
            self.consumer.close()
        self.producer = self.consumer = None


def main() -> None:
    sessions: dict[str, Session] = {}
    for line in sys.stdin:
        session_id, command, *arguments = line.split()
        if command == "open":
            sessions[session_id] = Session()
        session = sessions[session_id]
        session.executor.submit(session.answer_request, session_id, command, *arguments)
        if command == "close":
            sessions.pop(session_id).executor.shutdown(wait=False)
    os._exit(0)


if __name__ == "__main__":
    main()
