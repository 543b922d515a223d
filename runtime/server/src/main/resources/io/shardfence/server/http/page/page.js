// Polls the read-only HTTP API and fills the page. The reply types are described at /v1/openapi.json.
import { drawLoad, drawTimeline, formatBytes } from './charts.js';

/** @typedef {Record<string, any>} Reply */
/** @typedef {string | number | Node} Cell */

const REFRESH_INTERVAL_MS = 1000;
const FETCH_TIMEOUT_MS = 4000;
// Counted from before the requests, so a delayed reply is already old when it arrives.
const MAX_DATA_AGE_MS = 3000;
const AGE_CHECK_INTERVAL_MS = 200;
const SEVERITY_LABELS = /** @type {Record<string, string>} */ ({ unavailable: 'Unavailable', no_spare: 'No spare replica', degraded: 'Degraded' });
const MAX_TABLE_ROWS = 25;
const TOKEN_KEY = 'shardfence-token';

class LoginError extends Error {}

/** The last complete set of replies. The wall clock also runs while the machine sleeps, and the monotonic one never steps. */
/** @type {{status: Reply, wallMs: number, monotonicMs: number} | null} */
let latest = null;
/** @type {Error | null} */
let lastFailure = null;

/** @param {string} id @returns {HTMLElement} */
function getElement(id) {
  return /** @type {HTMLElement} */ (document.getElementById(id));
}

/** @param {string} tag @param {...Cell} children text is appended as text, never parsed @returns {HTMLElement} */
function createElement(tag, ...children) {
  const element = document.createElement(tag);
  element.append(...children.map((child) => (typeof child === 'number' ? child.toLocaleString('en') : child)));
  return element;
}

/**
 * Replaces only the nodes that differ, so that a refresh keeps the selection.
 * @param {Node} parent @param {...Node} children
 */
function updateChildren(parent, ...children) {
  children.forEach((child, index) => {
    const present = parent.childNodes[index];
    if (!present) parent.appendChild(child);
    else if (present.cloneNode().isEqualNode(child.cloneNode())) updateChildren(present, ...child.childNodes);
    else present.replaceWith(child);
  });
  [...parent.childNodes].slice(children.length).forEach((surplus) => surplus.remove());
}

/** @param {string} id @param {string} text */
function setText(id, text) {
  updateChildren(getElement(id), document.createTextNode(text));
}

/** @param {string} id @param {string[]} headings @param {Cell[][]} rows @param {number} totalCount */
function fillTable(id, headings, rows, totalCount = rows.length) {
  const createRow = (/** @type {string} */ tag, /** @type {Cell[]} */ cells) => createElement('tr', ...cells.map((cell) => createElement(tag, cell)));
  const omittedCount = totalCount - MAX_TABLE_ROWS;
  updateChildren(
    getElement(id),
    createElement('caption', rows.length === 0 ? 'None' : omittedCount > 0 ? `and ${omittedCount} more` : ''),
    ...(rows.length ? [createRow('th', headings)] : []),
    ...rows.slice(0, MAX_TABLE_ROWS).map((cells) => createRow('td', cells)),
  );
}

/** @param {number} durationMs @returns {string} */
function formatDuration(durationMs) {
  const seconds = Math.max(0, durationMs / 1000);
  return seconds < 120 ? `${seconds.toFixed(1)} s` : seconds < 7200 ? `${Math.round(seconds / 60)} min` : `${(seconds / 3600).toFixed(1)} h`;
}

/** @param {Reply} progress @returns {HTMLElement} */
function createProgress({ chunks_done: doneCount, chunks_total: totalCount, bytes_done: doneBytes, bytes_total: totalBytes }) {
  const bar = Object.assign(document.createElement('progress'), { value: Math.max(doneCount / Math.max(1, totalCount), doneBytes / Math.max(1, totalBytes)) });
  return createElement('span', bar, ' ', doneCount, ' of ', totalCount, ` chunks, ${formatBytes(doneBytes)} of ${formatBytes(totalBytes)}`);
}

/** @param {string} resource @returns {Promise<Reply>} */
async function fetchReply(resource) {
  const token = sessionStorage.getItem(TOKEN_KEY);
  // fetch() throws on a header outside Latin-1, such as a token pasted with typographic quotes.
  if (token && /[^ -~]/.test(token)) throw new LoginError('That is not a token of this cluster.');
  const response = await fetch(`v1/${resource}`, {
    headers: token ? { Authorization: `Bearer ${token}` } : {},
    signal: AbortSignal.timeout(FETCH_TIMEOUT_MS),
  });
  if (response.status === 401) throw new LoginError(token ? 'That is not a token of this cluster.' : 'Enter the content of credentials/read-only.token.');
  const reply = await response.json();
  if (!response.ok) throw new Error(reply.outcome.reason);
  return reply;
}

/** @param {string} stopId @returns {HTMLElement} */
function createReleaseCommand(stopId) {
  const argument = /^[\w.:@%+,/-]+$/.test(stopId) ? stopId : `'${stopId.replaceAll("'", "'\\''")}'`;
  return createElement('code', `shardfence start --stop-id${stopId.startsWith('-') ? '=' : ' '}${argument}`);
}

/** @param {Reply} status @returns {string} */
function describeState(status) {
  if (status.restore?.state === 'unfinished') return `Unavailable: ${status.idle_reason}`;
  if (status.unavailable_shard_count > 0) return `Unavailable: ${status.unavailable_shard_count} of ${status.shard_count} shards cannot acknowledge a write`;
  return status.idle_reason ? `Nothing is moving: ${status.idle_reason}` : 'Moving chunks';
}

