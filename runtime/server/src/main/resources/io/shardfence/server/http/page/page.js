// Polls the read-only HTTP API and fills the page. The reply types are described at /v1/openapi.json.
import { showBackups } from './backups.js';
import { drawLoad, drawTimeline, enableBarSelection } from './charts.js';
import { createElement, createLabel, getElement, setText, updateChildren } from './dom.js';
import { formatBytes } from './format.js';
import { assessLatencies, showLatencies, showLatencyVerdict } from './latency.js';
import { findProblems } from './problems.js';
import { showActiveWork, showEndedJobs, showHolds, showMoves, showNodes, showProblems, showShards } from './tables.js';
import { assessAvailability, assessCompletion, assessProblems, assessSnapshots, describeState, UNKNOWN_VERDICT } from './verdicts.js';

/** @typedef {Record<string, any>} Reply */
/** @typedef {{status: Reply, shards: Reply[], nodes: Reply[], health: Reply | undefined, moves: Reply[], jobs: Reply[], events: import('./charts.js').TimelineEvent[]}} Cluster */

const REFRESH_INTERVAL_MS = 1000;
// Below FETCH_TIMEOUT_MS, so that a node without a coordinator leader replies before the browser aborts the request.
const QUERY_TIMEOUT_MS = 2500;
const FETCH_TIMEOUT_MS = 4000;
// Counted from before the requests, so a delayed reply is already old when it arrives.
const MAX_DATA_AGE_MS = 3000;
const AGE_CHECK_INTERVAL_MS = 200;
// The highest limit that a node does not queue as a large query.
const PAGE_LIMIT = '100';
const TOKEN_KEY = 'shardfence-token';

class LoginError extends Error {}

/** The last complete set of replies. The wall clock also runs while the machine sleeps, and the monotonic one never steps. */
/** @type {{status: Reply, problems: import('./problems.js').Problem[], wallMs: number, monotonicMs: number} | null} */
let latest = null;
/** @type {Error | null} */
let lastFailure = null;
/** The cursor of the penultimate page of jobs. */
let jobsCursor = '';
/** A cursor is valid only in the history that issued it. */
let cursorHistoryId = '';

/** @param {Reply} reply an error reply @returns {string} */
function describeErrorReply({ outcome, waiting_groups: waitingGroups }) {
  if (outcome.status !== 'retryable') return outcome.reason;
  const remedies = (waitingGroups ?? []).map((/** @type {Reply} */ waiting) => waiting.remedy);
  return [`This node answers, but has no reply from a coordinator leader (${outcome.reason}).`,
    'Check that a majority of the coordinators is running and reachable. Without that quorum no command succeeds, and a chunk that is frozen for a move stays unavailable.',
    ...new Set(remedies)].join('\n');
}

/** @param {string} resource @param {Record<string, string>} parameters @returns {Promise<Reply>} */
async function fetchReply(resource, parameters = {}) {
  const token = sessionStorage.getItem(TOKEN_KEY);
  // fetch() throws on a header outside Latin-1, such as a token pasted with typographic quotes.
  if (token && /[^ -~]/.test(token)) throw new LoginError('That is not a token of this cluster.');
  const response = await fetch(`v1/${resource}?${new URLSearchParams({ ...parameters, timeout_ms: String(QUERY_TIMEOUT_MS) })}`, {
    headers: token ? { Authorization: `Bearer ${token}` } : {},
    signal: AbortSignal.timeout(FETCH_TIMEOUT_MS),
  }).catch(() => Promise.reject(new Error('This node does not answer. Open the page of another coordinator.')));
  if (response.status === 401) throw new LoginError(token ? 'That is not a token of this cluster.' : 'Enter the content of credentials/read-only.token.');
  const reply = await response.json();
  // The password of a reader or writer is valid, but only another login can show the page.
  if (response.status === 403 && token) throw new LoginError(describeErrorReply(reply));
  if (!response.ok) throw new Error(describeErrorReply(reply));
  return reply;
}

/** @param {string} historyId @returns {Promise<Reply[]>} the last two pages of the list of jobs, which is oldest first */
async function fetchRecentJobs(historyId) {
  if (historyId !== cursorHistoryId) jobsCursor = '';
  cursorHistoryId = historyId;
  /** @type {{cursor: string, jobs: Reply[]}[]} */
  let pages = [];
  let cursor = jobsCursor;
  do {
    const { jobs, next } = await fetchReply('jobs', { limit: PAGE_LIMIT, ...(cursor && { cursor }) });
    pages = [...pages.slice(-1), { cursor, jobs }];
    jobsCursor = pages[0].cursor;
    cursor = next;
  } while (cursor);
  return pages.flatMap((page) => page.jobs);
}

