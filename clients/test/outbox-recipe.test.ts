// What the manual's backend and page add to the relay: the checksum, the snapshot's topic and the
// pulse.

import { deepEqual, equal, match, rejects } from 'node:assert/strict';
import { after, before, type TestContext, test } from 'node:test';
import { checksum } from '../typescript/src/checksum.ts';
import { range } from '../typescript/test/fakes.ts';
import { answers, end, freePort, until } from './cluster.ts';
import { type RelayOptions, Rig } from './outbox-rig.ts';

let rig: Rig;
let count = 0;
const FORGET_PULSES = `delete from public_lantern.lantern_generations where home like '/pulse%'`;
const query = (sql: string, values?: unknown[]) => rig.postgres.pool.query(sql, values);
const withChecksum = (topic: string) => rig.recipe.fetchBoard(rig.postgres.pool, topic);
const withoutChecksum = (topic: string) => rig.fetchBoard(topic);

before(async () => {
  rig = await Rig.start();
  await query(`drop table boards, outbox; drop function board_deleted, board_changed;
    ${rig.cluster.example('outbox.md', 'tables.sql')}
    ${rig.cluster.example('outbox.md', 'checksum.sql')}`);
});
after(() => rig.stop());

async function startEdited(t: TestContext, options?: RelayOptions) {
  const topic = `lisbon/recipe/${++count}`;
  const relay = rig.startRelay(t, options);
  await rig.heartbeat();
  await rig.edit(topic);
  await rig.drained(topic);
  return { topic, relay };
}

async function open(t: TestContext, topic: string, backend: (topic: string) => Promise<object>) {
  const page = rig.follow(rig.connect(t, 'sydney'), topic, () => backend(topic));
  await rig.agree([page]);
  return page;
}

/** The docs' pulse, on a pool that stands for one backend process. */
function startBackend(t: TestContext, url = rig.postgres.url) {
  const pool = rig.recipe.withPulse(rig.postgres.connect(url));
  t.after(() => pool.ending || pool.end());
  return pool;
}

test('the tables that open the page are those that it prints with their triggers', () => {
  const block = (name: string) => rig.cluster.example('outbox.md', name);
  equal(block('outbox.sql').slice(0, block('tables.sql').length), block('tables.sql'));
});

const NUMBERS = `[0, -0, -0.0, 1.50, 100e-2, 0.30000000000000004, 9007199254740993, 1e21, 1e23,
  -1.25e30, 1e-7, 0.1234567890123456789012345, 5e-324, 2.48e-324, 2.47e-324, -1e-400,
  1.7976931348623158e308, 1.7976931348623159e308, -1e400]`;

for (const [encoding, ...moreKeys] of [['UTF8', '😀', '\uffee1', '\u2028'], ['LATIN1']]) {
  test(`a page's checksum is that of a ${encoding} database, however the board is spelt`, async (t) => {
    await query(`create database "${encoding}" encoding ${encoding} locale 'C' template template0`);
    const db = rig.postgres.connect(rig.postgres.url.replace(/postgres$/, `${encoding}`));
    t.after(() => db.end());
    await db.query(rig.cluster.example('outbox.md', 'checksum.sql'));
    const keys = ['b', 'aa', '', '10', '9', 'é', 'ÿ', 'zz', 'a"\\\n\u0001\u007f', ...moreKeys];
    const nested = Object.fromEntries(keys.map((key) => [key, [key, { [key]: null }, []]]));
    const alike = ['{}', '[]', '[[], 1]', '[[1]]', '[1, []]', '{"": 1}', '[1]', '["1"]', '"array"'];
    const boards = [...alike, 'null', 'true', NUMBERS, JSON.stringify([nested, range(300)])];
    const seen = new Set();
    for (const board of boards) {
      const { rows } = await db.query('select board_checksum($1)', [board]);
      equal(checksum(JSON.parse(board)), rows[0].board_checksum, board);
      seen.add(rows[0].board_checksum);
    }
    equal(seen.size, boards.length);
  });
}

test('a page with the checksum mends an event that misdescribes its change', async (t) => {
  const { topic } = await startEdited(t);
  const [checked, unchecked] = [
    await open(t, topic, withChecksum),
    await open(t, topic, withoutChecksum),
  ];
  const { loads } = checked;
  for (const card of ['é', 'a "b"', '😀'])
    await rig.recipe.moveCard(rig.postgres.pool, topic, card, 'x');
  await rig.agree([checked, unchecked]);
  equal(checked.loads, loads, 'right events cost no load');

  await query(
    `with board as (
       update boards set seq = seq + 1, cards = cards || '{"a": "done"}' where topic = $1 returning *)
     insert into outbox select topic, seq,
       json_build_object('card', 'a', 'column', 'doing', 'checksum', board_checksum(cards)) from board`,
    [topic],
  );
  await rig.agree([checked]);
});

test('a page is not live on a cached snapshot that was read in two statements', async (t) => {
  const { topic } = await startEdited(t);
  const { board } = await withChecksum(topic);
  await rig.edit(topic);
  const torn = { ...(await withChecksum(topic)), board };
  const cache = [torn, torn, torn];
  const page = await open(t, topic, async () => cache.pop() ?? withChecksum(topic));
  equal(page.lives, 1);
});

