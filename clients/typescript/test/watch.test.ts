import { deepEqual, equal, throws } from 'node:assert/strict';
import { type TestContext, test } from 'node:test';
import { createStringDelta } from 'fossil-delta';
import type { WatchOptions } from '../src/index.ts';
import {
  event,
  fakePage,
  refusal,
  scene,
  subscribe,
  subscribed,
  TOPIC,
  UNSUBSCRIBE,
  UNSUBSCRIBED,
} from './fakes.ts';

const LIVE = { type: 'status', home: 'lisbon', state: 'live', lag_ms: 5 };
const watch = (cursor?: string, every_ms = 0) => ({
  type: 'watch',
  topic: TOPIC,
  ...(cursor && { cursor }),
  every_ms,
  delta: true,
});
const watching = (head: number, epoch = 'e') => ({ type: 'watching', topic: TOPIC, epoch, head });
const value = (seq: number, epoch = 'e') => ({
  type: 'value',
  topic: TOPIC,
  epoch,
  seq,
  data: seq,
});
const noValue = (seq: number, reason: string) => ({
  type: 'no_value',
  topic: TOPIC,
  epoch: 'e',
  seq,
  reason,
});

function watched(t: TestContext) {
  const played = scene(t);
  const shown: unknown[] = [];
  const states: string[] = [];
  const widget: WatchOptions = {
    onValue: ({ data }) => shown.push(data),
    onNoValue: ({ reason }) => shown.push(reason),
    onState: (state) => states.push(state),
  };
  return { ...played, shown, states, widget };
}

test('a watch shows each value, and says which it has when it returns', async (t) => {
  const { lantern, accepted, shown, widget } = watched(t);
  const handle = lantern.watch(TOPIC, widget);
  const first = await accepted();
  deepEqual(first.requests(), [watch()]);
  first.say(watching(0), noValue(0, 'unused'), value(1), value(7));
  first.hangUp(1012);
  const second = await accepted();
  deepEqual(second.requests(), [watch('e-7')]);
  second.say(watching(90), value(90), noValue(91, 'requested'));
  deepEqual(shown, ['unused', 1, 7, 90, 'requested']);
  equal(handle.cursor, 'e-91');
});

test('a watch is live only once it has the newest value of the present epoch', async (t) => {
  const { lantern, accepted, states, widget } = watched(t);
  lantern.watch(TOPIC, widget);
  let socket = await accepted();
  socket.say(watching(5), LIVE);
  equal(states.at(-1), 'catching_up');
  socket.say(value(5));
  equal(states.at(-1), 'live');

  socket.hangUp(1012);
  socket = await accepted();
  socket.say(watching(5), LIVE);
  equal(states.at(-1), 'live');

  socket.hangUp(1012);
  socket = await accepted();
  socket.say(watching(3, 'f'), LIVE);
  equal(states.at(-1), 'catching_up');
  socket.say(value(3, 'f'));
  equal(states.at(-1), 'live');
});

test('watches of one topic share its value, at the quickest pace', async (t) => {
  const { lantern, accepted, pass, shown, widget } = watched(t);
  const slow = lantern.watch(TOPIC, { ...widget, everyMs: 5000 });
  const socket = await accepted();
  socket.say(watching(2), value(2));
  const quick = lantern.watch(TOPIC, { ...widget, everyMs: 250 });
  await pass();
  deepEqual(shown, [2, 2]);
  deepEqual(socket.requests(), [watch(undefined, 5000), UNSUBSCRIBE, watch('e-2', 250)]);
  slow.close();
  socket.say(value(3), UNSUBSCRIBED, watching(3), value(3));
  deepEqual(shown, [2, 2, 3]);
  quick.close();
  deepEqual(socket.requests(), [UNSUBSCRIBE]);
});

test('a topic that is also subscribed is watched over a second socket', async (t) => {
  const { lantern, accepted, seen, shown, handlers, widget } = watched(t);
  lantern.watch(TOPIC, widget);
  const first = await accepted();
  first.say(watching(2), value(2));
  lantern.subscribe(TOPIC, handlers);
  const second = await accepted();
  deepEqual(first.requests(), [watch(), UNSUBSCRIBE, subscribe()]);
  deepEqual(second.requests(), [watch('e-2')]);
  first.say(UNSUBSCRIBED, subscribed(2), event(3), event(4));
  second.say(watching(4), value(4));
  deepEqual(
    [seen, shown],
    [
      [3, 4],
      [2, 4],
    ],
  );
  lantern.close();
  equal(second.closed, true);
});

