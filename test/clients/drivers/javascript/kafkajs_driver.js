// @ts-check
// The driver of kafkajs; see ../README.md.
"use strict";

const fs = require("node:fs");
const readline = require("node:readline");
const { Kafka } = require("kafkajs");

/** @typedef {{key: string, value: string}} InputRecord */

const environment = /** @type {Record<string, string>} */ (process.env);
const topic = environment.TOPIC;

/** @param {string} event */
function printEvent(event) {
  process.stdout.write(`${event.replaceAll("\n", " ")}\n`);
}

/** @returns {Kafka} */
function createClient() {
  /** @type {import("kafkajs").KafkaConfig} */
  const config = {
    brokers: environment.BROKERS.split(","),
    // The default logger writes to standard output, which is reserved for events.
    logCreator: () => (entry) => console.error(JSON.stringify(entry.log)),
  };
  if (environment.SASL_MECHANISM) {
    config.ssl = { ca: fs.readFileSync(environment.CA_FILE) };
    config.sasl = /** @type {import("kafkajs").SASLOptions} */ ({
      mechanism: environment.SASL_MECHANISM.toLowerCase(),
      username: environment.SASL_USER,
      password: environment.SASL_PASSWORD,
    });
  }
  return new Kafka(config);
}

/**
 * @param {import("kafkajs").Producer} producer
 * @param {InputRecord[]} messages
 * @returns {Promise<void>}
 */
async function sendMessages(producer, messages) {
  try {
    await producer.send({ topic, messages });
    messages.forEach(({ key }) => printEvent(`acknowledged ${key} -1 -1`));
  } catch (error) {
    messages.forEach(() => printEvent(`failed ${error}`));
  }
}

/**
 * kafkajs neither batches nor orders concurrent sends. Each send therefore follows the
 * previous one, and has all records that arrived in the meantime.
 *
 * @param {string[]} settings
 * @returns {Promise<void>}
 */
async function produceRecords(settings) {
  const pairs = settings.map((setting) => setting.split("="));
  const producer = createClient().producer(Object.fromEntries(pairs.map(([name, value]) => [name, JSON.parse(value)])));
  await producer.connect();
  /** @type {InputRecord[]} */
  const pending = [];
  let lastSend = Promise.resolve();
  for await (const line of readline.createInterface({ input: process.stdin })) {
    const [key, value] = line.split(" ");
    if (pending.push({ key, value }) === 1) {
      lastSend = lastSend.then(() => sendMessages(producer, pending.splice(0)));
    }
  }
  await lastSend;
  await producer.disconnect();
}

/** @returns {Promise<void>} */
async function consumeRecords() {
  process.stdin.on("end", () => process.exit()).resume();
  const consumer = createClient().consumer({ groupId: topic });
  consumer.on(consumer.events.GROUP_JOIN, ({ payload }) => printEvent(`rebalanced joined as ${payload.memberId}`));
  consumer.on(consumer.events.CRASH, ({ payload }) => printEvent(`failed ${payload.error}`));
  await consumer.connect();
  await consumer.subscribe({ topics: [topic] });
  await consumer.run({
    eachMessage: async ({ partition, message }) => printEvent(`consumed ${message.key} ${partition} ${message.offset}`),
  });
}

/**
 * @param {string[]} commandLine
 * @returns {Promise<void>}
 */
async function runDriver([command, ...settings]) {
  switch (command) {
    case "version":
      return console.log(require("kafkajs/package.json").version);
    case "produce":
      return produceRecords(settings);
    case "consume":
      return consumeRecords();
    default:
      throw new Error(`expected version, produce or consume, actual ${command}`);
  }
}

runDriver(process.argv.slice(2)).catch((error) => {
  printEvent(`failed ${error}`);
  process.exit(1);
});
