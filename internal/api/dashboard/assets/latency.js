// The card of append latency: the choice of a time range, and a cursor that the pointer or the arrow keys move.

import { SERIES, drawChart } from "./chart.js";
import { createElement, createShape, updateChildren } from "./dom.js";
import { NO_VALUE, formatByteRate, formatDuration, formatLatency, formatRate, formatTime } from "./format.js";
import { Scale } from "./scale.js";
import { createCard, createFigure, createRanges } from "./widgets.js";

const RANGES_MILLIS = [2 * 60_000, 10 * 60_000, 30 * 60_000];
/** The newest point counts as current for this long. It exceeds the delay of reports among 1,000 nodes. */
const CURRENT_MILLIS = 15_000;

export class LatencyCard {
  /** @type {api.Overview | undefined} */
  #overview;
  #endMillis = 0;
  #rangeMillis = RANGES_MILLIS[0];
  /** @type {number | undefined} The end of the interval at the cursor. */
  #cursorMillis;
  #figures = createElement("dl", { class: "figures" });
  #caption = createElement("p", { class: "caption" });
  #chart = createShape("svg", {
    class: "chart",
    tabindex: 0,
    role: "img",
    "aria-label": "Chart. The arrow keys select a time.",
  });

  constructor() {
    const ranges = createRanges("range", RANGES_MILLIS, this.#rangeMillis, (rangeMillis) => {
      this.#rangeMillis = rangeMillis;
      this.#render();
    });
    this.element = createCard("Append latency", ranges, this.#figures, this.#chart, this.#caption);
    this.#chart.addEventListener("pointermove", (event) => {
      this.#moveCursor(this.#createScale().getTime(event.clientX - this.#chart.getBoundingClientRect().left));
    });
    this.#chart.addEventListener("keydown", (event) => this.#handleKey(event));
    this.#chart.addEventListener("pointerleave", () => this.#moveCursor());
    this.#chart.addEventListener("blur", () => this.#moveCursor());
    new ResizeObserver(() => this.#render()).observe(this.element);
  }

  /** @type {(overview: api.Overview, timeMillis: number) => void} */
  update(overview, timeMillis) {
    this.#overview = overview;
    this.#endMillis = timeMillis;
    this.#render();
  }

  /** @param {KeyboardEvent} event */
  #handleKey(event) {
    const direction = { ArrowLeft: -1, ArrowRight: 1 }[event.key];
    if (direction && this.#overview && !event.altKey) {
      event.preventDefault();
      const startMillis = this.#cursorMillis ?? this.#listPoints().at(-1)?.time_ms ?? this.#endMillis;
      this.#moveCursor(startMillis + direction * (event.shiftKey ? 10 : 1) * this.#overview.interval_ms);
    }
  }

  /** @param {number} [timeMillis] omitted to remove the cursor */
  #moveCursor(timeMillis) {
    const intervalMillis = this.#overview?.interval_ms ?? 1;
    this.#cursorMillis =
      timeMillis && Math.round(this.#createScale().clampTime(timeMillis) / intervalMillis) * intervalMillis;
    // A screen reader announces the values only while the user selects them.
    this.#figures.ariaLive = this.#caption.ariaLive = timeMillis ? "polite" : "off";
    this.#render();
  }

  #listPoints() {
    return this.#overview?.points?.filter((point) => point.time_ms >= this.#endMillis - this.#rangeMillis) ?? [];
  }

  #createScale() {
    return new Scale(
      this.#chart.getBoundingClientRect(),
      this.#endMillis - this.#rangeMillis,
      this.#endMillis,
      this.#listPoints().filter((point) => point.request_count),
    );
  }

  #render() {
    const overview = this.#overview;
    if (!overview || !this.element.isConnected) {
      return;
    }
    const points = this.#listPoints();
    const timeMillis =
      this.#cursorMillis ?? points.findLast((point) => point.time_ms >= this.#endMillis - CURRENT_MILLIS)?.time_ms;
    const point = points.find((candidate) => candidate.time_ms === timeMillis);
    updateChildren(this.#chart, ...drawChart(this.#createScale(), { ...overview, points }, this.#cursorMillis));
    updateChildren(this.#figures, ...createFigures(point, overview.interval_ms / 1000));
    updateChildren(this.#caption, describeInterval(overview, timeMillis));
  }
}

/** @type {(point: api.Point | undefined, intervalSeconds: number) => HTMLElement[]} */
function createFigures(point, intervalSeconds) {
  return [
    ...SERIES.map(({ key, label }) =>
      createFigure(label, point?.request_count ? formatLatency(point[key]) : NO_VALUE, `series ${key}`),
    ),
    createFigure("Slowest node", point?.slowest_node || NO_VALUE),
    createFigure("Requests", point ? formatRate(point.request_count / intervalSeconds) : NO_VALUE),
    createFigure("Appended", point ? formatByteRate(point.bytes / intervalSeconds) : NO_VALUE),
    createFigure(
      "Refusals",
      point ? formatRate(point.refused_batch_count / intervalSeconds) : NO_VALUE,
      "series refusals",
    ),
  ];
}

/** @type {(overview: api.Overview, endMillis: number | undefined) => string} */
function describeInterval({ history_error, interval_ms, events = [] }, endMillis) {
  if (history_error) {
    return `The history is unavailable: ${history_error}`;
  }
  if (!endMillis) {
    return "No node has reported an append recently.";
  }
  const labels = events.filter((event) => event.time_ms === endMillis).map((event) => `${event.name} ${event.kind}`);
  return [
    `Produce requests of all nodes in the ${formatDuration(interval_ms)} before ${formatTime(endMillis)}`,
    ...labels,
  ].join(" · ");
}
