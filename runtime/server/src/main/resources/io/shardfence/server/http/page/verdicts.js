// Derives the header and the four answers at the top of the page.
import { formatBytes, formatCount, formatDuration } from './format.js';
import { compareSeverity } from './problems.js';

/** @typedef {import('./page.js').Reply} Reply */
/** @typedef {{severity: import('./dom.js').Severity, label: string, detail: string}} Verdict */

/** @type {Verdict} */
export const UNKNOWN_VERDICT = { severity: 'neutral', label: 'Unknown', detail: 'The data is not current.' };

/** @param {Reply} status @returns {Reply[]} the active jobs, and the replica moves and the balancer's own work as jobs without an id */
export function listActiveWork(status) {
  const rebalance = { id: '', kind: 'rebalance', state: status.holds.length ? 'paused' : 'running', forecast: status.balancer_forecast, waiting_for: status.balancer_waiting_for };
  const rebuilds = { id: '', kind: 'replica_moves', state: 'running', forecast: status.replica_forecast, waiting_for: status.replica_waiting_for };
  return [...status.active_jobs, ...(status.replica_forecast ? [rebuilds] : []), ...(status.balancer_forecast ? [rebalance] : [])];
}

/** @param {Reply} job @returns {number | null} null also for a paused job, whose forecast still has the rate before the pause */
export function getFinishTimeUs(job) {
  return job.state === 'running' ? job.forecast?.finish_time_us ?? null : null;
}

/** @param {Reply} job @returns {string} */
export function describeRemainingWork({ forecast, state }) {
  return forecast ? `${formatBytes(forecast.bytes_remaining)} left${state === 'running' ? ` at ${formatBytes(forecast.bytes_per_second)}/s` : ''}` : '';
}

/** @param {Reply} status @returns {Verdict} */
export function assessAvailability(status) {
  if (status.restore?.state === 'unfinished') return { severity: 'critical', label: 'Unavailable', detail: status.idle_reason };
  if (status.unavailable_shard_count > 0) {
    return { severity: 'critical', label: 'Unavailable', detail: `${status.unavailable_shard_count} of ${status.shard_count} shards cannot acknowledge a write.` };
  }
  if (status.problems.some((/** @type {Reply} */ problem) => problem.refuses_rows)) {
    return { severity: 'critical', label: 'Partly unavailable', detail: 'Requests fail in a range that has lost rows, or whose replicas differ.' };
  }
  const faults = [
    ...(status.down_nodes.length ? [`${formatCount(status.down_nodes.length, 'node')} down`] : []),
    ...(status.problem_count ? [`an unusable replica in ${formatCount(status.problem_count, 'group')}`] : []),
  ];
  return faults.length
    ? { severity: 'warning', label: 'Available, degraded', detail: `Every shard serves, with ${faults.join(' and ')}.` }
    : { severity: 'ok', label: 'Available', detail: 'Every shard serves, and every replica is usable.' };
}

/** @param {Reply} status @param {Reply[]} holds @returns {Verdict} whether the caller of each of `holds` may take snapshots */
export function assessSnapshots(status, holds) {
  const stops = holds.filter((hold) => !hold.job);
  if (!stops.length) return { severity: 'neutral', label: 'Not safe', detail: 'No stop is in effect. Run "shardfence stop" first.' };
  const unsafe = stops.find((hold) => !hold.acknowledged || hold.unsafe_reason);
  if (unsafe) return { severity: 'warning', label: 'Not yet safe', detail: `Hold ${unsafe.name}: ${unsafe.unsafe_reason ?? 'the stop is not yet acknowledged'}.` };
  const problem = stops.map((hold) => hold.volume_snapshots?.problem).find(Boolean);
  if (problem) return { severity: 'warning', label: 'Not safe for volumes', detail: `The volumes may not fit together, because ${problem}.` };
  return status.serving_shard_count < status.shard_count
    ? { severity: 'warning', label: 'Not every shard serves', detail: `A stop is in effect, but only ${status.serving_shard_count} of ${status.shard_count} shards can serve a snapshot.` }
    : { severity: 'ok', label: 'Safe', detail: 'No chunk changes its owner until every hold is released.' };
}

/** @param {Reply} status @returns {string} */
function describeActivity(status) {
  const hasReplicaWork = status.pending_replica_work.length > 0;
  if (status.moves_in_flight > 0 && !status.idle_reason) return `Moving chunks${hasReplicaWork ? '; replica moves are pending' : ''}`;
  if (hasReplicaWork) return 'Replica moves are pending';
  // `balanced` ignores a dead server that has no replica left.
  const hasReason = status.idle_reason && !(status.balanced && assessAvailability(status).severity !== 'ok');
  return `No chunk is moving${hasReason ? `: ${status.idle_reason}` : ''}`;
}

/** @param {Reply} status @returns {string} */
export function describeState(status) {
  const { severity, label, detail } = assessAvailability(status);
  return severity === 'critical' ? `${label}: ${detail}` : `${label}. ${describeActivity(status)}.`;
}

/** @param {Reply} status @returns {Verdict} */
export function assessCompletion(status) {
  const jobs = listActiveWork(status);
  const pendingWork = [...status.pending_replica_work, ...status.pending_chunk_work];
  if (!jobs.length) {
    return { severity: 'neutral', label: pendingWork.length ? 'No estimate' : 'No work in progress', detail: pendingWork[0] ?? `${describeActivity(status)}.` };
  }
  const getRank = (/** @type {Reply} */ job) => (job.state === 'running' ? getFinishTimeUs(job) ?? Infinity : 0);
  const lastJob = jobs.reduce((last, job) => (getRank(job) > getRank(last) ? job : last));
  const finishTimeUs = getFinishTimeUs(lastJob);
  const otherCount = jobs.length - 1 + pendingWork.length;
  return {
    severity: 'neutral',
    label: finishTimeUs ? `In about ${formatDuration(finishTimeUs - status.time_us)}` : lastJob.state === 'paused' ? 'Paused' : 'No estimate',
    detail: `${lastJob.id ? `Job ${lastJob.id}` : lastJob.kind === 'rebalance' ? 'Rebalance' : 'Replica moves'}: ${describeRemainingWork(lastJob) || lastJob.stage || lastJob.state}${lastJob.waiting_for ? `, waiting for ${lastJob.waiting_for}` : ''}.`
      + (otherCount ? ` ${formatCount(otherCount, 'other item')} below.` : ''),
  };
}

/** @param {import('./problems.js').Problem[]} problems @returns {Verdict} */
export function assessProblems(problems) {
  if (!problems.length) return { severity: 'ok', label: 'Nothing', detail: 'No problem is reported.' };
  const sorted = [...problems].sort(compareSeverity);
  return { severity: sorted[0].severity, label: formatCount(problems.length, 'problem'), detail: `${[...new Set(sorted.map(({ label }) => label))].join('. ')}.` };
}
