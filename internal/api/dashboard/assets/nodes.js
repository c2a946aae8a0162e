// The page of nodes.

/** @import {Column} from "./table.js" */
import { createElement } from "./dom.js";
import { NO_VALUE, formatByteRate, formatBytes, formatLatency, formatRate } from "./format.js";
import { compareText, quoteName } from "./rows.js";
import { Table } from "./table.js";
import { STATE_COLUMN, createBadge, createLink, createMeter } from "./widgets.js";
import { createZones, getNodeState, listNodeStates } from "./zones.js";

const DISK_WARNING_FRACTION = 0.85;

/** @type {Column<api.Node & Partial<api.NodeLoad> & {states: string[]}>[]} */
const COLUMNS = [
  {
    title: "Name",
    getValue: (node) => node.name,
    render: (node) => createLink("topics", quoteName(node.name), node.name),
  },
  { title: "Incarnation", getValue: (node) => `#${node.node_id}` },
  { title: "Zone", getValue: (node) => node.zone },
  {
    ...STATE_COLUMN,
    getText: (node) => node.states.join(" "),
    render: (node) => createElement("span", {}, ...node.states.flatMap((state) => [createBadge(state), " "])),
  },
  { title: "Replicas", isNumeric: true, getValue: (node) => node.replica_count },
  { title: "Leaders", isNumeric: true, getValue: (node) => node.leader_count },
  { title: "Requests", isNumeric: true, getValue: (node) => node.requests_per_second, format: formatRate },
  { title: "Appended", isNumeric: true, getValue: (node) => node.bytes_per_second, format: formatByteRate },
  { title: "p99", isNumeric: true, getValue: (node) => node.p99_us || null, format: formatLatency },
  { title: "Disk", isNumeric: true, getValue: getDiskFraction, render: createDiskMeter },
];

/** @param {api.Node} node */
function getDiskFraction(node) {
  return node.disk_total_bytes ? node.disk_used_bytes / node.disk_total_bytes : null;
}

/** @param {api.Node} node */
function createDiskMeter(node) {
  const fraction = getDiskFraction(node);
  if (fraction === null) {
    return NO_VALUE;
  }
  const label = `${Math.round(100 * fraction)}% of ${formatBytes(node.disk_total_bytes)}`;
  return createMeter(fraction, label, fraction >= DISK_WARNING_FRACTION ? "critical" : "info");
}

/** @returns {import("./main.js").Page<api.Overview>} */
export function createNodesPage() {
  const zones = createZones();
  const table = new Table("Nodes", COLUMNS, { sortTitle: "State" });
  return {
    elements: [zones.element, table.element],
    tables: { filter: table },
    update({ cluster, loads = [] }) {
      const loadsById = new Map(loads.map((load) => [load.node_id, load]));
      const rows = cluster.nodes.map((node) => ({
        ...node,
        ...loadsById.get(node.node_id),
        state: getNodeState(node),
        states: listNodeStates(node),
      }));
      zones.update(cluster.nodes);
      table.setRows(rows.sort((a, b) => compareText(a.zone, b.zone) || compareText(a.name, b.name)));
    },
  };
}
