// @ts-check
// The driver of kafkajs; see ../README.md.
"use strict";

const fs = require("node:fs");
const readline = require("node:readline");
const { Kafka } = require("kafkajs");

const environment = /** @type {Record<string, string>} */ (process.env);
const topic = environment.TOPIC;

/** @param {string} event */
function printEvent(event) {
  process.stdout.write(`${event.replaceAll("\n", " ")}\n`);
}

/**
 * @param {string[]} settings
 * @returns {Record<string, unknown>}
 */
function parseSettings(settings) {
  const pairs = settings.map((setting) => setting.split("="));
  return Object.fromEntries(pairs.map(([name, value]) => [name, JSON.parse(value)]));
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
 * kafkajs neither batches nor orders concurrent sends. Each send of a queue follows the
 * previous one, and has all messages that arrived in the meantime.
 */
class SendQueue {
  /** @type {import("kafkajs").Message[]} */
  pendingMessages = [];
  lastSend = Promise.resolve();

  /** @param {import("kafkajs").Producer} producer */
  constructor(producer) {
    this.producer = producer;
  }

  /** @param {import("kafkajs").Message} message */
  addMessage(message) {
    if (this.pendingMessages.push(message) === 1) {
      this.lastSend = this.lastSend.then(() => this.sendMessages());
    }
  }

  /** @returns {Promise<void>} */
  async sendMessages() {
    const messages = this.pendingMessages.splice(0);
    try {
      await this.producer.send({ topic, messages });
      messages.forEach(({ key }) => printEvent(`acknowledged ${key} -1 -1`));
    } catch (error) {
      messages.forEach(() => printEvent(`failed ${error}`));
    }
  }
}

/** @returns {Promise<number>} */
async function countPartitions() {
  const admin = createClient().admin();
  await admin.connect();
  const { topics } = await admin.fetchTopicMetadata({ topics: [topic] });
  await admin.disconnect();
  return topics[0].partitions.length;
}

/**
 * @param {string[]} settings Options of the producer, and the driver's own onePartitionPerSend.
 * @returns {Promise<void>}
 */
async function produceRecords(settings) {
  const { onePartitionPerSend, ...options } = parseSettings(settings);
  const producer = createClient().producer(options);
  await producer.connect();
  const queues = Array.from({ length: onePartitionPerSend ? await countPartitions() : 1 }, () => new SendQueue(producer));
  for await (const line of readline.createInterface({ input: process.stdin })) {
    const [key, value] = line.split(" ");
    const index = Number(key) % queues.length;
    queues[index].addMessage({ key, value, partition: onePartitionPerSend ? index : undefined });
  }
  await Promise.all(queues.map((queue) => queue.lastSend));
  await producer.disconnect();
}

/**
 * @param {string[]} settings
 * @returns {Promise<void>}
 */
async function consumeRecords(settings) {
  process.stdin.on("end", () => process.exit()).resume();
  const consumer = createClient().consumer({ groupId: topic, ...parseSettings(settings) });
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
      return consumeRecords(settings);
    default:
      throw new Error(`expected version, produce or consume, actual ${command}`);
  }
}

runDriver(process.argv.slice(2)).catch((error) => {
  printEvent(`failed ${error}`);
  process.exit(1);
});
