// Draws the timeline and the load chart. Cluster text is only ever assigned to textContent.
import { setText } from './dom.js';
import { formatBytes, formatTime } from './format.js';
import { getShardCondition } from './problems.js';

/** @typedef {{kind: string, time_us: number, end_time_us: number, count: number, detail: string}} TimelineEvent */
/** @typedef {import('./page.js').Reply} Shard */
/** @typedef {{startUs: number, endUs: number}} Interval */

const CHUNK_COST_BYTES = 64 * 1024;
const MIN_DATE_LABEL_WIDTH = 480;

/** @param {string} tag @param {Record<string, string | number>} attributes @param {string | Node} content @returns {SVGElement} */
function createShape(tag, attributes, content) {
  const shape = document.createElementNS('http://www.w3.org/2000/svg', tag);
  Object.entries(attributes).forEach(([name, value]) => shape.setAttribute(name, String(value)));
  shape.append(content);
  return shape;
}

/** @param {string} className @param {number[]} box x, y, width and height @param {string} tooltip @param {string} key identifies the bar across refreshes @returns {SVGElement} */
function createBar(className, [x, y, width, height], tooltip, key) {
  return createShape('rect', { class: className, 'data-key': key, x, y, width, height }, createShape('title', {}, tooltip));
}

/** @param {number} width @param {number} y @param {string} left @param {string} right @returns {SVGElement[]} */
function createAxisLabels(width, y, left, right) {
  return [createShape('text', { x: 0, y }, left), createShape('text', { x: width, y, 'text-anchor': 'end' }, right)];
}

/** @param {TimelineEvent[]} events @param {number} nowUs @returns {Interval[]} from each stop's OK to the next start */
function findStopIntervals(events, nowUs) {
  /** @type {Interval[]} */
  const intervals = [];
  let isStopped = false;
  for (const event of events) {
    if (event.kind === 'stop' && !isStopped) {
      intervals.push({ startUs: event.time_us, endUs: nowUs });
      isStopped = true;
    } else if (event.kind === 'start' && isStopped) {
      intervals[intervals.length - 1].endUs = event.time_us;
      isStopped = false;
    }
  }
  return intervals;
}

/** @param {Element} chart @param {TimelineEvent[]} allEvents @param {number} statusTimeUs @param {number} windowUs @returns {string} what it shows */
export function drawTimeline(chart, allEvents, statusTimeUs, windowUs) {
  const width = chart.clientWidth;
  const nowUs = Math.max(statusTimeUs, ...allEvents.map((event) => event.end_time_us));
  const firstUs = Math.max(nowUs - windowUs, allEvents.length ? allEvents[0].time_us : nowUs);
  const events = allEvents.filter((event) => event.end_time_us >= firstUs);
  const getX = (/** @type {number} */ timeUs) => (Math.max(0, timeUs - firstUs) / Math.max(1, nowUs - firstUs)) * (width - 2);
  const getWidth = (/** @type {number} */ startUs, /** @type {number} */ endUs) => Math.max(1, getX(endUs) - getX(startUs));
  const stops = findStopIntervals(allEvents, nowUs).filter((stop) => stop.endUs >= firstUs);
  const bars = stops.map(({ startUs, endUs }) =>
    createBar('stop', [getX(startUs), 48, getWidth(startUs, endUs), 26], `stopped from ${formatTime(startUs, true)} to ${formatTime(endUs, true)}`, `stop ${startUs}`));
  let commitCount = 0;
  let lateCommitCount = 0;
  for (const { kind, time_us: timeUs, end_time_us: endUs, count, detail } of events) {
    if (kind === 'commits') {
      commitCount += count;
      lateCommitCount += stops.some((stop) => endUs > stop.startUs && timeUs < stop.endUs) ? count : 0;
      bars.push(createBar(kind, [getX(timeUs), 20, getWidth(timeUs, endUs), 26], `${count} commits from ${formatTime(timeUs, true)}`, `${kind} ${timeUs}`));
    } else if (kind === 'leader' || kind === 'abort') {
      bars.push(createBar(kind, [getX(timeUs), 0, 2, 18], `${kind} ${detail} at ${formatTime(timeUs, true)}`, `${kind} ${timeUs}`));
    }
  }
  const formatLabel = (/** @type {number} */ timeUs) => formatTime(timeUs, true).slice(width < MIN_DATE_LABEL_WIDTH ? 11 : 0);
  chart.replaceChildren(...bars, ...createAxisLabels(width, 92, formatLabel(firstUs), formatLabel(nowUs)));
  return `Commits shown: ${commitCount.toLocaleString('en')}. Stops shown: ${stops.length}. Commits during a stop: ${lateCommitCount}.`;
}

