// `live` runs out unless round trips, answered in order with the events, renew it.

import { deepEqual, equal, ok } from 'node:assert/strict';
import { type TestContext, test } from 'node:test';
import type { Status } from '../src/index.ts';
import { event, fakePage, PING, refusal, scene, subscribed, TOPIC, UNSUBSCRIBED } from './fakes.ts';

const LIVE = { type: 'status', home: 'lisbon', state: 'live', lag_ms: 5 };

async function live(t: TestContext) {
  const page = fakePage(t);
  const statuses: Status[] = [];
  const all = scene(t, { onStatus: (status) => statuses.push(status) });
  const { lantern, accepted, handlers, seen } = all;
  lantern.subscribe(TOPIC, { ...handlers, onState: (state) => seen.push(state) });
  const socket = await accepted();
  socket.say(subscribed(0), LIVE);
  deepEqual(seen.splice(0), ['catching_up', 'live']);
  const hide = (hidden: boolean) => {
    page.hidden = hidden;
    page.dispatchEvent(new Event('visibilitychange'));
  };
  return { ...all, socket, statuses, page, hide };
}

for (const [hidden, everySeconds] of [
  [false, 5],
  [true, 25],
] as const) {
  test(`a healthy page stays live on a round trip every ${everySeconds} s`, async (t) => {
    const { socket, idle, seen, hide } = await live(t);
    equal(socket.roundTrips, 0, 'connecting costs none');
    hide(hidden);
    await idle(socket, 40 * everySeconds);
    deepEqual(seen, []);
    ok(socket.roundTrips >= 40 && socket.roundTrips <= 45, `${socket.roundTrips}`);
  });
}

test('frames alone do not keep it live, and the lag that it gives is a bound', async (t) => {
  const { socket, idle, seen, statuses } = await live(t);
  socket.keepsUp = false;
  await idle(socket, 6);
  deepEqual(seen, []);
  await idle(socket, 1);
  deepEqual(seen, ['lagging']);
  await idle(socket, 24);
  socket.say(LIVE);
  deepEqual(statuses.at(-1), { home: 'lisbon', state: 'lagging', lagMs: 32_000 });
  deepEqual([seen, socket.roundTrips, socket.closed], [['lagging'], 1, false]);
});

test('slow answers never renew it, and two prompt ones do', async (t) => {
  const { socket, idle, seen } = await live(t);
  socket.keepsUp = false;
  await idle(socket, 8);
  for (let i = 0; i < 10; i++, await idle(socket, 3)) socket.answer();
  socket.answer();
  socket.answer();
  deepEqual(seen, ['lagging']);
  socket.answer();
  deepEqual(seen, ['lagging', 'live']);
});

for (const [what, clock] of [
  ['no timer ran', 'performance'],
  ['the machine slept', 'Date'],
] as const) {
  test(`after a minute in which ${what}, it says so before the first old event`, async (t) => {
    const { socket, seen } = await live(t);
    const laterMs = Date.now() + 60_000;
    t.mock.method(globalThis[clock] as { now(): number }, 'now', () => laterMs);
    socket.say(event(1));
    deepEqual(seen, ['lagging', 1]);
    socket.say(PING);
    socket.say(PING);
    deepEqual(seen, ['lagging', 1, 'live']);
  });
}

test('notices within a second that the machine slept, though no frame comes', async (t) => {
  const { pass, seen } = await live(t);
  const laterMs = Date.now() + 3_600_000;
  t.mock.method(Date, 'now', () => laterMs);
  await pass(1_000);
  deepEqual(seen, ['lagging']);
});

test('a tab is not live as it freezes', async (t) => {
  const { page, seen } = await live(t);
  page.dispatchEvent(new Event('freeze'));
  deepEqual(seen, ['lagging']);
});

test("a tab that is shown again cannot lean on a hidden tab's longer term", async (t) => {
  const { pass, seen, hide } = await live(t);
  hide(true);
  await pass(10_000);
  hide(false);
  deepEqual(seen, ['lagging']);
});

test('a new connection owes nothing for the last', async (t) => {
  const { socket, idle, seen, accepted } = await live(t);
  socket.keepsUp = false;
  await idle(socket, 8);
  socket.hangUp();
  (await accepted()).say(subscribed(0), LIVE);
  deepEqual(seen, ['lagging', 'connecting', 'catching_up', 'live']);
});

for (const [how, end] of Object.entries({ left: UNSUBSCRIBED, refused: refusal('forbidden') })) {
  test(`a home's old status does not serve a topic opened after its last was ${how}`, async (t) => {
    const { lantern, accepted, handlers, seen } = scene(t);
    const first = lantern.subscribe(TOPIC, { ...handlers, onError() {} });
    const socket = await accepted();
    socket.say(subscribed(0), LIVE);
    if (how === 'left') first.close();
    socket.say(end);
    lantern.subscribe(TOPIC, { ...handlers, onState: (state) => seen.push(state) });
    socket.say(subscribed(0), { ...LIVE, state: 'cut_off' });
    deepEqual(seen, ['catching_up', 'cut_off']);
  });
}

/** A page whose replica tells the time every 2 s. `clock` gives its reading, from the true one. */
async function pinged(t: TestContext) {
  const all = await live(t);
  let trueMs = 0;
  all.socket.say({ type: 'ping', at_ms: 700 });
  async function run(seconds: number, clock = (ms: number) => ms) {
    for (let i = 0; i < seconds / 2; i++) {
      await all.idle(all.socket, 2);
      trueMs += 2_000;
      all.socket.say({ type: 'ping', at_ms: 700 + clock(trueMs) });
    }
  }
  return { ...all, run };
}

test('timed pings keep it live, with a round trip or two a minute', async (t) => {
  const { socket, run, seen } = await pinged(t);
  await run(600);
  deepEqual(seen, []);
  ok(socket.roundTrips >= 9 && socket.roundTrips <= 20, `${socket.roundTrips}`);
});

for (const [what, clock] of [
  ['come 3 s late', (ms: number) => ms - 3_000],
  ['are from a clock that has leapt', (ms: number) => Math.max(ms, 13_000)],
] as const) {
  test(`pings that ${what} do not keep it live`, async (t) => {
    const { socket, run, seen } = await pinged(t);
    socket.keepsUp = false;
    await run(10);
    deepEqual(seen, []);
    await run(8, clock);
    deepEqual(seen, ['lagging']);
    await run(10);
    deepEqual(seen, ['lagging'], 'only round trips bring it back');
  });
}
