// What `useFeed` runs: an overview is right, or does not say `live`.

import { deepEqual, equal, ok } from 'node:assert/strict';
import { type TestContext, test } from 'node:test';
import { knownBug } from '../../test/marks.ts';
import type { LanternOptions } from '../src/index.ts';
import { OverviewFollower, type OverviewOptions, type OverviewView } from '../src/overview.ts';
import { served } from './fake-replica.ts';
import { jwt, range } from './fakes.ts';

const [FEED, BEATS] = ['lisbon/acme/*', 'lisbon/_outbox/app'];
const [PLAN, HIRING] = ['lisbon/acme/plan', 'lisbon/acme/hiring'];

type Loaded = { seqs: Record<string, number>; generation: string };

/** A database with a relay, whose generation is at first 100. */
function project(t: TestContext, options?: Partial<LanternOptions>) {
  const { lantern, replica, run, runUntil } = served(t, 'passed', options);
  const database = { seqs: { [PLAN]: 101 } as Loaded['seqs'], number: 100, isRelayed: true };
  const backend = { loadsAtMs: [] as number[], delay: async (_: AbortSignal) => {} };
  let beatAtMs = 0;
  const beat = () => {
    if (!database.isRelayed) return;
    replica.publish(BEATS, { generation: database.number, run: 'a', lag_ms: 0, late: [] });
    beatAtMs = Date.now();
  };
  beat();
  setInterval(beat, 5_000);
  const show = (topic: string, seq: number, rest: object = { data: 1 }) =>
    replica.publish(`${FEED}/3`, { topic, seq, time: '2027-01-08T10:02:00.000Z', ...rest });
  const edit = (topic: string, data: unknown = 1) => {
    database.seqs[topic] = (database.seqs[topic] ?? database.number) + 1;
    show(topic, database.seqs[topic], { data });
  };
  const applied: number[] = [];
  const current: OverviewOptions<Loaded, unknown> = {
    async load(signal) {
      backend.loadsAtMs.push(Date.now());
      const { number, seqs } = structuredClone(database);
      const place = { topic: BEATS, beat: replica.topic(BEATS).head, ageMs: Date.now() - beatAtMs };
      await backend.delay(signal);
      return { seqs, generation: JSON.stringify({ board: FEED, number, run: 'a', ...place }) };
    },
    apply(loaded, { topic, seq }) {
      if ((loaded.seqs[topic] ?? 0) >= seq) return loaded;
      applied.push(seq);
      return { ...loaded, seqs: { ...loaded.seqs, [topic]: seq } };
    },
    generationOf: ({ generation }) => generation,
  };
  const open = (feed = FEED) => {
    const page: { view?: OverviewView<Loaded> } = {};
    new OverviewFollower(lantern, feed, { current }, (view) => Object.assign(page, { view }));
    return page;
  };
  const page = open();
  const agree = async () => {
    await run(500);
    await runUntil('it is live', () => page.view?.status === 'live');
    deepEqual(page.view?.overview?.seqs, database.seqs);
  };
  const world = { lantern, replica, run, runUntil, database, backend, applied, current };
  return { ...world, show, edit, open, page, agree };
}

test('a new generation takes lost edits off the page', async (t) => {
  const { database, edit, agree, run } = project(t);
  await agree();
  edit(PLAN);
  edit(HIRING);
  await agree();
  Object.assign(database, { seqs: { [PLAN]: 101 }, number: 200 });
  await run(5_000);
  await agree();
});

test(
  'or the page is not live, if it gives no generation',
  knownBug('overview-with-no-generation-stays-live'),
  async (t) => {
    const { database, current, edit, open, run } = project(t);
    delete current.generationOf;
    const page = open();
    await run(500);
    edit(HIRING);
    await run(500);
    Object.assign(database, { seqs: { [PLAN]: 101 }, number: 200 });
    await run(60_000);
    ok(page.view?.status !== 'live' || !page.view.overview?.seqs[HIRING], 'it shows a lost edit');
  },
);

test('an edit of an earlier generation is never shown', async (t) => {
  const { show, page, agree, run } = project(t);
  await agree();
  show(HIRING, 7);
  await run(100);
  equal(page.view?.overview?.seqs[HIRING], undefined);
  await agree();
});

test("the outbox's own events, which a home's feed has, cause no load", async (t) => {
  const { show, backend, agree } = project(t);
  await agree();
  show(BEATS, 7);
  await agree();
  equal(backend.loadsAtMs.length, 1);
});

test('it lags while the relay is stopped', async (t) => {
  const { database, page, agree, run } = project(t);
  await agree();
  database.isRelayed = false;
  await run(13_000);
  equal(page.view?.status, 'lagging');
  database.isRelayed = true;
  await agree();
});

test('a name that is no feed is shown as an error, and throws nothing', (t) => {
  const { status, error } = project(t).open('lisbon//*').view ?? {};
  deepEqual([status, error?.code], ['closed', 'bad_topic']);
});

test('a load that hangs is given up, reported and made again', async (t) => {
  const { backend, page, agree, runUntil } = project(t);
  backend.delay = () => new Promise(() => {});
  await runUntil('it has asked', () => backend.loadsAtMs.length);
  backend.delay = async () => {};
  await runUntil('it says why', () => page.view?.error?.code === 'no_snapshot', 11_000);
  await agree();
});

test('signing out drops the overview at once, and aborts its load', async (t) => {
  let token: string | null = jwt(3_600, 1_800_000_000);
  const { lantern, backend, show, page, agree, run, runUntil } = project(t, { token: () => token });
  await agree();
  let loading: AbortSignal | undefined;
  backend.delay = (signal) => {
    loading = signal;
    return new Promise(() => {});
  };
  show(PLAN, 102, { reset: true });
  await runUntil('it loads again', () => loading);
  token = null;
  lantern.renewToken().catch(() => {});
  await run(50);
  const { status, overview, error } = page.view ?? {};
  deepEqual([status, overview, error?.code], ['closed', undefined, 'signed_out']);
  ok(loading?.aborted);
});

test("a board's reset spreads the loads, and edits show meanwhile", async (t) => {
  const { backend, show, edit, open, page, agree, run } = project(t);
  const pages = [page, ...range(39).map(() => open())];
  await run(15_000);
  backend.loadsAtMs.length = 0;
  show(PLAN, 101, { reset: true });
  edit(PLAN);
  await run(1_000);
  ok(backend.loadsAtMs.length < 12, `${backend.loadsAtMs.length} loads in the first second`);
  const waiting = pages.filter(({ view }) => view?.status === 'catching_up');
  ok(waiting.length >= 40 - backend.loadsAtMs.length);
  ok(pages.every(({ view }) => view?.overview?.seqs[PLAN] === 102));
  await run(10_000);
  equal(backend.loadsAtMs.length, 40);
  await agree();
});

for (const [bytes, where] of [
  [10, 'on the page, so they cannot expire'],
  [250_000, 'in the log once they pass 1 MiB'],
] as const) {
  test(`events during a load wait ${where}`, async (t) => {
    const { replica, backend, applied, edit, agree, run, runUntil } = project(t);
    backend.delay = () => new Promise((resolve) => setTimeout(resolve, 8_000));
    await runUntil('it has asked', () => backend.loadsAtMs.length);
    for (const _ of range(10)) edit(PLAN, 'x'.repeat(bytes));
    await run(1_000);
    equal(replica.isRead(`${FEED}/3`), bytes === 10);
    await agree();
    deepEqual([applied, backend.loadsAtMs.length], [range(10).map((n) => 101 + n), 1]);
  });
}
