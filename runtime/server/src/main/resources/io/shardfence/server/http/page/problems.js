// Lists what needs an operator. Shards and nodes are aggregated, so that their number cannot displace a cause or a remedy.
import { formatCount, formatDuration, formatNames } from './format.js';

/** @typedef {import('./page.js').Reply} Reply */
/** @typedef {import('./page.js').Cluster} Cluster */
/** @typedef {{severity: import('./dom.js').Severity, label: string}} Condition */
/** @typedef {Condition & {subject: string, detail: string}} Problem */

const DISK_WARNING_PERCENT = 90;
const HOLD_WARNING_AGE_US = 6 * 3600e6;
const MAX_LISTED_REASONS = 3;
const SEVERITY_ORDER = ['critical', 'warning', 'neutral', 'ok'];

/** @type {Record<string, Condition>} */
const GROUP_CONDITIONS = {
  unavailable: { severity: 'critical', label: 'Unavailable' },
  refuses_rows: { severity: 'critical', label: 'Partly unavailable' },
  no_spare: { severity: 'warning', label: 'No spare replica' },
  degraded: { severity: 'warning', label: 'Degraded' },
};

/** @type {Record<string, Condition & {detail: string}>} */
const NODE_CONDITIONS = {
  down: { severity: 'critical', label: 'Down', detail: 'It sends no heartbeat, or has stalled. Start the node, or replace it if its disk is lost.' },
  maintenance: { severity: 'warning', label: 'Down for maintenance', detail: 'It is not repaired until its maintenance ends.' },
  diskFull: { severity: 'critical', label: 'Disk full', detail: 'Its replicas refuse writes. Free disk space, delete rows or add servers.' },
  diskFilling: { severity: 'warning', label: 'Disk filling', detail: `At least ${DISK_WARNING_PERCENT}% of the usable space is used. Delete rows or add servers.` },
};

/** @param {Condition} left @param {Condition} right @returns {number} negative if `left` is more severe */
export function compareSeverity(left, right) {
  return SEVERITY_ORDER.indexOf(left.severity) - SEVERITY_ORDER.indexOf(right.severity);
}

/** @param {Reply} shard @returns {Condition} */
export function getShardCondition(shard) {
  if (!shard.available) return GROUP_CONDITIONS.unavailable;
  if (shard.refuses_rows) return GROUP_CONDITIONS.refuses_rows;
  if (shard.problem) return shard.spare_replica_count < 1 ? GROUP_CONDITIONS.no_spare : GROUP_CONDITIONS.degraded;
  return { severity: 'ok', label: 'Available' };
}

/** @param {Reply} node @returns {Condition} */
export function getNodeCondition(node) {
  if (!node.alive && node.maintenance_end_time_us) return NODE_CONDITIONS.maintenance;
  if (!node.alive) return NODE_CONDITIONS.down;
  if (node.disk_used_percent >= 100) return NODE_CONDITIONS.diskFull;
  if (node.disk_used_percent >= DISK_WARNING_PERCENT) return NODE_CONDITIONS.diskFilling;
  if (node.maintenance_end_time_us) return { severity: 'neutral', label: 'In maintenance' };
  return node.leaving ? { severity: 'neutral', label: 'Leaving' } : { severity: 'ok', label: 'Up' };
}

/** @param {Reply[]} items @param {string} field @returns {[string, Reply[]][]} the items by their value of `field`, the most frequent first */
function groupByField(items, field) {
  /** @type {Map<string, Reply[]>} */
  const groups = new Map(items.map((item) => [item[field], []]));
  items.forEach((item) => groups.get(item[field])?.push(item));
  return [...groups].sort((left, right) => right[1].length - left[1].length);
}

/** @param {Cluster} cluster @param {Condition} condition @returns {Problem[]} */
function summarizeShards({ status, shards }, condition) {
  const affected = shards.filter((shard) => getShardCondition(shard) === condition);
  if (!affected.length) return [];
  const describeShards = (/** @type {Reply[]} */ group) => (group.length === 1 ? `shard ${group[0].shard}` : formatCount(group.length, 'shard'));
  const reasons = groupByField(affected, 'problem');
  // During a restore a shard is unavailable without a problem of its own.
  const lines = reasons.slice(0, MAX_LISTED_REASONS).map(([reason, group]) =>
    `${reasons.length > 1 ? `${describeShards(group)}: ` : ''}${reason ?? status.idle_reason}`);
  if (reasons.length > MAX_LISTED_REASONS) lines.push('The table of shards lists the others.');
  return [{ ...condition, subject: describeShards(affected), detail: lines.join('\n') }];
}

