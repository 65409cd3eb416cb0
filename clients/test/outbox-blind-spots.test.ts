// Ways in which a page may misjudge its database: `live` when it is wrong, or late when all is well.

import { equal } from 'node:assert/strict';
import { after, before, type TestContext, test } from 'node:test';
import { setTimeout as sleep } from 'node:timers/promises';
import { isDeepStrictEqual } from 'node:util';
import pg from 'pg';
import { until } from './cluster.ts';
import { outsideFaultModel } from './marks.ts';
import { Gate } from './outbox-gate.ts';
import { Rig, soon } from './outbox-rig.ts';

let rig: Rig;

before(async () => {
  rig = await Rig.start();
});
after(() => rig.stop());

/** A live page, on a database of its own. Its backend has no checksum. */
async function openEdited(t: TestContext, name: string) {
  const topic = `lisbon/${name}/board`;
  const { url, pool } = await rig.addDatabase(t, name);
  rig.startRelay(t, { url, pulseUrl: null });
  const backend = { pool };
  const pulse = setInterval(
    () => backend.pool.query('select lantern_pulse()').catch(() => {}),
    500,
  );
  t.after(() => clearInterval(pulse));
  const fetchBoard = () => rig.docs.fetchBoard(backend.pool, topic);
  const page = rig.follow(rig.connect(t, 'sydney'), topic, fetchBoard);
  const isRight = async () => isDeepStrictEqual(page.cards, (await fetchBoard()).board);
  await until('the relay has begun', () => page.state === 'live');
  await rig.edit(topic, 1, pool);
  await until('the page has the edit', () => page.state === 'live' && isRight());
  return {
    pool,
    url,
    page,
    stopPulse: () => clearInterval(pulse),
    soonHonest: (limitMs?: number) =>
      soon('the page is right, or not live', () => page.state !== 'live' || isRight(), limitMs),
    async moveAndEdit() {
      await rig.postgres.failOver();
      backend.pool = rig.postgres.connect(rig.postgres.url.replace(/postgres$/, name));
      t.after(() => backend.pool.end());
      await rig.edit(topic, 1, backend.pool);
      return backend.pool;
    },
  };
}

/** Holds a pulse's transaction open until the test ends. */
async function beginPulse(t: TestContext, connectionString: string) {
  const session = new pg.Client({ connectionString }).on('error', () => {});
  await session.connect();
  t.after(() => session.end());
  await session.query('begin; select lantern_pulse()');
}

test('a page does not stay live with an event that misdescribes its change', {
  ...outsideFaultModel('known-misdescribed'),
}, async (t) => {
  const { pool, soonHonest } = await openEdited(t, 'misdescribed');
  await pool.query(`with board as (
      update boards set seq = seq + 1, cards = cards || '{"a": "done"}' returning *)
    insert into outbox select topic, seq, '{"card": "a", "column": "doing"}' from board`);
  await soonHonest();
});

test('nor when the application moves to a copy and the relay does not', async (t) => {
  const { moveAndEdit, soonHonest } = await openEdited(t, 'moved');
  await moveAndEdit();
  await soonHonest();
});

test('nor when that application has never sent a pulse', async (t) => {
  const topic = 'lisbon/pulseless/board';
  const { url, pool } = await rig.addDatabase(t, 'pulseless');
  const relay = rig.startRelay(t, { url, pulseUrl: null });
  const page = rig.follow(rig.connect(t, 'sydney'), topic, () => rig.docs.fetchBoard(pool, topic));
  await until('the relay has begun', () => relay.log.includes('claimed the boards of lisbon'));
  await rig.edit(topic, 1, pool);
  await until('the page has the edit', () => Object.keys(page.cards ?? {}).length === 1);
  await rig.postgres.failOver();
  const moved = rig.postgres.connect(rig.postgres.url.replace(/postgres$/, 'pulseless'));
  t.after(() => moved.end());
  await rig.edit(topic, 1, moved);
  await soon('the page says so', () => page.state === 'lagging');
  equal(page.lives, 0);
});

test('nor when an idle backend stays behind too, and sends its pulse', {
  ...outsideFaultModel('old-backend-fools-the-pulse'),
}, async (t) => {
  const { pool, moveAndEdit, soonHonest } = await openEdited(t, 'fooled');
  rig.recipe.withPulse(pool);
  rig.recipe.withPulse(await moveAndEdit());
  await soonHonest();
});

test('such a page does not stay live for good, since it looks again while nobody edits', async (t) => {
  const { pool, moveAndEdit, soonHonest } = await openEdited(t, 'looks');
  rig.recipe.withPulse(pool);
  rig.recipe.withPulse(await moveAndEdit());
  await sleep(30_000);
  await soonHonest(60_000);
});

test('a pulse inside an open transaction does not silence the others', async (t) => {
  const { pool, url, page, stopPulse } = await openEdited(t, 'held');
  stopPulse();
  await pool.query('select lantern_pulse()');
  await beginPulse(t, url);
  rig.recipe.withPulse(pool);
  await soon('it lags', () => page.state !== 'live').catch(() => {});
  equal(page.state, 'live');
});

test("a pulse is recorded while that of another schema's outbox commits", async (t) => {
  const addOutbox = async (name: string) => {
    await rig.postgres.pool.query(`create role ${name} login superuser; create schema ${name};
      alter role ${name} set search_path = ${name}; alter role ${name} set lock_timeout = '10s'`);
    const url = rig.postgres.url.replace('app@', `${name}@`);
    const pool = rig.postgres.connect(url);
    t.after(() => pool.end());
    await pool.query(rig.cluster.example('outbox.md', 'outbox.sql'));
    const relay = rig.startRelay(t, { url, flags: ['--name', name], pulseUrl: null });
    await until('its relay has begun', () => relay.log.includes('has claimed'));
    return { url, pool };
  };
  const [north, south] = [await addOutbox('north'), await addOutbox('south')];
  await beginPulse(t, north.url);
  await south.pool.query('select lantern_pulse()');
  const pulses = `select from south_lantern.lantern_generations where home = '/pulse'`;
  equal((await south.pool.query(pulses)).rowCount, 1);
});

test("a relay soon follows its database's name, though the old primary has gone silent", async (t) => {
  const topic = 'lisbon/vanished/board';
  const gate = await Gate.before(t, rig.postgres.url);
  const relay = rig.startRelay(t, { url: gate.url, pulseUrl: null });
  await until('it has begun', () => relay.log.includes('claimed the boards of lisbon'));
  await rig.heartbeat();
  await rig.postgres.failOver();
  gate.vanishFor(rig.postgres.url);
  await rig.edit(topic);
  await soon('the edit has been relayed', async () => (await rig.waiting(topic)) === 0, 20_000);
});
