// The page of the busiest topics, partitions, users and nodes, and of what makes appends slow.

/** @import {Column} from "./table.js" */
import { createElement, updateChildren } from "./dom.js";
import { NO_VALUE, formatByteRate, formatCount, formatDuration, formatPartition, formatTime } from "./format.js";
import { formatNameFilter, quoteName } from "./rows.js";
import { Table } from "./table.js";
import { createCard, createFigure, createLink, createMeter, createPartitionName, createRanges } from "./widgets.js";

/** Those of `admin.NewDashboardTop`. */
const RANGES_MILLIS = [10_000, 2 * 60_000, 10 * 60_000, 30 * 60_000];
const STAGES = ["receive", "admission", "wal_sync", "replication", "apply", "forward", "pipeline", "respond"];

/** @typedef {api.Traffic & {share: number}} TrafficRow */
/** @typedef {api.Stages & {name: string, share?: number, isNode?: boolean}} StageRow */

/** @type {Column<TrafficRow>[]} */
const TRAFFIC_COLUMNS = [
  { title: "Appended", isNumeric: true, getValue: (row) => row.appended_bytes_per_second, format: formatByteRate },
  { title: "Fetched", isNumeric: true, getValue: (row) => row.fetched_bytes_per_second, format: formatByteRate },
  { title: "Share", isNumeric: true, getValue: (row) => row.share, render: (row) => createShare(row.share) },
];

/** @type {Record<"topics" | "partitions" | "users" | "nodes", Column<TrafficRow>>} */
const NAME_COLUMNS = {
  topics: {
    title: "Topic",
    getValue: (row) => row.name,
    render: (row) => createLink("topics", formatNameFilter(row.name), row.name),
  },
  partitions: {
    title: "Partition",
    getValue: (row) => formatPartition(getPartition(row)),
    render: (row) =>
      createLink("topics", quoteName(formatPartition(getPartition(row))), createPartitionName(getPartition(row))),
  },
  users: { title: "User", getValue: (row) => row.name || "(anonymous)" },
  nodes: { title: "Node", getValue: (row) => row.name, render: createNodeLink },
};

/** @type {Column<api.Throttled>[]} */
const THROTTLE_COLUMNS = [
  { title: "User", getValue: (row) => row.user || "(anonymous)" },
  { title: "Cause", getValue: (row) => row.cause },
  { title: "Client ID", getValue: (row) => row.client_id || NO_VALUE },
  { title: "Topic", getValue: (row) => row.topic || NO_VALUE },
  {
    title: "Waiting connections",
    isNumeric: true,
    getValue: (row) => row.waiting_connections,
    render: (row) => row.waiting_connections.toFixed(2),
  },
];

/** @type {Column<StageRow>[]} */
const STAGE_COLUMNS = [
  { title: "Appends", getValue: (row) => row.name, render: (row) => (row.isNode ? createNodeLink(row) : row.name) },
  {
    title: "Share of the slowest",
    isNumeric: true,
    getValue: (row) => row.share,
    render: (row) => (row.share ? createShare(row.share) : NO_VALUE),
  },
  { title: "Latency", isNumeric: true, getValue: (row) => row.latency_seconds, format: formatSeconds },
  ...STAGES.map((stage) => ({
    title: stage,
    isNumeric: true,
    getValue: (/** @type {StageRow} */ row) => row.seconds[stage],
    render: (/** @type {StageRow} */ row) =>
      createElement(stage === row.longest_stage ? "strong" : "span", {}, formatSeconds(row.seconds[stage])),
  })),
];

/** @param {api.Traffic} row */
function getPartition(row) {
  return { topic: row.name, partition: row.partition ?? 0 };
}

/** @param {{name: string}} row */
function createNodeLink(row) {
  return createLink("nodes", formatNameFilter(row.name), row.name);
}

/** @param {number} fraction */
function createShare(fraction) {
  return createMeter(fraction, `${Math.round(100 * fraction)}%`);
}

/** @param {number | undefined} seconds */
function formatSeconds(seconds) {
  return seconds ? formatDuration(1000 * seconds) : NO_VALUE;
}

/** @param {api.Traffic} traffic */
function sumRates(traffic) {
  return traffic.appended_bytes_per_second + traffic.fetched_bytes_per_second;
}

/** @param {api.Top} top */
function listStageRows(top) {
  return [
    { name: "Slowest 1%", share: 1, ...top.slow_append },
    ...top.slow_nodes.map((node) => ({ ...node, isNode: true })),
    { name: "Typical", ...top.typical_append },
  ];
}

/** @returns {import("./main.js").Page<api.TopByDuration>} */
export function createTopPage() {
  /** @type {api.TopByDuration | undefined} */
  let content;
  let rangeMillis = RANGES_MILLIS[1];
  const figures = createElement("dl", { class: "figures" });
  const caption = createElement("p", { class: "caption" });
  const ranges = createRanges("top-range", RANGES_MILLIS, rangeMillis, (millis) => {
    rangeMillis = millis;
    render();
  });
  const emptyText = "No node has reported records in this time.";
  const stageTable = new Table("Slow appends", STAGE_COLUMNS, { sortTitle: "Share of the slowest", emptyText });
  const throttleTable = new Table("Throttled clients", THROTTLE_COLUMNS, {
    sortTitle: "Waiting connections",
    rowsPerPage: 5,
    emptyText: "No client was throttled in this time.",
  });
  const kinds = /** @type {(keyof typeof NAME_COLUMNS)[]} */ (Object.keys(NAME_COLUMNS));
  const tables = kinds.map((kind) => {
    const options = { sortTitle: "Share", rowsPerPage: 5, emptyText };
    return new Table(`Busiest ${kind}`, [NAME_COLUMNS[kind], ...TRAFFIC_COLUMNS], options);
  });

  function render() {
    const top = content?.by_duration_ms[rangeMillis];
    if (!top) {
      return;
    }
    const slowest = top.slow_nodes.at(0);
    updateChildren(
      figures,
      createFigure("Appended", formatByteRate(top.total.appended_bytes_per_second)),
      createFigure("Fetched", formatByteRate(top.total.fetched_bytes_per_second)),
      createFigure("Produce requests", formatCount(top.append_count)),
      createFigure("Slowest 1%", formatSeconds(top.slow_append.latency_seconds)),
      createFigure("Mostly on", slowest?.name ?? NO_VALUE),
      createFigure("Mostly in", slowest?.longest_stage ?? NO_VALUE),
    );
    updateChildren(caption, `Means from ${formatTime(top.start_ms)} to ${formatTime(top.end_ms)}`);
    stageTable.setRows(top.append_count ? listStageRows(top) : []);
    throttleTable.setRows(top.throttled);
    kinds.forEach((kind, index) => {
      tables[index].setRows(top[kind].map((row) => ({ ...row, share: sumRates(row) / (sumRates(top.total) || 1) })));
    });
  }

  return {
    elements: [
      createCard("Traffic", ranges, figures, caption),
      stageTable.element,
      createElement("div", { class: "pairs" }, ...tables.map((table) => table.element)),
      throttleTable.element,
    ],
    tables: {
      filter: stageTable,
      throttled: throttleTable,
      ...Object.fromEntries(kinds.map((kind, index) => [kind, tables[index]])),
    },
    update(newContent) {
      content = newContent;
      render();
    },
  };
}