/** @param {Reply} hold @param {Reply} status @returns {string} */
function describeSnapshots(hold, status) {
  if (!hold.acknowledged) return 'not yet safe: draining';
  return status.serving_shard_count === status.shard_count ? 'safe' : 'not every shard serves';
}

/** Shows everything that an operator may act on, and withdraws it as soon as the data is old. */
function showVerdicts() {
  const ageMs = latest ? Math.max(Date.now() - latest.wallMs, performance.now() - latest.monotonicMs) : 0;
  const isCurrent = latest !== null && !lastFailure && ageMs <= MAX_DATA_AGE_MS;
  getElement('login').hidden = !(lastFailure instanceof LoginError);
  getElement('data').hidden = !latest;
  getElement('data').classList.toggle('stale', !isCurrent);
  getElement('error').hidden = isCurrent || (!latest && !lastFailure);
  const cause = !lastFailure || lastFailure.name === 'TimeoutError' ? 'this node does not answer' : lastFailure.message;
  setText('error', latest ? `This page is out of date by ${Math.round(ageMs / 1000)} s: ${cause}` : cause);
  getElement('state').classList.toggle('alarm', latest ? !isCurrent || latest.status.unavailable_shard_count > 0 : false);
  if (!latest) {
    setText('state', lastFailure ? 'State unknown' : 'Loading');
    return;
  }
  const { status } = latest;
  setText('state', isCurrent ? describeState(status) : 'State unknown');
  fillTable('holds', ['Name', 'Snapshots', 'Reason', 'Caller', 'Age', 'Release'], status.holds.map((/** @type {Reply} */ hold) => [
    hold.name, isCurrent ? describeSnapshots(hold, status) : 'unknown', hold.reason, hold.caller,
    formatDuration((status.time_us - hold.since_us) / 1000), createReleaseCommand(hold.stop_id)]));
}

/** @param {Reply} status */
function showStatus(status) {
  const figures = {
    Leader: status.leader,
    Term: status.term,
    'Map version': status.map_version,
    'Shards serving': `${status.serving_shard_count} of ${status.shard_count}`,
    Chunks: status.chunk_count,
    'Moves in flight': status.moves_in_flight,
    'Moves committed': status.moves_committed,
    Moved: formatBytes(status.bytes_moved),
  };
  updateChildren(getElement('summary'),
    ...Object.entries(figures).map(([name, value]) => createElement('div', createElement('dt', name), createElement('dd', value))));
  fillTable('jobs', ['Job', 'Kind', 'State', 'Progress'], status.active_jobs.map((/** @type {Reply} */ job) =>
    [job.id, job.kind, job.waiting_for ? `${job.state}, waiting for ${job.waiting_for}` : job.state, createProgress(job.progress)]));
}

/** @param {Reply} status */
function showProblems(status) {
  const describeProblem = (/** @type {Reply} */ problem) => [SEVERITY_LABELS[problem.severity], problem.group, problem.reason];
  const isUnavailable = (/** @type {Reply} */ problem) => problem.severity === 'unavailable';
  const rows = [
    ...status.problems.filter(isUnavailable).map(describeProblem),
    ...status.waiting_groups.map((/** @type {Reply} */ waiting) => ['Waits for recovery', `${waiting.group} on ${waiting.node}`, waiting.remedy]),
    ...status.down_nodes.map((/** @type {string} */ name) => ['Down', name, 'the coordinator leader does not hear from it']),
    ...status.problems.filter((/** @type {Reply} */ problem) => !isUnavailable(problem)).map(describeProblem),
  ];
  fillTable('problems', ['Problem', 'Where', 'Detail'], rows, rows.length + status.problem_count - status.problems.length);
}

/** @param {Reply[]} moves @param {number} totalCount */
function showMoves(moves, totalCount) {
  fillTable('moves', ['Move', 'First position', 'From', 'To', 'Phase', 'Copied', 'Job'], moves.map((move) =>
    [String(move.id), move.start, move.from, move.to, move.phase, `${formatBytes(move.bytes_done)} of ${formatBytes(move.bytes_total)}`, move.job ?? '']), totalCount);
}

async function refreshPage() {
  const [wallMs, monotonicMs] = [Date.now(), performance.now()];
  try {
    const [status, shards, moves, timeline] = await Promise.all(['status', 'shards', `moves?limit=${MAX_TABLE_ROWS}`, 'timeline'].map(fetchReply));
    latest = { status, wallMs, monotonicMs };
    lastFailure = null;
    showVerdicts();
    showStatus(status);
    showProblems(status);
    showMoves(moves.moves, status.moves_in_flight);
    const windowUs = Number(/** @type {HTMLSelectElement} */ (getElement('window')).value) * 1e6;
    setText('load-verdict', drawLoad(getElement('load'), shards.shards));
    setText('timeline-verdict', drawTimeline(getElement('timeline'), timeline.events, status.time_us, windowUs));
  } catch (failure) {
    lastFailure = /** @type {Error} */ (failure);
    latest = failure instanceof LoginError ? null : latest;
    showVerdicts();
  }
  setTimeout(() => requestAnimationFrame(refreshPage), REFRESH_INTERVAL_MS);
}

getElement('login').addEventListener('submit', (event) => {
  event.preventDefault();
  sessionStorage.setItem(TOKEN_KEY, /** @type {HTMLInputElement} */ (getElement('token')).value.trim());
});
// A hidden tab neither refreshes nor runs its timers on time.
document.addEventListener('visibilitychange', showVerdicts);
setInterval(showVerdicts, AGE_CHECK_INTERVAL_MS);
refreshPage();