test('the second socket tells of a home once the first has none of its topics', async (t) => {
  const heard: string[] = [];
  const { lantern, accepted, handlers } = scene(t, { onStatus: ({ state }) => heard.push(state) });
  lantern.watch(TOPIC, { onValue() {}, onNoValue() {} });
  const first = await accepted();
  const subscription = lantern.subscribe(TOPIC, handlers);
  const second = await accepted();
  first.say(UNSUBSCRIBED, subscribed(0), LIVE);
  second.say(watching(0), { ...LIVE, state: 'lagging', lag_ms: 2_000 });
  equal(heard.at(-1), 'live');

  subscription.close();
  first.say(UNSUBSCRIBED);
  equal(heard.at(-1), 'lagging');
  second.say({ ...LIVE, state: 'cut_off', lag_ms: 9_000 });
  equal(heard.at(-1), 'cut_off');
});

test('also if that last topic ends while the first socket is away', async (t) => {
  const heard: string[] = [];
  const { lantern, accepted, handlers } = scene(t, { onStatus: ({ state }) => heard.push(state) });
  const subscription = lantern.subscribe(TOPIC, handlers);
  const first = await accepted();
  lantern.watch(TOPIC, { onValue() {}, onNoValue() {} });
  const second = await accepted();
  first.say(subscribed(0), LIVE);
  second.say(watching(0), LIVE);
  first.hangUp(1006);
  equal(heard.at(-1), 'cut_off');

  subscription.close();
  equal(heard.at(-1), 'live');
});

test('a watch outlasts passing refusals, and a forbidden one waits for a token', async (t) => {
  const { lantern, accepted, idle, seen, shown, widget } = watched(t);
  lantern.watch(TOPIC, widget);
  const socket = await accepted();
  socket.say(refusal('not_ready'));
  await idle(socket, 1);
  socket.say(watching(2), value(2), refusal('forbidden'));
  await idle(socket, 20);
  deepEqual([socket.requests(), seen], [[watch(), watch()], ['forbidden']]);
  socket.say({ type: 'authed' }, watching(2), value(2));
  deepEqual([socket.requests(), shown], [[watch()], [2, 2]]);
});

test('a subscription that starts some events back resumes by its cursor', async (t) => {
  const { lantern, accepted, seen, handlers } = scene(t);
  lantern.subscribe(TOPIC, { ...handlers, last: 3 });
  const first = await accepted();
  deepEqual(first.requests(), [{ ...subscribe(), last: 3 }]);
  first.say(subscribed(6, 9), event(7));
  first.hangUp(1012);
  deepEqual((await accepted()).requests(), [subscribe('e-7')]);
  deepEqual(seen, [7]);
});

test('going back for the last events repeats none to those already there', async (t) => {
  const { lantern, accepted, pass, seen, handlers } = scene(t);
  lantern.subscribe(TOPIC, handlers);
  const socket = await accepted();
  socket.say(subscribed(8), event(9));
  const charts = [3, 1].map((last) => {
    const points: number[] = [];
    lantern.subscribe(TOPIC, { ...handlers, last, onEvent: ({ seq }) => points.push(seq) });
    return points;
  });
  await pass();
  deepEqual(socket.requests(), [subscribe(), UNSUBSCRIBE, { ...subscribe(), last: 3 }]);
  socket.say(UNSUBSCRIBED, subscribed(7, 10), event(8), event(9), event(10));
  deepEqual([seen, ...charts], [[9, 10], [8, 9, 10], [10]]);
});

test('a pace or a count that no replica takes is refused at once', (t) => {
  const { lantern, handlers, widget } = watched(t);
  throws(() => lantern.watch(TOPIC, { ...widget, everyMs: 100 as 0 }), /250, 1000/);
  throws(() => lantern.watch(TOPIC, { onValue() {} } as never), /onNoValue/);
  throws(() => lantern.subscribe(TOPIC, { ...handlers, last: 1001 }), /1,000/);
});