test('a board that holds 1.50 is live, and follows its edits with no load', async (t) => {
  const { topic } = await startEdited(t);
  await query(`update boards set cards = '{"price": 1.50}' where topic = $1`, [topic]);
  await rig.drained(topic);
  const page = await open(t, topic, withChecksum);
  const { loads } = page;
  await rig.recipe.moveCard(rig.postgres.pool, topic, 'a', 'done');
  await rig.agree([page]);
  equal(page.loads, loads);
});

test('a page whose board has moved to another home is not live, and learns the new topic', async (t) => {
  const { topic } = await startEdited(t);
  let now = topic;
  const page = { state: '', error: '' };
  rig.connect(t, 'sydney').follow(topic, {
    load: () => withChecksum(now),
    onEvent() {},
    onState: (state) => Object.assign(page, { state }),
    onLoadError: ({ message }) => Object.assign(page, { error: message }),
  });
  await until('it is live', () => page.state === 'live');
  await rig.heartbeat('sydney');
  now = 'sydney/recipe/moved';
  await query('update boards set topic = $1 where topic = $2', [now, topic]);
  await until('it has noticed', () => page.error.includes(`a snapshot of ${now}`));
  await rig.heartbeat('sydney');
  equal(page.state, 'catching_up');
  await open(t, now, withChecksum);
});

test("a relay replaces 0.5.0's function, which names no board, and starts no generation", async (t) => {
  const { topic, relay } = await startEdited(t);
  await end(relay);
  const generation = async () => JSON.parse((await rig.fetchBoard(topic)).generation);
  const before = await generation();
  const { rows } = await query(
    `select pg_get_functiondef('lantern_generation(text, regtype)'::regprocedure) as sql`,
  );
  await query(`drop function lantern_pulse; ${rows[0].sql.replace("'board', board, ", '')}`);
  equal((await generation()).board, undefined);

  rig.startRelay(t);
  await rig.heartbeat();

  const { board, number } = await generation();
  deepEqual([board, number], [topic, before.number]);
});

test('pages lag until a backend has a pulse and after it stops, and are live again with no load', async (t) => {
  const admin = `127.0.0.1:${await freePort()}`;
  const readyz = `http://${admin}/readyz`;
  await query(FORGET_PULSES).catch(() => {}); // No relay may have made the table yet.
  const { topic, relay } = await startEdited(t, { flags: ['--admin', admin], pulseUrl: null });
  const page = rig.follow(rig.connect(t, 'sydney'), topic, () => withChecksum(topic));
  const lagsAndGetsEdits = async () => {
    await rig.agree([page], 'lagging');
    match(await (await fetch(readyz)).text(), /no backend has called.*every 3 s.*--no-pulse/);
    await rig.edit(topic);
    await rig.agree([page], 'lagging');
  };
  await lagsAndGetsEdits();
  equal(page.lives, 0);
  match(relay.log, /select lantern_pulse\(\)/);

  const backend = startBackend(t);
  await rig.agree([page]);
  const logged = relay.log.match(/no backend/g)?.length;
  for (let beats = 0; beats < 3; beats++) await rig.heartbeat();
  const { loads, lives } = page;
  deepEqual([page.state, lives, relay.log.match(/no backend/g)?.length], ['live', 1, logged]);

  await backend.end();
  await lagsAndGetsEdits();

  startBackend(t);
  await rig.agree([page]);
  await until('it is ready', () => answers(readyz));
  equal(page.loads, loads);
});

test('with --no-pulse, pages are live without one', async (t) => {
  await query(FORGET_PULSES).catch(() => {});
  const { topic, relay } = await startEdited(t, { flags: ['--no-pulse'], pulseUrl: null });
  await open(t, topic, withChecksum);
  equal(/lantern_pulse/.test(relay.log), false);
});

test('only a role that may update the boards can send the pulse', async (t) => {
  await startEdited(t, { pulseUrl: null });
  await query(FORGET_PULSES);
  await query(`create role guest login; create role editor login;
    grant update (cards) on boards to editor; grant editor to guest; alter role guest noinherit`);
  const guest = rig.postgres.connect(rig.postgres.url.replace('app@', 'guest@'));
  t.after(() => guest.end());
  await rejects(guest.query('select lantern_pulse()'), /for roles that may update boards/);
  await guest.query('set local role editor; select lantern_pulse()');
  const pulse = await query(`delete from public_lantern.lantern_generations where home = '/pulse'`);
  equal(pulse.rowCount, 1);
});

test('an application moves to a copy without its relay, and the pulse tells its pages', async (t) => {
  const { topic } = await startEdited(t, { pulseUrl: null });
  const old = rig.postgres.url;
  const backend = startBackend(t, old);
  const page = await open(t, topic, withChecksum);
  await rig.heartbeat();
  await rig.postgres.failOver();
  await rig.edit(topic);
  const left = rig.postgres.connect(old);
  t.after(() => left.end());
  const beat = async () => JSON.parse((await rig.docs.fetchBoard(left, topic)).generation).beat;
  const first = await beat();
  await until('a heartbeat has passed', async () => (await beat()) > first + 1);
  equal(page.state, 'live', 'or else the test cannot tell that it is the pulse which acts');

  await backend.end();
  startBackend(t);
  await until('the page says so', () => page.state === 'lagging');
});
