// Shows the running backups, the last one that finished, a later failure and the schedule.
import { createLabel, fillTable } from './dom.js';
import { formatDuration, formatTime } from './format.js';
import { findLatestFailures } from './problems.js';
import { createProgress } from './tables.js';

/** @typedef {import('./page.js').Reply} Reply */

/** @param {Reply} status @param {Reply[]} jobs the recent jobs, oldest first */
export function showBackups({ active_jobs: activeJobs, last_backup: lastBackup, backup_schedule: state, time_us: nowUs }, jobs) {
  const describeTime = (/** @type {number} */ timeUs) => `${formatDuration(nowUs - timeUs)} ago\n${formatTime(timeUs)}`;
  const isBackup = (/** @type {Reply} */ job) => job.kind === 'backup';
  const rows = activeJobs.filter(isBackup).map((/** @type {Reply} */ job) =>
    [createLabel('neutral', `${job.state === 'paused' ? 'Paused' : 'Running'}${job.stage ? ` (${job.stage})` : ''}`), job.id, describeTime(job.begin_time_us), job.progress ? createProgress(job.progress) : '']);
  rows.push(...findLatestFailures(jobs, 'backup').map((job) => [createLabel('critical', 'Failed'), job.id, describeTime(job.end_time_us), job.failure?.reason ?? '']));
  rows.push(lastBackup
    ? [createLabel('ok', 'Last finished'), lastBackup.backup, describeTime(lastBackup.time_us), 'This is the time of its cut, as of which it holds the rows.']
    : [createLabel('neutral', 'None has finished'), '', '', 'A backup that is unconfirmed or damaged does not count.']);
  if (state) {
    rows.push([createLabel(state.problems.length ? 'warning' : 'neutral', 'Schedule'), state.schedule.repository.location, `every ${formatDuration(state.schedule.every_ms * 1000)}`, state.problems.join('\n')]);
  }
  fillTable('backups', ['State', 'Backup', 'Time', 'Detail'], rows);
}