test('a hidden tab pauses a watch only if all its watchers agree, and is not live meanwhile', async (t) => {
  const page = fakePage(t);
  const { lantern, accepted, pass } = scene(t);
  const shown: unknown[] = [];
  const quiet = { onValue() {}, onNoValue() {} };
  lantern.watch(TOPIC, {
    ...quiet,
    pauseWhenHidden: true,
    onValue: ({ seq }) => shown.push(seq),
    onState: (state) => shown.push(state),
  });
  const other = lantern.watch(TOPIC, quiet);
  const socket = await accepted();
  const setHidden = async (hidden: boolean) => {
    Object.assign(page, { hidden }).dispatchEvent(new Event('visibilitychange'));
    await pass();
    return socket.requests().filter(({ type }) => type !== 'heartbeat');
  };
  socket.say(watching(1), value(1), LIVE);
  socket.requests();
  deepEqual(await setHidden(true), []);
  other.close();
  deepEqual(await setHidden(true), [UNSUBSCRIBE]);
  socket.say(value(2), UNSUBSCRIBED);
  deepEqual(await setHidden(false), [watch('e-1')]);
  socket.say(watching(9), value(9), LIVE);
  deepEqual(shown, ['catching_up', 1, 'live', 'catching_up', 9, 'live']);
});

test('a home with only paused watches is not live until the replica says so again', async (t) => {
  const page = fakePage(t);
  const [homes, states]: [string[], string[]] = [[], []];
  const { lantern, accepted, pass } = scene(t, { onStatus: ({ state }) => homes.push(state) });
  const onState = (state: string) => states.push(state);
  lantern.watch(TOPIC, { pauseWhenHidden: true, onValue() {}, onNoValue() {}, onState });
  const socket = await accepted();
  const setHidden = (hidden: boolean) => {
    Object.assign(page, { hidden }).dispatchEvent(new Event('visibilitychange'));
    return pass();
  };
  socket.say(watching(1), value(1), LIVE);
  await setHidden(true);
  socket.say(UNSUBSCRIBED);
  await setHidden(false);
  socket.say(watching(1), { ...LIVE, state: 'cut_off' });
  deepEqual(states, ['catching_up', 'live', 'catching_up', 'cut_off']);
  deepEqual(homes, ['live', 'lagging', 'cut_off']);
});

const table = (open: number) =>
  `{"big":9007199254740993,"name":"é 李 🏮 \\"q\\"","rest":"${'row '.repeat(30)}","open":${open}}`;
const whole = (seq: number) =>
  `{"type":"value","topic":"${TOPIC}","epoch":"e","seq":${seq},"data":${table(seq)}}`;
const delta = (base: number, seq: number, more = {}) => ({
  ...{ type: 'value', topic: TOPIC, epoch: 'e', seq, base },
  delta: createStringDelta(table(base), table(seq)),
  ...more,
});

test('deltas give the exact text, whatever a watcher has done to the last value', async (t) => {
  const { lantern, accepted, widget } = watched(t);
  const texts: string[] = [];
  lantern.watch<{ open?: number }>(TOPIC, {
    ...widget,
    onValue({ seq, data, json }) {
      texts.push(data.open === seq ? json : 'wrong');
      delete data.open;
    },
  });
  (await accepted()).say(watching(1), whole(1), delta(1, 20), delta(20, 300));
  deepEqual(texts, [1, 20, 300].map(table));
});

for (const [doubt, frame] of Object.entries({
  'another base': delta(1, 3, { base: 2 }),
  'another epoch': delta(1, 3, { epoch: 'f' }),
  'a wrong checksum': delta(1, 3, { delta: delta(1, 3).delta.replace(/3(}.*)$/, '4$1') }),
  'a delta that is cut short': delta(1, 3, { delta: delta(1, 3).delta.slice(0, -1) }),
  'a delta that is no string': delta(1, 3, { delta: null }),
})) {
  test(`after ${doubt}, a watch shows nothing of it and asks for whole values`, async (t) => {
    const { lantern, accepted, shown, states, widget } = watched(t);
    lantern.watch(TOPIC, widget);
    const socket = await accepted();
    socket.requests();
    socket.say(watching(1), LIVE, whole(1), frame, delta(1, 4));
    deepEqual(socket.requests(), [
      UNSUBSCRIBE,
      { type: 'watch', topic: TOPIC, cursor: 'e-1', every_ms: 0 },
    ]);
    equal(states.at(-1), 'catching_up');
    socket.say(UNSUBSCRIBED, watching(5), whole(5));
    deepEqual(
      shown,
      [1, 5].map((seq) => JSON.parse(table(seq))),
    );
    equal(states.at(-1), 'live');
  });
}
