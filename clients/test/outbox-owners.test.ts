// The outbox owns its boards' topics, so that nothing else can publish there.

import { deepEqual, equal, match, ok, rejects } from 'node:assert/strict';
import { writeFileSync } from 'node:fs';
import { createServer } from 'node:http';
import { join } from 'node:path';
import { buffer } from 'node:stream/consumers';
import { after, before, type TestContext, test } from 'node:test';
import { Publisher } from 'lantern-client';
import { range } from '../typescript/test/fakes.ts';
import { end, freePort, LAUNCHER, until } from './cluster.ts';
import { ASK_FOR_RESETS, Gate } from './outbox-gate.ts';
import { Rig } from './outbox-rig.ts';
import { output } from './programs.ts';

const OWNED = { code: 'forbidden', message: /has an owner/ };
const FOREIGN = { card: 'foreign', column: 'done' };

let rig: Rig;
const query = (sql: string, values?: unknown[]) => rig.postgres.pool.query(sql, values);
const stranger = (token = rig.cluster.token(600)) =>
  new Publisher({ addresses: rig.cluster.addresses('sydney'), token });
const claimed = (relay: { log: string }, home = 'lisbon', times = 1) =>
  until('it has claimed', () => relay.log.split(`claimed the boards of ${home}`).length > times);

before(async () => {
  rig = await Rig.start();
});
after(() => rig.stop());

/** Boards as a relay of 0.5.0 left them: each has had one event, which named no writer. */
async function addUnowned(t: TestContext, topics: string[]) {
  const relay = rig.startRelay(t);
  await rig.heartbeat();
  await end(relay);
  await query(
    `with made as (insert into boards select unnest($1::text[]), 1, '{}' returning topic)
     insert into outbox select topic, 1, '1' from made`,
    [topics],
  );
  await query(`set local lantern.relay = 'on'; delete from outbox`);
  const publisher = stranger();
  await Promise.all(topics.map((topic) => publisher.publish(topic, 1)));
}

test("a stranger's events and resets are refused, and no page is disturbed", async (t) => {
  const topic = 'lisbon/owned/board';
  rig.startRelay(t);
  await rig.heartbeat();
  await rig.edit(topic);
  await rig.drained(topic);
  const pages = await rig.open(t, 'sydney', [topic]);
  const loads = pages[0]?.loads;

  await rejects(stranger().publish(topic, FOREIGN), { ...OWNED, head: 1 });
  await rejects(stranger().publish(topic, FOREIGN, { seq: 2, writer: 'other' }), OWNED);
  for (const seq of [undefined, 70_000, 2 ** 47 + 5]) {
    await rejects(stranger().reset(topic, { seq }), OWNED);
  }
  const viewer = stranger(rig.cluster.token(600, [topic], 'ann', []));
  await rejects(viewer.publish(topic, FOREIGN, { writer: 'outbox:postgres' }), /reset grant/);

  await rig.edit(topic);
  await rig.agree(pages);
  equal(pages[0]?.loads, loads);
});

test('idle boards are claimed with no event, and one that a stranger wrote to is reset', async (t) => {
  // It takes the relay more than one step to reach the last.
  const idle = range(1_500).map((n) => `lisbon/idle/${n}`);
  const topic = 'lisbon/idle/wrong';
  await addUnowned(t, [...idle, topic]);
  const lantern = rig.connect(t, 'sydney');
  const page = rig.follow(lantern, topic, () => rig.fetchBoard(topic));
  await until('it has caught up', () => page.state === 'live' || page.state === 'lagging');
  const { loads } = page;
  await stranger().publish(topic, FOREIGN);
  await until('it loads again, in place of showing the event', () => page.loads > loads);
  deepEqual(page.cards, {});

  await claimed(rig.startRelay(t));

  await rig.agree([page]);
  const publisher = stranger();
  await Promise.all(idle.map((one) => rejects(publisher.publish(one, 2), { ...OWNED, head: 1 })));
  const changed = await query(`select topic from boards where topic like '%/idle/%' and seq > 1`);
  deepEqual(changed.rows, [{ topic }]);
});

test('two relays that find the same event reset its board once', async (t) => {
  const topic = 'lisbon/twice/board';
  await addUnowned(t, [topic]);
  await stranger().publish(topic, FOREIGN);
  const seq = async () => (await rig.fetchBoard(topic)).seq;
  const gate = await Gate.before(t, rig.postgres.url);
  gate.hold(ASK_FOR_RESETS);
  const first = rig.startRelay(t, { url: gate.url, pulseUrl: rig.postgres.url });
  await until('the first is held', () => gate.isHolding);
  rig.startRelay(t);
  await until('the second has reset it', async () => (await seq()) > 1);
  gate.release(ASK_FOR_RESETS);
  await claimed(first);
  await rig.drained(topic);
  equal(await seq(), 3);
});