/** @returns {Promise<Cluster>} */
async function fetchCluster() {
  const pendingStatus = fetchReply('status');
  const [status, { shards, nodes, health }, { moves }, { events }, jobs] = await Promise.all([
    pendingStatus, fetchReply('shards'), fetchReply('moves', { limit: PAGE_LIMIT }), fetchReply('timeline'),
    pendingStatus.then((reply) => (reply.rolled_back ? [] : fetchRecentJobs(reply.history_id)))]);
  return { status, shards, nodes, health, moves, events, jobs };
}

/** @param {string} id @param {import('./verdicts.js').Verdict} verdict */
function showVerdict(id, { severity, label, detail }) {
  getElement(id).className = severity;
  updateChildren(getElement(id), createLabel(severity, label), createElement('p', {}, detail));
}

/** Shows everything that an operator may act on, and withdraws it as soon as the data is old. */
function showVerdicts() {
  const ageMs = latest ? Math.max(Date.now() - latest.wallMs, performance.now() - latest.monotonicMs) : 0;
  const isCurrent = latest !== null && !lastFailure && ageMs <= MAX_DATA_AGE_MS;
  getElement('login').hidden = !(lastFailure instanceof LoginError);
  getElement('data').hidden = !latest;
  getElement('data').classList.toggle('stale', !isCurrent);
  getElement('error').hidden = isCurrent || (!latest && !lastFailure);
  const cause = lastFailure?.message ?? 'A reply is pending.';
  setText('error', latest ? `This page is out of date by ${Math.round(ageMs / 1000)} s. ${cause}` : cause);
  getElement('state').className = !latest ? 'neutral' : isCurrent ? assessAvailability(latest.status).severity : 'critical';
  if (!latest) {
    setText('state', lastFailure ? 'State unknown' : 'Loading');
    return;
  }
  const { status, problems } = latest;
  setText('state', isCurrent ? describeState(status) : 'State unknown');
  const verdicts = {
    availability: assessAvailability(status),
    snapshots: assessSnapshots(status, status.holds),
    completion: assessCompletion(status),
    attention: assessProblems(problems),
  };
  Object.entries(verdicts).forEach(([id, verdict]) => showVerdict(id, isCurrent ? verdict : UNKNOWN_VERDICT));
  showLatencyVerdict(isCurrent ? assessLatencies(status.user_latencies) : UNKNOWN_VERDICT);
  showHolds(status, isCurrent);
}

/** @param {Reply} status */
function showSummary(status) {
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
    ...Object.entries(figures).map(([name, value]) => createElement('div', {}, createElement('dt', {}, name), createElement('dd', {}, value))));
}

/** @param {Cluster} cluster */
function showDetails({ status, shards, nodes, moves, events, jobs }) {
  showSummary(status);
  showActiveWork(status);
  showLatencies(status.user_latencies);
  showBackups(status, jobs);
  showEndedJobs(jobs);
  showNodes(nodes, shards);
  showShards(shards);
  showMoves(moves);
  setText('moves-heading', moves.length < Number(PAGE_LIMIT) ? 'Moves in flight' : `The first ${PAGE_LIMIT} moves in flight`);
  const windowUs = Number(/** @type {HTMLSelectElement} */ (getElement('window')).value) * 1e6;
  setText('load-verdict', drawLoad(getElement('load'), shards));
  setText('timeline-verdict', drawTimeline(getElement('timeline'), events, status.time_us, windowUs));
}

async function refreshPage() {
  const [wallMs, monotonicMs] = [Date.now(), performance.now()];
  try {
    const cluster = await fetchCluster();
    latest = { status: cluster.status, problems: findProblems(cluster), wallMs, monotonicMs };
    lastFailure = null;
    showVerdicts();
    showProblems(latest.problems);
    showDetails(cluster);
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
['timeline', 'load'].forEach((id) => enableBarSelection(getElement(id), getElement(`${id}-detail`)));
// A hidden tab neither refreshes nor runs its timers on time.
document.addEventListener('visibilitychange', showVerdicts);
setInterval(showVerdicts, AGE_CHECK_INTERVAL_MS);
refreshPage();
