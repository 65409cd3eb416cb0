// Turns the server's views into what the panels show. It touches neither the page nor a clock.

import { gatewaysOf, nameOf } from './gateways.js';

/** @import { Bottleneck, Clients, ClusterView, HomeState, Problem, Process, RegionView, Replica, ReplicaState } from './api.js' */
/** @import { Gateway } from './gateways.js' */

/**
 * @typedef {object} Feed One home's events, as one region gets them.
 * @property {HomeState | 'unknown' | 'not_kept'} state `live` or `cut_off` only if every ready replica is
 * @property {boolean} flows whether any ready replica gets it
 * @property {number | null} lagMs that of the worst ready replica
 * @property {Map<string, number>} lanesByParent
 *
 * @typedef {object} Region
 * @property {string} name
 * @property {Replica[]} replicas
 * @property {Map<string, Feed>} feeds by home
 * @property {Gateway[]} gateways
 * @property {number[]} wholeKeepers for each column; empty if it has only one
 * @property {number | null} connections null if no replica answers
 * @property {number | null} eventsPerS published to it; null until there are two views
 * @property {number | null} deliveriesPerS
 *
 * @typedef {{atMs: number, regions: Region[]}} Moment
 * @typedef {{atMs: number, text: string, tone: 'good' | 'warn' | 'bad'}} Change
 */

export const WINDOW_MS = 300_000;
const CHANGES_KEPT = 100;
const TONES = /** @type {const} */ ({
  ready: 'good',
  sick: 'warn',
  unready: 'warn',
  unknown: 'warn',
  stopping: 'warn',
  stopped: 'warn',
  down: 'bad',
  lost: 'bad',
});

/** @param {number[]} numbers */
export const sum = (numbers) => numbers.reduce((a, b) => a + b, 0);

/** @param {Replica} replica */
export function health({ state, error }) {
  if (!state) return error ? 'down' : 'unknown';
  if (state.not_ready) return 'unready';
  return state.sick ? 'sick' : 'ready';
}

/** The last few minutes, as this page saw them. */
export class Timeline {
  /** Oldest first. Only the newest keeps its replicas and gateways. @type {Moment[]} */
  moments = [];
  /** Newest first. @type {Change[]} */
  changes = [];
  /** @type {Problem[]} */
  problems = [];
  /** @type {Bottleneck[]} */
  bottlenecks = [];
  /** From the last view that came. @type {Region[]} */
  #known = [];

  get regions() {
    return this.moments.at(-1)?.regions ?? [];
  }

  /** @param {ClusterView} view @param {number} atMs @param {Process[]} processes of `lantern dev` */
  add(view, atMs, processes) {
    const regions = summariseAll(view.regions, this.#known, processes);
    const found = regions.flatMap((region) => {
      const before = this.#known.find(({ name }) => name === region.name);
      return before ? differences(before, region) : [];
    });
    for (const { name, full } of view.bottlenecks) {
      if (!full || this.bottlenecks.some((old) => old.name === name && old.full)) continue;
      found.push({ text: `${name} is full`, tone: 'warn' });
    }
    this.changes.unshift(...found.map((change) => ({ ...change, atMs })));
    this.changes.splice(CHANGES_KEPT);
    this.#known = regions;
    this.#record(regions, atMs);
    this.bottlenecks = view.bottlenecks;
    this.problems = view.problems.map((problem) => ({
      ...problem,
      replicas: problem.replicas.map((address) => nameOf(address, processes)),
    }));
  }

  /**
   * No view came, so only names are known: these, or else the last view's.
   * @param {number} atMs @param {Process[]} [processes]
   */
  addGap(atMs, processes) {
    const names =
      processes?.filter(({ gateway }) => !gateway) ??
      this.#known.flatMap(({ name, replicas }) => replicas.map(({ id }) => ({ id, region: name })));
    const blanks = [...new Set(names.map(({ region }) => region))].map((region) => ({
      region,
      replicas: names
        .filter((one) => one.region === region)
        .map(({ id }) => ({ id, state: null, error: null })),
      gateways: [],
    }));
    this.#record(summariseAll(blanks, [], processes ?? []), atMs);
    this.bottlenecks = [];
    this.problems = [];
  }

  /** @param {Region[]} regions @param {number} atMs */
  #record(regions, atMs) {
    const last = this.moments.at(-1);
    if (last)
      last.regions = last.regions.map((region) => ({ ...region, replicas: [], gateways: [] }));
    this.moments = [
      ...this.moments.filter((old) => atMs - old.atMs < WINDOW_MS),
      { atMs, regions },
    ];
  }
}

/** @type {(views: RegionView[], before: Region[], processes: Process[]) => Region[]} */
function summariseAll(views, before, processes) {
  const homes = views.map(({ region }) => region);
  return views.map(({ region: name, replicas, gateways, whole_keepers: wholeKeepers = [] }) => {
    const own = processes.filter(({ region }) => region === name);
    const members = { replicas, gateways: gatewaysOf(gateways, own) };
    const old = before.find((region) => region.name === name);
    const summary = summarise(name, members, homes, old ?? { replicas: [], gateways: [] });
    return { ...summary, wholeKeepers };
  });
}

