// Random edits, restores, restarts, failovers, mistakes and failing loads. A seed fixes the actions, but not how they
// interleave with the real processes. For more: SEEDS=2,3,4 STEPS=200 npx tsx --test <this file>

import { deepEqual, equal, ok } from 'node:assert/strict';
import { test } from 'node:test';
import { setTimeout as sleep } from 'node:timers/promises';
import { isDeepStrictEqual } from 'node:util';
import { Publisher, type TopicState } from 'lantern-client';
import { range } from '../typescript/test/fakes.ts';
import { BACKUPS } from './backups.ts';
import { end, until } from './cluster.ts';
import { BLINDNESS, UNANNOUNCED } from './outbox-faults.ts';
import { type Page, Rig } from './outbox-rig.ts';

const SEEDS = (process.env.SEEDS ?? '1').split(',').map(Number);
const STEPS = Number(process.env.STEPS ?? 160);
const CHECK_EVERY_STEPS = 40;
const LOOK_EVERY_MS = 250;
/** Heartbeats may be missing for 12 s, and a page may be 7 s behind. The rest is slack. */
const WRONG_FOR_MS = 30_000;
const TOPICS = range(10).map((n) => `${n % 2 ? 'lisbon' : 'sydney'}/random/${n}`);

function randomFrom(seed: number) {
  let state = seed * 7919;
  return (limit: number) => {
    state = (state * 48271) % 2147483647;
    return state % limit;
  };
}

/** A page may show this card, which Lantern takes only until a relay has claimed the topic. */
const FOREIGN = 'foreign';
const named = (cards: object = {}) =>
  Object.keys(cards)
    .filter((card) => card !== FOREIGN)
    .sort()
    .join();

/** Looks at the pages until it is stopped, and then gives the longest that one stayed live and wrong. */
function watch(rig: Rig, pages: Page[]) {
  let isOver = false;
  const longest = (async () => {
    const wrongMs = new Map<Page, number>();
    let longestMs = 0;
    while (!isOver) {
      await sleep(LOOK_EVERY_MS);
      const found = await rig.postgres.pool
        .query('select topic, cards from boards')
        .catch(() => {});
      for (const page of found ? pages : []) {
        const cards = found?.rows.find(({ topic }) => topic === page.topic)?.cards ?? {};
        const isWrong = page.state === 'live' && !isDeepStrictEqual(page.cards, cards);
        // Looks are counted, so that a stall of this process adds nothing.
        const ms = isWrong ? (wrongMs.get(page) ?? 0) + LOOK_EVERY_MS : 0;
        wrongMs.set(page, ms);
        longestMs = Math.max(longestMs, ms);
      }
    }
    return longestMs;
  })();
  return () => {
    isOver = true;
    return longest;
  };
}

