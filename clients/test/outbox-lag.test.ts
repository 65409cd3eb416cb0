// What a relay does not know counts as late.

import { deepEqual, equal, match, ok } from 'node:assert/strict';
import { after, before, type TestContext, test } from 'node:test';
import { setTimeout as sleep } from 'node:timers/promises';
import { answers, Cluster, end, freePort, until } from './cluster.ts';
import { FULL_SCAN, Gate, READ } from './outbox-gate.ts';
import { Rig, soon } from './outbox-rig.ts';

let rig: Rig;
const query = (sql: string) => rig.postgres.pool.query(sql);

before(async () => {
  rig = await Rig.start();
});
after(() => rig.stop());

/** A running relay whose scan of the whole outbox does not end, as under a long snapshot. */
async function relayStuckInScan(t: TestContext) {
  const gate = await Gate.before(t, rig.postgres.url);
  const admin = `127.0.0.1:${await freePort()}`;
  rig.startRelay(t, { url: gate.url, pulseUrl: rig.postgres.url, flags: ['--admin', admin] });
  await rig.heartbeat();
  gate.hold(FULL_SCAN);
  await until('a scan is held', () => gate.isHolding);
  const knownBoards = async () => {
    const metrics = await (await fetch(`http://${admin}/metrics`)).text();
    return Number(/^lantern_outbox_waiting_boards{home="lisbon"} (.*)/m.exec(metrics)?.[1]);
  };
  return { gate, knownBoards, readyz: `http://${admin}/readyz` };
}

// It goes first, as any board that another test left would be late too.
test('a heartbeat names a late board, and the feeds that show it', async (t) => {
  const topic = 'lisbon/held/board';
  const gate = await Gate.before(t, rig.postgres.url);
  rig.startRelay(t, { url: gate.url, pulseUrl: rig.postgres.url });
  await rig.heartbeat();
  gate.hold(READ);
  await rig.edit(topic);
  let late: number[] | undefined;
  rig.connect(t, 'lisbon').subscribe<{ late?: number[] }>('lisbon/_outbox/postgres', {
    onEvent: ({ data }) => (late = data.late),
    onReset() {},
  });
  await until('it is late', () => late?.length);

  const hash = (name: string) =>
    [...name].reduce((sum, char) => (Math.imul(sum, 31) + char.charCodeAt(0)) | 0, 0);
  deepEqual(late, [topic, 'lisbon/*', 'lisbon/held/*'].map(hash));
  gate.release(READ);
  await rig.drained();
});

test('finds a row that an ORM gave no txid or an old one, with no scan of the whole outbox', async (t) => {
  const topic = 'lisbon/undated/board';
  await relayStuckInScan(t);
  const pages = await rig.open(t, 'sydney', [topic]);
  for (const [seq, txid] of [
    [1, null],
    [2, 0],
    [3, 42],
  ]) {
    await query(`insert into boards values ('${topic}', ${seq}, '{"a": "${seq}"}')
      on conflict (topic) do update set seq = excluded.seq, cards = excluded.cards;
      insert into outbox values ('${topic}', ${seq}, '{"card": "a", "column": "${seq}"}', ${txid})`);
    await rig.agree(pages, 'live', soon);
  }
});

test('looks for restored rows in a new generation, however slow its last scan was', async (t) => {
  const { gate } = await relayStuckInScan(t);
  await sleep(4_000); // It would now rest for 80 s.
  gate.release(FULL_SCAN);
  await rig.heartbeat();
  await query(`truncate outbox; insert into outbox values ('lisbon/restored/board', 1, '1', 42)`);
  await rig.drained();
});

