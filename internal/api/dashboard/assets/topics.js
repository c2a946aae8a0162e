// The page of topics and their partitions.

/** @import {Column} from "./table.js" */
import { createElement } from "./dom.js";
import { formatBytes, formatDuration, formatPartition } from "./format.js";
import { formatNameFilter } from "./rows.js";
import { Table } from "./table.js";
import { STATE_COLUMN, createLink, createPartitionName } from "./widgets.js";

/** @typedef {api.Partition & {state: string, nodes: api.Topics["nodes"]}} PartitionRow */

/** @type {Column<api.Topic & {leaderlessCount: number, degradedCount: number}>[]} */
const TOPIC_COLUMNS = [
  {
    title: "Name",
    getValue: (topic) => topic.name,
    render: (topic) => createLink("topics", formatNameFilter(topic.name), topic.name),
  },
  STATE_COLUMN,
  { title: "Partitions", isNumeric: true, getValue: (topic) => topic.partition_count },
  { title: "Leaderless", isNumeric: true, getValue: (topic) => topic.leaderlessCount },
  { title: "Degraded", isNumeric: true, getValue: (topic) => topic.degradedCount },
  { title: "Replicas", isNumeric: true, getValue: (topic) => topic.replica_count },
  { title: "Retention time", isNumeric: true, getValue: (topic) => topic.retention_ms || null, format: formatDuration },
  { title: "Retention size", isNumeric: true, getValue: (topic) => topic.retention_bytes || null, format: formatBytes },
];

/** @type {Column<PartitionRow>[]} */
const PARTITION_COLUMNS = [
  { title: "Partition", getValue: formatPartition, getName: (row) => row.topic, render: createPartitionName },
  STATE_COLUMN,
  { title: "Leader", getValue: (row) => row.nodes[row.leader_id]?.name ?? "" },
  {
    title: "Replicas",
    getValue: (row) =>
      listMemberIds(row)
        .map((nodeId) => row.nodes[nodeId].name)
        .join(" "),
    render: (row) =>
      createElement("div", { class: "members" }, ...listMemberIds(row).map((nodeId) => createMember(row, nodeId))),
  },
  { title: "Term", isNumeric: true, getValue: (row) => row.term },
];

/** @param {api.Partition} partition */
function listMemberIds(partition) {
  return partition.learner_id ? [...partition.voter_ids, partition.learner_id] : partition.voter_ids;
}

/** @type {(row: PartitionRow, nodeId: number) => HTMLElement} */
function createMember(row, nodeId) {
  const { name, live } = row.nodes[nodeId];
  if (!live) {
    return createElement("s", { class: "critical", title: `#${nodeId}: unreachable` }, name);
  }
  if (nodeId === row.learner_id) {
    return createElement("span", { class: "info", title: `#${nodeId}: being added` }, `+${name}`);
  }
  return createElement("span", { class: "neutral", title: `#${nodeId}` }, name);
}

/** @type {(partition: api.Partition, nodes: api.Topics["nodes"], fullNodeIds: Set<number>) => string} */
function getPartitionState(partition, nodes, fullNodeIds) {
  const liveCount = partition.voter_ids.filter((nodeId) => nodes[nodeId].live).length;
  if (partition.creating && liveCount === partition.voter_ids.length) {
    return "creating";
  }
  // During a move, the leader's voters may already differ from `voter_ids`.
  if (!partition.leader_id || (!partition.moving && 2 * liveCount <= partition.voter_ids.length)) {
    return "leaderless";
  }
  const writableCount = partition.voter_ids.filter((nodeId) => nodes[nodeId].live && !fullNodeIds.has(nodeId)).length;
  const lacksQuorum = writableCount < liveCount && 2 * writableCount <= partition.voter_ids.length;
  // Internal groups keep committing at the disk limit.
  if (
    (fullNodeIds.has(partition.leader_id) || lacksQuorum) &&
    !["__controller", "__consumer_groups"].includes(partition.topic)
  ) {
    return "disk-full";
  }
  if (liveCount < partition.voter_ids.length) {
    return "degraded";
  }
  return partition.moving ? "moving" : "online";
}

/**
 * Returns `topic` with the state of its worst partition, if that is leaderless, disk-full or degraded.
 * @param {api.Topic} topic
 * @param {PartitionRow[]} partitions
 */
function summarizeTopic(topic, partitions) {
  const { leaderless = [], "disk-full": full = [], degraded = [] } = Object.groupBy(partitions, (row) => row.state);
  const { state } = leaderless.at(0) ?? full.at(0) ?? degraded.at(0) ?? topic;
  return { ...topic, state, leaderlessCount: leaderless.length, degradedCount: degraded.length };
}

/**
 * @param {import("./source.js").Source<"overview">} overview names the nodes with a full disk
 * @returns {import("./main.js").Page<api.Topics>}
 */
export function createTopicsPage(overview) {
  const topicTable = new Table("Topics", TOPIC_COLUMNS, { sortTitle: "Partitions", rowsPerPage: 10 });
  const partitionTable = new Table("Partitions", PARTITION_COLUMNS, { sortTitle: "State" });
  function listFullNodeIds() {
    const nodes = overview.envelope?.content.cluster.nodes ?? [];
    return nodes.filter((node) => node.problems?.includes("disk-full")).map((node) => node.node_id);
  }
  return {
    getDependencyKey: () => listFullNodeIds().join(),
    elements: [topicTable.element, partitionTable.element],
    tables: { filter: partitionTable, topics: topicTable },
    update({ topics, partitions, nodes }) {
      const fullNodeIds = new Set(listFullNodeIds());
      const rows = partitions.map((row) => ({ ...row, nodes, state: getPartitionState(row, nodes, fullNodeIds) }));
      const rowsByTopic = Map.groupBy(rows, (row) => row.topic);
      partitionTable.setRows(rows);
      topicTable.setRows(topics.map((topic) => summarizeTopic(topic, rowsByTopic.get(topic.name) ?? [])));
    },
  };
}
