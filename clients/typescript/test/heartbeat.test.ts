// A board whose snapshot carries the outbox's generation.

import { deepEqual, equal } from 'node:assert/strict';
import { type TestContext, test } from 'node:test';
import { event, PING, range, scene, subscribe, subscribed, TOPIC, UNSUBSCRIBED } from './fakes.ts';

const BEATS = 'lisbon/_outbox/app';
/** `"lisbon/board".hashCode()` in Java. */
const HASH = -347339966;

/** Lantern has the topic up to `head`, and heartbeats up to 10, unless `latest` has expired. */
async function open(
  t: TestContext,
  seq: number,
  changes: object = {},
  head = 5,
  latest: object | null = {},
  answer: object = {},
) {
  const { lantern, accepted, pass, idle, seen, handlers } = scene(t);
  const generation = { topic: BEATS, number: 0, run: 'a', beat: 10, ageMs: 0, ...changes };
  const page = { state: '', lagMs: 0 as number | null };
  const states: string[] = [];
  const load = () => ({ seq, generation: JSON.stringify(generation) });
  lantern.follow(TOPIC, {
    load,
    onEvent: handlers.onEvent,
    onReset: ({ reason }) => seen.push(reason),
    onState: (state) => states.push(Object.assign(page, { state }).state),
    onLag: (lagMs) => Object.assign(page, { lagMs }),
  });
  const socket = await accepted();
  const live = { type: 'status', home: 'lisbon', state: 'live' };
  socket.say(subscribed(head), live, UNSUBSCRIBED);
  socket.requests();
  await pass();
  const [asked, askedForBeats] = socket.requests();
  let last = askedForBeats?.last && latest ? 9 : 10;
  socket.say(
    { ...subscribed(Number(asked?.cursor?.slice(2)), head), ...answer },
    {
      ...subscribed(last, 10),
      topic: BEATS,
    },
  );
  socket.say(live);
  const beat = (changes: object = {}) => {
    const data = { generation: generation.number, run: 'a', lag_ms: 0, late: [], ...changes };
    socket.say({ ...event(++last), topic: BEATS, data });
  };
  if (latest && last < 10) beat(latest);
  return { lantern, socket, accepted, idle, seen, page, states, asked, beat, load };
}

for (const [what, latest, lagMs] of [
  ['says that its rows are late', { lag_ms: 7_000, late: [HASH] }, 7_000],
  ['says that the pulse has stopped', { lag_ms: null, late: undefined }, null],
  ['is of an earlier generation', { generation: -1, run: 'earlier' }, null],
  ['has expired', null, null],
] as const) {
  test(`a new page is not live, even for a moment, if the latest heartbeat ${what}`, async (t) => {
    const { page, states, seen, beat } = await open(t, 5, {}, 5, latest);
    deepEqual([states, page.lagMs], [['catching_up', 'lagging'], lagMs]);
    beat();
    deepEqual([page, seen], [{ state: 'live', lagMs: 0 }, []]);
  });
}

for (const [lag_ms, state] of [
  [0, 'live'],
  [7_000, 'lagging'],
] as const) {
  test(`a second board is ${state} by the heartbeat that the first has, and does not disturb it`, async (t) => {
    const { lantern, socket, idle, states, load } = await open(t, 5, {}, 5, {
      lag_ms,
      late: [HASH],
    });
    const second: string[] = [];
    lantern.follow(TOPIC, { load, onEvent() {}, onState: (state) => second.push(state) });
    await idle(socket, 1);
    deepEqual(
      [states, second, socket.requests()],
      [['catching_up', state], ['catching_up', state], []],
    );
  });
}

test('lags while heartbeats are missing, or say that its own rows are late', async (t) => {
  const { socket, idle, page, beat } = await open(t, 5, { ageMs: 4_000 });
  await idle(socket, 7);
  deepEqual(page, { state: 'live', lagMs: 0 });
  await idle(socket, 6);
  deepEqual(page, { state: 'lagging', lagMs: 17_000 });
  beat({ lag_ms: 6_000, late: [HASH + 1] });
  deepEqual(page, { state: 'live', lagMs: 0 });
  beat({ lag_ms: 7_000, late: [HASH] });
  deepEqual(page, { state: 'lagging', lagMs: 7_000 });
  beat({ lag_ms: 8_000, late: undefined });
  deepEqual(page, { state: 'lagging', lagMs: 8_000 });
});

