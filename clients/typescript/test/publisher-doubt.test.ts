// What a publisher may claim, and do next, when it cannot know the fate of a request.

import { deepEqual, equal, notDeepEqual, notEqual, ok } from 'node:assert/strict';
import { execFileSync } from 'node:child_process';
import { mkdtempSync, rmSync } from 'node:fs';
import { tmpdir } from 'node:os';
import { join } from 'node:path';
import { type TestContext, test } from 'node:test';
import { fileURLToPath } from 'node:url';
import { buildSync } from 'esbuild';
import { type LanternError, Publisher } from '../src/index.ts';
import { type Call, FakeHome, failure } from './fake-home.ts';
import { fakeTime, jwt, outcomes, range } from './fakes.ts';

function scene(t: TestContext, timeoutMs = 5_000) {
  const pass = fakeTime(t);
  const publisher = new Publisher({ addresses: ['http://a', 'http://b'], timeoutMs });
  return { pass, publisher, home: new FakeHome(t) };
}

function asInABrowser(t: TestContext) {
  Object.assign(globalThis, { location: {} });
  t.after(() => Reflect.deleteProperty(globalThis, 'location'));
}

const RIGHT = { clock: 'right', clockAheadMs: 0 };
const SLOW = { clock: 'slow', clockAheadMs: -12_000 };

const unanswered = ({ signal }: Call) =>
  new Promise<Response>((_, reject) => signal.addEventListener('abort', reject));

/** Event 1 is held on its way, and 2 is published when 1 has failed. Gives what the topic holds. */
async function giveUpOne(
  { publisher, home, pass }: ReturnType<typeof scene>,
  heldSeconds: number,
  waitSeconds = 21,
) {
  const topic = `lisbon/${heldSeconds}`;
  home.answer = (call) => {
    if (call.drafts[0]?.data === 2) return home.store(call);
    setTimeout(() => home.store(call), heldSeconds * 1000 - 1);
    return unanswered(call);
  };
  const next = publisher.publish(topic, 1).catch(() => publisher.publish(topic, 2));
  await pass(waitSeconds * 1000);
  await next;
  return home.stored(topic);
}

test('two copies of one process draw different keys', (t) => {
  const cwd = mkdtempSync(join(tmpdir(), 'lantern-copies-'));
  t.after(() => rmSync(cwd, { recursive: true }));
  const contents = `
    import { Publisher } from '../src/index.ts';
    const publisher = new Publisher({ addresses: ['http://a'] });
    require('node:v8').startupSnapshot.setDeserializeMainFunction(() => {
      globalThis.fetch = (_, { body }) => {
        console.log(JSON.parse(new TextDecoder().decode(body))[0].key);
        process.exit();
      };
      publisher.publish('lisbon/a', 1);
    });`;
  const stdin = { contents, resolveDir: fileURLToPath(new URL('.', import.meta.url)) };
  buildSync({ stdin, bundle: true, platform: 'node', outfile: join(cwd, 'app.cjs') });
  const node = (...args: string[]) =>
    execFileSync(process.execPath, ['--snapshot-blob', 'app.blob', ...args], {
      cwd,
      encoding: 'utf8',
      stdio: 'pipe',
    });
  node('--build-snapshot', 'app.cjs');
  notEqual(node(), node());
});

for (const [head, expected] of [
  [0, 'outcome_unknown'],
  [2, 'wrong_seq'],
] as const) {
  test(`number 2, unanswered and then refused at head ${head}, ends in ${expected}`, async (t) => {
    const { publisher, home, pass } = scene(t, 60_000);
    await Promise.all(range(head).map((i) => publisher.publish('lisbon/a', i)));
    const calls = home.calls.length;
    home.answer = (call) => (call === home.calls[calls] ? unanswered(call) : home.store(call));
    const result = outcomes([publisher.publish('lisbon/a', 'mine', { seq: 2 })]);
    await pass(9_000);
    deepEqual(await result, [expected]);
  });
}

for (const clockAheadMs of [-2_000, 0, 7_000]) {
  test(`an event that was given up lands before the next or never, at a replica ${clockAheadMs} ms ahead of the last`, async (t) => {
    const { home, pass } = scene(t);
    const publisher = new Publisher({ addresses: ['http://balancer'], timeoutMs: 5_000 });
    await publisher.publish('lisbon/warm', 0);
    home.clockAheadMs = clockAheadMs;
    for (const heldSeconds of range(20)) {
      const stored = await giveUpOne({ publisher, home, pass }, heldSeconds);
      deepEqual(stored, heldSeconds * 1000 + clockAheadMs <= 8_000 ? [1, 2] : [2]);
    }
  });
}

