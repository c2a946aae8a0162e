"""The driver of kafka-python."""

import logging
import os
from collections.abc import Collection

import kafka
from kafka.producer.future import RecordMetadata

from driver import Settings, print_event, print_failure, print_record, read_records, run_driver

POLL_TIMEOUT_MILLISECONDS = 1000


class RebalanceReporter(kafka.ConsumerRebalanceListener):
    def on_partitions_assigned(self, assigned: Collection[kafka.TopicPartition]) -> None:
        print_event(f"rebalanced {len(assigned)} partitions assigned")

    def on_partitions_revoked(self, revoked: Collection[kafka.TopicPartition]) -> None:
        print_event(f"rebalanced {len(revoked)} partitions revoked")


def get_connection_settings() -> Settings:
    settings: Settings = {"bootstrap_servers": os.environ["BROKERS"]}
    if "SASL_MECHANISM" in os.environ:
        settings |= {
            "security_protocol": "SASL_SSL",
            "ssl_cafile": os.environ["CA_FILE"],
            "sasl_mechanism": os.environ["SASL_MECHANISM"],
            "sasl_plain_username": os.environ["SASL_USER"],
            "sasl_plain_password": os.environ["SASL_PASSWORD"],
        }
    return settings


def report_acknowledgement(key: bytes, metadata: RecordMetadata) -> None:
    print_record("acknowledged", key, metadata.partition, metadata.offset)


def produce_records(settings: Settings) -> None:
    producer = kafka.KafkaProducer(**get_connection_settings(), **settings)
    for key, value in read_records():
        future = producer.send(os.environ["TOPIC"], key=key, value=value)
        future.add_callback(report_acknowledgement, key).add_errback(print_failure)
    producer.flush()
    producer.close()


def consume_records() -> None:
    consumer = kafka.KafkaConsumer(**get_connection_settings(), group_id=os.environ["TOPIC"])
    consumer.subscribe([os.environ["TOPIC"]], listener=RebalanceReporter())
    while True:
        # Unlike poll, the consumer's iterator yields a record twice if it has fetched it twice.
        for records in consumer.poll(POLL_TIMEOUT_MILLISECONDS).values():
            for record in records:
                print_record("consumed", record.key, record.partition, record.offset)


if __name__ == "__main__":
    logging.basicConfig(level=logging.INFO, format="%(asctime)s %(name)s %(message)s")
    run_driver(kafka.__version__, produce_records, consume_records)
