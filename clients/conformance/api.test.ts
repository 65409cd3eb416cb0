// The libraries against a real server's refusals, and then a tour of the rest of the API. All the
// traffic must match the files in api/, and must show every path and frame that they describe.

import { deepEqual, equal } from 'node:assert/strict';
import { once } from 'node:events';
import { readFileSync } from 'node:fs';
import { join } from 'node:path';
import { after, before, type TestContext, test } from 'node:test';
import asyncapi from '@asyncapi/specs';
import { Validator } from '@seriousme/openapi-schema-validator';
import { Ajv } from 'ajv';
import { Publisher } from 'lantern-client';
import WebSocket from 'ws';
import { Cluster, signToken, until } from '../test/cluster.ts';
import { RawSocket } from '../test/people.ts';
import { Queues } from '../test/queues.ts';
import { range } from '../typescript/test/fakes.ts';
import { Adapter, outcomes } from './adapter.ts';
import { ApiCheck, readApiFile } from './api-files.ts';
import { startCheckingProxy } from './checking-proxy.ts';
import { LIBRARIES } from './libraries.ts';

const check = new ApiCheck();
let cluster: Cluster;
let secret: string;

before(async () => {
  const flags = '--regions lisbon,sydney --replicas 1 --auth --residency sydney=';
  cluster = await Cluster.start(...flags.split(' '));
  secret = readFileSync(join(cluster.folder, 'dev', 'jwt.key'), 'utf8');
});
after(() => cluster.stop());

const proxied = (t: TestContext, region: string) =>
  startCheckingProxy(t, cluster.addresses(region)[0] as string, check);
const tokenWith = (more: object, sub?: string) =>
  signToken(secret.trim(), 3_600, { sub, lantern: { subscribe: ['*'], publish: ['*'], ...more } });

for (const { name, command, signs } of LIBRARIES) {
  test(`${name} meets real grants, residency and limits`, async (t) => {
    const adapter = new Adapter(await command());
    t.after(() => adapter.stop());
    const addresses = [await proxied(t, 'lisbon')];

    await t.test('its tokens grant what they say, and no more', { skip: !signs }, async (t) => {
      const topic = `lisbon/${name}/"signed" é`;
      const grants = { secret, sub: 'u"42', subscribe: [`lisbon/${name}/*`], publish: [topic] };
      const { token } = await adapter.send('sign', grants).first();
      const client = adapter.open(t, { addresses, token });
      const publishes = [client.publish(topic, 1), client.publish(`lisbon/${name}/other`, 1)];
      deepEqual(await outcomes(publishes), [1, 'forbidden']);
      deepEqual(await client.subscribe(topic, { cursor: '0' }).outline(1), ['event 1']);
      deepEqual(await client.subscribe('lisbon/other').outline(1), ['error forbidden']);
    });

    await t.test('it revokes a user, and one token', async (t) => {
      const [topic, id] = [`lisbon/${name}/revoked`, `"${name}" é`];
      const admin = adapter.open(t, { addresses, token: tokenWith({ revoke: true }) });
      for (const whom of [{ sub: id }, { jti: id }]) {
        const token = signToken(secret.trim(), 3_600, { ...whom, lantern: { publish: ['*'] } });
        const user = adapter.open(t, { addresses, token });
        equal((await user.revoke(whom)).code, 'forbidden');
        equal((await user.publish(topic, 1)).type, 'receipt');
        equal((await admin.revoke(whom)).type, 'done');
        await until(
          'it is void',
          async () => (await user.publish(topic, 1)).code === 'unauthorized',
        );
      }
    });

    await t.test('a home that stays in its region needs homes', async (t) => {
      const [topic, token] = [`sydney/${name}`, tokenWith({})];
      const lost = adapter.open(t, { addresses, token });
      for (const { code, regions } of [
        await lost.publish(topic, 1),
        await lost.subscribe(topic).first(),
      ]) {
        deepEqual([code, regions], ['wrong_region', ['sydney']]);
      }
      const homes = { sydney: [await proxied(t, 'sydney')] };
      const client = adapter.open(t, { addresses, token, homes });
      equal((await client.publish(topic, 1)).seq, 1);
      deepEqual(await client.subscribe(topic, { cursor: '0' }).outline(1), ['event 1']);
    });

    await t.test("a token's limits slow it, and lose nothing", async (t) => {
      const [topic, limits] = [`lisbon/${name}/limited`, { events_per_s: 20, topics: 1 }];
      const client = adapter.open(t, { addresses, token: tokenWith({ limits }, name) });
      deepEqual(await outcomes(range(30).map((n) => client.publish(topic, n))), range(30));
      const first = client.watch(`${topic}/other`);
      await first.first();
      const second = client.subscribe(topic, { cursor: '0' });
      await until('it reports the limit', () => client.troubles.all.some(({ limit }) => limit));
      await first.close();
      equal((await second.outline(30)).at(-1), 'event 30');
    });
  });
}