test('is not live on a snapshot that no heartbeat vouches for', async (t) => {
  deepEqual((await open(t, 5, { ageMs: null })).page, { state: 'lagging', lagMs: null });
});

test('is not live on the word of heartbeats that went to another cluster', async (t) => {
  deepEqual((await open(t, 5, { beat: 70 })).page, { state: 'lagging', lagMs: null });
});

test('reloads for a new generation', async (t) => {
  const { seen, page, beat } = await open(t, 5);
  beat();
  beat({ generation: 1_000 });
  deepEqual([seen, page.state], [['new_generation'], 'catching_up']);
});

for (const [beatsBefore, state] of [
  [0, 'catching_up'],
  [1, 'live'],
] as const) {
  test(`is ${state} after a restart that came ${beatsBefore} heartbeats after its snapshot`, async (t) => {
    const { page, beat } = await open(t, 5);
    if (beatsBefore) beat();
    beat({ run: 'b' });
    equal(page.state, state);
  });
}

test('applies no event of an earlier generation, whether it was there or comes late', async (t) => {
  const { socket, seen, page, asked } = await open(t, 2, { number: 1_000 });
  socket.say(event(6));
  deepEqual([asked, seen, page.state], [subscribe('e-5'), [], 'live']);
});

test('heartbeats that stopped while the machine slept count as missing', async (t) => {
  const { socket, page } = await open(t, 5);
  const laterMs = Date.now() + 60_000;
  t.mock.method(Date, 'now', () => laterMs);
  for (let i = 0; i < 3; i++) socket.say(PING);
  deepEqual(page, { state: 'lagging', lagMs: 60_000 });
});

test('no heartbeat vouches for tables that no relay reads', async (t) => {
  const { page, beat } = await open(t, 5, { run: null, beat: 99 });
  deepEqual(page, { state: 'lagging', lagMs: null });
  beat();
  equal(page.state, 'catching_up');
});

test('a snapshot that is two heartbeats old waits for the next, whatever age it claims', async (t) => {
  const { page, beat } = await open(t, 5, { beat: 8 });
  deepEqual(page, { state: 'lagging', lagMs: null });
  beat();
  deepEqual(page, { state: 'live', lagMs: 0 });
});

for (const [state, lag_ms, expected] of [
  ['cut_off', 25_000, { state: 'lagging', lagMs: 27_000 }],
  ['lagging', 1_500, { state: 'live', lagMs: 0 }],
] as const) {
  test(`a heartbeat that comes while its home is ${state} is as old as that lag`, async (t) => {
    const { socket, idle, page, beat } = await open(t, 5);
    socket.say({ type: 'status', home: 'lisbon', state, lag_ms });
    await idle(socket, 30);
    beat();
    socket.say({ type: 'status', home: 'lisbon', state: 'live', lag_ms: 5 });
    deepEqual(page, expected);
  });
}

for (const [behind, state] of [
  [0, 'live'],
  [1, 'live'],
  [2, 'catching_up'],
] as const) {
  test(`is ${state} from a standby with a wrong clock that lacks ${behind} heartbeats`, async (t) => {
    const { page, beat } = await open(t, 5, { run: null, runIfRecent: 'a', beat: 10 - behind });
    equal(page.state, 'lagging');
    for (const _ of range(4)) beat();
    equal(page.state, state);
  });
}

test('in a silence, reloads for an outbox whose name is younger than its snapshot', async (t) => {
  const { socket, idle, page } = await open(t, 5);
  const names = 'lisbon/_outbox/~names';
  await idle(socket, 13);
  deepEqual(socket.requests(), [{ type: 'subscribe', topic: names }]);
  socket.say({ ...subscribed(0), topic: names });
  const announce = (seq: number, topic: string, beat: number) =>
    socket.say({ ...event(seq), topic: names, data: { topic, beat } });
  announce(1, 'lisbon/_outbox/neighbour', 4);
  announce(2, BEATS, 1);
  equal(page.state, 'lagging');
  announce(3, 'lisbon/_outbox/restored', 3);
  equal(page.state, 'catching_up');
});