for (const seed of SEEDS) {
  test(`a page that says live shows a board that existed, and ends on the last, seed ${seed}`, async (t) => {
    const rig = await Rig.start();
    const { postgres } = rig;
    const [below, luck] = [randomFrom(seed), randomFrom(seed + 1_000)];
    const pick = <T>(items: T[]) => items[below(items.length)] as T;
    const pages: Page[] = [];
    const restores: (() => Promise<unknown>)[] = [];
    await rig.addRelayRole();
    const url = await postgres.namedUrl(t, 'relay');
    const relays = [rig.startRelay(t, { url })];
    const clients = ['lisbon', 'sydney'].map((region) => rig.connect(t, region));
    t.after(() => rig.stop());
    // Every edit adds a card of its own, so a mix of two histories is in neither.
    const [existed, shownLive] = [new Set(['']), new Set<string>()];
    const story: string[] = [];
    /** What each relay may name as it refuses to start: the faults that it has met. */
    const excuses = new Map<object, RegExp[]>();
    let loadsFail = false;
    let areOwned = false;

    async function flakyFetch(topic: string) {
      const snapshot = await rig.fetchBoard(topic);
      const fault = loadsFail ? luck(8) : -1;
      if (fault === 0) throw new Error('the network failed');
      if (fault === 1) return { statusCode: 500, error: 'Internal Server Error' };
      if (fault === 2) await sleep(2_000);
      if (fault === 3) await sleep(12_000); // It is given up, and then shows its old snapshot.
      return snapshot;
    }

    function openPage(topic = pick(TOPICS)) {
      const page: Page = { topic, loads: 0, lives: 0 };
      // The client has its say in the same task, so no page is painted between the two.
      const show = (part: Partial<Page>) => {
        Object.assign(page, part);
        setImmediate(() => page.state === 'live' && shownLive.add(named(page.cards)));
      };
      const onState = (state: TopicState) => show({ state });
      rig.docs.openBoard(
        pick(clients),
        topic,
        flakyFetch,
        (cards: object) => show({ cards }),
        onState,
      );
      pages.push(page);
    }

    async function noteBoards() {
      const { rows } = await postgres.pool.query('select cards from boards');
      for (const { cards } of rows) existed.add(named(cards));
    }

    async function edit(topic = pick(TOPICS)) {
      for (const _ of range(1 + below(3))) {
        // A board whose number went back cannot be edited while a row with its next one waits.
        await rig.edit(topic).catch((error) => equal(error.constraint, 'outbox_pkey'));
        await noteBoards();
      }
    }

    let changes = 0;
    async function changeUnannounced() {
      const [name, sql] = pick(Object.entries(UNANNOUNCED));
      story.push(name);
      await postgres.pool.query(sql(pick(TOPICS), `by hand ${++changes}`));
      await noteBoards();
    }

    /** No page may stay `live` and wrong, even while the fault lasts. */
    async function blind() {
      const [name, { cause, mend, named: excuse }] = pick(Object.entries(BLINDNESS));
      story.push(name);
      for (const relay of relays) excuses.set(relay, [...(excuses.get(relay) ?? []), excuse]);
      await postgres.pool.query(cause);
      await edit();
      await changeUnannounced();
      await rig.honest(pages);
      await postgres.pool.query(mend);
    }

    async function publishPastTheOutbox(isReset: boolean) {
      const topic = pick(TOPICS);
      await edit(topic);
      const addresses = rig.cluster.addresses(topic.split('/')[0] as string);
      const publisher = new Publisher({ addresses, token: rig.cluster.token(600) });
      const sent = isReset
        ? publisher.reset(topic)
        : publisher.publish(topic, { card: FOREIGN, column: 'done' });
      const code = await sent.then(
        () => 'stored',
        (error) => error.code,
      );
      ok(code === 'forbidden' || (code === 'stored' && !areOwned), code);
    }

    /** Their rows stay. */
    const addRefusedTopics = () =>
      postgres.pool.query(`insert into outbox
        select 'lisbon//' || n, 1, '1' from generate_series(1, 20) n on conflict do nothing`);

    const restart = (signal: 'SIGINT' | 'SIGQUIT') =>
      postgres.stop(signal).then(() => postgres.start());
    const actions: [weight: number, name: string, act: () => unknown][] = [
      [14, 'edit', () => edit()],
      [4, 'change unannounced', changeUnannounced],
      [1, 'foreign event', () => publishPastTheOutbox(false)],
      [1, 'foreign reset', () => publishPastTheOutbox(true)],
      [1, 'refused topics', addRefusedTopics],
      [1, 'blind the relays', blind],
      [1, 'fail over', () => postgres.failOver()],
      [4, 'open', () => openPage()],
      [2, 'wait', () => sleep(below(3_000))],
      [2, 'back up', async () => restores.push(await pick(Object.values(BACKUPS))(postgres))],
      [2, 'restore', () => pick(restores)()],
      [1, 'restart', () => restart('SIGINT')],
      [1, 'crash', () => restart('SIGQUIT')],
      [1, 'kill relays', () => Promise.all(relays.splice(0).map((one) => end(one, 'SIGKILL')))],
      [2, 'start a relay', () => relays.length < 2 && relays.push(rig.startRelay(t, { url }))],
      [1, 'freeze a relay', () => relays[0]?.kill('SIGSTOP')],
      [2, 'thaw', () => relays[0]?.kill('SIGCONT')],
      [1, 'cut', () => rig.cluster.control('cut', 'sydney')],
      [2, 'heal', () => rig.cluster.control('heal')],
    ];
    const deck = actions.flatMap((action) => range(action[0]).map(() => action));

    restores.push(await BACKUPS["a dump that lacks the relay's tables"](postgres));
    for (const topic of TOPICS) openPage(topic);
    await rig.agree(pages);
    t.after(() => t.diagnostic(story.join(', ')));
    const stopWatching = watch(rig, pages);
    t.after(stopWatching);
    for (const step of range(STEPS)) {
      const [, name, act] = pick(deck);
      story.push(name);
      loadsFail = true;
      await act();
      await sleep(below(200));
      if (step % CHECK_EVERY_STEPS > 0 && step < STEPS) continue;

      story.push('CHECK');
      await rig.honest(pages);
      loadsFail = false;
      await rig.cluster.control('heal');
      relays[0]?.kill('SIGCONT');
      if (relays.length === 0) relays.push(rig.startRelay(t, { url }));
      await until('the outbox is empty', async () => {
        // One that starts while it is blind exits, and a service manager would start it again.
        for (const [index, relay] of relays.entries()) {
          if (!relay.exitCode || !relay.stderr?.closed) continue;
          const refusal = /set-up is not as.*/.exec(relay.log)?.[0] ?? '';
          ok(
            excuses.get(relay)?.some((excuse) => excuse.test(refusal)),
            relay.log,
          );
          relays[index] = rig.startRelay(t, { url });
        }
        return !(await rig.waiting('%/random/%'));
      });
      await rig.honest(pages);
      // The page of a board that was deleted need not be `live` until it exists again.
      const sql = 'select unnest($1::text[]) topic except select topic from boards';
      for (const { topic } of (await postgres.pool.query(sql, [TOPICS])).rows) await edit(topic);
      await rig.agree(pages);
      await rig.drained('%/random/%');
      areOwned = true;
    }
    const wrongMs = await stopWatching();
    t.diagnostic(`a page was live and wrong for up to ${wrongMs} ms`);
    ok(wrongMs < WRONG_FOR_MS);
    ok(shownLive.size > TOPICS.length, 'pages were live on many boards');
    deepEqual(
      [...shownLive].filter((board) => !existed.has(board)),
      [],
    );
  });
}
