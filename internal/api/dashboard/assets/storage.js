// The page of remote storage.

/** @import {Column} from "./table.js" */
import { createElement, updateChildren } from "./dom.js";
import { formatBytes, formatCount, formatPartition } from "./format.js";
import { Table } from "./table.js";
import { createCard, createFigure, createIncarnation, createPartitionName } from "./widgets.js";

/** @type {Column<api.RemoteNode>[]} */
const NODE_COLUMNS = [
  { title: "Node", getValue: (node) => node.name, render: (node) => createIncarnation(node.name, node.node_id) },
  { title: "Leaders", isNumeric: true, getValue: (node) => node.partition_count },
  { title: "Local", isNumeric: true, getValue: (node) => node.local_bytes, format: formatBytes },
  { title: "Due", isNumeric: true, getValue: (node) => node.due_bytes, format: formatBytes },
  { title: "Remote", isNumeric: true, getValue: (node) => node.remote_bytes, format: formatBytes },
  { title: "Problem", getValue: (node) => node.problem, render: (node) => createDetail(node.problem) },
];

/** @type {Column<api.LostObject>[]} */
const LOSS_COLUMNS = [
  { title: "Partition", getValue: formatPartition, render: createPartitionName },
  { title: "Ends at offset", isNumeric: true, getValue: (loss) => loss.end_offset },
  { title: "Cause", getValue: (loss) => loss.cause, render: (loss) => createDetail(loss.cause) },
];

/** @param {string} text */
function createDetail(text) {
  return createElement("small", { class: "detail" }, text);
}

/** @returns {import("./main.js").Page<api.RemoteStorage>} */
export function createStoragePage() {
  const storeUrl = createElement("p", { class: "caption" });
  const totals = createElement("dl", { class: "figures" });
  const nodeTable = new Table("Nodes", NODE_COLUMNS, { sortTitle: "Due", emptyText: "No node uses a store." });
  const lossTable = new Table("Lost objects", LOSS_COLUMNS, { sortTitle: "Partition", emptyText: "None is known." });
  return {
    elements: [createCard("Remote storage", "", totals, storeUrl), nodeTable.element, lossTable.element],
    tables: { filter: nodeTable, losses: lossTable },
    update(storage) {
      const problemCount = storage.nodes.filter((node) => node.problem).length;
      updateChildren(storeUrl, storage.url || "The cluster has no object store.");
      updateChildren(
        totals,
        createFigure("Partitions", formatCount(storage.partition_count)),
        createFigure("Local", formatBytes(storage.local_bytes)),
        createFigure("Due", formatBytes(storage.due_bytes)),
        createFigure("Remote", formatBytes(storage.remote_bytes)),
        createFigure("Nodes with a problem", formatCount(problemCount), problemCount ? "critical" : ""),
      );
      nodeTable.setRows(storage.nodes);
      lossTable.setRows(storage.lost_objects);
    },
  };
}
