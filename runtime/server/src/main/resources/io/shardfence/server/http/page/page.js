// Polls the read-only HTTP API and fills the page. The reply types are described at /v1/openapi.json.
import { drawLoad, drawTimeline, formatBytes } from './charts.js';

/** @typedef {Record<string, any>} Reply */
/** @typedef {string | number | Node} Cell */

const REFRESH_INTERVAL_MS = 1000;
const MAX_TABLE_ROWS = 25;
const TOKEN_KEY = 'shardfence-token';

class LoginError extends Error {}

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

/** @param {string} id @param {string[]} headings @param {Cell[][]} rows */
function fillTable(id, headings, rows) {
  const createRow = (/** @type {string} */ tag, /** @type {Cell[]} */ cells) => createElement('tr', ...cells.map((cell) => createElement(tag, cell)));
  const omittedCount = rows.length - MAX_TABLE_ROWS;
  getElement(id).replaceChildren(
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
function createProgress({ chunks_done: doneCount, chunks_total: totalCount }) {
  const bar = Object.assign(document.createElement('progress'), { max: Math.max(1, totalCount), value: doneCount });
  return createElement('span', bar, ' ', doneCount, ' of ', totalCount);
}

/** @param {string} resource @returns {Promise<Reply>} */
async function fetchReply(resource) {
  const token = sessionStorage.getItem(TOKEN_KEY);
  const response = await fetch(`v1/${resource}`, { headers: token ? { Authorization: `Bearer ${token}` } : {} });
  getElement('login').hidden = response.status !== 401;
  if (response.status === 401) throw new LoginError(token ? 'That is not a token of this cluster.' : 'Enter the content of credentials/read-only.token.');
  const reply = await response.json();
  if (!response.ok) throw new Error(reply.outcome.reason);
  return reply;
}

/** @param {Reply} status */
function showStatus(status) {
  getElement('state').textContent = status.idle_reason ? `Nothing is moving: ${status.idle_reason}` : 'Moving chunks';
  const figures = {
    Leader: status.leader,
    Term: status.term,
    'Map version': status.map_version,
    Shards: status.shard_count,
    Chunks: status.chunk_count,
    'Moves in flight': status.moves_in_flight,
    'Moves committed': status.moves_committed,
    Moved: formatBytes(status.bytes_moved),
  };
  getElement('summary').replaceChildren(
    ...Object.entries(figures).map(([name, value]) => createElement('div', createElement('dt', name), createElement('dd', value))));
  fillTable('holds', ['Name', 'Reason', 'Caller', 'Age', 'Snapshots'], status.holds.map((/** @type {Reply} */ hold) =>
    [hold.name, hold.reason, hold.caller, formatDuration((status.time_us - hold.since_us) / 1000), hold.acknowledged ? 'safe' : 'draining']));
  fillTable('jobs', ['Job', 'Kind', 'State', 'Chunks'], status.active_jobs.map((/** @type {Reply} */ job) =>
    [job.id, job.kind, job.waiting_for ? `${job.state}, waiting for ${job.waiting_for}` : job.state, createProgress(job.progress)]));
}

/** @param {Reply[]} nodes @param {Reply[]} waitingGroups */
function showProblems(nodes, waitingGroups) {
  fillTable('problems', ['Node', 'Problem'], [
    ...nodes.filter((node) => !node.alive).map((node) => [node.name, 'not heard from']),
    ...waitingGroups.map((waiting) => [waiting.node, `${waiting.group} waits for recovery: ${waiting.remedy}`]),
  ]);
}

/** @param {Reply[]} moves */
function showMoves(moves) {
  fillTable('moves', ['Move', 'First position', 'From', 'To', 'Phase', 'Copied', 'Job'], moves.map((move) =>
    [String(move.id), move.start, move.from, move.to, move.phase, `${formatBytes(move.bytes_done)} of ${formatBytes(move.bytes_total)}`, move.job ?? '']));
}

async function refreshPage() {
  const error = getElement('error');
  try {
    const [status, shards, moves, timeline] = await Promise.all(['status', 'shards', 'moves', 'timeline'].map(fetchReply));
    showStatus(status);
    showProblems(shards.nodes, status.waiting_groups);
    showMoves(moves.moves);
    drawLoad(getElement('load'), shards.shards);
    getElement('timeline-verdict').textContent = drawTimeline(getElement('timeline'), timeline.events, status.time_us);
    error.hidden = true;
  } catch (failure) {
    error.textContent = failure instanceof LoginError ? failure.message : `This page is out of date: ${/** @type {Error} */ (failure).message}`;
    error.hidden = false;
  }
  setTimeout(() => requestAnimationFrame(refreshPage), REFRESH_INTERVAL_MS);
}

getElement('login').addEventListener('submit', (event) => {
  event.preventDefault();
  sessionStorage.setItem(TOKEN_KEY, /** @type {HTMLInputElement} */ (getElement('token')).value.trim());
});
refreshPage();
