// Bugs of the outbox that are still open.

import { equal, ok } from 'node:assert/strict';
import { after, before, type TestContext, test } from 'node:test';
import { isDeepStrictEqual } from 'node:util';
import { Publisher } from 'lantern-client';
import { until } from './cluster.ts';
import { type Page, Rig, soon } from './outbox-rig.ts';

let rig: Rig;
let count = 0;
const query = (sql: string) => rig.postgres.pool.query(sql);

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

const isRight = async ({ topic, cards }: Page) =>
  isDeepStrictEqual(cards, (await rig.fetchBoard(topic)).board);
const soonHonest = (page: Page) =>
  soon('the page is right, or not live', async () => page.state !== 'live' || isRight(page));

/** Moves the card `a` to `done`, with an event that names this column. */
const move = (topic: string, column: string) =>
  query(`with board as (
      update boards set seq = seq + 1, cards = cards || '{"a": "done"}' where topic = '${topic}' returning *)
    insert into outbox select topic, seq, '{"card": "a", "column": "${column}"}' from board`);

test('a page does not stay live with an event that misdescribes its change', {
  todo: 'known bug known-misdescribed',
}, async (t) => {
  const { topic, page } = await openEdited(t);
  await move(topic, 'doing');
  await soonHonest(page);
});

test('a live page never shows an event that something else published', {
  todo: 'known bug known-foreign-publish',
}, async (t) => {
  const { topic } = await openEdited(t);
  const lantern = rig.connect(t, 'lisbon');
  const page = { state: '', shown: [] as string[], loads: 0 };
  lantern.follow(topic, {
    load: () => rig.fetchBoard(topic).finally(() => page.loads++),
    onEvent: () => page.shown.push(page.state),
    onState: (state) => Object.assign(page, { state }),
  });
  await until('it is live', () => page.state === 'live');
  const { loads } = page;
  const addresses = rig.cluster.addresses('lisbon');
  await new Publisher({ addresses, token: rig.cluster.token(600) }).publish(topic, 'foreign');
  await until('it reloads', () => page.loads > loads);
  ok(!page.shown.includes('live'));
});

test('a standby with no slot that reconnects reloads no page', {
  todo: 'known bug backup-starts-generations',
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

test('an open page does not stay live when the application moves to a copy and the relay does not', {
  todo: 'known bug known-app-moved',
}, async (t) => {
  const { topic, page } = await openEdited(t);
  await rig.postgres.failOver();
  await rig.edit(topic);
  await soonHonest(page);
});

test('a page is soon live after its board is copied into a second database', {
  todo: 'known bug idle-copy-wins',
}, async (t) => {
  const topic = 'lisbon/known/copied';
  const pages = await rig.openCopied(t, topic);
  await rig.heartbeat();
  await rig.heartbeat();
  await rig.agree(pages, 'live', soon);
  const [later] = await rig.open(t, 'sydney', [topic]);
  ok(Number(later?.loads) <= 3, `one that opened later loaded ${later?.loads} times`);
});

test('a transaction can make a board again while its old rows wait', {
  todo: 'known bug remade-board-edit-fails',
}, async (t) => {
  const topic = 'lisbon/known/remade';
  await rig.edit(topic);
  const session = await rig.postgres.pool.connect();
  t.after(() => session.query('rollback').then(() => session.release()));
  await session.query(`begin; delete from boards where topic = '${topic}'`);
  await rig.edit(topic, 1, session);
});
