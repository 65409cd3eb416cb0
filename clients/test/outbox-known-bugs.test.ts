// Bugs of the outbox that are still open.

import { after, before, type TestContext, test } from 'node:test';
import { isDeepStrictEqual } from 'node:util';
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

test('an open page does not stay live when the application moves and the relay does not', {
  todo: 'known bug known-app-moved',
}, async (t) => {
  const { topic, page } = await openEdited(t);
  await rig.postgres.failOver();
  await rig.edit(topic);
  await soonHonest(page);
});