for (const [ageMs, notBeforeSeconds] of [
  [0, 20],
  [60_000, 60],
  [3_600_000, 150],
] as const) {
  test(`and for an older one after ${notBeforeSeconds} s or more, if its heartbeats were ${ageMs} ms old`, async (t) => {
    const { socket, idle, page } = await open(t, 5, { ageMs });
    const names = 'lisbon/_outbox/~names';
    await idle(socket, 12);
    socket.say({ ...subscribed(0), topic: names });
    const announce = (seq: number, topic: string) =>
      socket.say({ ...event(seq), topic: names, data: { topic, beat: 1_000 } });
    await idle(socket, notBeforeSeconds - 1);
    announce(1, 'lisbon/_outbox/restored');
    await idle(socket, notBeforeSeconds + 1);
    announce(2, BEATS);
    equal(page.state, 'lagging');
    announce(3, 'lisbon/_outbox/restored');
    equal(page.state, 'catching_up');
  });
}

test('a board that does not exist takes no event on trust', async (t) => {
  const { socket, seen, page } = await open(t, 0, {}, 0);
  equal(page.state, 'live');
  socket.say(event(1));
  deepEqual([seen, page.state], [[], 'catching_up']);
});

test('a page loads again once its database has been quiet for a while, and only then', async (t) => {
  const { socket, idle, states, beat } = await open(t, 5);
  for (const _ of range(60)) {
    await idle(socket, 5);
    beat();
  }
  deepEqual(states.splice(0), ['catching_up', 'live']);
  beat({ quiet: true });
  await idle(socket, 11);
  deepEqual(states, ['catching_up']);
});

test('a page that reconnects heeds a replayed heartbeat that calls its board late', async (t) => {
  const { socket, accepted, states } = await open(t, 5);
  socket.hangUp();
  const next = await accepted();
  states.length = 0;
  const data = { generation: 0, run: 'a', lag_ms: 7_000, late: [HASH] };
  next.say(subscribed(5), { ...subscribed(10, 11), topic: BEATS });
  next.say({ type: 'status', home: 'lisbon', state: 'live' }, { ...event(11), topic: BEATS, data });
  deepEqual([states.includes('live'), states.at(-1)], [false, 'lagging']);
});

for (const [owned_after, isShown] of [
  [null, false],
  [6, false],
  [5, true],
  [undefined, true],
] as const) {
  test(`event 6 is ${isShown ? '' : 'not '}shown if owned_after is ${owned_after}`, async (t) => {
    const { socket, seen, page, asked } = await open(t, 5, {}, 5, {}, { owned_after });
    deepEqual([asked, page.state], [{ ...subscribe('e-5'), owned_after: true }, 'live']);
    socket.say(event(6));
    deepEqual([seen.length, page.state], isShown ? [1, 'live'] : [0, 'catching_up']);
  });
}

test('a board that knows its owner does not ask again when it reconnects', async (t) => {
  const { socket, accepted, idle, seen } = await open(t, 5, {}, 5, {}, { owned_after: 0 });
  await idle(socket, 1);
  socket.hangUp(1012);
  const next = await accepted();
  deepEqual(next.requests()[0], subscribe('e-5'));
  next.say(subscribed(5), event(6));
  equal(seen.length, 1);
});

test('a second follower asks again while its board has no owner', async (t) => {
  const { lantern, socket, idle, load } = await open(t, 5, {}, 5, {}, { owned_after: null });
  lantern.follow(TOPIC, { load, onEvent() {} });
  await idle(socket, 1);
  deepEqual(socket.requests(), [
    { type: 'unsubscribe', topic: TOPIC },
    { ...subscribe('e-5'), owned_after: true },
  ]);
});
