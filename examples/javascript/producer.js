// Appends the events of three shipments to the topic "events".
"use strict";

const { Kafka, Partitioners } = require("kafkajs");

/**
 * @param {string} brokers Comma-separated HOST:PORT addresses.
 * @returns {Promise<void>}
 */
async function appendEvents(brokers) {
  const messages = ["picked_up", "in_transit", "delivered"].flatMap((status) =>
    ["S-1001", "S-1002", "S-1003"].map((shipmentId) => ({
      // The key selects the partition, so the events of a shipment keep their order.
      key: shipmentId,
      value: JSON.stringify({ shipment_id: shipmentId, status }),
    })),
  );
  const kafka = new Kafka({ brokers: brokers.split(",") });
  const producer = kafka.producer({ createPartitioner: Partitioners.DefaultPartitioner });
  await producer.connect();
  try {
    await producer.send({ topic: "events", messages });
    console.log(`appended ${messages.length} events`);
  } finally {
    await producer.disconnect();
  }
}

appendEvents(process.env.CHURNLOG_BROKERS || "127.0.0.1:9092");
