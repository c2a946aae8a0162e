// Filters and sorts the rows of a table.

/** @import {Column} from "./table.js" */

/** Orders "host-2" before "host-10". */
export const compareText = new Intl.Collator("en", { numeric: true }).compare;

/**
 * Returns the rows whose text has every word of `filter`, in any letter case. A phrase in double quotes must
 * match whole words, where "/" also ends a word. A phrase after "=" is a JSON string that must equal the row's name,
 * which the first column supplies.
 * @template Row
 * @param {Row[]} rows
 * @param {Column<Row>[]} columns
 * @param {string} filter
 */
export function filterRows(rows, columns, filter) {
  const [nameFilter] = filter.match(/="(?:[^"\\]|\\.)*"/) ?? [""];
  if (nameFilter) {
    const getName = columns[0].getName ?? columns[0].getValue;
    rows = rows.filter((row) => formatNameFilter(String(getName(row))) === nameFilter);
  }
  const matches = [...filter.replace(nameFilter, " ").matchAll(/"([^"]+)"|[^\s"]+/g)];
  const terms = matches.map(([word, phrase]) => normalizeText(phrase ? ` ${phrase} ` : word));
  if (terms.length === 0) {
    return rows;
  }
  const getters = columns.filter((column) => !column.isNumeric).map((column) => column.getText ?? column.getValue);
  return rows.filter((row) => {
    const text = normalizeText(` ${getters.map((getText) => getText(row)).join(" ")} `);
    return terms.every((term) => text.includes(term));
  });
}

/** @param {string} text */
function normalizeText(text) {
  return text.toLowerCase().replaceAll("/", " /").replaceAll('"', " ");
}

/**
 * Returns the filter for the rows that have the whole of `name`.
 * @param {string} name
 */
export function quoteName(name) {
  return `"${name.replaceAll('"', " ")}"`;
}

/**
 * Returns the filter for the rows whose name is exactly `name`.
 * @param {string} name
 */
export function formatNameFilter(name) {
  return `=${JSON.stringify(name)}`;
}

/**
 * Returns a sorted copy of `rows`. An unknown number is lower than all others.
 * @template Row
 * @param {Row[]} rows
 * @param {Column<Row>} column
 * @param {boolean} isDescending
 */
export function sortRows(rows, column, isDescending) {
  const sign = isDescending ? -1 : 1;
  return rows
    .map((row) => ({ row, key: column.getValue(row) ?? -1 }))
    .sort((a, b) => sign * (typeof a.key === "string" ? compareText(a.key, String(b.key)) : a.key - Number(b.key)))
    .map(({ row }) => row);
}
