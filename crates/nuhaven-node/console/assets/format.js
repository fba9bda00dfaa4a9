// Numbers and times as text.

const TIME_FORMAT = new Intl.DateTimeFormat(undefined, { dateStyle: "medium", timeStyle: "medium" });
/** @type {[unit: string, milliseconds: number][]} */
const DURATION_UNITS = [
  ["days", 86_400_000],
  ["h", 3_600_000],
  ["min", 60_000],
];

/** @param {number} byteCount */
export function formatSize(byteCount) {
  const units = ["B", "KiB", "MiB", "GiB", "TiB"];
  const exponent = Math.min(Math.floor(Math.log2(byteCount || 1) / 10), units.length - 1);
  return `${Number((byteCount / 1024 ** exponent).toFixed(1))} ${units[exponent]}`;
}

/** @param {number} milliseconds */
export function formatDuration(milliseconds) {
  const [unit, size] = DURATION_UNITS.find(([, size]) => milliseconds >= 2 * size) ?? ["s", 1000];
  return `${Math.round(milliseconds / size)} ${unit}`;
}

/**
 * @param {number | bigint} count
 * @param {string} noun
 */
export function formatCount(count, noun) {
  return `${count.toLocaleString()} ${noun}${Number(count) === 1 ? "" : "s"}`;
}

/** @param {string} timestamp RFC 3339. */
export function formatTime(timestamp) {
  return TIME_FORMAT.format(new Date(timestamp));
}

/** @param {string} id */
export function abbreviateId(id) {
  return id.slice(0, 12);
}
