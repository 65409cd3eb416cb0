// The pulse uses a quiet backend's one connection so often that it is never idle for long.

import { deepEqual, equal } from 'node:assert/strict';
import { once } from 'node:events';
import { after, before, test } from 'node:test';
import pg from 'pg';
import { range } from '../typescript/test/fakes.ts';
import { until } from './cluster.ts';
import { Rig } from './outbox-rig.ts';

let rig: Rig;

before(async () => {
  rig = await Rig.start();
});
after(() => rig.stop());

/** With room for a second connection, a test's own queries could open it. */
const quietPool = (connectionString: string) =>
  new pg.Pool({ connectionString, max: 1 }).on('error', () => {});

const hasFollowed = async (backend: pg.Pool) =>
  (await backend.query('show port')).rows[0].port === `${rig.postgres.port}`;

test("the manual's backend follows its database's name, even if the relays stay behind", async (t) => {
  rig.startRelay(t, { pulseUrl: null });
  await rig.heartbeat();
  const backend = rig.recipe.withPulse(quietPool(await rig.postgres.namedUrl(t)));
  t.after(() => backend.end());
  await until('it has connected', () => hasFollowed(backend));

  await rig.postgres.failOver();

  await until('it has left the old primary', () => hasFollowed(backend));
});

test("the manual's backend outlives a restart of its database", async (t) => {
  rig.startRelay(t, { pulseUrl: null });
  await rig.heartbeat();
  const backend = rig.recipe.withPulse(new pg.Pool({ connectionString: rig.postgres.url }));
  t.after(() => backend.end());
  await until('a connection is idle', () => backend.idleCount > 0);

  await rig.postgres.stop();
  await until('the pool has lost it', () => backend.idleCount === 0);
  await rig.postgres.start();

  await backend.query('select lantern_pulse()');
});

test("a pulse on connections with no lifetime, as in 0.6.0's manual, follows the relays", async (t) => {
  const topic = 'lisbon/pulse/board';
  const url = await rig.postgres.namedUrl(t);
  rig.startRelay(t, { url, pulseUrl: null });
  await rig.heartbeat();
  const backend = quietPool(url);
  const pulse = setInterval(() => backend.query('select lantern_pulse()').catch(() => {}), 3_000);
  t.after(() => {
    clearInterval(pulse);
    return backend.end();
  });
  await until('it has connected', () => hasFollowed(backend));

  await rig.postgres.failOver();

  await until('it has left the old primary', () => hasFollowed(backend));
  await rig.docs.moveCard(backend, topic, 'design', 'done');
  deepEqual((await rig.fetchBoard(topic)).board, { design: 'done' });
  await rig.open(t, 'sydney', [topic]);
});

test('a pulse fails no edit while the relays are away', async (t) => {
  const topic = 'lisbon/pulse/unrelayed';
  const { url, pool } = await rig.addDatabase(t, 'unrelayed');
  await rig.edit(topic, 1, pool);
  const relay = rig.startRelay(t, { url, pulseUrl: null });
  await until('it has relayed', async () => (await pool.query('table outbox')).rowCount === 0);
  relay.kill('SIGKILL');
  await once(relay, 'exit');
  await pool.query(
    `update public_lantern.lantern_generations set written_at = now() - interval '1 minute'`,
  );

  const session = await pool.connect();
  try {
    for (const _ of range(3)) {
      await session.query('begin');
      await session.query('select lantern_pulse()');
      await rig.edit(topic, 1, session);
      await session.query('commit');
      await session.query('select lantern_pulse(), count(*) from boards');
    }
  } finally {
    session.release();
  }
  equal((await pool.query('select from outbox where seq > 0')).rowCount, 3);
});

test('nor one in a repeatable read, though another pulse has come since it began', async (t) => {
  const topic = 'lisbon/pulse/repeatable';
  const { url, pool } = await rig.addDatabase(t, 'repeatable');
  await rig.edit(topic, 1, pool);
  rig.startRelay(t, { url, pulseUrl: null });
  await until('it has relayed', async () => (await pool.query('table outbox')).rowCount === 0);

  const session = await pool.connect();
  try {
    await session.query('begin isolation level repeatable read');
    await rig.edit(topic, 1, session);
    await pool.query('select lantern_pulse(), count(*) from boards');
    const { rows } = await pool.query('select clock_timestamp()::text as now');
    await session.query('select lantern_pulse()');
    await session.query('commit');

    const later = `select from public_lantern.lantern_generations
      where starts_with(home, '/pulse') and written_at >= $1`;
    equal((await pool.query(later, [rows[0].now])).rowCount, 1, 'its pulse counts');
  } finally {
    session.release();
  }
});
