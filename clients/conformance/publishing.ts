// The rules of "Publishing" in design/clients.md. Times are checked only from below, so a busy
// machine cannot fail a case.

import { deepEqual, equal, notEqual, ok } from 'node:assert/strict';
import { signToken, until } from '../test/cluster.ts';
import { failure } from '../typescript/test/fake-home.ts';
import { range } from '../typescript/test/fakes.ts';
import { type Client, outcomes } from './adapter.ts';
import { type Cases, TOPIC, TokenFile } from './scene.ts';
import { type Post, type PostStep, ScriptedServer } from './scripted-server.ts';

const refusal = (status: number, fields: object, headers = {}) =>
  Response.json({ message: 'refused', ...fields }, { status, headers });
const overTokenLimit = () =>
  refusal(429, { error: 'overloaded', limit: 'token' }, { 'retry-after': '1' });
const firstTwo = ({ posts }: ScriptedServer) => posts as [Post, Post];

/** Refuses a request once the library has queued all that the case has published so far. */
const onceQueued = (client: Client) => async () => {
  await client.sync();
  return failure(503, 'not_ready');
};

/** The first attempt is stored, and then `answer` hides that. */
const storesOnceAfter =
  (answer: PostStep): Cases[string] =>
  async ({ server, open }) => {
    server.postSteps.push((post) => server.home.store(post) && answer(post));
    const { seq, duplicate } = await open().publish(TOPIC, 7);
    deepEqual([seq, duplicate, server.home.stored(TOPIC)], [1, true, [7]]);
    const [first, second] = firstTwo(server);
    equal(second.body, first.body);
  };

