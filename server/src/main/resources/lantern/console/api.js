// What the console asks of the server that sent it. Paths are relative, so a proxy may add a prefix.

import { byId } from './dom.js';

/**
 * @typedef {'live' | 'lagging' | 'cut_off'} HomeState
 * @typedef {{connections: number, subscriptions: number, deliveries: number}} Clients
 * @typedef {object} ReplicaState
 * @property {number[]} leads
 * @property {{home: string, lane: number, parent: string}[]} feeds
 * @property {string} version
 * @property {number} uptime_ms
 * @property {string | null} not_ready
 * @property {{home: string, state: HomeState, lag_ms: number | null, events_applied: number}[]} homes
 * @property {Clients} clients
 * @property {string | null} sick
 * @property {{number: number, count: number, whole: boolean, surplus_lanes: number} | null} [column]
 * @property {{used_bytes: number, free_bytes: number}} disk
 *
 * @typedef {{id: string, state: ReplicaState | null, error: string | null}} Replica Neither, if nobody could be asked.
 * @typedef {{region: string, replicas: string[], what: string}} Problem
 * @typedef {{gateway: string, version: string, uptime_ms: number, gone_ms: number | null, topics: number, clients: Clients}} GatewayState
 * @typedef {{standing: 'ready' | 'stopping' | 'lost', replica: string, state: GatewayState}} GatewayView
 * @typedef {{name: string, from: string, to: string | null, capacity: number, load: number, full: boolean, lanes: Record<string, number>}} Bottleneck An egress has no `to`.
 * @typedef {{region: string, replicas: Replica[], gateways: GatewayView[], whole_keepers?: number[]}} RegionView
 * @typedef {{regions: RegionView[], bottlenecks: Bottleneck[], problems: Problem[]}} ClusterView
 *
 * @typedef {{process: string, error: string}} Unanswered
 * @typedef {{topic: string, watch: boolean, roster: boolean, asked_at: string, left_at: string | null, from: string, cursor: string, behind: number | null, lag_ms: number | null}} Followed
 * @typedef {{time: string, type: string, code: string, topic?: string, home?: string, cursor?: string, message?: string}} Notice
 * @typedef {{process: string, region: string, user: string | null, address: string | null, forwarded_for: string | null, transport: string}} Peer
 * @typedef {{opened_at: string, age_ms: number, ended_at: string | null, reason: string | null, message: string | null}} Life
 * @typedef {Peer & Life & {stalled: boolean, topic_count: number, topics: Followed[], earlier_topics: Followed[], lacks_earlier_topics?: boolean | null, notices: Notice[]}} Connection
 * @typedef {{connections: Connection[], connection_count: number, ended: Connection[], ended_count: number, forgotten_until: string | null, unanswered: Unanswered[]}} ConnectionsView
 * @typedef {{seq: number, time: string | null, bytes: number, preview: string | null}} StoredEvent
 * @typedef {{topic: string, epoch: string, head: number, state: HomeState, lag_ms: number | null, truncated: boolean, events: StoredEvent[]}} TopicView
 * @typedef {{project: string, published: number, published_bytes: number, delivered: number, socket_seconds: number}} ProjectUsage
 * @typedef {{projects: ProjectUsage[], next: string | null, others: ProjectUsage, unanswered: Unanswered[]}} UsageView
 *
 * @typedef {{a: string, b: string, cut: boolean, delay_ms: number, usual_delay_ms: number, cap_mbit: number, loss_percent: number}} Link
 * @typedef {{id: string, region: string, state: string, client: string, admin: string, gateway: boolean}} Process
 * @typedef {{replicas: Process[], links: Link[], egresses: {region: string, cap_mbit: number}[]}} DevState
 */

const TOKEN_KEY = 'lantern-admin-token';
const TIMEOUT_MS = 15_000;

let isDev = false;

/** It is kept for this tab only. */
export const token = () => sessionStorage.getItem(TOKEN_KEY) ?? undefined;

/** Asks for a token for as long as one is refused. @param {string} path @param {Record<string, string>} [query] */
export async function adminGet(path, query) {
  for (;;) {
    const response = await request(
      `v1/${path}${query ? `?${new URLSearchParams(query)}` : ''}`,
      withToken(),
    );
    // With auth off, a 403 is about the page's address, and no token would help.
    if (response.status !== 401 && !(response.status === 403 && token())) return parse(response);
    const refusal = token() ? 'That token is wrong, has expired, or lacks "admin". ' : '';
    await askForToken(refusal + tokenAdvice(), false);
  }
}

export const isAskingForToken = () => byId('login').hasAttribute('open');

export const changeToken = () => askForToken(tokenAdvice(), true);

const tokenAdvice = () =>
  isDev
    ? 'Paste the LANTERN_TOKEN that "lantern dev" printed. The demo board needs its right to subscribe and publish.'
    : 'Paste one with the "admin" claim, such as "lantern token --admin" prints.';

/** Null unless this page came from `lantern dev`. @returns {Promise<DevState | null>} */
export async function devState() {
  const response = await request('dev/state', {});
  isDev = response.status !== 404;
  return isDev ? parse(response) : null;
}

/** @type {(words: string[]) => Promise<DevState>} */
export const order = async (words) =>
  parse(await request(`dev/${words.map(encodeURIComponent).join('/')}`, { method: 'POST' }));

/** @type {(topic: string) => Promise<{cursor: string, columns: number[]}>} */
export const demoBoard = async (topic) =>
  parse(await request(`dev/board?${encodeURIComponent(topic)}`, {}));

/** Null unless the page's own token may revoke. @type {(user: string) => Promise<string | null>} */
export async function demoToken(user) {
  const response = await request(`dev/token?${user}`, withToken());
  return response.status === 403 ? null : parse(response);
}

const withToken = () => (token() ? { headers: { Authorization: `Bearer ${token()}` } } : {});

/** @type {(path: string, init: RequestInit) => Promise<Response>} */
const request = (path, init) => fetch(path, { ...init, signal: AbortSignal.timeout(TIMEOUT_MS) });

/** @param {Response} response */
async function parse(response) {
  if (response.ok) return response.json();
  const isText = response.headers.get('content-type')?.startsWith('text/plain');
  const message = isText
    ? await response.text()
    : (await response.json().catch(() => ({}))).message;
  throw new Error(message ?? `the server answers ${response.status}`);
}

/** @type {(reason: string, mayKeep: boolean) => Promise<void>} */
async function askForToken(reason, mayKeep) {
  const dialog = /** @type {HTMLDialogElement} */ (byId('login'));
  const field = /** @type {HTMLInputElement} */ (byId('token'));
  byId('login-reason').textContent = reason;
  Object.assign(byId('keep-token'), { hidden: !mayKeep, onclick: () => dialog.close() });
  dialog.returnValue = '';
  dialog.showModal();
  await new Promise((closed) => dialog.addEventListener('close', closed, { once: true }));
  if (dialog.returnValue && field.value) sessionStorage.setItem(TOKEN_KEY, field.value.trim());
  field.value = '';
}
