// Small elements that several pages use.

/** @import {Child} from "./dom.js" */
import { createElement } from "./dom.js";
import { NO_VALUE, formatDuration } from "./format.js";

/** The states of nodes, moves, topics, partitions and consumer groups, and the kinds of events, worst first. */
const STATES_BY_SEVERITY = Object.entries({
  critical: ["unreachable", "leaderless", "blocked", "disk-full", "disconnected", "delayed", "disk-stalled"],
  warning: [
    "disk-faulty",
    "flapping",
    "link-faulty",
    "disk-slow",
    "slow",
    "clock-skew",
    "remote-storage",
    "draining",
    "removing",
    "maintenance",
    "degraded",
    "aborting",
    "deleting",
  ],
  info: [
    "copying",
    "reconfiguring",
    "moving",
    "creating",
    "PreparingRebalance",
    "CompletingRebalance",
    "Assigning",
    "Reconciling",
  ],
  neutral: ["queued", "planned", "drained", "retired", "Empty"],
  ok: ["active", "joined", "reachable", "online", "Stable"],
});
const SORTED_STATES = STATES_BY_SEVERITY.flatMap(([, states]) => states);

/**
 * Returns the CSS class that colors `state`.
 * @param {string} state
 */
export function getSeverity(state) {
  return STATES_BY_SEVERITY.find(([, states]) => states.includes(state))?.[0] ?? "neutral";
}

/** @param {string} state */
export function createBadge(state) {
  return createElement("span", { class: `badge ${getSeverity(state)}` }, state);
}

/** @type {import("./table.js").Column<{state: string}>} Sorts the worst state first. */
export const STATE_COLUMN = {
  title: "State",
  getValue: (row) => SORTED_STATES.indexOf(row.state),
  getText: (row) => row.state,
  render: (row) => createBadge(row.state),
};

/**
 * @param {string} title
 * @param {Child} controls shown beside the title
 * @param {Child[]} children
 */
export function createCard(title, controls, ...children) {
  const heading = createElement("div", { class: "heading" }, createElement("h2", {}, title), controls);
  return createElement("section", { class: "card", "aria-label": title }, heading, ...children);
}

/**
 * Returns one entry of a `dl` element of class "figures".
 * @param {string} label
 * @param {Child} value
 * @param {string} className
 */
export function createFigure(label, value, className = "") {
  return createElement("div", { class: className }, createElement("dt", {}, label), createElement("dd", {}, value));
}

/** @type {(fraction: number, label: string, severity?: string) => HTMLElement} */
export function createMeter(fraction, label, severity = "info") {
  const bar = createElement("progress", { value: fraction, class: severity, "aria-hidden": "true" });
  return createElement("span", { class: "meter" }, bar, label);
}

/** @type {(name: string, nodeId: number) => Child} */
export function createIncarnation(name, nodeId) {
  return nodeId ? createElement("span", {}, name, createElement("small", {}, ` #${nodeId}`)) : NO_VALUE;
}

/**
 * Shortens a long topic name, and never the partition's index.
 * @param {{topic: string, partition: number}} row
 */
export function createPartitionName({ topic, partition }) {
  return createElement("span", {}, createElement("span", { class: "topic", title: topic }, topic), `/${partition}`);
}

/**
 * Returns the choice of a time range.
 * @param {string} name of the radio buttons
 * @param {number[]} rangesMillis
 * @param {number} initialMillis
 * @param {(rangeMillis: number) => void} onChange
 */
export function createRanges(name, rangesMillis, initialMillis, onChange) {
  const options = rangesMillis.map((rangeMillis) => {
    const input = createElement("input", { type: "radio", name });
    input.checked = rangeMillis === initialMillis;
    input.addEventListener("change", () => onChange(rangeMillis));
    return createElement("label", {}, input, formatDuration(rangeMillis));
  });
  return createElement("div", { class: "ranges", role: "radiogroup", "aria-label": "Time range" }, ...options);
}

/** @type {(page: string, filter: string, ...children: Child[]) => HTMLElement} */
export function createLink(page, filter, ...children) {
  return createElement("a", { href: `#${page}?${new URLSearchParams({ filter })}` }, ...children);
}
