// Bugs of the outbox that are still open. Those of clocks are in outbox-clocks.test.ts.

import { after, before, type TestContext, test } from 'node:test';
import { isDeepStrictEqual } from 'node:util';
import { Publisher } from 'lantern-client';
import { end, until } from './cluster.ts';
import { FULL_SCAN, Gate } from './outbox-gate.ts';
import { type Page, type RelayOptions, Rig, soon } from './outbox-rig.ts';

let rig: Rig;
let count = 0;
const query = (sql: string) => rig.postgres.pool.query(sql);
const foreigner = () =>
  new Publisher({ addresses: rig.cluster.addresses('lisbon'), token: rig.cluster.token(600) });

before(async () => {
  rig = await Rig.start();
});
after(() => rig.stop());

async function openEdited(t: TestContext, options?: RelayOptions) {
  const topic = `lisbon/known/${++count}`;
  const relay = rig.startRelay(t, options);
  await rig.heartbeat();
  await rig.edit(topic);
  await rig.drained(topic);
  const [page] = await rig.open(t, 'sydney', [topic]);
  return { topic, relay, page: page as Page };
}

const isRight = async ({ topic, cards }: Page) =>
  isDeepStrictEqual(cards, (await rig.fetchBoard(topic)).board);
const soonHonest = (page: Page) =>
  soon('the page is right, or not live', async () => page.state !== 'live' || isRight(page));

/** Moves the card `a` to `done`, with an event that names this column. */
const move = (topic: string, column: string, txid = 'txid_current()') =>
  query(`with board as (
      update boards set seq = seq + 1, cards = cards || '{"a": "done"}' where topic = '${topic}' returning *)
    insert into outbox select topic, seq, '{"card": "a", "column": "${column}"}', ${txid} from board`);

test('a page does not stay live with an event that something else published', {
  todo: 'known bug known-foreign-publish',
}, async (t) => {
  const { topic, page } = await openEdited(t);
  await foreigner()
    .publish(topic, { card: 'foreign', column: 'done' })
    .catch(() => {}); // To refuse it would be a fix.
  await rig.heartbeat();
  await soonHonest(page);
});

test('a page goes live again after a reset that something else sent', {
  todo: 'known bug foreign-reset-reloads-for-ever',
}, async (t) => {
  const { topic, page } = await openEdited(t);
  await foreigner()
    .reset(topic)
    .catch(() => {});
  await rig.heartbeat();
  await soon('the page is live', () => page.state === 'live');
});

test('a page does not stay live with an event that misdescribes its change', {
  todo: 'known bug known-misdescribed',
}, async (t) => {
  const { topic, page } = await openEdited(t);
  await move(topic, 'doing');
  await soonHonest(page);
});

test("a page does not stay live while a row with an old transaction's txid waits for a scan", {
  todo: 'known bug null-txid-stays-live',
}, async (t) => {
  const gate = await Gate.before(t, rig.postgres.url);
  const { topic, page } = await openEdited(t, { url: gate.url });
  gate.hold(FULL_SCAN);
  await until('a scan is held', () => gate.isHolding);
  await move(topic, 'done', '42');
  await soonHonest(page);
});

test("a board's edits do not wait for the answer about a refused one", {
  todo: 'known bug refused-boards-delay-others',
}, async (t) => {
  const gate = await Gate.before(t, `${rig.cluster.addresses('lisbon')[0]}`);
  const { topic, relay, page } = await openEdited(t, { replicas: gate.url });
  t.after(() => query('delete from outbox'));
  await rig.edit('lisbon//refused');
  await until('it is refused', () => /rows wait/.test(relay.log));
  gate.hold('lisbon//refused');
  await until('it is tried again', () => gate.isHolding);
  await rig.edit(topic);
  // The relay gives up on an answer after 10 s.
  await soon('the edit arrives', () => isRight(page), 5_000);
});

test("a page reloads after the application's schema is restored under another name", {
  todo: 'known bug restore-under-new-name-strands-pages',
}, async (t) => {
  const { postgres } = rig;
  const { topic, relay, page } = await openEdited(t);
  postgres.run('pg_dump', '-n', 'public', '-f', 'public.sql', postgres.url);
  await rig.edit(topic);
  await rig.agree([page]);
  await end(relay);

  await query('create database restored');
  const url = postgres.url.replace(/postgres$/, 'restored');
  postgres.run('psql', '-f', 'public.sql', url);
  const original = postgres.pool;
  const restored = postgres.connect(url);
  postgres.pool = restored;
  t.after(() => {
    postgres.pool = original;
    return restored.end();
  });
  rig.startRelay(t, { url });
  await rig.heartbeat();
  await soon('the page is right', () => isRight(page));
});

test('an open page does not stay live when the application moves and the relay does not', {
  todo: 'known bug known-app-moved',
}, async (t) => {
  const { topic, page } = await openEdited(t);
  await rig.postgres.failOver();
  await rig.edit(topic);
  await soonHonest(page);
});
