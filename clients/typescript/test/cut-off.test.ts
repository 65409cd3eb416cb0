// A board may be renamed while its home is down, so a page that is cut off asks its backend again.

import { deepEqual, equal, match, ok } from 'node:assert/strict';
import { type TestContext, test } from 'node:test';
import { CutOffLooks } from '../src/cut-off.ts';
import type { Snapshot } from '../src/index.ts';
import {
  event,
  fakeTime,
  range,
  refusal,
  scene,
  subscribed,
  TOPIC,
  UNSUBSCRIBED,
} from './fakes.ts';

/** A page that has shown events 6 and 7 on a snapshot at 5, and has just been cut off. */
async function cutOff(t: TestContext, peeks: boolean) {
  const { lantern, accepted, pass } = scene(t, { onError() {} });
  const backend = { answer: async (): Promise<Snapshot> => ({ seq: 5 }), callsAtS: [] as number[] };
  const page = { shown: [] as number[], states: [] as string[], errors: [] as string[] };
  let cutAtMs = 0;
  const fetchBoard = () => {
    backend.callsAtS.push((Date.now() - cutAtMs) / 1000);
    return backend.answer();
  };
  const follower = lantern.follow(TOPIC, {
    async load() {
      const snapshot = await fetchBoard();
      page.shown.push(snapshot.seq);
      return snapshot;
    },
    peek: peeks ? fetchBoard : undefined,
    onEvent: ({ seq }) => page.shown.push(seq),
    onState: (state) => page.states.push(state),
    onLoadError: ({ message }) => page.errors.push(message),
  });
  const socket = await accepted();
  const replica = { head: 5, state: 'live', forbids: false };
  const status = () => ({ type: 'status', home: 'lisbon', state: replica.state, lag_ms: 0 });
  const serve = async (seconds: number) => {
    for (const _ of range(seconds)) {
      await pass();
      for (const { type, cursor } of socket.requests()) {
        const from = Number(cursor?.split('-')[1] ?? replica.head);
        const replay = range(replica.head - from).map((i) => event(from + i));
        if (type === 'unsubscribe') socket.say(UNSUBSCRIBED);
        else if (replica.forbids) socket.say(refusal('forbidden'));
        else socket.say(subscribed(from, replica.head), ...replay);
      }
      socket.say(status());
      await pass();
      t.mock.timers.tick(1_000);
    }
  };
  await serve(3);
  replica.head = 7;
  socket.say(event(6), event(7));
  deepEqual([page.shown, page.states.at(-1)], [[5, 6, 7], 'live']);
  replica.state = 'cut_off';
  socket.say(status());
  cutAtMs = Date.now();
  for (const list of [page.shown, page.states, backend.callsAtS]) list.length = 0;
  return { follower, socket, backend, page, replica, serve };
}

const fail = () => Promise.reject(new Error('503'));
const hang = () => new Promise<never>(() => {});

for (const [name, peeks] of [
  ['peek', true],
  ['load alone', false],
] as const) {
  test(`with ${name}, a page that is cut off learns that its board has moved`, async (t) => {
    const { backend, page, serve } = await cutOff(t, peeks);
    await serve(39);
    deepEqual(backend.callsAtS, []);
    backend.answer = async () => ({ seq: 1, ofTopic: 'sydney/board' });
    await serve(62);
    match(page.errors[0] ?? '', /a snapshot of sydney\/board/);
  });

  for (const [how, answer] of Object.entries({
    answers: async () => ({ seq: 7 }),
    fails: fail,
    hangs: hang,
    'names another topic': async () => ({ seq: 7, ofTopic: 'sydney/board' }),
  })) {
    test(`with ${name} and a backend that ${how}, it asks seldom, and stays cut_off`, async (t) => {
      const { backend, page, replica, serve } = await cutOff(t, peeks);
      backend.answer = answer;
      await serve(1_800);
      const gaps = backend.callsAtS.map((at, i) => at - (backend.callsAtS[i - 1] ?? 0));
      ok(gaps.length >= 7 && gaps.every((gap) => gap >= 40 && gap <= 450), `${gaps}`);
      deepEqual(page.states, []);

      backend.answer = async () => ({ seq: 7 });
      replica.state = 'live';
      await serve(180);
      equal(page.states.at(-1), 'live');
      const calls = backend.callsAtS.length;
      await serve(600);
      equal(backend.callsAtS.length, calls, 'it asks no more');
    });
  }

  test(`with ${name}, a board that is closed asks no more`, async (t) => {
    const { follower, backend, serve } = await cutOff(t, peeks);
    follower.close();
    await serve(300);
    deepEqual(backend.callsAtS, []);
  });

  test(`with ${name}, nor does one that is forbidden`, async (t) => {
    const { socket, backend, replica, serve } = await cutOff(t, peeks);
    replica.forbids = true;
    socket.say(refusal('forbidden'));
    await serve(300);
    deepEqual(backend.callsAtS, []);
  });
}

for (const [how, answer] of Object.entries({ 'is stale': async () => ({ seq: 3 }), fails: fail })) {
  test(`a peek that ${how} leaves the page alone, and costs no load after the cut`, async (t) => {
    const { socket, backend, page, replica, serve } = await cutOff(t, true);
    backend.answer = answer;
    await serve(400);
    const calls = backend.callsAtS.length;
    ok(calls >= 2);
    replica.state = 'live';
    socket.say(event(8));
    await serve(20);
    deepEqual(page, { shown: [8], states: ['live'], errors: [] });
    equal(backend.callsAtS.length, calls);
  });
}

test('with load alone, a stale snapshot is brought up to date at once', async (t) => {
  const { backend, page, serve } = await cutOff(t, false);
  while (backend.callsAtS.length === 0) await serve(1);
  await serve(2);
  deepEqual([page.shown, page.states], [[5, 6, 7], []]);
});

test('with load alone, no event goes onto a board whose load failed', async (t) => {
  const { socket, backend, page, replica, serve } = await cutOff(t, false);
  backend.answer = fail;
  await serve(105);
  socket.say(event(++replica.head));
  replica.state = 'live';
  await serve(15);
  deepEqual([page.shown, page.states], [[], ['catching_up']]);
  backend.answer = async () => ({ seq: 8 });
  await serve(15);
  deepEqual([page.shown, page.states.at(-1)], [[8], 'live']);
});

test('a crowd that is cut off at once asks at the rate that the manual gives', (t) => {
  fakeTime(t);
  const [pages, windowS] = [10_000, 20];
  const rates = range(45).fill(0);
  // The mocked clock is slow with many timers, so each page's waits are added up by themselves.
  const { setTimeout } = globalThis;
  let next = { run() {}, atMs: 0 };
  const hold = (run: () => void, ms: number) => {
    next = { run, atMs: next.atMs + ms };
  };
  const count = () => {
    const window = Math.floor(next.atMs / 1_000 / windowS);
    if (window < rates.length) rates[window] = (rates[window] ?? 0) + 400_000 / pages / windowS;
  };
  Object.assign(globalThis, { setTimeout: hold });
  try {
    for (const _ of range(pages)) {
      next.atMs = 0;
      new CutOffLooks(count).note('cut_off');
      while (next.atMs < rates.length * windowS * 1_000) next.run();
    }
  } finally {
    Object.assign(globalThis, { setTimeout });
  }
  ok(Math.max(...rates) <= 7_500, `${rates}`);
  ok(
    rates.slice(-15).every((rate) => Math.abs(rate - 2_500) < 250),
    `${rates}`,
  );
});
