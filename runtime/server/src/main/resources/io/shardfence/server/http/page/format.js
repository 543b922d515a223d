// Formats numbers, times and lists as text.

const MAX_LISTED_NAMES = 10;
const UNIT_FACTORS = new Map([['KiB', 2 ** 10], ['MiB', 2 ** 20], ['GiB', 2 ** 30], ['TiB', 2 ** 40], ['ms', 1e-3], ['min', 60], ['h', 3600]]);

/** @param {number} byteCount @returns {string} */
export function formatBytes(byteCount) {
  const exponent = Math.min(4, Math.floor(Math.log2(Math.max(1, byteCount)) / 10));
  return `${(byteCount / 1024 ** exponent).toFixed(exponent ? 1 : 0)} ${['B', 'KiB', 'MiB', 'GiB', 'TiB'][exponent]}`;
}

/** @param {number} timeUs @param {boolean} hasMilliseconds @returns {string} */
export function formatTime(timeUs, hasMilliseconds = false) {
  return `${new Date(timeUs / 1000).toISOString().slice(0, hasMilliseconds ? 23 : 19).replace('T', ' ')} UTC`;
}

/** @param {number} durationUs @returns {string} */
export function formatDuration(durationUs) {
  const seconds = Math.max(0, durationUs / 1e6);
  return seconds < 120 ? `${Math.ceil(seconds)} s` : seconds < 7200 ? `${Math.round(seconds / 60)} min` : `${(seconds / 3600).toFixed(1)} h`;
}

/** @param {number} durationUs @returns {string} */
export function formatLatency(durationUs) {
  return `${(durationUs / 1000).toFixed(durationUs < 100_000 ? 1 : 0)} ms`;
}

/** @param {string} text @returns {number} the quantity with which `text` begins, in bytes or seconds if it has such a unit, or NaN */
export function parseQuantity(text) {
  const [, digits, unit] = /^(?:in )?(\d[\d,]*(?:\.\d+)?)(?![\w-])(?: (\w+))?/.exec(text) ?? [];
  return Number(digits?.replaceAll(',', '')) * (UNIT_FACTORS.get(unit) ?? 1);
}

/** @param {number} count @param {string} singularNoun @returns {string} */
export function formatCount(count, singularNoun) {
  return `${count.toLocaleString('en')} ${singularNoun}${count === 1 ? '' : 's'}`;
}

/** @param {string[]} names @returns {string} the first names, and the count of the others */
export function formatNames(names) {
  const omittedCount = names.length - MAX_LISTED_NAMES;
  return names.slice(0, MAX_LISTED_NAMES).join(', ') + (omittedCount > 0 ? ` and ${omittedCount} more` : '');
}

/** @param {number[]} shardIds @returns {string} for example "shards 1-3, 7" */
export function formatShards(shardIds) {
  /** @type {number[][]} */
  const ranges = [];
  for (const id of [...shardIds].sort((left, right) => left - right)) {
    const range = ranges.at(-1);
    if (range && range[1] === id - 1) range[1] = id;
    else ranges.push([id, id]);
  }
  return `${shardIds.length === 1 ? 'shard' : 'shards'} ${ranges.map(([first, last]) => (first === last ? first : `${first}-${last}`)).join(', ')}`;
}