/** @typedef {Pick<Region, 'replicas' | 'gateways'>} Members */

/** @type {(name: string, members: Members, homes: string[], before: Members) => Omit<Region, 'wholeKeepers'>} */
function summarise(name, members, homes, before) {
  const states = members.replicas.flatMap(({ state }) => state ?? []);
  const [old, now] = [counters(before), counters(members)];
  const events = rates(
    old,
    now,
    ({ homes }) => homes?.find(({ home }) => home === name)?.events_applied,
  );
  const deliveries = rates(old, now, ({ clients }) => clients.deliveries);
  return {
    name,
    ...members,
    feeds: new Map(homes.map((home) => [home, feed(states, home)])),
    connections: now.size ? sum([...now.values()].map(({ clients }) => clients.connections)) : null,
    // Each replica applies every event of its own home, but one that is catching up does so faster.
    eventsPerS: events.toSorted((a, b) => a - b)[(events.length - 1) >> 1] ?? null,
    deliveriesPerS: deliveries.length ? sum(deliveries) : null,
  };
}

/** @typedef {{uptime_ms: number, clients: Clients, homes?: ReplicaState['homes']}} Counters */

/** Of the replicas and gateways that run, by name. @param {Members} members */
function counters({ replicas, gateways }) {
  /** @type {Map<string, Counters>} */
  const found = new Map();
  for (const { id, state } of [...replicas, ...gateways.filter((one) => one.health !== 'lost')]) {
    if (state) found.set(id, state);
  }
  return found;
}

/**
 * A counter's rise per second, in each process that has not restarted between two views.
 * @type {(before: Map<string, Counters>, after: Map<string, Counters>, counter: (of: Counters) => number | undefined) => number[]}
 */
function rates(before, after, counter) {
  return [...after].flatMap(([name, now]) => {
    const old = before.get(name);
    if (!old || now.uptime_ms <= old.uptime_ms) return [];
    const rise = (counter(now) ?? Number.NaN) - (counter(old) ?? Number.NaN);
    return rise >= 0 ? (rise * 1000) / (now.uptime_ms - old.uptime_ms) : [];
  });
}

/** @type {(states: ReplicaState[], home: string) => Feed} */
function feed(states, home) {
  const serving = states.filter((state) => !state.not_ready);
  const standings = serving.flatMap(({ homes }) => homes.filter((one) => one.home === home));
  const lags = standings.flatMap(({ lag_ms }) => lag_ms ?? []);
  const pulled = states.flatMap(({ feeds }) => feeds.filter((one) => one.home === home));
  const isKept = states.some(({ homes }) => homes.some((one) => one.home === home));
  const otherwise = isKept || states.length === 0 ? 'unknown' : 'not_kept';
  const [first = otherwise, ...others] = new Set(standings.map(({ state }) => state));
  // While a lane changes hands, two replicas may both report it.
  const parents = [...new Map(pulled.map(({ lane, parent }) => [lane, parent])).values()].sort();
  return {
    state: others.length > 0 ? 'lagging' : first,
    flows: standings.some(({ state }) => state !== 'cut_off'),
    lagMs: lags.length ? Math.max(...lags) : null,
    lanesByParent: new Map(
      parents.map((parent) => [parent, parents.filter((one) => one === parent).length]),
    ),
  };
}

/** @type {(before: Region, after: Region) => Pick<Change, 'text' | 'tone'>[]} */
function differences(before, after) {
  /** @type {Pick<Change, 'text' | 'tone'>[]} */
  const found = [];
  const healthBefore = healths(before);
  for (const [id, now] of healths(after)) {
    if (healthBefore.get(id) !== now) found.push({ text: `${id} is ${now}`, tone: TONES[now] });
  }
  for (const [home, now] of after.feeds) {
    const old = before.feeds.get(home);
    const parents = [...now.lanesByParent.keys()].join(' and ');
    if (!old || now.state === 'unknown' || now.state === 'not_kept') continue;
    if (now.state === 'cut_off') {
      const text =
        home === after.name ? `${home} has no majority` : `${after.name} is cut off from ${home}`;
      if (old.state !== 'cut_off') found.push({ text, tone: 'bad' });
    } else if (old.state === 'cut_off') {
      found.push({ text: `${after.name} has ${home}'s feed again`, tone: 'good' });
    } else if (parents && parents !== [...old.lanesByParent.keys()].join(' and ')) {
      const route = parents === home ? 'directly' : `through ${parents}`;
      found.push({
        text: `${after.name} gets ${home}'s feed ${route}`,
        tone: parents === home ? 'good' : 'warn',
      });
    }
  }
  return found;
}

/** @type {(members: Members) => Map<string, keyof typeof TONES>} */
const healths = ({ replicas, gateways }) =>
  new Map(
    [...replicas.map((one) => ({ id: one.id, health: health(one) })), ...gateways].map(
      ({ id, health }) => [id, /** @type {keyof typeof TONES} */ (health)],
    ),
  );
