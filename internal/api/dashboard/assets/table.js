// A table with a filter, sortable columns and pages. Only the rows of one page are in the DOM.

/** @import {Child} from "./dom.js" */
import { createElement, updateChildren } from "./dom.js";
import { NO_VALUE, formatCount } from "./format.js";
import { filterRows, sortRows } from "./rows.js";
import { createCard } from "./widgets.js";

/**
 * @template Row
 * @typedef {object} Column
 * @property {string} title
 * @property {(row: Row) => string | number | null | undefined} getValue the sort key
 * @property {(row: Row) => string} [getText] what the filter searches; by default the sort key
 * @property {(row: Row) => string} [getName] what a name filter compares in the first column; by default the sort key
 * @property {(row: Row) => Child} [render] by default the formatted sort key
 * @property {(value: number) => string} [format] of a numeric sort key; by default `formatCount`
 * @property {boolean} [isNumeric] aligns right, sorts in descending order first, and is not searched
 */

/** @template Row */
export class Table {
  /** @type {Row[]} */
  #rows = [];
  /** @type {Row[]} The result of the filter, sorted. */
  #selectedRows = [];
  #columns;
  #sortColumn;
  #isDescending;
  #pageIndex = 0;
  #rowsPerPage;
  #emptyText;
  #headers;
  #filter = createElement("input", { type: "search", placeholder: "Filter", spellcheck: "false" });
  #body = createElement("tbody");
  #range = createElement("span");
  #previous = this.#createPageButton("Previous", -1);
  #next = this.#createPageButton("Next", 1);

  /**
   * @param {string} title
   * @param {Column<Row>[]} columns
   * @param {{sortTitle?: string, rowsPerPage?: number, emptyText?: string}} options
   */
  constructor(title, columns, { sortTitle, rowsPerPage = 25, emptyText = "None." } = {}) {
    this.#columns = columns;
    this.#sortColumn = columns.find((column) => column.title === sortTitle) ?? columns[0];
    this.#isDescending = Boolean(this.#sortColumn.isNumeric);
    this.#rowsPerPage = rowsPerPage;
    this.#emptyText = emptyText;
    this.#headers = columns.map((column) => this.#createHeader(column));
    this.#filter.ariaLabel = `Filter ${title.toLowerCase()}`;
    this.#filter.addEventListener("input", () => this.#selectRows(0));

    const head = createElement("thead", {}, createElement("tr", {}, ...this.#headers));
    const scroller = createElement("div", { class: "scroller" }, createElement("table", {}, head, this.#body));
    const pager = createElement("div", { class: "pager" }, this.#range, this.#previous, this.#next);
    this.element = createCard(title, this.#filter, scroller, pager);
  }

  /** @param {Row[]} rows */
  setRows(rows) {
    this.#rows = rows;
    this.#selectRows(this.#pageIndex);
  }

  get filter() {
    return this.#filter.value;
  }

  set filter(filter) {
    this.#filter.value = filter;
    this.#selectRows(0);
  }

  focusFilter() {
    this.#filter.focus();
  }

  /** @param {Column<Row>} column */
  #createHeader(column) {
    const button = createElement("button", {}, column.title);
    button.addEventListener("click", () => {
      this.#isDescending = column === this.#sortColumn ? !this.#isDescending : Boolean(column.isNumeric);
      this.#sortColumn = column;
      this.#selectRows(0);
    });
    return createElement("th", { scope: "col", class: column.isNumeric ? "numeric" : "" }, button);
  }

  /** @type {(label: string, step: number) => HTMLButtonElement} */
  #createPageButton(label, step) {
    const button = createElement("button", {}, label);
    button.addEventListener("click", () => this.#showPage(this.#pageIndex + step));
    return button;
  }

  /** @param {number} pageIndex */
  #selectRows(pageIndex) {
    const rows = filterRows(this.#rows, this.#columns, this.#filter.value);
    this.#selectedRows = sortRows(rows, this.#sortColumn, this.#isDescending);
    const order = this.#isDescending ? "descending" : "ascending";
    this.#headers.forEach((header, index) => {
      header.ariaSort = this.#columns[index] === this.#sortColumn ? order : null;
    });
    this.#showPage(pageIndex);
  }

  /** @param {number} pageIndex clamped to the pages that exist */
  #showPage(pageIndex) {
    const rowCount = this.#selectedRows.length;
    this.#pageIndex = Math.max(Math.min(pageIndex, Math.ceil(rowCount / this.#rowsPerPage) - 1), 0);
    const start = this.#pageIndex * this.#rowsPerPage;
    const end = Math.min(start + this.#rowsPerPage, rowCount);
    const rows = this.#selectedRows.slice(start, end).map((row) => createRow(row, this.#columns));
    if (rowCount === 0) {
      const text = this.#rows.length > 0 ? "No row matches the filter." : this.#emptyText;
      rows.push(createElement("tr", {}, createElement("td", { class: "empty", colspan: this.#columns.length }, text)));
    }
    updateChildren(this.#body, ...rows);
    updateChildren(
      this.#range,
      rowCount ? `${formatCount(start + 1)}–${formatCount(end)} of ${formatCount(rowCount)}` : "",
    );
    // The attribute "disabled" would take the keyboard's focus away.
    this.#previous.ariaDisabled = String(start === 0);
    this.#next.ariaDisabled = String(end === rowCount);
    this.#previous.hidden = this.#next.hidden = rowCount <= this.#rowsPerPage;
  }
}

/** @type {<Row>(row: Row, columns: Column<Row>[]) => HTMLElement} */
function createRow(row, columns) {
  const cells = columns.map(({ getValue, render, format = formatCount, isNumeric }) => {
    const value = getValue(row);
    const content = render?.(row) ?? (typeof value === "number" ? format(value) : value || NO_VALUE);
    return createElement("td", { class: isNumeric ? "numeric" : "" }, content);
  });
  return createElement("tr", {}, ...cells);
}