/** @param {Reply[]} nodes @param {Condition & {detail: string}} condition @returns {Problem[]} */
function summarizeNodes(nodes, condition) {
  const names = nodes.filter((node) => getNodeCondition(node) === condition).map((node) => node.name);
  return names.length ? [{ ...condition, subject: formatNames(names) }] : [];
}

/** @param {Cluster} cluster @param {Problem[]} listed @returns {Problem[]} what `health` reports, unless a listed problem already says so */
function describeHealthCheck({ status, health }, listed) {
  if (!health) return [];
  const failingLabels = [GROUP_CONDITIONS.unavailable.label, GROUP_CONDITIONS.refuses_rows.label, GROUP_CONDITIONS.no_spare.label];
  const isExplained = health.ok || (!status.rolled_back && listed.some(({ label }) => failingLabels.includes(label)));
  const reasons = health.problems.slice(0, MAX_LISTED_REASONS).map((/** @type {Reply} */ { group, reason }) => `${group}: ${reason}`);
  const failures = isExplained ? [] : [{ severity: status.rolled_back ? 'critical' : 'warning', label: 'Not healthy', subject: '', detail: [health.summary, ...reasons].join('\n') }];
  // The nodes that are down have their own rows.
  const warnings = health.warnings.filter((/** @type {string} */ warning) => !/ (is|are) down$/.test(warning));
  return [...failures, ...warnings.map((/** @type {string} */ detail) => ({ severity: 'warning', label: 'Warning', subject: '', detail }))];
}

/** @param {Reply[]} jobs oldest first @param {string} kind @returns {Reply[]} for each repository, the last failed job unless a later one has succeeded */
export function findLatestFailures(jobs, kind) {
  const finished = jobs.filter((job) => job.kind === kind && job.end_time_us && job.state !== 'aborted');
  return [...new Map(finished.map((job) => [job.repository, job])).values()].filter((job) => job.state === 'failed');
}

/** @param {Cluster} cluster @returns {Problem[]} the kinds with a bounded number of rows first */
export function findProblems(cluster) {
  const { status, nodes } = cluster;
  const summaries = [
    ...summarizeShards(cluster, GROUP_CONDITIONS.unavailable),
    ...summarizeShards(cluster, GROUP_CONDITIONS.refuses_rows),
    ...Object.values(NODE_CONDITIONS).flatMap((condition) => summarizeNodes(nodes, condition)),
    ...status.problems.filter((/** @type {Reply} */ problem) => problem.group === 'coordinator').map((/** @type {Reply} */ problem) =>
      ({ ...GROUP_CONDITIONS[problem.severity], subject: 'coordinators', detail: problem.reason })),
    ...summarizeShards(cluster, GROUP_CONDITIONS.no_spare),
    ...summarizeShards(cluster, GROUP_CONDITIONS.degraded),
  ];
  const recoveries = groupByField(status.waiting_groups, 'remedy').map(([remedy, replicas]) =>
    ({ severity: 'warning', label: 'Waits for recovery', subject: formatNames(replicas.map(({ group, node }) => `${group} on ${node}`)), detail: remedy }));
  const findings = status.scrub.problems.map((/** @type {string} */ detail) => ({ severity: 'critical', label: 'Scrub finding', subject: '', detail }));
  const warnings = (status.placement_warnings ?? []).map((/** @type {string} */ detail) => ({ severity: 'warning', label: 'Placement', subject: '', detail }));
  const oldHolds = status.holds.filter((/** @type {Reply} */ hold) => status.time_us - hold.since_us > HOLD_WARNING_AGE_US).map((/** @type {Reply} */ hold) =>
    ({ severity: 'warning', label: 'Old hold', subject: hold.name, detail: `It has stopped all moves for ${formatDuration(status.time_us - hold.since_us)}. Release it if its caller has ended.` }));
  const backups = (status.backup_schedule?.problems ?? []).map((/** @type {string} */ detail) => ({ severity: 'warning', label: 'Backup schedule', subject: '', detail }));
  const failedJobs = ['backup', 'verify'].flatMap((kind) => findLatestFailures(cluster.jobs, kind)).map((job) =>
    ({ severity: 'warning', label: `Failed ${job.kind}`, subject: job.id, detail: job.failure?.reason ?? '' }));
  return [...summaries, ...describeHealthCheck(cluster, summaries), ...recoveries, ...findings, ...backups, ...failedJobs, ...oldHolds, ...warnings];
}
