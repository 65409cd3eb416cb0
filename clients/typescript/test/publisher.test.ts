import { deepEqual, equal, notEqual, ok, throws } from 'node:assert/strict';
import { type TestContext, test } from 'node:test';
import { knownBug } from '../../test/marks.ts';
import { Publisher, type PublisherOptions, type Receipt } from '../src/index.ts';
import { FakeHome, failure } from './fake-home.ts';
import { fakeTime, jwt, outcomes, range } from './fakes.ts';

function scene(t: TestContext, options: Partial<PublisherOptions> = {}, seed = 1) {
  const pass = fakeTime(t, seed);
  const publisher = new Publisher({ addresses: ['http://a', 'http://b'], ...options });
  return { pass, publisher, home: new FakeHome(t) };
}

test('batches by home, within the limits on events and bytes', async (t) => {
  const { publisher, home } = scene(t);
  for (const i of range(1_500)) publisher.publish(`lisbon/${i % 3}`, i);
  for (const i of range(6)) publisher.publish(`sydney/${i}`, 'é'.repeat(100_000));
  await publisher.flush();
  deepEqual(
    home.calls.map(({ drafts }) => drafts.length),
    [1_000, 500, 4, 2],
  );
});

test('a home that does not answer holds up no other', async (t) => {
  const { publisher, home, pass } = scene(t);
  home.answer = (call) => (call.body.includes('sydney') ? new Promise(() => {}) : home.store(call));
  for (const i of range(20)) {
    publisher.publish(`sydney/${i}`, i);
    await pass();
  }
  equal((await publisher.publish('lisbon/a', 1)).seq, 1);
  equal(home.calls.length, 4 + 1);
});

test('after a lost answer, retries on the next replica with the same key', async (t) => {
  const { publisher, home, pass } = scene(t);
  home.answer = (call) => {
    const response = home.store(call);
    return home.calls.length === 1 ? failure(504, 'outcome_unknown') : response;
  };
  const receipt = publisher.publish('lisbon/a', 'once');
  await pass(100);
  deepEqual(await receipt, { topic: 'lisbon/a', seq: 1, cursor: 'e-1', duplicate: true });
  notEqual(home.calls[0]?.url, home.calls[1]?.url);
});

test('small and large events share a request, each intact', async (t) => {
  const { publisher, home } = scene(t);
  const texts = [1, 5_000, 9_000, 2, 3, 3_000].map((length) => 'é😀x'.repeat(length));
  await Promise.all(texts.map((text) => publisher.publish('lisbon/a', text)));
  deepEqual([home.calls.length, home.stored('lisbon/a')], [1, texts]);
});

test('half of a surrogate pair survives being sent as UTF-8', async (t) => {
  const { publisher, home } = scene(t);
  await publisher.publishJson('lisbon/a', '"😀\ud83d"');
  const received = await new Response(home.calls[0]?.body).json();
  equal(received[0].data, '😀\ud83d');
});

for (const [form, header] of Object.entries<() => string>({
  seconds: () => '3',
  'a date': () => new Date(Date.now() + 3_000).toUTCString(),
})) {
  test(`waits as long as Retry-After says in ${form}, and at most 0.5 s more`, async (t) => {
    const { publisher, home, pass } = scene(t);
    home.answer = (call) =>
      home.calls.length === 1
        ? failure(429, 'overloaded', { 'retry-after': header() })
        : home.store(call);
    publisher.publish('lisbon/a', 1);
    await pass(2_950);
    deepEqual(home.stored('lisbon/a'), []);
    await pass(550);
    deepEqual(home.stored('lisbon/a'), [1]);
  });
}

test('Retry-After holds for new events too, after the refused ones were given up', async (t) => {
  const { publisher, home, pass } = scene(t, { timeoutMs: 5_000 });
  home.answer = (call) =>
    home.calls.length === 1
      ? failure(429, 'overloaded', { 'retry-after': '20' })
      : home.store(call);
  for (const i of range(10)) {
    deepEqual(await outcomes([publisher.publish('lisbon/a', i)]), ['overloaded']);
    await pass(1_000);
  }
  equal(home.calls.length, 1);
  equal((await publisher.publish('sydney/a', 1)).seq, 1);
  await pass(10_000);
  equal((await publisher.publish('lisbon/a', 1)).seq, 1);
});

