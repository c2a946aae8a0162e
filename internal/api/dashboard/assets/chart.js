// Draws latency quantiles, refusals and membership events as SVG shapes.

/** @import {Scale} from "./scale.js" */
import { createShape } from "./dom.js";
import { formatLatency, formatTime } from "./format.js";
import { getSeverity } from "./widgets.js";

/** An upper estimate of the mean width of a label's characters. */
const CHARACTER_PIXELS = 6.2;
const LABEL_BASELINES = [12, 27];

/** Each key is also a CSS class. */
export const SERIES = /** @type {const} */ ([
  { key: "p50_us", label: "p50" },
  { key: "p99_us", label: "p99" },
  { key: "p999_us", label: "p99.9" },
  { key: "max_us", label: "Maximum" },
]);

/** @type {(scale: Scale, overview: api.Overview, cursorMillis: number | undefined) => SVGElement[]} */
export function drawChart(scale, { points = [], events = [], interval_ms }, cursorMillis) {
  const visibleEvents = events.filter((event) => event.time_ms >= scale.startMillis);
  const appendPoints = points.filter((point) => point.request_count);
  const layers = [
    createShape("g", { class: "axes" }, ...drawAxes(scale)),
    createShape("g", { class: "markers" }, ...drawEvents(scale, visibleEvents)),
    ...SERIES.toReversed().map(({ key }) => drawSeries(scale, appendPoints, key, interval_ms)),
    drawRefusals(scale, points, interval_ms),
  ];
  if (cursorMillis) {
    layers.push(
      createShape("path", { class: "cursor", d: `M${scale.getX(cursorMillis)},${scale.top}V${scale.bottom}` }),
    );
  }
  return layers;
}

/** @param {Scale} scale */
function* drawAxes(scale) {
  for (const micros of scale.latencyTicks) {
    const y = Math.round(scale.getY(micros)) + 0.5;
    yield createShape("path", { d: `M${scale.left},${y}H${scale.right}` });
    yield createShape("text", { x: scale.left - 8, y: y + 4, "text-anchor": "end" }, formatLatency(micros));
  }
  for (const timeMillis of scale.listTimeTicks()) {
    const [x, label] = [scale.getX(timeMillis), formatTime(timeMillis)];
    if (x + (label.length * CHARACTER_PIXELS) / 2 <= scale.right) {
      yield createShape("text", { x, y: scale.bottom + 18, "text-anchor": "middle" }, label);
    }
  }
}

/**
 * The line has a gap at each interval without appends. "h0" makes an isolated point visible.
 * @type {(scale: Scale, points: api.Point[], key: typeof SERIES[number]["key"], intervalMillis: number) => SVGElement}
 */
function drawSeries(scale, points, key, intervalMillis) {
  const commands = points.map((point, index) => {
    const position = `${scale.getX(point.time_ms).toFixed(1)},${scale.getY(point[key]).toFixed(1)}`;
    return points[index - 1]?.time_ms === point.time_ms - intervalMillis ? `L${position}` : `M${position}h0`;
  });
  return createShape("path", { class: `series ${key}`, d: commands.join("") });
}

/**
 * Underlines each interval in which a batch was refused.
 * @type {(scale: Scale, points: api.Point[], intervalMillis: number) => SVGElement}
 */
function drawRefusals(scale, points, intervalMillis) {
  const commands = points
    .filter((point) => point.refused_batch_count)
    .map(({ time_ms }) => `M${scale.getX(time_ms - intervalMillis)},${scale.bottom + 3}H${scale.getX(time_ms)}`);
  return createShape("path", { class: "refusals", d: commands.join("") });
}

/**
 * Marks every event, and labels those for which a row of labels has space, newest first.
 * @type {(scale: Scale, events: api.Event[]) => SVGElement[]}
 */
function drawEvents(scale, events) {
  const freeUntilX = LABEL_BASELINES.map(() => Infinity);
  const [lines, labels] = /** @type {SVGElement[][]} */ ([[], []]);
  for (const event of events.toReversed()) {
    const [x, text] = [Math.round(scale.getX(event.time_ms)) + 0.5, `${event.name} ${event.kind}`];
    const [labelStartX, severity] = [x - (text.length + 1) * CHARACTER_PIXELS, getSeverity(event.kind)];
    const rowIndex = labelStartX < 0 ? -1 : freeUntilX.findIndex((limit) => x < limit);
    if (rowIndex < 0) {
      lines.push(createShape("path", { class: severity, d: `M${x},${scale.top - 6}v6` }));
      continue;
    }
    freeUntilX[rowIndex] = labelStartX;
    const y = LABEL_BASELINES[rowIndex];
    lines.push(createShape("path", { class: `labelled ${severity}`, d: `M${x},${y - 9}V${scale.bottom}` }));
    labels.push(createShape("text", { class: severity, x: x - 4, y, "text-anchor": "end" }, text));
  }
  return [...lines, ...labels];
}
