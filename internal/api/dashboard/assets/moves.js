// The page of replica moves.

/** @import {Column} from "./table.js" */
import { createElement, updateChildren } from "./dom.js";
import { NO_VALUE, formatByteRate, formatBytes, formatCount, formatDuration, formatPartition } from "./format.js";
import { Table } from "./table.js";
import {
  STATE_COLUMN,
  createBadge,
  createCard,
  createFigure,
  createIncarnation,
  createMeter,
  createPartitionName,
} from "./widgets.js";

/** @type {Column<api.Move>[]} */
const COLUMNS = [
  { title: "Partition", getValue: formatPartition, render: createPartitionName },
  {
    title: "From",
    getValue: (move) => move.source,
    render: (move) => createIncarnation(move.source, move.source_node_id),
  },
  {
    title: "To",
    getValue: (move) => move.target,
    render: (move) => createIncarnation(move.target, move.target_node_id),
  },
  { title: "Reason", getValue: (move) => move.reason },
  {
    ...STATE_COLUMN,
    render: (move) =>
      createElement(
        "div",
        {},
        createBadge(move.state),
        createElement("small", { class: "detail" }, move.blocked_reason),
      ),
  },
  { title: "Rate", isNumeric: true, getValue: (move) => move.bytes_per_second || null, format: formatByteRate },
  { title: "Time left", isNumeric: true, getValue: (move) => move.remaining_ms, format: formatTimeLeft },
  {
    title: "Copied",
    isNumeric: true,
    getValue: getCopiedFraction,
    render: (move) =>
      createMeter(
        getCopiedFraction(move),
        `${Math.floor(100 * getCopiedFraction(move))}% of ${formatBytes(move.total_bytes)}`,
      ),
  },
];

/** @param {api.CopyProgress} progress */
function getCopiedFraction(progress) {
  return progress.total_bytes ? 1 - progress.remaining_bytes / progress.total_bytes : 0;
}

/** @param {number | null} millis */
function formatTimeLeft(millis) {
  return millis ? formatDuration(Math.ceil(millis / 1000) * 1000) : NO_VALUE;
}

/** @returns {import("./main.js").Page<api.MoveList>} */
export function createMovesPage() {
  const totals = createElement("dl", { class: "figures" });
  const table = new Table("Moves", COLUMNS, { sortTitle: "State", emptyText: "No replica is moving." });
  return {
    elements: [createCard("Totals", "", totals), table.element],
    tables: { filter: table },
    update(list) {
      const blockedCount = list.moves.filter((move) => move.state === "blocked").length;
      updateChildren(
        totals,
        createFigure("Moves", formatCount(list.moves.length)),
        createFigure("Blocked", formatCount(blockedCount), blockedCount ? "critical" : ""),
        createFigure("Left to copy", formatBytes(list.remaining_bytes)),
        createFigure("Rate", formatByteRate(list.bytes_per_second)),
        createFigure("Time left", formatTimeLeft(list.remaining_ms)),
      );
      table.setRows(list.moves);
    },
  };
}
