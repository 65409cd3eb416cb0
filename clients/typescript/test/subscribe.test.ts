import { deepEqual, equal, throws } from 'node:assert/strict';
import { test } from 'node:test';
import type { LanternEvent, Status } from '../src/index.ts';
import {
  event,
  refusal,
  reset,
  scene,
  subscribe,
  subscribed,
  TOPIC,
  UNSUBSCRIBE,
  UNSUBSCRIBED,
} from './fakes.ts';

test('resumes from the last event that it delivered, and ignores the old socket', async (t) => {
  const { lantern, accepted, seen, handlers } = scene(t);
  const subscription = lantern.subscribe(TOPIC, handlers);
  const first = await accepted();
  deepEqual(first.requests(), [subscribe()]);
  first.say(subscribed(4), event(5));
  first.hangUp(1012);
  const second = await accepted();
  deepEqual(second.requests(), [subscribe('e-5')]);
  second.say(subscribed(5));
  first.say(event(6));
  second.say(event(6));
  deepEqual(seen, [5, 6]);
  equal(subscription.cursor, 'e-6');
});

for (const [fault, frames] of Object.entries({
  'a gap': [subscribed(4), event(6), event(7)],
  'a repeat': [subscribed(4), event(4)],
  'an event before its subscription': [event(5)],
  'a resume from the wrong number': [subscribed(9), event(10)],
  'a resume in another epoch': [{ ...subscribed(4), epoch: 'f' }, event(5)],
  'a broken frame': [subscribed(4), '{"type":"event",', event(5)],
})) {
  test(`takes ${fault} to another replica, and never to the application`, async (t) => {
    const { lantern, accepted, seen, handlers } = scene(t);
    lantern.subscribe(TOPIC, { ...handlers, cursor: 'e-4' });
    (await accepted()).say(...frames);
    deepEqual((await accepted()).requests(), [subscribe('e-4')]);
    deepEqual(seen, ['protocol']);
  });
}

test('reports a reset, and goes on from it in the new epoch', async (t) => {
  const { lantern, accepted, seen, handlers } = scene(t);
  const subscription = lantern.subscribe(TOPIC, { ...handlers, cursor: '0' });
  (await accepted()).say(subscribed(0), event(1), reset('f', 0), event(1));
  deepEqual(seen, [1, 'reset to f-0', 1]);
  equal(subscription.cursor, 'f-1');
});

test('says when the replay is over, also for a cursor ahead of the replica', async (t) => {
  const { lantern, accepted, seen, handlers } = scene(t);
  const onCaughtUp = () => seen.push('caught up');
  lantern.subscribe(TOPIC, { ...handlers, cursor: 'e-1', onCaughtUp });
  const first = await accepted();
  first.say(subscribed(1, 3), event(2), event(3), event(4));
  first.hangUp();
  (await accepted()).say(subscribed(4, 2), event(5));
  deepEqual(seen, [2, 3, 'caught up', 4, 'caught up', 5]);
});

test('retries a busy replica with the same cursor, and ends on a refusal', async (t) => {
  const { lantern, accepted, pass, seen, handlers } = scene(t);
  lantern.subscribe(TOPIC, { ...handlers, cursor: 'e-4' });
  const socket = await accepted();
  for (const code of ['overloaded', 'not_ready', 'forbidden']) {
    deepEqual(socket.requests(), [subscribe('e-4')]);
    socket.say(refusal(code));
    await pass(2_000);
  }
  socket.hangUp();
  deepEqual([...socket.requests(), ...(await accepted()).requests()], []);
  deepEqual(seen, ['forbidden']);
});

test('a retry that was waiting does not subscribe twice on the next connection', async (t) => {
  const { lantern, accepted, pass, handlers } = scene(t);
  lantern.subscribe(TOPIC, handlers);
  const first = await accepted();
  for (let i = 0; i < 6; i++) first.say(refusal('overloaded'));
  first.hangUp();
  const second = await accepted();
  await pass(10_000);
  deepEqual(second.requests(), [subscribe()]);
});

test('frames of a closed subscription never reach the next one to that topic', async (t) => {
  const { lantern, accepted, seen, handlers } = scene(t);
  const socket = await accepted();
  const first = lantern.subscribe(TOPIC, handlers);
  first.close();
  lantern.subscribe(TOPIC, handlers).close();
  lantern.subscribe(TOPIC, { ...handlers, cursor: 'e-1' });
  first.close();
  deepEqual(socket.requests(), [
    subscribe(),
    UNSUBSCRIBE,
    subscribe(),
    UNSUBSCRIBE,
    subscribe('e-1'),
  ]);
  socket.say(subscribed(7), event(8), UNSUBSCRIBED, refusal('forbidden'), UNSUBSCRIBED);
  socket.say(subscribed(1), event(2));
  deepEqual(seen, [2]);
});

test('a callback that throws is reported as uncaught, and delivery goes on', async (t) => {
  const { lantern, accepted, seen, handlers } = scene(t);
  const onEvent = ({ seq }: LanternEvent) => {
    seen.push(seq);
    throw new Error('a bug in the page');
  };
  lantern.subscribe(TOPIC, { ...handlers, onEvent });
  const socket = await accepted();
  const later = t.mock.method(globalThis, 'queueMicrotask', () => {});
  socket.say(subscribed(0), event(1), event(2));
  later.mock.restore();
  deepEqual(seen, [1, 2]);
  throws(later.mock.calls[0]?.arguments[0] as () => void, /a bug in the page/);
});

test('gives the exact text of data, wherever it stands in the frame, and in a copy too', async (t) => {
  const { lantern, accepted, seen, handlers } = scene(t);
  lantern.subscribe(TOPIC, { ...handlers, onEvent: (event) => seen.push({ ...event }.json) });
  const socket = await accepted();
  socket.say(subscribed(0));
  const texts = [
    '9007199254740993',
    'null',
    '"\\u00e9\\\\"',
    '"\\"},"',
    '{"data":[1.10,{"a":"]"}],"b":2}',
    '[]',
  ];
  texts.forEach((text, i) => {
    const rest = `"type":"event","new":{"data":0},"note":"data","topic":"${TOPIC}","seq":${i + 1}`;
    socket.say(i % 2 ? `{${rest},"data":${text}}` : `{ "data" : ${text} ,${rest}}`);
  });
  texts.forEach((text, i) => {
    socket.say(`{"type":"event","topic":"${TOPIC}","seq":${texts.length + i + 1},"data":${text}}`);
  });
  deepEqual(seen, [...texts, ...texts]);
});

test('passes on lag, and ignores frames that it does not know', async (t) => {
  const statuses: Status[] = [];
  const { accepted, seen } = scene(t, { onStatus: (status) => statuses.push(status) });
  (await accepted()).say(
    { type: 'novel', topic: TOPIC },
    { type: 'status', home: 'lisbon', state: 'cut_off', lag_ms: null },
  );
  deepEqual(statuses, [{ home: 'lisbon', state: 'cut_off', lagMs: null }]);
  deepEqual(seen, []);
});

test('refuses misuse at once', (t) => {
  const { lantern, handlers } = scene(t);
  throws(() => lantern.subscribe('lisbon/\ud800', handlers), { code: 'bad_topic' });
  throws(() => lantern.subscribe('lisbon/a', { onEvent() {} } as never), /onReset/);
  lantern.close();
  throws(() => lantern.subscribe('lisbon/a', handlers), { code: 'closed' });
});
