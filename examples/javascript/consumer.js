// Prints shipment events as a member of the group "tracking", until SIGINT or SIGTERM.
"use strict";

const { Kafka, logLevel } = require("kafkajs");

/**
 * kafkajs commits the offset of a message after this function has returned.
 *
 * @param {import("kafkajs").EachMessagePayload} payload
 * @returns {Promise<void>}
 */
async function printEvent({ partition, message }) {
  try {
    /** @type {{shipment_id: string, status: string}} */
    const event = JSON.parse(String(message.value));
    console.log(event.shipment_id, event.status);
  } catch (error) {
    console.error(`skipped offset ${message.offset} of partition ${partition}: ${error}`);
  }
}

/**
 * @param {string} brokers Comma-separated HOST:PORT addresses.
 * @returns {Promise<void>}
 */
async function consumeEvents(brokers) {
  const kafka = new Kafka({ brokers: brokers.split(","), logLevel: logLevel.WARN });
  const consumer = kafka.consumer({ groupId: "tracking" });
  for (const signal of ["SIGINT", "SIGTERM"]) {
    process.once(signal, () => consumer.disconnect());
  }
  await consumer.connect();
  await consumer.subscribe({ topics: ["events"], fromBeginning: true });
  await consumer.run({ eachMessage: printEvent });
}

consumeEvents(process.env.CHURNLOG_BROKERS || "127.0.0.1:9092");
