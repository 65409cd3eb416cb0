// One reset clears a board, keeps the edits that can follow it, and holds up nobody.

import { deepEqual, ok } from 'node:assert/strict';
import { writeFileSync } from 'node:fs';
import { createServer, request } from 'node:http';
import { join } from 'node:path';
import { buffer } from 'node:stream/consumers';
import { after, before, type TestContext, test } from 'node:test';
import { range } from '../typescript/test/fakes.ts';
import { end, freePort, until } from './cluster.ts';
import { turnFeed } from './feeds.ts';
import { knownBug } from './marks.ts';
import { Gate } from './outbox-gate.ts';
import { type RelayOptions, Rig } from './outbox-rig.ts';
import { tokenOf } from './people.ts';

/** Only the statement that notes a deleted board's reset, and the one before it, send these. */
const [NOTE_DELETION, DROP_ROWS] = ["format('{", 'delete from outbox where topic = any ('];
const LOCK_BOARDS = 'for no key update';

let rig: Rig;
const query = (sql: string, ...values: unknown[]) => rig.postgres.pool.query(sql, values);
const move = (topic: string, card: string, column: unknown = 'done') =>
  rig.docs.moveCard(rig.postgres.pool, topic, card, column);

before(async () => {
  rig = await Rig.start();
  await turnFeed(rig.cluster.addresses('lisbon'), 'lisbon/*', true, rig.cluster.token(3_600));
  const grant = { publish: ['*'], reset: ['*'], limits: { bytes_per_s: 20_000 } };
  writeFileSync(join(rig.cluster.folder, 'limited'), tokenOf(rig.cluster, grant, { sub: 'relay' }));
});
after(() => rig.stop());

/** Makes a board and stops its relay. Gives each card and each reset that the feed shows from then on. */
async function watched(t: TestContext, topic: string): Promise<string[]> {
  const relay = rig.startRelay(t);
  await rig.heartbeat();
  const shown: string[] = [];
  await new Promise((onStart) =>
    rig.connect(t, 'lisbon').feed<{ card: string }>('lisbon/*', {
      onStart,
      onEvent: (event) => event.topic === topic && shown.push(event.data.card),
      onReset: (reset) => reset.topic === topic && shown.push('reset'),
    }),
  );
  await move(topic, 'first');
  await until('the feed has its first edit', () => shown.includes('first'));
  await rig.drained();
  await end(relay);
  shown.length = 0;
  return shown;
}

/** An edit that is made once the outbox is empty shows that nothing else is to come. */
async function allOf(shown: string[], topic: string): Promise<string[]> {
  await rig.drained(topic);
  await move(topic, 'last');
  await until('the feed has the last edit', () => shown.includes('last'));
  return shown.slice(0, -1);
}

/** A proxy that refuses bodies over 25,000 bytes, as nginx can be set to. */
async function narrowProxy(t: TestContext): Promise<string> {
  const port = await freePort();
  const proxy = createServer(async (asked, answer) => {
    const body = await buffer(asked);
    if (body.length > 25_000) return void answer.writeHead(413).end();
    const { method, headers } = asked;
    request(`${rig.cluster.addresses('lisbon')[0]}${asked.url}`, { method, headers }, (reply) =>
      reply.pipe(answer.writeHead(Number(reply.statusCode), reply.headers)),
    )
      .on('error', () => answer.destroy())
      .end(body);
  }).listen(port, '127.0.0.1');
  t.after(() => proxy.close());
  return `http://127.0.0.1:${port}`;
}

const REFUSERS: Record<string, [unknown, (t: TestContext) => Promise<RelayOptions>]> = {
  size: ['x'.repeat(300_000), async () => ({})],
  depth: [JSON.parse(`${'['.repeat(500)}${']'.repeat(500)}`), async () => ({})],
  token: ['x'.repeat(30_000), async () => ({ tokenFile: 'limited' })],
  proxy: ['x'.repeat(30_000), async (t) => ({ replicas: await narrowProxy(t) })],
};

for (const [name, [column, optionsOf]] of Object.entries(REFUSERS)) {
  test(`one reset clears all the rows of a board that are refused by ${name}`, async (t) => {
    const topic = `lisbon/refused/${name}`;
    const shown = await watched(t, topic);
    const cards = range(20).map(String);
    for (const card of cards) {
      await move(topic, 'bad', column);
      await move(topic, card);
    }

    rig.startRelay(t, await optionsOf(t));

    deepEqual(await allOf(shown, topic), ['reset', ...cards]);
  });
}

