// Maps times and latencies to the pixels of a chart. The latency axis is logarithmic.

const MARGIN = { top: 38, right: 8, bottom: 24, left: 52 };
const MIN_TIME_TICK_PIXELS = 96;
const TIME_STEPS_MILLIS = [15, 30, 60, 120, 300, 600, 900].map((seconds) => seconds * 1000);
/** 1 and 3 times each power of ten, from 1 µs to 300 s. */
const LATENCY_TICKS_MICROS = Array.from({ length: 9 }, (_, exponent) => [10 ** exponent, 3 * 10 ** exponent]).flat();

export class Scale {
  /**
   * @param {{width: number, height: number}} size
   * @param {number} startMillis
   * @param {number} endMillis
   * @param {api.Point[]} points those that must fit; the axis always includes 1 to 10 ms
   */
  constructor(size, startMillis, endMillis, points) {
    this.left = MARGIN.left;
    this.right = size.width - MARGIN.right;
    this.top = MARGIN.top;
    this.bottom = size.height - MARGIN.bottom;
    this.startMillis = startMillis;
    this.endMillis = endMillis;
    const lowestMicros = Math.max(Math.min(1000, ...points.map((point) => point.p50_us)), 1);
    const highestMicros = Math.max(10_000, ...points.map((point) => point.max_us));
    this.latencyTicks = LATENCY_TICKS_MICROS.slice(
      LATENCY_TICKS_MICROS.findLastIndex((tick) => tick <= lowestMicros),
      LATENCY_TICKS_MICROS.findIndex((tick) => tick >= highestMicros) + 1,
    );
  }

  /** @param {number} timeMillis */
  clampTime(timeMillis) {
    return Math.min(Math.max(timeMillis, this.startMillis), this.endMillis);
  }

  /** @param {number} timeMillis */
  getX(timeMillis) {
    return interpolate(this.clampTime(timeMillis), [this.startMillis, this.endMillis], [this.left, this.right]);
  }

  /** @param {number} x */
  getTime(x) {
    return interpolate(x, [this.left, this.right], [this.startMillis, this.endMillis]);
  }

  /** @param {number} micros */
  getY(micros) {
    const ticks = this.latencyTicks;
    return interpolate(
      Math.log(Math.max(micros, 1)),
      [Math.log(ticks[0]), Math.log(ticks[ticks.length - 1])],
      [this.bottom, this.top],
    );
  }

  listTimeTicks() {
    const minStepMillis = this.getTime(MIN_TIME_TICK_PIXELS) - this.getTime(0);
    const stepMillis = TIME_STEPS_MILLIS.find((step) => step >= minStepMillis) ?? Math.max(...TIME_STEPS_MILLIS);
    const ticks = [];
    for (let tick = Math.ceil(this.startMillis / stepMillis) * stepMillis; tick <= this.endMillis; tick += stepMillis) {
      ticks.push(tick);
    }
    return ticks;
  }
}

/** @type {(value: number, from: [number, number], to: [number, number]) => number} */
function interpolate(value, from, to) {
  return to[0] + ((value - from[0]) / (from[1] - from[0])) * (to[1] - to[0]);
}
