// Bugs of the outbox that are still open.

import { equal, ok } from 'node:assert/strict';
import { writeFileSync } from 'node:fs';
import { join } from 'node:path';
import { after, before, type TestContext, test } from 'node:test';
import { pathToFileURL } from 'node:url';
import { Lantern } from 'lantern-client';
import WebSocket from 'ws';
import { until } from './cluster.ts';
import { knownBug } from './marks.ts';
import { type Page, Rig, soon } from './outbox-rig.ts';

let rig: Rig;
let count = 0;

before(async () => {
  rig = await Rig.start();
});
after(() => rig.stop());

async function openEdited(t: TestContext) {
  const topic = `lisbon/known/${++count}`;
  rig.startRelay(t);
  await rig.heartbeat();
  await rig.edit(topic);
  await rig.drained(topic);
  const [page] = await rig.open(t, 'sydney', [topic]);
  return { topic, page: page as Page };
}

test('a standby with no slot that reconnects reloads no page', {
  ...knownBug('backup-starts-generations'),
}, async (t) => {
  const standby = await rig.postgres.standby(t);
  const { page } = await openEdited(t);
  await rig.heartbeat();
  await rig.heartbeat();
  const { loads } = page;
  await standby.query(`alter system set primary_conninfo = '${rig.postgres.url}'`);
  await standby.query('select pg_reload_conf()');
  await soon('it reloads', () => page.loads > loads, 30_000).catch(() => {});
  equal(page.loads, loads);
});

test('a transaction can make a board again while its old rows wait', {
  ...knownBug('remade-board-edit-fails'),
}, async (t) => {
  const topic = 'lisbon/known/remade';
  await rig.edit(topic);
  const session = await rig.postgres.pool.connect();
  t.after(() => session.query('rollback').then(() => session.release()));
  await session.query(`begin; delete from boards where topic = '${topic}'`);
  await rig.edit(topic, 1, session);
});

test('so can a later one, if a relay died while it held those rows', {
  ...knownBug('dead-relay-blocks-a-remade-board'),
}, async (t) => {
  const topic = 'lisbon/known/orphaned';
  await rig.edit(topic);
  const relay = await rig.postgres.pool.connect();
  t.after(() => relay.release());
  await relay.query(`begin; delete from outbox where topic = '${topic}'`);
  await rig.postgres.pool.query(`delete from boards where topic = '${topic}'`);
  await relay.query('rollback');
  await rig.edit(topic);
});

test('a page follows a move that it slept through, with a token for only the new name', async (t) => {
  const { cluster } = rig;
  const file = join(cluster.folder, 'movable.mjs');
  const movable = cluster.example('guides/move-a-project.md', 'follow-moves.mjs');
  writeFileSync(file, cluster.example('client.md', 'follow.mjs') + movable);
  const { openMovableBoard } = await import(pathToFileURL(file).href);
  let { topic } = await openEdited(t);
  let token = () => cluster.token(4, ['lisbon/*', 'sydney/*']);
  const addresses = cluster.addresses('sydney');
  const lantern = new Lantern({ addresses, token: () => token(), WebSocket, onError() {} });
  t.after(() => lantern.close());
  const page: Page = { topic: 'sydney/known/moved', loads: 0, lives: 0 };
  openMovableBoard(
    lantern,
    topic,
    async () => ({ ...(await rig.fetchBoard(topic)), topic }),
    (cards: object) => Object.assign(page, { cards }),
    (state: string) => Object.assign(page, { state }),
  );
  await until('it is live', () => page.state === 'live');
  token = () => {
    throw new Error('the page is asleep');
  };
  await until('its token has expired', () => lantern.state === 'connecting');
  await rig.postgres.pool.query('update boards set topic = $1 where topic = $2', [
    page.topic,
    topic,
  ]);
  topic = page.topic;
  await rig.edit(topic);
  await rig.drained();
  token = () => cluster.token(600, ['sydney/*']);
  await until('it is back', () => lantern.state === 'connected');
  await rig.agree([page], 'live', soon);
});

test('a page is soon live after its board is copied into a second database', {
  ...knownBug('idle-copy-wins'),
}, async (t) => {
  const topic = 'lisbon/known/copied';
  const { pages } = await rig.openCopied(t, topic);
  await rig.heartbeat();
  await rig.heartbeat();
  await rig.agree(pages, 'live', soon);
  const [later] = await rig.open(t, 'sydney', [topic]);
  ok(Number(later?.loads) <= 3, `one that opened later loaded ${later?.loads} times`);
});