test('a board is claimed once the token may reset it, and its rows wait until then', async (t) => {
  const [idle, edited] = ['lisbon/granted/idle', 'lisbon/granted/edited'];
  await addUnowned(t, [idle, edited]);
  const grant = (reset: string[]) =>
    writeFileSync(join(rig.cluster.folder, 'own'), rig.cluster.token(600, ['*'], 'relay', reset));
  grant([]);
  const relay = rig.startRelay(t, { tokenFile: 'own' });
  await claimed(relay);
  match(relay.log, /its token may not publish and reset/);
  await rig.edit(edited);
  await until('it says why', () => /rows wait: .*reset grant/.test(relay.log));

  grant(['lisbon/granted/*']);
  await claimed(relay, 'lisbon', 2);
  await rejects(stranger().publish(idle, FOREIGN), OWNED);
  await rig.drained();
  equal((await rig.fetchBoard(edited)).seq, 2);
});

/** Refuses each request that names a writer, as Lantern does before its upgrade, until `upgrade`. */
async function notUpgraded(t: TestContext, status: number, refusal: object) {
  const port = await freePort();
  let isUpgraded = false;
  const server = createServer(async (request, response) => {
    const body = await buffer(request);
    if (!isUpgraded && body.includes('"writer"')) {
      return response.writeHead(status).end(JSON.stringify(refusal));
    }
    const { authorization = '', 'lantern-window': window } = request.headers;
    const reply = await fetch(`${rig.cluster.addresses('lisbon')[0]}${request.url}`, {
      method: request.method,
      headers: { authorization, ...(window && { 'lantern-window': `${window}` }) },
      body: body.length > 0 ? body : undefined,
    }).catch(() => new Response('', { status: 502 }));
    return response.writeHead(reply.status).end(await reply.text());
  }).listen(port, '127.0.0.1');
  t.after(() => server.close());
  return { url: `http://127.0.0.1:${port}`, upgrade: () => (isUpgraded = true) };
}

for (const [status, error, message] of [
  [400, 'bad_request', 'at index 0: unknown field "writer"; an event has topic, data, key, seq'],
  [503, 'not_ready', 'not stored: run `lantern upgrade finish`'],
] as const) {
  test(`a relay that is upgraded too early, and gets ${error}, keeps its rows and says what to do`, async (t) => {
    const topic = `lisbon/early/${status}`;
    const lantern = await notUpgraded(t, status, { error, message });
    const admin = `127.0.0.1:${await freePort()}`;
    const relay = rig.startRelay(t, { replicas: lantern.url, flags: ['--admin', admin] });
    await rig.heartbeat();
    await rig.edit(topic, 3);
    await until('it logs it', () => /rows wait: .*lantern upgrade finish/.test(relay.log));
    await until('it is not ready', async () =>
      (await (await fetch(`http://${admin}/readyz`)).text()).includes('lantern upgrade finish'),
    );

    lantern.upgrade();

    const seen: unknown[] = [];
    rig.connect(t, 'lisbon').subscribe(topic, {
      cursor: '0',
      onEvent: ({ seq }) => seen.push(seq),
      onReset: () => seen.push('reset'),
    });
    await rig.drained();
    await until('all three arrive', () => seen.length >= 3 || seen.includes('reset'));
    deepEqual(seen, [1, 2, 3]);
  });
}

test('a topic is freed as the docs say', async (t) => {
  const topic = 'lisbon/freed/board';
  const relay = rig.startRelay(t);
  await rig.edit(topic);
  await rig.drained();
  await end(relay);
  const url = `--url=${rig.cluster.addresses('lisbon')[0]}`;
  const publish = [`LANTERN_TOKEN=${rig.cluster.token(600)}`, LAUNCHER, 'publish', url, topic];
  await rejects(output(rig.cluster.folder, 'env', [...publish, '1']), /has an owner/);
  await output(rig.cluster.folder, 'env', [...publish, '--reset', '--writer', '*']);
  ok(await stranger().publish(topic, 1));
});

test('idle boards are claimed again in a home that has lost everything', async (t) => {
  const topic = 'sydney/rebuilt/board';
  const relay = rig.startRelay(t);
  await claimed(relay, 'sydney');
  await rig.edit(topic);
  await rig.drained();
  await rig.cluster.control('wipe', 'sydney');
  await rig.cluster.restart('sydney-1');
  await claimed(relay, 'sydney', 2);
  await rejects(stranger().publish(topic, FOREIGN), { ...OWNED, head: 0 });
});