export const PUBLISHING: Cases = {
  async 'an event given up in doubt fails only once no attempt can land'({ server, open }) {
    server.postSteps.push(() => undefined);
    server.afterPostSteps = () => failure(403, 'forbidden');
    equal((await open().publish(TOPIC, 1)).code, 'outcome_unknown');
    const closesAtMs = Number(server.posts[0]?.window?.split('-').at(-1));
    ok(Date.now() >= closesAtMs + 3_000, 'a home may write for 3 s after the window');
  },

  'a request that gets no answer is sent again, and stored once': storesOnceAfter(
    () => new Promise(() => {}),
  ),
  'a lost connection stores nothing twice': storesOnceAfter(() => undefined),
  'a 504 stores nothing twice': storesOnceAfter(() => failure(504, 'outcome_unknown')),
  "a proxy's error page proves nothing": storesOnceAfter(
    () => new Response('<h1>Forbidden</h1>', { status: 403 }),
  ),
  'a 200 without receipts proves nothing': storesOnceAfter(() => Response.json([])),

  async 'events share requests, and each topic keeps its order'({ server, open }) {
    const client = open();
    server.postSteps.push(onceQueued(client));
    const publishes = range(2_500).map((n) => client.publish(TOPIC, n));
    deepEqual(await outcomes(publishes), range(2_500));
    deepEqual(server.home.stored(TOPIC), range(2_500));
    equal(Math.max(...server.posts.map(({ drafts }) => drafts.length)), 1_000);
  },

  async 'a request holds at most 1 MB'({ server, open }) {
    const client = open();
    server.postSteps.push(onceQueued(client));
    const publishes = range(12).map(() => client.publish(TOPIC, `"${'é'.repeat(100_000)}"`));
    deepEqual(await outcomes(publishes), range(12));
    ok(server.posts.every(({ body }) => Buffer.byteLength(body) <= 1_000_001));
  },

  async 'data and options are sent as they were given'({ server, open }) {
    const client = open();
    const json = '{"id":9007199254740993,"price":1.10,"name":"\\u00e9 é 🏮"}';
    const options = { key: 'k"1', seq: 1, writer: 'outbox', keep: '60s' };
    const { seq, cursor, duplicate } = await client.publish(TOPIC, json, options);
    deepEqual([seq, cursor, duplicate], [1, 'e-1', false]);
    await client.publish(TOPIC, undefined, { key: 'k2' });
    const [event, reset] = firstTwo(server);
    ok(event.body.includes(json));
    deepEqual(event.drafts, [{ topic: TOPIC, data: JSON.parse(json), ...options }]);
    deepEqual(reset.drafts, [{ topic: TOPIC, key: 'k2', reset: true }]);
  },

  async 'text that is not one JSON value is never sent'({ server, open }) {
    const client = open();
    for (const json of ['1,"topic":"lisbon/other"', '', '{', 'NaN', '1 2']) {
      equal((await client.publish(TOPIC, json)).code, 'invalid', json);
    }
    deepEqual(server.posts, []);
  },

  async 'an event that cannot be queued fails at once'({ server, open }) {
    const text = (bytes: number) => `"${'x'.repeat(bytes)}"`;
    equal((await open().publish(TOPIC, text(1_100_000))).code, 'too_large');
    const client = open({ max_pending_bytes: 10_000 });
    server.postSteps.push(onceQueued(client));
    const both = [client.publish(TOPIC, text(6_000)), client.publish(TOPIC, text(6_000))];
    deepEqual(await outcomes(both), [1, 'queue_full']);
    equal((await client.publish(TOPIC, text(6_000))).seq, 2);
  },

  async 'a 503 moves the publisher to the next address, where it stays'({ server, open }) {
    server.postSteps.push(() => failure(503, 'home_unreachable'));
    const client = open();
    for (const n of range(3)) equal((await client.publish(TOPIC, n)).seq, n);
    const [first, ...later] = server.posts.map(({ address }) => address);
    ok(later.every((address) => address !== first));
  },

  async 'when time runs out, the error is the last obstacle'({ server, open }) {
    server.afterPostSteps = () => failure(503, 'home_unreachable', { 'retry-after': '120' });
    equal((await open().publish(TOPIC, 1)).code, 'home_unreachable');
  },

  async 'a number that another event has used ends the doubt'({ server, open }) {
    const client = open();
    await client.publish(TOPIC, 1);
    server.postSteps.push(() => undefined);
    const { code, head } = await client.publish(TOPIC, 2, { seq: 1 });
    deepEqual([code, head], ['wrong_seq', 1]);
  },

  async 'no other refusal ends the doubt'({ server, open }) {
    server.postSteps.push(() => undefined);
    equal((await open().publish(TOPIC, 1, { seq: 5 })).code, 'outcome_unknown');
  },

  async 'a refused event takes only those behind it in its topic along'({ server, open }) {
    const client = open();
    server.postSteps.push(onceQueued(client), onceQueued(client));
    const publishes = [
      ...['1', '"malformed"', '3'].map((json) => client.publish(TOPIC, json)),
      ...range(3).map((n) => client.publish('lisbon/other', n)),
    ];
    deepEqual(await outcomes(publishes), [1, 'bad_request', 'aborted', 1, 2, 3]);
    equal((await client.publish(TOPIC, 4)).seq, 2);
  },

  async 'a retry waits for Retry-After'({ server, open }) {
    server.postSteps.push(() => failure(429, 'overloaded', { 'retry-after': '2' }));
    equal((await open().publish(TOPIC, 1)).seq, 1);
    const [first, second] = firstTwo(server);
    ok(second.atMs - first.atMs >= 1_990);
  },

  async "a 429 holds back the home's later events too"({ server, open }) {
    server.postSteps.push(() => failure(429, 'overloaded', { 'retry-after': '60' }));
    const client = open({ timeout_ms: 20_000 });
    equal((await client.publish(TOPIC, 1)).code, 'overloaded');
    equal((await client.publish('lisbon/other', 1)).code, 'overloaded');
    equal(server.posts.length, 1);
  },

  async 'a home that is down delays no other'({ server, open }) {
    let isDown = true;
    server.afterPostSteps = (post) =>
      isDown && post.body.includes('sydney/')
        ? failure(503, 'home_unreachable')
        : server.home.store(post);
    const client = open();
    const far = range(8).map((n) => client.publish(`sydney/${n}`, 1));
    equal((await client.publish(TOPIC, 1)).seq, 1);
    isDown = false;
    deepEqual(await outcomes(far), Array(8).fill(1));
  },

  async "a request's window follows the server's clock"({ server, open }) {
    const client = open();
    await client.publish(TOPIC, 1);
    server.home.clockAheadMs = 3_600_000;
    equal((await client.publish(TOPIC, 2)).seq, 2);
    server.home.clock = 'restarted';
    equal((await client.publish(TOPIC, `"${'x'.repeat(50_000)}"`)).seq, 3);
    const [, from, through] = /one:(\d+)-(\d+)/.exec(`${server.posts[0]?.window}`) ?? [];
    equal(Number(through) - Number(from), 10_000);
  },

  async 'a publisher replaces a refused token'({ t, server, open }) {
    const file = new TokenFile(t).renew();
    const client = open({ token_file: file.path });
    await client.publish(TOPIC, 1);
    server.refusedTokens.add(file.token);
    file.renew();
    equal((await client.publish(TOPIC, 2)).seq, 2);
    equal(server.posts.at(-1)?.token, file.token);
  },

  async 'a fixed token that is refused fails the event'({ t, server, open }) {
    const { token } = new TokenFile(t).renew();
    server.refusedTokens.add(token);
    equal((await open({ token }).publish(TOPIC, 1)).code, 'unauthorized');
  },

  async 'a publisher shows the seal that it was given'({ server, open }) {
    server.afterPostSteps = (post) => {
      const answer = server.home.store(post);
      if (post.seal === 'lisbon') answer.headers.set('lantern-seal', 'lisbon:first');
      return answer;
    };
    const client = open();
    await until('the seal is shown', async () => {
      await client.publish(TOPIC, 1);
      return server.posts.at(-1)?.seal === 'lisbon:first';
    });
  },

  async "a listed home's events go only to its own addresses"({ t, server, open }) {
    const eu = await ScriptedServer.start(t);
    eu.postSteps.push(...range(3).map(() => () => failure(503, 'not_ready')));
    const client = open({ homes: { eu: eu.addresses } });
    deepEqual(await outcomes([client.publish('eu/a', 1), client.publish(TOPIC, 2)]), [1, 1]);
    deepEqual([eu.home.stored('eu/a'), server.home.stored(TOPIC)], [[1], [2]]);
    ok(server.posts.every(({ body }) => !body.includes('eu/a')));
  },

  async 'wrong_region names the regions, and the events go nowhere else'({ server, open }) {
    const client = open();
    const regions = ['eu', 'frankfurt'];
    server.postSteps.push(onceQueued(client));
    server.afterPostSteps = () => refusal(403, { error: 'wrong_region', regions });
    const publishes = range(3).map((n) => client.publish('eu/a', n));
    deepEqual(await outcomes(publishes), ['wrong_region', 'aborted', 'aborted']);
    deepEqual((await publishes[0])?.regions, regions);
    equal(server.posts.length, 2);
    await client.publish('eu/a', 4);
    notEqual(server.posts[2]?.address, server.posts[1]?.address, 'later events try the next');
  },

  async "a token's limit is waited out at the same address"({ server, open }) {
    server.postSteps.push(overTokenLimit);
    equal((await open().publish(TOPIC, 1)).seq, 1);
    const [first, second] = firstTwo(server);
    ok(second.atMs - first.atMs >= 990);
    equal(second.address, first.address);
  },

  async "a request holds at most a second's worth of its token's limits"({ server, open }) {
    server.afterPostSteps = (post) =>
      post.drafts.length > 7 ? overTokenLimit() : server.home.store(post);
    const play = async (topic: string, limits: object) => {
      const client = open({ token: signToken('secret', 3_600, { lantern: { limits } }) });
      server.postSteps.push(onceQueued(client));
      const publishes = range(50).map(() => client.publish(topic, `"${'x'.repeat(998)}"`));
      deepEqual(await outcomes(publishes), range(50));
    };
    await play('lisbon/events', { events_per_s: 7 });
    await play('lisbon/bytes', { bytes_per_s: 7_000 });
  },

  async "an event that never fits its token's limit holds up no other topic"({ server, open }) {
    server.afterPostSteps = (post) =>
      post.body.length > 10_000
        ? refusal(429, { error: 'overloaded', limit: 'token' }, { 'retry-after': '120' })
        : server.home.store(post);
    const token = signToken('secret', 3_600, { lantern: { limits: { bytes_per_s: 10_000 } } });
    const client = open({ token, timeout_ms: 30_000 });
    equal((await client.publish('lisbon/large', `"${'x'.repeat(20_000)}"`)).code, 'overloaded');
    equal((await client.publish(TOPIC, 1)).seq, 1);
  },

  async "after a refusal, requests keep to the pace of their token's limit"({ server, open }) {
    const token = signToken('secret', 3_600, { lantern: { limits: { events_per_s: 10 } } });
    const client = open({ token });
    let refusedAtMs = 0;
    server.postSteps.push(() => {
      refusedAtMs = performance.now();
      return overTokenLimit();
    });
    await client.publish(TOPIC, 1);
    const publishes = range(60).map((n) => client.publish(`lisbon/paced/${n}`, n));
    deepEqual(await outcomes(publishes), Array(60).fill(1));
    ok(performance.now() - refusedAtMs >= 6_000, '61 events take 6.1 s of the limit');
  },

  async "only what a replica counts takes from a token's pace"({ server, open }) {
    const token = signToken('secret', 3_600, { lantern: { limits: { bytes_per_s: 100 } } });
    const client = open({ token, timeout_ms: 40_000 });
    server.postSteps.push(overTokenLimit);
    await client.publish(TOPIC, 1);
    // These are 8 bytes each. With their spaces, they would take 55 s of the limit.
    const data = `[${' '.repeat(84)}"\\" e"]`;
    const publishes = range(60).map(() => client.publish('lisbon/日本語の掲示板', data));
    deepEqual(await outcomes(publishes), range(60));
  },

  async 'an address with several servers is not paced'({ server, open }) {
    const token = signToken('secret', 3_600, { lantern: { limits: { events_per_s: 1 } } });
    const client = open({ token, timeout_ms: 30_000 });
    server.postSteps.push(overTokenLimit);
    await client.publish('lisbon/first', 1);
    server.home.clock = 'another';
    deepEqual(await outcomes(range(40).map((n) => client.publish(TOPIC, n))), range(40));
  },

  async "one home's pace holds back no other"({ server, open }) {
    const token = signToken('secret', 3_600, { lantern: { limits: { events_per_s: 1 } } });
    const client = open({ token, timeout_ms: 30_000 });
    server.postSteps.push(overTokenLimit);
    await client.publish(TOPIC, 1);
    deepEqual(await outcomes(range(40).map((n) => client.publish('sydney/a', n))), range(40));
  },

  async "an event that a token's limit keeps out says so"({ server, open }) {
    server.afterPostSteps = () =>
      refusal(429, { error: 'overloaded', limit: 'token' }, { 'retry-after': '120' });
    const { code, limit } = await open().publish(TOPIC, 1);
    deepEqual([code, limit], ['overloaded', 'token']);
  },
};