test('a tour of the API', async (t) => {
  const [address, topic] = [await proxied(t, 'lisbon'), 'lisbon/acme/tour'];
  const token = tokenWith({ reset: ['*'], presence: ['*'], revoke: true, info: 'Tour' });
  const call = async (status: number, path: string, body?: object, more = {}) => {
    const request = {
      headers: { authorization: `Bearer ${token}`, ...more },
      body: JSON.stringify(body),
    };
    await until(`${path} gets ${status}`, async () => {
      const response = await fetch(`${address}/v1/${path}`, { ...request, method: body && 'POST' });
      await response.text();
      return response.status === status;
    });
  };
  await call(200, 'publish', { topic, data: null, key: 'a', seq: 1, keep: '1h', writer: 'w' });
  await call(200, 'publish', [{ topic: `${topic}/reset`, reset: true }]);
  await call(409, 'publish', { topic, data: 1, seq: 9, writer: 'w' });
  await call(424, 'publish', [{ topic, data: 1 }]);
  await call(413, 'publish', { topic, data: 'x'.repeat(300_000) });
  await call(401, 'homes', undefined, { authorization: 'Bearer a.b.c' });
  await call(200, 'revoke', { sub: 'gone', before: Math.floor(Date.now() / 1000) });
  await call(200, 'revoke', { jti: 9 });
  await call(404, 'history?topic=lisbon/acme/*/0');
  await call(200, 'feeds', { feed: 'lisbon/acme/*', on: true });
  await call(200, 'history?topic=lisbon/acme/*/0&since=0');
  await call(200, 'feeds', { feed: 'lisbon/other/*', on: false });
  await call(405, 'publish');
  await call(410, `history?topic=${topic}/reset&cursor=0`);
  await call(200, `history?topic=${topic}/reset&since=0`);
  for (const rest of ['', '&cursor=0&limit=5', '&last=1'])
    await call(200, `history?topic=${topic}${rest}`);
  for (const path of [
    'homes',
    'client.js',
    `value?topic=${topic}`,
    `value?topic=${topic}/unused`,
  ]) {
    await call(200, path);
  }

  const socket = new WebSocket(`${address}/v1/ws?heartbeat=1`);
  const send = (type: string, fields: object) => socket.send(JSON.stringify({ type, ...fields }));
  await once(socket, 'open');
  send('auth', { token });
  send('heartbeat', { seconds: 1, seal: '' });
  const topics = `topic=${topic}&topic=${topic}/reset&watch=${topic}/new&watch=${topic}/unused`;
  const queries = [`${topics}&cursor=0,0,0-0,0-0&clock=1`, 'topic=atlantis/a'];
  await call(200, 'publish', { topic: `${topic}/new`, data: 1 });
  // A busy replica may answer `not_ready`, so the requests are repeated.
  await until('every path and frame has been seen', async () => {
    for (const name of [topic, `${topic}/reset`]) send('subscribe', { topic: name, cursor: '0' });
    for (const name of ['new', 'unused'])
      send('watch', { topic: `${topic}/${name}`, every_ms: 250 });
    send('join', { topic, id: 'tab', state: { card: 7 } });
    for (const type of ['leave', 'unsubscribe', 'watch']) send(type, { topic: 'atlantis/a' });
    for (const query of queries) await fetch(`${address}/v1/events?${query}&access_token=${token}`);
    await new Promise((resolve) => setTimeout(resolve, 1_000));
    return check.unseen.size === 0;
  }).catch(() => {});
  deepEqual([...check.mismatches, ...check.unseen], []);
});

test('deltas and gzipped history match the files', async (t) => {
  const [address, topic, token] = [await proxied(t, 'lisbon'), 'lisbon/acme/large', tokenWith({})];
  const [publisher, queues] = [new Publisher({ addresses: [address], token }), new Queues()];
  const socket = new RawSocket(t, address, token, { type: 'watch', topic, delta: true });
  await until('a delta comes', async () => {
    await publisher.publishJson(topic, queues.next());
    return socket.all('value').some(({ delta }) => delta);
  });
  const headers = { authorization: `Bearer ${token}` };
  const page = await fetch(`${address}/v1/history?topic=${topic}&last=1`, { headers });
  equal(page.headers.get('content-encoding'), 'gzip');
  equal((await page.json()).events.length, 1);
  deepEqual([...check.mismatches], []);
});

test('the check notices a field that the files lack', () => {
  const own = new ApiCheck();
  own.frame('sendOnSocket', '{"type":"ping","new":1}');
  own.frame('sendOnStream', '{"type":"authed"}');
  own.exchange({ method: 'GET', url: new URL('http://127.0.0.1/v1/ws?new=1'), status: 101 });
  equal(own.mismatches.size, 3);
});

test('the files follow their standards', async () => {
  const openapi = new Validator();
  await openapi.addSpecRef(readApiFile('schemas.yaml'), 'schemas.yaml');
  deepEqual(await openapi.validate(readApiFile('openapi.yaml')), { valid: true });
  const ajv = new Ajv({ strict: false, validateFormats: false });
  ajv.validate(asyncapi.schemasWithoutId['3.0.0'], readApiFile('asyncapi.yaml'));
  deepEqual(ajv.errors, null);
});
