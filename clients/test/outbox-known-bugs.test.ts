// Bugs of the outbox that are still open.

import { equal } from 'node:assert/strict';
import { after, before, type TestContext, test } from 'node:test';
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