test('a crowd that was refused together returns spread out', async (t) => {
  const { home, pass } = scene(t);
  home.answer = (call) =>
    home.calls.length <= 100
      ? failure(429, 'overloaded', { 'retry-after': '1' })
      : home.store(call);
  for (const i of range(100)) new Publisher({ addresses: ['http://a'] }).publish('lisbon/a', i);
  await pass(1_500);
  const times = home.calls.slice(100).map(({ atMs }) => atMs);
  equal(times.length, 100);
  ok(
    times.every((atMs) => times.filter((other) => other === atMs).length <= 20),
    `${times}`,
  );
});

test('retries keep to a budget, and drain soon after the overload', async (t) => {
  const { publisher, home, pass } = scene(t);
  home.answer = ({ drafts }) =>
    Response.json(
      drafts.map(() => ({ error: 'overloaded', message: '' })),
      { status: 424 },
    );
  const result = outcomes(range(20_000).map((i) => publisher.publish(`lisbon/${i}`, i)));
  await pass(20_000);
  const retries = home.calls.reduce((sum, { drafts }) => sum + drafts.length, -20_000);
  ok(retries > 4_000 && retries <= 4_000 + 20 * 500, `${retries} retries`);
  home.answer = (call) => home.store(call);
  await pass(6_000);
  ok(range(20_000).every((i) => home.stored(`lisbon/${i}`).length === 1));
  deepEqual(new Set(await result), new Set([1]));
});

test('one bad event fails itself and those behind it, and no others', async (t) => {
  const { publisher, home } = scene(t);
  const bad = range(6).map((i) => publisher.publish('lisbon/bad', i === 4 ? 'malformed' : i));
  const good = range(200).map((i) => publisher.publish(`lisbon/${i}`, i));
  deepEqual(await outcomes(bad), [1, 2, 3, 'bad_request', 'aborted', 'aborted']);
  deepEqual(new Set(await outcomes(good)), new Set([1]));
  ok(home.calls.length < 30, `${home.calls.length} requests`);
  equal((await publisher.publish('lisbon/bad', 'afresh')).seq, 4);
});

test('a wrong seq is pinned on its own event, with the head', async (t) => {
  const { publisher } = scene(t);
  const publishes = [1, 2, 7, 8].map((seq) => publisher.publish('lisbon/a', seq, { seq }));
  deepEqual(await outcomes(publishes), [1, 2, 'wrong_seq', 'aborted']);
  equal(await publishes[2]?.catch(({ head }) => head), 2);
});

for (const [first, rest, expected] of [
  [() => failure(503, 'home_unreachable'), 'home_unreachable', ['home_unreachable', 'aborted']],
  [
    () => failure(504, 'outcome_unknown'),
    'home_unreachable',
    ['outcome_unknown', 'outcome_unknown'],
  ],
  [
    () => new Response('<html>', { status: 502 }),
    'forbidden',
    ['outcome_unknown', 'outcome_unknown'],
  ],
  [() => Response.json([]), 'forbidden', ['outcome_unknown', 'outcome_unknown']],
] as const) {
  test(`${first().status}, then ${rest} for good, ends in ${expected[0]}`, async (t) => {
    const { publisher, home, pass } = scene(t, { timeoutMs: 10_000 });
    home.answer = () =>
      home.calls.length === 1 ? first() : failure(rest === 'forbidden' ? 403 : 503, rest);
    const startMs = Date.now();
    const result = outcomes(range(2).map((i) => publisher.publish('lisbon/a', i)));
    await pass(15_000);
    deepEqual(await result, expected);
    ok(home.calls.every(({ atMs }) => atMs < startMs + 10_000));
  });
}

test('does not retry after a sleep in which the home may have forgotten the key', async (t) => {
  const { publisher, home, pass } = scene(t);
  home.answer = () => failure(504, 'outcome_unknown');
  const result = outcomes([publisher.publish('lisbon/a', 1)]);
  await pass();
  const laterMs = Date.now() + 600_000;
  t.mock.method(Date, 'now', () => laterMs);
  await pass(15_000);
  deepEqual([await result, home.calls.length], [['outcome_unknown'], 1]);
});