test('one reset clears the rows that a proxy refuses, though each is smaller than the last', {
  ...knownBug('proxy-refusals-reset-again'),
}, async (t) => {
  const topic = 'lisbon/refused/shrinking';
  const shown = await watched(t, topic);
  for (const bytes of [50_000, 40_000, 30_000]) {
    await move(topic, 'bad', 'x'.repeat(bytes));
    await move(topic, `${bytes}`);
  }

  rig.startRelay(t, { replicas: await narrowProxy(t) });

  deepEqual(await allOf(shown, topic), ['reset', '50000', '40000', '30000']);
});

test('a reset keeps an edit that is over the limit only with its spaces', async (t) => {
  const topic = 'lisbon/spaced/board';
  const shown = await watched(t, topic);
  await move(topic, 'spaced', Array(100_000).fill(1));
  await query('update boards set seq = seq where topic = $1', topic);

  rig.startRelay(t);

  deepEqual(await allOf(shown, topic), ['reset', 'spaced']);
});

for (const [when, held] of Object.entries({ before: DROP_ROWS, after: NOTE_DELETION })) {
  test(`a board that is made again just ${when} its old rows are dropped keeps its edit`, async (t) => {
    const topic = `lisbon/remade/${when}`;
    const shown = await watched(t, topic);
    await query('delete from boards where topic = $1', topic);
    const gate = await Gate.before(t, rig.postgres.url);
    gate.hold(held);
    rig.startRelay(t, { url: gate.url, pulseUrl: rig.postgres.url });
    await until('the relay is about to', () => gate.isHolding);

    await move(topic, 'new');
    gate.release(held);

    deepEqual((await allOf(shown, topic)).slice(-2), ['reset', 'new']);
  });
}

test('dropped rows still bring a reset, if their relay dies and the next can send the rest', async (t) => {
  const topic = 'lisbon/dying/board';
  const shown = await watched(t, topic);
  for (const card of ['large', 'larger']) await move(topic, card, 'x'.repeat(30_000));
  const gate = await Gate.before(t, rig.postgres.url);
  gate.hold(LOCK_BOARDS);
  const relay = rig.startRelay(t, { url: gate.url, tokenFile: 'limited', pulseUrl: null });
  await until('the relay is about to reset it', () => gate.isHolding);
  await end(relay, 'SIGKILL');

  rig.startRelay(t);

  await rig.drained(topic);
  await until('the feed stands for the last edit', () =>
    shown.some((one) => one === 'reset' || one === 'larger'),
  );
});

test("a backlog's last 1,000 edits follow its reset, in transactions of bounded size", (t) =>
  resetABacklog(t, 'lisbon/backlog/', 1));

test('two relays reset a backlog once', knownBug('two-relays-reset-twice'), (t) =>
  resetABacklog(t, 'lisbon/shared-backlog/', 2),
);

async function resetABacklog(t: TestContext, project: string, relays: number) {
  const topic = `${project}0`;
  const shown = await watched(t, topic);
  await rig.postgres.pool.query(`
    create table changed (txid bigint, rows bigint);
    create function count_rows() returns trigger language plpgsql as $$ begin
      insert into changed select txid_current(), count(*) from old_rows; return null; end $$;
    create trigger deleted after delete on outbox referencing old table as old_rows
      execute function count_rows();
    create trigger updated after update on outbox referencing old table as old_rows
      execute function count_rows();
    with board as (
      insert into boards select '${project}' || n, case n when 0 then 20001 else 1001 end, '{}'
      from generate_series(0, 20) n on conflict (topic) do update set seq = excluded.seq returning *)
    insert into outbox select topic, n, json_build_object('card', n::text)
    from board, generate_series(2, seq) n;
    update boards set seq = seq where topic like '${project}%'`);
  t.after(() => rig.postgres.pool.query('drop function count_rows cascade; drop table changed'));

  for (const _ of range(relays)) rig.startRelay(t);

  await rig.drained();
  const largest =
    'select sum(rows)::int as rows from changed group by txid order by 1 desc limit 1';
  const [{ rows }] = (await query(largest)).rows;
  ok(rows <= 12_000, `one transaction changed ${rows} rows`);
  deepEqual(await allOf(shown, topic), ['reset', ...range(1_000).map((n) => `${19_001 + n}`)]);
}
