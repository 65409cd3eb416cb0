// The application moves to another database, and the relays do not follow at the same moment.

import { equal, ok } from 'node:assert/strict';
import { after, before, type TestContext, test } from 'node:test';
import { end, until } from './cluster.ts';
import { Rig, soon } from './outbox-rig.ts';

let rig: Rig;
const query = (sql: string) => rig.postgres.pool.query(sql);

before(async () => {
  rig = await Rig.start();
  await rig.addRelayRole();
});
after(() => rig.stop());

const startRelay = (t: TestContext) =>
  rig.startRelay(t, { url: rig.postgres.url.replace('app@', 'relay@') });

function moveApplication(t: TestContext, pool: Rig['postgres']['pool']) {
  const original = rig.postgres.pool;
  rig.postgres.pool = pool;
  t.after(() => {
    rig.postgres.pool = original;
  });
}

test('an open page does not stay live when the application moves to a promoted standby', async (t) => {
  const topic = 'lisbon/promoted/board';
  const relay = startRelay(t);
  await rig.edit(topic);
  const standby = await rig.postgres.standby(t);
  await rig.heartbeat();
  await rig.heartbeat();
  const pages = await rig.open(t, 'sydney', [topic]);
  await standby.query('select pg_promote()');
  moveApplication(t, standby);
  await rig.edit(topic);
  await rig.agree(pages, 'catching_up');
  ok(/a standby has left/.test(relay.log));
});

test('a backup is not taken for a standby, whatever its name', async (t) => {
  const relay = startRelay(t);
  await rig.heartbeat();
  const url = `${rig.postgres.url}?application_name=nightly`;
  rig.postgres.run('pg_basebackup', '-d', url, '-D', 'nightly', '-r', '6M', '-c', 'fast', '-N');
  for (let beats = 0; beats < 4; beats++) await rig.heartbeat();
  ok(!/a standby has left/.test(relay.log));
});

test('a relay that may not see the standbys says so, and works', async (t) => {
  await query('revoke select on pg_stat_activity from public');
  t.after(() => query('grant select on pg_stat_activity to public'));
  const relay = startRelay(t);
  await rig.edit('lisbon/unseen/board');
  await rig.drained();
  await rig.open(t, 'sydney', ['lisbon/unseen/board']);
  equal(relay.log.match(/cannot watch for a promoted standby/g)?.length, 1);
});

test('a page that loaded from the old database, after relays began on the new one, follows', async (t) => {
  const { postgres } = rig;
  const topic = 'lisbon/late/board';
  const old = startRelay(t);
  await rig.edit(topic);
  await rig.drained();
  await query('create database restored');
  const url = postgres.url.replace(/postgres$/, 'restored');
  postgres.run('pg_dump', '-n', 'public', '-f', 'public.sql', postgres.url);
  postgres.run('psql', '-f', 'public.sql', url);
  const restored = postgres.connect(url);
  t.after(() => restored.end());
  rig.startRelay(t, { url });
  await until('its name is no longer young', async () => {
    const snapshot = await rig.docs.fetchBoard(restored, topic).catch(() => {});
    return JSON.parse(snapshot?.generation ?? null)?.beat > 3;
  });
  const pages = await rig.open(t, 'sydney', [topic]);
  await end(old);
  moveApplication(t, restored);
  await rig.edit(topic);
  await rig.agree(pages, 'live', (what, holds) => soon(what, holds, 120_000));
});
