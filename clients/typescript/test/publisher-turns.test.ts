// Requests share a publisher on a runtime that drops all that each leaves behind as it answers.

import { deepEqual, equal } from 'node:assert/strict';
import { type TestContext, test } from 'node:test';
import { Publisher, type PublisherOptions } from '../src/index.ts';
import { type Call, FakeHome, failure } from './fake-home.ts';
import { fakeTime, jwt, outcomes, range } from './fakes.ts';

const never = () => new Promise<never>(() => {});

function scene(t: TestContext, options: Partial<PublisherOptions> = {}) {
  const pass = fakeTime(t);
  Object.assign(globalThis, { WebSocketPair: class {} });
  const publisher = new Publisher({ addresses: ['http://a'], ...options });
  Reflect.deleteProperty(globalThis, 'WebSocketPair');
  const home = new FakeHome(t);
  /** Its request gets no answer, and its timers never run. */
  const leaveBehind = async (topic: string, data: unknown, reaches = (_: Call): unknown => 0) => {
    const { answer } = home;
    home.answer = (call) => {
      reaches(call);
      return never();
    };
    const timers = t.mock.method(globalThis, 'setTimeout', () => 0);
    publisher.publish(topic, data);
    await pass();
    timers.mock.restore();
    home.answer = answer;
  };
  /** Each in a request of its own, and what has come of them after this time. */
  const publishEach = async (data: unknown[], forMs: number) => {
    const results: unknown[] = data.map(() => 'pending');
    for (const [index, one] of data.entries()) {
      outcomes([publisher.publish('lisbon/a', one)]).then(([result]) => (results[index] = result));
      await pass();
    }
    await pass(forMs);
    return results;
  };
  return { pass, publisher, home, leaveBehind, publishEach };
}

for (const wasStored of [false, true]) {
  test(`goes on after a dropped request, whose event was ${wasStored ? '' : 'not '}stored`, async (t) => {
    const { home, leaveBehind, publishEach } = scene(t);
    await leaveBehind('lisbon/a', 1, (call) => wasStored && home.store(call));
    deepEqual(await publishEach([2], 2_000), [2]);
    deepEqual(home.stored('lisbon/a'), [1, 2]);
  });
}

test('goes on after a dropped request for a token', async (t) => {
  let calls = 0;
  const { leaveBehind, publishEach } = scene(t, { token: () => (calls++ ? jwt(60) : never()) });
  await leaveBehind('lisbon/a', 1);
  deepEqual(await publishEach([2], 2_000), [2]);
});

test("keeps a topic's order, and batches the requests that wait", async (t) => {
  const { home, publishEach } = scene(t);
  home.answer = (call) => new Promise((done) => setTimeout(done, 100, home.store(call)));
  deepEqual(await publishEach(range(10), 500), range(10));
  deepEqual(home.stored('lisbon/a'), range(10));
  equal(home.calls.length, 2);
});

test('what was left behind long ago is not sent again, fails no other, and frees its room', async (t) => {
  const { pass, publisher, home, leaveBehind, publishEach } = scene(t);
  await leaveBehind('lisbon/a', 'old');
  await leaveBehind('lisbon/b', 'old');
  await pass(70_000);
  deepEqual(await publishEach(['new'], 500), [1]);
  await publisher.flush();
  deepEqual([home.stored('lisbon/a'), home.stored('lisbon/b')], [['new'], []]);
});

test('a flush sends what was left behind', async (t) => {
  const { pass, publisher, home, leaveBehind } = scene(t);
  await leaveBehind('lisbon/a', 1);
  const flushed = publisher.flush();
  await pass(2_000);
  await flushed;
  deepEqual(home.stored('lisbon/a'), [1]);
});

test('a flush does not wait for later requests', async (t) => {
  const { pass, publisher, home } = scene(t);
  home.answer = (call) =>
    call.body.includes('later')
      ? never()
      : new Promise((done) => setTimeout(done, 100, home.store(call)));
  publisher.publish('lisbon/a', 1);
  const flushed = t.mock.fn();
  publisher.flush().then(flushed);
  await pass();
  publisher.publish('lisbon/a', 'later');
  await pass(500);
  equal(flushed.mock.callCount(), 1);
});

test('a dropped event that has timed out closes its topic only while it can land', async (t) => {
  const { pass, leaveBehind, publishEach } = scene(t, { timeoutMs: 5_000 });
  await leaveBehind('lisbon/a', 'old');
  await pass(12_000);
  deepEqual(await publishEach(['new'], 2_500), [1]);
});

test("another request's event that waits behind a failed one is not stored", async (t) => {
  const { home, publishEach } = scene(t);
  home.answer = () => new Promise((resolve) => setTimeout(resolve, 100, failure(403, 'forbidden')));
  deepEqual(await publishEach([1, 2], 500), ['forbidden', 'aborted']);
  equal(home.calls.length, 1);
});

test('a caller that was only slow gets its own receipt, and nothing is stored twice', async (t) => {
  const { pass, publisher, home, publishEach } = scene(t);
  home.answer = (call) => {
    const answer = home.store(call);
    return home.calls.length > 1 ? answer : new Promise((done) => setTimeout(done, 3_000, answer));
  };
  const timeout = setTimeout;
  const slow = (run: () => void, ms: number) => timeout(run, Math.max(ms, 2_000));
  const timers = t.mock.method(globalThis, 'setTimeout', slow);
  const first = outcomes([publisher.publish('lisbon/a', 1)]);
  await pass();
  timers.mock.restore();
  deepEqual([await publishEach([2], 4_000), await first], [[2], [1]]);
  deepEqual(home.stored('lisbon/a'), [1, 2]);
});
