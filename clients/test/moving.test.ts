// The manual's procedures for moving one project, and for a home that is lost for good.

import { deepEqual, equal, match, notEqual } from 'node:assert/strict';
import { writeFileSync } from 'node:fs';
import { join } from 'node:path';
import { test } from 'node:test';
import { setTimeout as sleep } from 'node:timers/promises';
import { pathToFileURL } from 'node:url';
import { isDeepStrictEqual } from 'node:util';
import { Lantern } from 'lantern-client';
import WebSocket from 'ws';
import { until } from './cluster.ts';
import { Machines } from './machines.ts';
import { Rig } from './outbox-rig.ts';

const EDIT = `with board as (
    update boards set seq = seq + 1, cards = cards || jsonb_build_object($1::text, 'done')
    where id = 1 returning topic, seq)
  insert into outbox select topic, seq, jsonb_build_object('card', $1::text, 'column', 'done') from board`;
const SNAPSHOT = `select topic, cards as board, seq::int,
  lantern_generation(topic, pg_typeof(boards)) as generation from boards where id = 1`;

/** The guide's page, on the database's only board. */
async function openMovable(rig: Rig, lantern: Lantern) {
  const { cluster, postgres } = rig;
  const file = join(cluster.folder, 'page.mjs');
  const follow = cluster.example('client.md', 'follow.mjs');
  writeFileSync(file, follow + cluster.example('guides/move-a-project.md', 'follow-moves.mjs'));
  const { openMovableBoard } = await import(pathToFileURL(file).href);
  const fetchBoard = async () => (await postgres.pool.query(SNAPSHOT)).rows[0];
  const page = { cards: {}, state: '' };
  const render = (cards: object) => Object.assign(page, { cards });
  const onState = (state: string) => Object.assign(page, { state });
  openMovableBoard(lantern, 'lisbon/acme/roadmap', fetchBoard, render, onState);
  const agree = () =>
    until('the page is live, and equals the database', async () => {
      const snapshot = await fetchBoard().catch(() => undefined);
      return page.state === 'live' && isDeepStrictEqual(page.cards, snapshot?.board);
    });
  await agree();
  return { page, fetchBoard, agree };
}

test('a project moves to a home with a residency list, while it is edited and watched', async (t) => {
  const rig = await Rig.start('--residency', 'sydney=');
  const { cluster, postgres } = rig;
  const [lisbon, sydney] = [cluster.addresses('lisbon'), cluster.addresses('sydney')];
  await postgres.pool.query('alter table boards add id serial');
  rig.startRelay(t, { replicas: `${lisbon}`, flags: ['--home', `sydney=${sydney}`] });
  const access = { addresses: lisbon, homes: { sydney }, token: cluster.token(3_600) };
  const lantern = new Lantern({ ...access, WebSocket, onError() {} });
  t.after(() => lantern.close());
  t.after(() => rig.stop());
  await rig.edit('lisbon/acme/roadmap');

  const { fetchBoard, agree } = await openMovable(rig, lantern);

  for (let card = 0; card < 20; card++) {
    await postgres.pool.query(EDIT, [`card ${card}`]);
    if (card === 5)
      await postgres.pool.query(cluster.example('guides/move-a-project.md', 'move-project.sql'));
    await sleep(50);
  }
  await rig.drained();
  await agree();
  equal((await fetchBoard()).topic, 'sydney/acme/roadmap');
  await postgres.pool.query(EDIT, ['after the move']);
  await agree();
});

test('a page follows its board to a live home, though the old home is gone', async (t) => {
  const rig = await Rig.start();
  const { cluster, postgres } = rig;
  await postgres.pool.query('alter table boards add id serial');
  rig.startRelay(t, { replicas: `${cluster.addresses('sydney')}` });
  const lantern = rig.connect(t, 'sydney');
  t.after(() => rig.stop());
  await rig.edit('lisbon/acme/roadmap');
  const { page, agree } = await openMovable(rig, lantern);

  const random = t.mock.method(Math, 'random', () => 0); // The page draws its shortest wait.
  await cluster.control('kill', 'lisbon-1');
  await until('it is cut off', () => page.state === 'cut_off');
  random.mock.restore();
  await postgres.pool.query(cluster.example('guides/move-a-project.md', 'move-project.sql'));
  await postgres.pool.query(EDIT, ['while its old home is down']);
  await sleep(30_000);
  await agree();
  await postgres.pool.query(EDIT, ['after the move']);
  await agree();
});

test('a lost home starts again at other addresses, with no restart elsewhere', async (t) => {
  const machines = await Machines.create(t, 'lisbon-1', 'sydney-1');
  await Promise.all([machines.start('lisbon-1'), machines.start('sydney-1')]);
  equal((await machines.run('form')).code, 0);
  const seen: string[] = [];
  const lantern = new Lantern({
    addresses: [machines.client('sydney-1')],
    WebSocket,
    onError() {},
  });
  t.after(() => lantern.close());
  lantern.subscribe('lisbon/board', {
    cursor: '0',
    onEvent: ({ seq }) => seen.push(`event ${seq}`),
    onReset: ({ reason }) => void seen.push(reason),
  });
  const store = async () => {
    let cursor: string | undefined;
    await until('it is stored', async () => {
      ({ cursor } = await machines.publish('lisbon-1'));
      return cursor;
    });
    return cursor;
  };
  const before = await store();
  await until('Sydney has it', () => seen.length === 1);

  await machines.wipe('lisbon-1');
  machines.lives = { lisbon: 2 };
  await machines.readdress('lisbon-1');
  await machines.start('lisbon-1');
  equal((await machines.run('form --region lisbon --accept-loss')).code, 0);
  await until('the viewer is reset', () => seen.length === 2);
  notEqual(await store(), before);
  await until('the viewer goes on', () => seen.length === 3);
  deepEqual(seen, ['event 1', 'unknown_cursor', 'event 1']);
  await until('nothing is wrong', async () => (await machines.run('status')).code === 0);
  match(machines.log('sydney-1'), /took up the config file/);
});