test('boards that it had no room for count as late, until it has found them again', async (t) => {
  const { gate, knownBoards, readyz } = await relayStuckInScan(t);
  const pages = await rig.open(t, 'sydney', ['lisbon/crowd/bystander']);
  gate.hold(READ);
  await query(`insert into outbox
    select 'lisbon/crowd/' || n, 1, '1' from generate_series(1, 110000) n`);
  await until('it is full', async () => (await knownBoards()) === 100_000);
  await until('it is late', () => pages[0]?.state === 'lagging');
  // As if another relay had sent them. Of the 1,100 that stay, about 100 had found no room.
  await query(`set local lantern.relay = 'on';
    delete from outbox where topic like 'lisbon/crowd/%' and topic not like '%00'`);
  equal(await knownBoards(), 100_000);
  gate.release(READ);
  await until('it has sent all that it knows of', async () => (await knownBoards()) === 0);
  const unknown = await rig.waiting();
  ok(unknown > 0 && unknown < 200, `${unknown} rows are left`);
  await rig.heartbeat();
  await rig.heartbeat();
  equal(pages[0]?.state, 'lagging');
  await until('it says so', async () => /unseen/.test(await (await fetch(readyz)).text()));

  gate.release(FULL_SCAN);
  await rig.drained();
  await rig.agree(pages);
  await until('it is ready', () => answers(readyz));
});

test('a relay that takes over from another does not say that old rows are on time', async (t) => {
  const topic = 'lisbon/taken-over/board';
  const first = rig.startRelay(t);
  await rig.heartbeat();
  await rig.edit(topic);
  const pages = await rig.open(t, 'sydney', [topic]);
  await rig.drained();
  // Its reset waits for the lock, which is taken while no relay can run.
  const holder = await rig.postgres.pool.connect();
  t.after(() => holder.release(true));
  first.kill('SIGSTOP');
  await holder.query(`update boards set cards = '{"imported": "todo"}' where topic = '${topic}'`);
  await holder.query(`begin; select from boards where topic = '${topic}' for update`);
  first.kill('SIGCONT');
  await until('the page lags', () => pages[0]?.state === 'lagging');
  const lives = pages[0]?.lives;

  // The second starts to read between two heartbeats of the first.
  const gate = await Gate.before(t, rig.postgres.url);
  const greeting = 'select pg_postmaster_start_time()';
  gate.hold(greeting);
  const second = rig.startRelay(t, { url: gate.url, pulseUrl: rig.postgres.url });
  await until('it has connected', () => gate.isHolding);
  await rig.heartbeat();
  await end(first, 'SIGKILL');
  await sleep(1_000);
  gate.release(greeting);
  await rig.heartbeat();
  await rig.heartbeat();
  equal(pages[0]?.lives, lives, second.log);

  await holder.query('commit');
  await rig.agree(pages);
});

test('is ready again once a region that it has served is removed', async (t) => {
  const smaller = await Cluster.start('--regions', 'lisbon', '--replicas', '1');
  t.after(() => smaller.stop());
  const gate = await Gate.before(t, `${rig.cluster.addresses('lisbon')[0]}`);
  const admin = `127.0.0.1:${await freePort()}`;
  const relay = rig.startRelay(t, { replicas: gate.url, flags: ['--admin', admin] });
  for (const name of ['board', 'moved', 'deleted']) await rig.edit(`sydney/removed/${name}`);
  await rig.drained();
  const { generation } = await rig.fetchBoard('sydney/removed/moved');

  gate.leadTo(`${smaller.addresses('lisbon')[0]}`);
  await until('it has noticed', () => /unknown_home/.test(relay.log));
  await until('it is ready', () => answers(`http://${admin}/readyz`));

  await rig.postgres.pool.query(`delete from boards where topic = 'sydney/removed/deleted';
    update boards set topic = 'lisbon/removed/moved' where topic = 'sydney/removed/moved'`);
  await rig.drained();
  await until('it is ready', () => answers(`http://${admin}/readyz`));

  await rig.edit('sydney/removed/board');
  await until('it names the row', () => /rows wait: sydney\/removed\/board/.test(relay.log));
  match(relay.log, /names no home of the cluster/);

  // The resets that were dropped are made up for, if the home comes back.
  gate.leadTo(`${rig.cluster.addresses('lisbon')[0]}`);
  await until('the home has a new generation', async () => {
    const now = await rig.fetchBoard('sydney/removed/moved');
    return JSON.parse(now.generation).number > JSON.parse(generation).number;
  });
  await rig.drained();
});
