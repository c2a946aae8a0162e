// Formats values for people.

/** Stands for a value that is absent or unknown. */
export const NO_VALUE = "–";

const countFormat = new Intl.NumberFormat("en", { maximumFractionDigits: 0 });
const shortFormat = new Intl.NumberFormat("en", {
  maximumSignificantDigits: 3,
  maximumFractionDigits: 0,
  roundingPriority: "morePrecision",
});
const timeFormat = new Intl.DateTimeFormat("en", { timeStyle: "medium", hourCycle: "h23" });

const SIZE_UNITS = Object.entries({ PiB: 2 ** 50, TiB: 2 ** 40, GiB: 2 ** 30, MiB: 2 ** 20, KiB: 2 ** 10, B: 1 });
const TIME_UNITS = Object.entries({ d: 86_400_000, h: 3_600_000, min: 60_000, s: 1000, ms: 1 });

/**
 * @param {number} value
 * @param {[string, number][]} units in descending order
 */
function formatScaled(value, units) {
  const [name, size] = units.find(([, size]) => value >= size) ?? units[units.length - 1];
  return `${shortFormat.format(value / size)} ${name}`;
}

/** @param {number | null | undefined} count */
export function formatCount(count) {
  return count == null ? NO_VALUE : countFormat.format(count);
}

/** @param {number} countPerSecond */
export function formatRate(countPerSecond) {
  return `${shortFormat.format(countPerSecond)}/s`;
}

/** @param {number} bytes */
export function formatBytes(bytes) {
  return formatScaled(bytes, SIZE_UNITS);
}

/** @param {number} bytesPerSecond */
export function formatByteRate(bytesPerSecond) {
  return `${formatBytes(bytesPerSecond)}/s`;
}

/** @param {number} millis */
export function formatDuration(millis) {
  return formatScaled(millis, TIME_UNITS);
}

/** @param {number} micros */
export function formatLatency(micros) {
  return formatDuration(micros / 1000);
}

/**
 * Returns the time of day in the browser's time zone.
 * @param {number} unixMillis
 */
export function formatTime(unixMillis) {
  return timeFormat.format(unixMillis);
}

/** @param {{topic: string, partition: number}} row */
export function formatPartition(row) {
  return `${row.topic}/${row.partition}`;
}