test('a step of the wall clock fails no fresh event', async (t) => {
  const { publisher } = scene(t);
  const receipt = publisher.publish('lisbon/a', 1);
  t.mock.method(Date, 'now', () => 1e13);
  equal((await receipt).seq, 1);
});

for (const [count, size, bytesPerSecond] of [
  [300, 1_000, 32_000],
  [1, 250_000, 6_000],
] as const) {
  test(`stores ${count} of ${size} bytes over an uplink of ${bytesPerSecond} a second`, async (t) => {
    const { publisher, home, pass } = scene(t);
    home.answer = (call) =>
      new Promise((resolve, reject) => {
        const tookMs = (call.body.length / bytesPerSecond) * 1000;
        setTimeout(() => call.signal.aborted || resolve(home.store(call)), tookMs);
        call.signal.onabort = reject;
      });
    const result = outcomes(
      range(count).map(() => publisher.publish('lisbon/a', 'x'.repeat(size))),
    );
    await pass(60_000);
    deepEqual(await result, range(count));
  });
}

test('stores a batch that its uplink can carry in half the timeout', {
  ...knownBug('slow-uplink-fails-a-batch'),
}, async (t) => {
  const { publisher, home, pass } = scene(t);
  const [bytesPerSecond, stepMs] = [8_000, 100];
  // The kernel goes on sending what a request wrote, though that has been given up.
  const sending = new Set<{ left: number; arrive: () => void }>();
  home.answer = (call) =>
    new Promise((resolve, reject) => {
      const arrive = () => call.signal.aborted || resolve(home.store(call));
      sending.add({ left: call.body.length, arrive });
      call.signal.onabort = reject;
    });
  const result = outcomes(range(4).map(() => publisher.publish('lisbon/a', 'x'.repeat(60_000))));
  for (const _ of range(90_000 / stepMs)) {
    await pass(stepMs);
    const share = (bytesPerSecond * stepMs) / 1000 / sending.size;
    for (const request of sending) {
      request.left -= share;
      if (request.left <= 0 && sending.delete(request)) request.arrive();
    }
  }
  deepEqual(await result, range(4));
});

async function assertPromptAfterABurst(t: TestContext, hasRestarted: boolean) {
  const claims = btoa(JSON.stringify({ lantern: { limits: { events_per_s: 100 } } }));
  const { publisher, home, pass } = scene(t, { token: `e30.${claims}.c2ln` });
  let paidAtMs = 0;
  home.answer = (call) => {
    const aheadMs = Math.max(0, paidAtMs - call.atMs) + 10 * call.drafts.length;
    const refusal = { error: 'overloaded', limit: 'token', message: '' };
    if (aheadMs > 1_000) {
      return Response.json(refusal, { status: 429, headers: { 'retry-after': '1' } });
    }
    paidAtMs = call.atMs + aheadMs;
    return home.store(call);
  };
  let [sent, stored] = [0, 0];
  for (const step of range(400)) {
    if (step === 5 && hasRestarted) home.clock = 'restarted';
    for (const _ of range(step === 10 ? 308 : 8)) {
      publisher.publish(`lisbon/${sent++ % 50}`, 1).then(() => stored++);
    }
    await pass(100);
  }
  equal(stored, sent);
}

test("a load within its token's limit is soon prompt again after a burst", (t) =>
  assertPromptAfterABurst(t, false));

test(
  'also if its address has had several servers',
  knownBug('burst-under-a-limit-never-ends'),
  (t) => assertPromptAfterABurst(t, true),
);

test('a home that is down drives no other off its replica', async (t) => {
  const { publisher, home, pass } = scene(t);
  home.answer = (call) =>
    home.calls.length === 2 ? failure(503, 'home_unreachable') : home.store(call);
  await publisher.publish('lisbon/a', 1);
  publisher.publish('sydney/a', 1);
  await pass(100);
  await publisher.reset('lisbon/a', { key: 'k' });
  equal(home.calls[3]?.url, home.calls[0]?.url);
  equal(home.calls[3]?.body, '[{"topic":"lisbon/a","key":"k","reset":true}]');
});

