// A wrong clock may cost time, but makes no page `live` and wrong.

import { equal, ok } from 'node:assert/strict';
import { after, before, type TestContext, test } from 'node:test';
import { setTimeout as sleep } from 'node:timers/promises';
import { range } from '../typescript/test/fakes.ts';
import { end, until } from './cluster.ts';
import { Rig, soon } from './outbox-rig.ts';

/** The number of a generation that starts at this time. */
const numberAt = (ms: number) => (ms - Date.UTC(2025, 0)) * 64;
const numberIn = (seconds: number) => numberAt(Date.now() + seconds * 1000);
const BEATS = 'public_lantern.lantern_generations';

let rig: Rig;
const query = (sql: string) => rig.postgres.pool.query(sql);
const generationIn = async (db: object) =>
  JSON.parse((await rig.docs.fetchBoard(db, 'lisbon/clocks/board')).generation);

before(async () => {
  rig = await Rig.start();
});
after(() => rig.stop());

/** Leaves the last heartbeat as a primary would whose clock is this far ahead. */
async function lastBeatShifted(t: TestContext, seconds: number) {
  const relay = rig.startRelay(t);
  await rig.heartbeat();
  await end(relay);
  await query(`update ${BEATS} set stored_at = now() + interval '${seconds} s'`);
}

test("a heartbeat's age is unknown on a standby, and after the clock has gone back", async (t) => {
  await lastBeatShifted(t, 45);
  equal((await generationIn(rig.postgres.pool)).ageMs, null);

  const standby = await rig.postgres.standby(t);
  rig.startRelay(t);
  await rig.heartbeat();
  await rig.heartbeat();
  await until('the standby is vouched for', async () => (await generationIn(standby)).run);
  equal((await generationIn(standby)).ageMs, null);
});

test('starts no generation until the clock has passed the last one', async (t) => {
  const first = rig.startRelay(t);
  await rig.heartbeat();
  await end(first);
  await query(`update ${BEATS} set generation = ${numberIn(600)}; truncate outbox`);
  const { number } = await generationIn(rig.postgres.pool);

  const relay = rig.startRelay(t);
  await until('it says why it waits', () => /clock has gone back/.test(relay.log));
  equal((await generationIn(rig.postgres.pool)).number, number);

  const near = numberIn(2);
  await query(`update ${BEATS} set generation = ${near}`);
  await rig.heartbeat();
  ok((await generationIn(rig.postgres.pool)).number > near);
});

test('a page goes live from a standby whose clock is ahead, unless that has stopped', async (t) => {
  await query(`create function slow_clock() returns trigger language plpgsql
      as $$ begin new.stored_at := new.stored_at - interval '20 s'; return new; end $$;
    create trigger slow_clock before update of key on ${BEATS} for each row execute function slow_clock()`);
  t.after(() => query('drop function slow_clock cascade'));
  rig.startRelay(t);
  await rig.heartbeat();
  const standby = await rig.postgres.standby(t);
  const lantern = rig.connect(t, 'lisbon');
  const open = () => {
    const page = { states: [] as string[], loads: 0 };
    const load = (topic: string) => rig.docs.fetchBoard(standby, topic).finally(() => page.loads++);
    const onState = (state: string) => page.states.push(state);
    rig.docs.openBoard(lantern, 'lisbon/clocks/standby', load, () => {}, onState);
    return page;
  };
  const early = open();
  await until('it is live', () => early.states.includes('live'));

  await standby.query('select pg_wal_replay_pause()');
  for (const _ of range(3)) await rig.heartbeat();
  const late = open();
  await until('it has loaded again', () => late.loads > 1);
  ok(!late.states.includes('live'));
});

/** Restores the database to before a generation that began, and was used, by a clock this fast. */
async function restoreToBeforeFastClock(t: TestContext, seconds: number) {
  const fast = numberIn(seconds);
  const { number } = await generationIn(rig.postgres.pool);
  await query(`update ${BEATS} set generation = ${fast}`);
  const first = rig.startRelay(t);
  await rig.edit('lisbon/clocks/board');
  await rig.drained();
  await end(first);

  await query(`update ${BEATS} set generation = ${number}; truncate boards`);
  return { fast, relay: rig.startRelay(t) };
}

test('a backup from before a fast clock starts a generation above the numbers since', async (t) => {
  const mayStartAtMs = Date.now() + 15_000 + 60_000;
  const { fast } = await restoreToBeforeFastClock(t, 15);
  await sleep(mayStartAtMs - Date.now());
  await soon('it is above them', async () => (await generationIn(rig.postgres.pool)).number > fast);
  await rig.edit('lisbon/clocks/board');
  await rig.open(t, 'lisbon', ['lisbon/clocks/board']);
});

test('and none below them meanwhile', async (t) => {
  const { fast, relay } = await restoreToBeforeFastClock(t, 600);
  await until('it says why it waits', () => /must wait until .*Z/.test(relay.log));
  const waitsUntilMs = Date.parse(`${/must wait until (.*Z)/.exec(relay.log)?.[1]}`);
  equal(numberAt(waitsUntilMs), fast + 60_000 * 64);
  await rig.edit('lisbon/clocks/board');
  const pages = await rig.open(t, 'lisbon', ['lisbon/clocks/other'], 'lagging');
  await sleep(6_000); // A heartbeat would have come.
  equal(pages[0]?.lives, 0);
  equal(await rig.waiting(), 1);
});
