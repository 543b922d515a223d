// Shows users' latency, and while background work runs, that of the last minute without any.
import { createElement, createLabel, fillTable, getElement, updateChildren } from './dom.js';
import { formatLatency } from './format.js';

/** @typedef {import('./page.js').Reply} Reply */

/** A rise below either bound is within the noise and the resolution of the histograms. */
const MIN_SLOWDOWN_RATIO = 1.5;
const MIN_SLOWDOWN_US = 2000;

/** @param {Reply} latency @returns {string} */
function describeSeries({ source, write }) {
  return `${write ? 'Writes' : 'Reads'} ${source === 'router' ? 'of Redis clients' : 'on the shards'}`;
}

/** @param {Reply | undefined} summary @returns {number} */
function getFailureRatio(summary) {
  return summary ? summary.failure_count / summary.operation_count : 0;
}

/** @param {Reply[]} latencies @returns {import('./verdicts.js').Verdict} */
export function assessLatencies(latencies) {
  const active = latencies.filter(({ current }) => current);
  if (!active.length) return { severity: 'neutral', label: 'Nothing measured', detail: 'No server has reported a finished read or write in the last 10 s. There is no traffic, or its servers hang.' };
  const failing = active.find(({ current }) => current.failure_count > 0);
  if (failing) {
    return { severity: 'critical', label: 'Requests fail', detail: `${describeSeries(failing)}: ${failing.current.failure_count} of ${failing.current.operation_count} failed in the last 10 s.` };
  }
  const compared = active.filter(({ baseline }) => baseline);
  if (!compared.length) return { severity: 'neutral', label: 'No comparison', detail: 'The leader has no measurement from before the present job, move or repair, or none runs.' };
  const getRatio = (/** @type {Reply} */ { current, baseline }) => current.p99_us / Math.max(1, baseline.p99_us);
  const [worst] = compared
    .filter((latency) => getRatio(latency) >= MIN_SLOWDOWN_RATIO && latency.current.p99_us - latency.baseline.p99_us >= MIN_SLOWDOWN_US)
    .sort((left, right) => getRatio(right) - getRatio(left));
  return worst
    ? { severity: 'warning', label: 'Slower than before the work', detail: `${describeSeries(worst)}: p99 is ${formatLatency(worst.current.p99_us)}, and was ${formatLatency(worst.baseline.p99_us)}.` }
    : { severity: 'ok', label: 'As before the work', detail: `No p99 has risen by both half and ${formatLatency(MIN_SLOWDOWN_US)}.` };
}

/** @param {import('./verdicts.js').Verdict} verdict */
export function showLatencyVerdict({ severity, label, detail }) {
  updateChildren(getElement('latency-verdict'), createLabel(severity, label), createElement('span', {}, `. ${detail}`));
}

/** @param {Reply[]} latencies */
export function showLatencies(latencies) {
  fillTable('latency', ['Operations', 'Per second', 'Median', 'Median before', 'p99', 'p99 before', 'Failed'], latencies.map((latency) => {
    const { current, baseline } = latency;
    const formatField = (/** @type {string} */ field) => [current, baseline].map((summary) => (summary ? formatLatency(summary[field]) : ''));
    return [describeSeries(latency), current?.operations_per_second ?? 0, ...formatField('median_us'), ...formatField('p99_us'),
      latency.source === 'router' ? `${(100 * getFailureRatio(current)).toFixed(2)}%` : ''];
  }));
}
