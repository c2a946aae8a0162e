// The page of consumer groups and their lag, and of the transactions that hold them back.

/** @import {Column} from "./table.js" */
import { formatCount, formatDuration, formatPartition } from "./format.js";
import { formatNameFilter } from "./rows.js";
import { Table } from "./table.js";
import { STATE_COLUMN, createLink, createPartitionName } from "./widgets.js";

/** @type {Column<api.ConsumerGroup>[]} */
const GROUP_COLUMNS = [
  {
    title: "Name",
    getValue: (group) => group.name,
    render: (group) => createLink("consumers", formatNameFilter(group.name), group.name),
  },
  STATE_COLUMN,
  { title: "Protocol", getValue: (group) => group.type },
  { title: "Assignor", getValue: (group) => group.protocol },
  { title: "Members", isNumeric: true, getValue: (group) => group.member_count },
  { title: "Generation", isNumeric: true, getValue: (group) => group.generation },
  { title: "Lag", isNumeric: true, getValue: (group) => group.lag, render: formatGroupLag },
];

/** @type {Column<api.ConsumerPartition & {groupName: string}>[]} */
const PARTITION_COLUMNS = [
  { title: "Group", getValue: (row) => row.groupName },
  { title: "Partition", getValue: formatPartition, render: createPartitionName },
  { title: "Member", getValue: (row) => row.member_id },
  { title: "Committed offset", isNumeric: true, getValue: (row) => row.committed_offset },
  { title: "High watermark", isNumeric: true, getValue: (row) => row.high_watermark },
  { title: "Lag", isNumeric: true, getValue: (row) => row.lag },
];

/** @type {Column<api.Transaction>[]} */
const TRANSACTION_COLUMNS = [
  { title: "Transactional ID", getValue: (row) => row.id },
  { title: "State", getValue: (row) => row.state },
  {
    title: "Age",
    isNumeric: true,
    getValue: (row) => row.age_ms,
    render: (row) => (row.age_ms === null ? "" : formatDuration(row.age_ms)),
  },
  {
    title: "Timeout",
    isNumeric: true,
    getValue: (row) => row.timeout_ms,
    render: (row) => formatDuration(row.timeout_ms),
  },
];

/** @param {api.ConsumerGroup} group */
function formatGroupLag({ lag, partitions }) {
  if (!partitions) {
    return "not measured";
  }
  return (partitions.some((partition) => partition.lag === null) ? "at least " : "") + formatCount(lag);
}

/** @returns {import("./main.js").Page<api.Consumers>} */
export function createConsumersPage() {
  const groupTable = new Table("Consumer groups", GROUP_COLUMNS, { sortTitle: "Lag", rowsPerPage: 10 });
  const partitionTable = new Table("Partitions with the highest lag", PARTITION_COLUMNS, { sortTitle: "Lag" });
  const transactionTable = new Table("Oldest open transactions", TRANSACTION_COLUMNS, {
    sortTitle: "Age",
    rowsPerPage: 10,
  });
  return {
    elements: [groupTable.element, partitionTable.element, transactionTable.element],
    tables: { filter: partitionTable, groups: groupTable, transactions: transactionTable },
    update({ measured = [], unmeasured = [], transactions = [] }) {
      transactionTable.setRows(transactions);
      groupTable.setRows([...measured, ...unmeasured]);
      partitionTable.setRows(
        measured.flatMap((group) => group.partitions.map((row) => ({ ...row, groupName: group.name }))),
      );
    },
  };
}