/** @param {Element} chart @param {Shard[]} shards @returns {string} what it shows */
export function drawLoad(chart, shards) {
  const [top, height] = [0, 152];
  const maxLoad = Math.max(1, ...shards.map((shard) => shard.byte_count + shard.chunk_count * CHUNK_COST_BYTES));
  const step = chart.clientWidth / shards.length;
  const width = step > 4 ? step * 0.85 : step;
  const bars = shards.flatMap((shard, index) => {
    const chunkHeight = (height * shard.chunk_count * CHUNK_COST_BYTES) / maxLoad;
    const byteHeight = (height * shard.byte_count) / maxLoad;
    const { severity, label } = getShardCondition(shard);
    const tooltip = `shard ${shard.shard} (${shard.status}): ${shard.chunk_count} chunks, ${formatBytes(shard.byte_count)}. ${label}${shard.problem ? `: ${shard.problem}` : ''}`;
    const severityClass = severity === 'ok' ? '' : ` ${severity}`;
    return [
      createBar(`chunks${severityClass}`, [index * step, top + height - chunkHeight, width, chunkHeight + 1], tooltip, String(shard.shard)),
      createBar(`bytes${severityClass}`, [index * step, top + height - chunkHeight - byteHeight, width, byteHeight], tooltip, String(shard.shard)),
    ];
  });
  chart.replaceChildren(...bars, ...createAxisLabels(chart.clientWidth, 168, 'shard 0', `shard ${shards.length - 1}`));
  const fullest = shards.reduce((best, shard) => (shard.byte_count > best.byte_count ? shard : best));
  return `Fullest: shard ${fullest.shard}, with ${formatBytes(fullest.byte_count)} in ${fullest.chunk_count.toLocaleString('en')} chunks.`;
}

/**
 * Shows in `output` the tooltip of the bar that a click, a tap or the arrow keys select, also after the chart is drawn again.
 * @param {HTMLElement} chart @param {HTMLElement} output
 */
export function enableBarSelection(chart, output) {
  /** @type {string | undefined} */
  let selectedKey;
  const listBars = () => [...chart.querySelectorAll('rect')].sort((left, right) => left.x.baseVal.value - right.x.baseVal.value);
  const selectBar = (/** @type {string | undefined} */ key) => {
    selectedKey = key;
    if (key !== undefined) setText(output.id, listBars().find((bar) => bar.dataset.key === key)?.textContent ?? 'The selected bar is no longer shown.');
  };
  new MutationObserver(() => selectBar(selectedKey)).observe(chart, { childList: true });
  chart.addEventListener('click', ({ clientX, clientY }) => {
    // A bar can be narrower than a pixel, so the nearest one is selected.
    const bars = listBars();
    const distances = bars.map((bar) => bar.getBoundingClientRect()).map(({ left, right, top, bottom }) =>
      Math.hypot(Math.max(0, left - clientX, clientX - right), Math.max(0, top - clientY, clientY - bottom)));
    selectBar(bars[distances.indexOf(Math.min(...distances))]?.dataset.key);
  });
  chart.addEventListener('keydown', ({ key }) => {
    if (key !== 'ArrowLeft' && key !== 'ArrowRight') return;
    const keys = [...new Set(listBars().map((bar) => bar.dataset.key))];
    selectBar(keys[Math.max(0, Math.min(keys.length - 1, keys.indexOf(selectedKey) + (key === 'ArrowLeft' ? -1 : 1)))]);
  });
}