test('renews a refused token once, then gives up without splitting the request', async (t) => {
  let issued = 0;
  const { publisher, home } = scene(t, { token: () => jwt(600 + issued++) });
  home.answer = () => failure(401, 'unauthorized');
  const result = await outcomes(range(3).map((i) => publisher.publish(`lisbon/${i}`, i)));
  deepEqual(new Set(result), new Set(['unauthorized']));
  deepEqual(
    home.calls.map(({ token }) => token),
    [`Bearer ${jwt(600)}`, `Bearer ${jwt(601)}`],
  );
});

test('leaves a replica that refuses its token', async (t) => {
  const { publisher, home } = scene(t, { token: jwt(600) });
  home.answer = (call) =>
    call.url === home.calls[0]?.url ? failure(401, 'unauthorized') : home.store(call);
  deepEqual(await outcomes([publisher.publish('lisbon/a', 1)]), ['unauthorized']);
  deepEqual(await outcomes([publisher.publish('lisbon/a', 2)]), [1]);
});

test('holds a bounded amount, and has room again once that is acknowledged', async (t) => {
  const { publisher } = scene(t, { maxPendingBytes: 10_000 });
  const publish = () => publisher.publish('lisbon/a', 'x'.repeat(6_000));
  publish();
  throws(publish, { code: 'queue_full' });
  await publisher.flush();
  equal((await publish()).seq, 2);
});

test('sends JSON text untouched, and refuses what is not one value', async (t) => {
  const { publisher, home } = scene(t);
  await publisher.publishJson('lisbon/a', '9007199254740993', { key: 'k' });
  equal(home.calls[0]?.body, '[{"topic":"lisbon/a","key":"k","data":9007199254740993}]');
  throws(() => publisher.publishJson('lisbon/a', '1,"topic":"lisbon/b"'), SyntaxError);
  throws(() => publisher.publish('lisbon/a', undefined), TypeError);
  throws(() => publisher.publish('lisbon/a', 1, { seq: Number.NaN }), TypeError);
  throws(() => publisher.publish('lisbon/a', 'x'.repeat(2_000_000)), { code: 'too_large' });
  throws(() => new Publisher({ addresses: ['http://a'], timeoutMs: 300_000 }), /keys expire/);
});

for (const seed of range(10)) {
  test(`stores each event once and in order through every kind of fault, seed ${seed}`, async (t) => {
    const { publisher, home, pass } = scene(t, {}, seed);
    const pick = <T>(...choices: T[]) => choices[Math.floor(Math.random() * choices.length)] as T;
    const later = (ms: number) => new Promise((resolve) => setTimeout(resolve, Math.random() * ms));
    home.answer = async (call) => {
      await later(100);
      const veto = () => pick(undefined, undefined, 'overloaded', 'home_unreachable');
      switch (pick('fine', 'fine', 'fine', 'partial', 'refused', 'answer lost', 'lands late')) {
        case 'partial':
          return home.store(call, veto);
        case 'refused':
          return failure(503, 'not_ready');
        case 'answer lost':
          home.store(call);
          throw new TypeError('fetch failed');
        case 'lands late':
          later(2_000).then(() => home.store(call));
          return failure(504, 'outcome_unknown');
        default:
          return home.store(call);
      }
    };
    const sent = new Map(
      ['lisbon/a', 'lisbon/b', 'lisbon/c', 'sydney/d'].map((topic) => [
        topic,
        [] as Promise<Receipt>[],
      ]),
    );
    for (const _ of range(300)) {
      const [topic, publishes] = pick(...sent);
      publishes.push(publisher.publish(topic, publishes.length + 1));
      await pass(pick(0, 0, 50));
    }
    await pass(30_000);
    for (const [topic, publishes] of sent) {
      deepEqual(await outcomes(publishes), range(publishes.length));
      deepEqual(home.stored(topic), range(publishes.length));
    }
  });
}
