// Fills the page's tables from the replies.
import { createElement, createLabel, fillTable } from './dom.js';
import { formatBytes, formatDuration, formatShards, formatTime } from './format.js';
import { compareSeverity, getNodeCondition, getShardCondition } from './problems.js';
import { assessSnapshots, describeRemainingWork, getFinishTimeUs, listActiveWork, UNKNOWN_VERDICT } from './verdicts.js';

/** @typedef {import('./page.js').Reply} Reply */

/** @param {import('./problems.js').Condition} condition @returns {HTMLElement} */
function createConditionLabel({ severity, label }) {
  return createLabel(severity, label);
}

/** @param {import('./problems.js').Problem[]} problems */
export function showProblems(problems) {
  fillTable('problems', ['Problem', 'Where', 'Detail'], problems.map((problem) => [createConditionLabel(problem), problem.subject, problem.detail]));
}

/** Returns one shell word in ASCII, because a browser copies a no-break space as a space. @param {string} text @returns {string} */
function quoteForShell(text) {
  if (/^[\w.:@%+,/-]+$/.test(text)) return text;
  if (/^[ -~]*$/.test(text)) return `'${text.replaceAll("'", "'\\''")}'`;
  return `$'${[...new TextEncoder().encode(text)].map((byte) => `\\x${byte.toString(16).padStart(2, '0')}`).join('')}'`;
}

/** @param {string} stopId @returns {HTMLElement} */
function createReleaseCommand(stopId) {
  return createElement('code', {}, `shardfence start --stop-id${stopId.startsWith('-') ? '=' : ' '}${quoteForShell(stopId)}`);
}

/** @param {Reply} hold @param {number} nowUs @returns {string} */
function describeExpiry({ release_time_us: releaseTimeUs, job }, nowUs) {
  if (releaseTimeUs) return `in ${formatDuration(releaseTimeUs - nowUs)}\n${formatTime(releaseTimeUs)}`;
  return job ? `when job ${job} no longer needs it` : 'never';
}

/** @param {Reply} status @param {boolean} isCurrent */
export function showHolds(status, isCurrent) {
  fillTable('holds', ['Name', 'Snapshots', 'Reason', 'Caller', 'Age', 'Expires', 'Release'], status.holds.map((/** @type {Reply} */ hold) => [
    hold.name, (isCurrent ? assessSnapshots(status, [hold]) : UNKNOWN_VERDICT).label.toLowerCase(), hold.reason, hold.caller,
    formatDuration(status.time_us - hold.since_us), describeExpiry(hold, status.time_us), createReleaseCommand(hold.stop_id)]));
}

/** @param {Reply} job @returns {string} its kind, and whichever arguments it has */
function describeWork({ kind, node, shard, range, to: targets, repository, stage }) {
  return [kind.replaceAll('_', ' '), node, repository, stage && `(${stage})`, Number.isInteger(shard) && `shard ${shard}`, range, targets?.length && `to ${formatShards(targets)}`].filter(Boolean).join(' ');
}

/** @param {Reply} progress @returns {HTMLElement} */
export function createProgress(progress) {
  const unit = ['replicas', 'items'].find((name) => progress[`${name}_total`]) ?? 'chunks';
  const { [`${unit}_done`]: doneCount, [`${unit}_total`]: totalCount, bytes_done: doneBytes, bytes_total: totalBytes } = progress;
  const bar = createElement('progress', { value: String(totalBytes ? doneBytes / totalBytes : doneCount / Math.max(1, totalCount)) });
  return createElement('span', {}, bar, doneCount, ' of ', totalCount, ` ${unit}\n${formatBytes(doneBytes)}${totalBytes || !doneBytes ? ` of ${formatBytes(totalBytes)}` : ''}`);
}

/** @param {Reply} status */
export function showActiveWork(status) {
  fillTable('jobs', ['Job', 'Work', 'State', 'Progress', 'Remaining', 'Finish', 'Waiting for'], listActiveWork(status).map((job) => {
    const finishTimeUs = getFinishTimeUs(job);
    return [job.id, describeWork(job), job.state, job.progress ? createProgress(job.progress) : '', describeRemainingWork(job),
      finishTimeUs ? `in ${formatDuration(finishTimeUs - status.time_us)}\n${formatTime(finishTimeUs)}` : 'no estimate', job.waiting_for ?? ''];
  }));
  fillTable('pending-work', ['Pending'], [...status.pending_replica_work, ...status.pending_chunk_work].map((work) => [work]));
}

/** @param {Reply[]} jobs */
export function showEndedJobs(jobs) {
  const endedJobs = jobs.filter((job) => job.end_time_us).sort((left, right) => right.end_time_us - left.end_time_us);
  fillTable('ended-jobs', ['Job', 'Work', 'Result', 'Ended', 'Duration'], endedJobs.map((job) => [
    job.id, describeWork(job), createLabel(job.state === 'committed' ? 'ok' : 'warning', job.state),
    formatTime(job.end_time_us), formatDuration(job.end_time_us - job.begin_time_us)]));
}

/** @param {Reply[]} nodes @param {Reply[]} shards */
export function showNodes(nodes, shards) {
  /** @type {Map<string, number>} */
  const leaderCounts = new Map();
  shards.forEach(({ leader }) => leaderCounts.set(leader, (leaderCounts.get(leader) ?? 0) + 1));
  const sorted = [...nodes].sort((left, right) =>
    compareSeverity(getNodeCondition(left), getNodeCondition(right)) || (right.disk_used_percent ?? -1) - (left.disk_used_percent ?? -1));
  fillTable('nodes', ['Node', 'State', 'Replicas', 'Rows', 'Disk'], sorted.map((node) => [
    node.name, createConditionLabel(getNodeCondition(node)),
    ...(node.role === 'server' ? [`${node.replica_count}, leads ${leaderCounts.get(node.name) ?? 0}`, node.alive ? formatBytes(node.row_bytes) : ''] : [node.role, '']),
    node.disk_capacity_bytes ? `${node.disk_used_percent}% used, ${formatBytes(node.disk_free_bytes)} free` : '']));
}

/** @param {Reply[]} shards */
export function showShards(shards) {
  const sorted = [...shards].sort((left, right) =>
    compareSeverity(getShardCondition(left), getShardCondition(right)) || left.spare_replica_count - right.spare_replica_count);
  fillTable('shards', ['Shard', 'State', 'Chunks', 'Rows', 'Replicas', 'Problem'], sorted.map((shard) => [
    `${shard.shard}${shard.status === 'active' ? '' : ` (${shard.status})`}`, createConditionLabel(getShardCondition(shard)), shard.chunk_count, formatBytes(shard.byte_count),
    shard.replicas.map((/** @type {string} */ name) => (name === shard.leader ? `${name} (leader)` : name)).join(', '), shard.problem ?? '']));
}

/** @param {Reply[]} moves */
export function showMoves(moves) {
  fillTable('moves', ['Move', 'First position', 'Shards', 'Phase', 'Copied', 'Job', 'Waiting for'], moves.map((move) => [
    String(move.id), move.start, `${move.from} to ${move.to}`, move.phase, `${formatBytes(move.bytes_done)} of ${formatBytes(move.bytes_total)}`,
    move.job ?? '', move.waiting_for ?? '']));
}