for (const clockAheadMs of [-2_000, 0, 7_000]) {
  test(`so it does with two addresses, whose clocks step by ${clockAheadMs} ms after the first is used`, async (t) => {
    const { publisher, home, pass } = scene(t);
    await publisher.publish('lisbon/warm', 0);
    home.clockAheadMs = clockAheadMs;
    for (const heldSeconds of range(20)) {
      const { length } = home.calls;
      const stored = await giveUpOne({ publisher, home, pass }, heldSeconds);
      // It asks the second for its time only after the step.
      const aheadMs = home.calls[length]?.url === home.calls[0]?.url ? clockAheadMs : 0;
      deepEqual(stored, heldSeconds * 1000 + aheadMs <= 8_000 ? [1, 2] : [2]);
    }
    equal(new Set(home.calls.map(({ url }) => url)).size, 2);
  });
}

test('an event that was given up does not land late at a second address, whose clock is slow', async (t) => {
  const { home, pass } = scene(t);
  for (const heldSeconds of range(20)) {
    const publisher = new Publisher({ addresses: ['http://a', 'http://b'], timeoutMs: 5_000 });
    home.clockAheadMs = 0;
    home.answer = () => failure(401, 'unauthorized'); // It moves on to the other address.
    await outcomes([publisher.publish('lisbon/warm', 0)]);
    home.clockAheadMs = -12_000;
    const stored = await giveUpOne({ publisher, home, pass }, heldSeconds);
    deepEqual(stored, heldSeconds <= 8 ? [1, 2] : [2]);
  }
});

test('nor at a slow server that has answered before, behind the address of one that is right', async (t) => {
  const { home, pass } = scene(t);
  const publisher = new Publisher({ addresses: ['http://a'], timeoutMs: 5_000 });
  for (const heldSeconds of range(25)) {
    for (const server of [SLOW, RIGHT]) {
      Object.assign(home, server);
      home.answer = (call) => home.store(call);
      await publisher.publish('lisbon/warm', 0);
    }
    Object.assign(home, SLOW);
    notDeepEqual(await giveUpOne({ publisher, home, pass }, heldSeconds, 33), [2, 1]);
  }
});

test('nor at one that it has never met', async (t) => {
  const { home, pass } = scene(t);
  for (const heldSeconds of range(25)) {
    const publisher = new Publisher({ addresses: ['http://a'], timeoutMs: 5_000 });
    Object.assign(home, RIGHT, { answer: (call: Call) => home.store(call) });
    await publisher.publish('lisbon/warm', 0);
    Object.assign(home, SLOW);
    notDeepEqual(await giveUpOne({ publisher, home, pass }, heldSeconds, 33), [2, 1]);
  }
});

test('nor after hours in which the clocks have drifted apart', async (t) => {
  const { home, pass } = scene(t);
  const publisher = new Publisher({ addresses: ['http://a'], timeoutMs: 5_000 });
  await publisher.publish('lisbon/warm', 0);
  t.mock.timers.tick(8 * 3_600_000);
  home.clockAheadMs = -12_000;
  notDeepEqual(await giveUpOne({ publisher, home, pass }, 17, 33), [2, 1]);
});

for (const [servers, roundTripMs] of [
  [40, 1],
  [40, 200],
  [150, 1],
] as const) {
  test(`a round robin of ${servers} clocks, ${roundTripMs} ms away, takes every event once`, async (t) => {
    const { home, pass } = scene(t);
    const publisher = new Publisher({ addresses: ['http://balancer'] });
    home.tellsTimeAside = false;
    home.answer = async (call) => {
      const server = home.calls.length % servers;
      const reply = Object.assign(home, {
        clock: `c${server}`,
        clockAheadMs: server * 60_000,
      }).store(call);
      await new Promise((resolve) => setTimeout(resolve, roundTripMs));
      return reply;
    };
    for (const i of range(10)) {
      const result = outcomes([publisher.publish('lisbon/a', i)]);
      for (const _ of range(400)) await pass(i === 1 ? roundTripMs : 1);
      await pass(roundTripMs);
      deepEqual(await result, [i]);
    }
    if (servers === 40) equal(home.calls.length, 40 + 10);
    ok(home.calls.every(({ window }) => `${window}`.split(',').length <= 100));
  });
}

test('a large request is not uploaded to each server of a round robin', async (t) => {
  const { home } = scene(t);
  const publisher = new Publisher({ addresses: ['http://balancer'] });
  home.tellsTimeAside = false;
  home.answer = (call) => Object.assign(home, { clock: `c${home.calls.length % 16}` }).store(call);
  equal((await publisher.publish('lisbon/a', 'x'.repeat(100_000))).seq, 1);
  equal(home.calls.filter(({ drafts }) => drafts.length > 0).length, 2);
});

test('a used number proves nothing once the key may have expired', async (t) => {
  const { publisher, home, pass } = scene(t, 10_000);
  home.answer = async (call) => {
    if (home.calls.length === 1) return unanswered(call);
    await new Promise((resolve) => setTimeout(resolve, 7_000));
    return Response.json([{ error: 'wrong_seq', message: '', head: 1 }], { status: 424 });
  };
  const result = outcomes([publisher.publish('lisbon/a', 1, { seq: 1 })]);
  await pass(20_000);
  deepEqual(await result, ['outcome_unknown']);
});

test("in a browser, a new server's refusal of the window hides no earlier copy", async (t) => {
  const { publisher, home, pass } = scene(t);
  asInABrowser(t);
  home.answer = async (call) => {
    home.clock = `c${home.calls.length}`;
    const reply = home.store(call);
    await new Promise((resolve) => setTimeout(resolve, 500));
    return reply;
  };
  const result = outcomes([publisher.publish('lisbon/a', 1)]);
  await pass(25_000);
  deepEqual(await result, ['outcome_unknown']);
});

test("a new publisher's first request never lands late, though its clock is fast", async (t) => {
  const { home, pass } = scene(t);
  home.clockAheadMs = -12_000;
  home.tellsTimeAside = false;
  for (const heldSeconds of range(20)) {
    const publisher = new Publisher({ addresses: ['http://a'], timeoutMs: 5_000 });
    deepEqual(await giveUpOne({ publisher, home, pass }, heldSeconds), [2]);
  }
});

test('a slow retry is not stored once its key may have expired, 10 s after the deadline', async (t) => {
  const { publisher, home, pass } = scene(t, 10_000);
  const startMs = Date.now();
  const takenAfterMs: number[] = [];
  home.tellsTimeAside = false;
  home.answer = async (call) => {
    const isRetry = takenAfterMs.length > 0;
    if (isRetry) await new Promise((resolve) => setTimeout(resolve, 7_000));
    const reply = home.store(call);
    if (reply.ok) takenAfterMs.push(Date.now() - startMs);
    return reply.ok && !isRetry ? unanswered(call) : reply;
  };
  const result = outcomes([publisher.publish('lisbon/a', 1)]);
  await pass(40_000);
  deepEqual([takenAfterMs, await result], [[0], ['outcome_unknown']]);
});

test('a first request that needs a new token and then the time is stored', async (t) => {
  const { home } = scene(t);
  home.tellsTimeAside = false;
  home.answer = (call) =>
    home.calls.length === 1 ? failure(401, 'unauthorized') : home.store(call);
  const publisher = new Publisher({ addresses: ['http://a'], token: () => jwt(600) });
  equal((await publisher.publish('lisbon/a', 1)).seq, 1);
});

test('a failure waits for the 3 s in which a home may write what it has taken', async (t) => {
  const { publisher, home, pass } = scene(t);
  home.clockAheadMs = -2_000;
  home.answer = unanswered;
  let isSettled = false;
  const first = publisher.publish('lisbon/a', 1).finally(() => {
    isSettled = true;
  });
  const result = outcomes([first]);
  await pass(8_000 + 2_000 + 3_000);
  const behind = outcomes([publisher.publish('lisbon/a', 2)]);
  equal(isSettled, false);
  await pass(1_000);
  deepEqual([await result, await behind, home.calls.length], [['outcome_unknown'], ['aborted'], 1]);
});

test("so does a reset's, even with a seq, as that may skip later events", async (t) => {
  const { publisher, home, pass } = scene(t);
  home.answer = unanswered;
  const failed: string[] = [];
  publisher.reset('lisbon/a', { seq: 100 }).catch(() => failed.push('reset'));
  publisher.publish('lisbon/b', 1, { seq: 1 }).catch(() => failed.push('event'));
  await pass(13_000);
  deepEqual(failed, ['event']);
  await pass(1_500);
  deepEqual(failed, ['event', 'reset']);
});

test('replicas whose clocks are far apart each take a publish', async (t) => {
  const { publisher, home, pass } = scene(t);
  for (const i of range(4)) {
    home.clockAheadMs = (i % 2) * 60_000;
    equal((await publisher.publish('lisbon/a', i)).seq, i);
    await pass();
  }
  equal(new Set(home.calls.map(({ url }) => url)).size, 1);
});

for (const [status, code, expected] of [
  [503, 'home_unreachable', 'outcome_unknown'],
  [429, 'overloaded', 'outcome_unknown'],
  [401, 'unauthorized', 'outcome_unknown'],
  [403, 'forbidden', 'forbidden'],
  [400, 'bad_topic', 'bad_topic'],
] as const) {
  test(`in a browser, which may have sent it twice, ${code} ends in ${expected}`, async (t) => {
    const { publisher, home, pass } = scene(t);
    asInABrowser(t);
    home.answer = () => failure(status, code);
    const failed = publisher.publish('lisbon/a', 1).catch((error) => error);
    await pass(20_000);
    const error: LanternError = await failed;
    deepEqual([error.code, (error.cause ?? error).code], [expected, code]);
  });
}

test("a proxy's timeout is no refusal, even in JSON", async (t) => {
  const { publisher, home, pass } = scene(t);
  home.answer = (call) => {
    const response = home.store(call);
    return home.calls.length === 1 ? failure(408, 'Request Timeout') : response;
  };
  const result = outcomes([publisher.publish('lisbon/a', 1)]);
  await pass(100);
  deepEqual(await result, [1]);
});
