import { deepEqual, equal, notDeepEqual, ok } from 'node:assert/strict';
import { type TestContext, test } from 'node:test';
import { reactive } from '@vue/reactivity';
import { outsideFaultModel } from '../../test/marks.ts';
import { type LanternEvent, Publisher, type Subscription } from '../src/index.ts';
import { FakeHome } from './fake-home.ts';
import {
  event,
  range,
  refusal,
  reset,
  scene,
  subscribe,
  subscribed,
  TOPIC,
  UNSUBSCRIBE,
  UNSUBSCRIBED,
} from './fakes.ts';

const LIVE = { type: 'status', home: 'lisbon', state: 'live', lag_ms: 5 };

test('subscribers at the same place share one stream, until the last has left', async (t) => {
  const { lantern, accepted, pass, seen, handlers } = scene(t);
  const first = lantern.subscribe(TOPIC, handlers);
  const socket = await accepted();
  socket.say(subscribed(4), event(5));
  lantern.subscribe(TOPIC, { ...handlers, onCaughtUp: ({ cursor }) => seen.push(cursor) });
  await pass();
  socket.say(event(6));
  first.close();
  socket.say(event(7));
  deepEqual([seen, socket.requests()], [[5, 'e-5', 6, 6, 7], [subscribe()]]);
});

test('a malformed cursor ends its own subscription, and no other', async (t) => {
  const { lantern, accepted, pass, seen, handlers } = scene(t);
  lantern.subscribe(TOPIC, handlers);
  const socket = await accepted();
  socket.say(subscribed(4));
  lantern.subscribe(TOPIC, { ...handlers, cursor: 'nonsense' });
  await pass();
  socket.say(UNSUBSCRIBED, refusal('bad_cursor'));
  deepEqual(socket.requests().at(-1), subscribe('e-4'));
  socket.say(subscribed(4), event(5));
  deepEqual(seen, ['bad_cursor', 5]);
});

test('a subscription is live only while connected, caught up and told so', async (t) => {
  const { lantern, accepted, seen, handlers } = scene(t);
  lantern.subscribe(TOPIC, { ...handlers, cursor: 'e-1', onState: (state) => seen.push(state) });
  const first = await accepted();
  first.say(subscribed(1, 2), LIVE, event(2), { ...LIVE, state: 'lagging' }, LIVE);
  first.hangUp();
  (await accepted()).say(subscribed(2), refusal('forbidden'), LIVE);
  equal(seen.join(' '), 'catching_up 2 live lagging live connecting catching_up closed forbidden');
});

test('nobody is said to catch up on a gateway that has lost its region', async (t) => {
  const { lantern, accepted, pass, seen, handlers } = scene(t);
  lantern.subscribe(TOPIC, { ...handlers, cursor: 'e-1', onState: (state) => seen.push(state) });
  const gateway = await accepted();
  gateway.say(refusal('not_ready'));
  await pass(2_000);
  equal(seen.splice(0).at(-1), 'connecting');
  gateway.say(subscribed(1, 2), { ...LIVE, state: 'cut_off' }, LIVE, event(2));
  equal(seen.join(' '), 'catching_up cut_off catching_up 2 live');
});

for (const seed of range(20)) {
  test(`each subscriber gets all after its own cursor, or a reset if that expired, seed ${seed}`, async (t) => {
    const { lantern, accepted, pass } = scene(t);
    for (const _ of range(seed * 31)) Math.random();
    const below = (limit: number) => Math.floor(Math.random() * limit);
    const OLDEST = 10;
    let socket = await accepted();
    let head = 30;
    let sent: number | undefined;
    const serve = () => {
      for (const { type, cursor = `e-${head}` } of socket.requests()) {
        const seq = Number(cursor.replace('e-', ''));
        sent = type === 'unsubscribe' ? undefined : seq >= OLDEST ? seq : head;
        if (sent === undefined) socket.say(UNSUBSCRIBED);
        else socket.say(seq >= OLDEST ? subscribed(seq, head) : reset('e', head));
      }
      for (let left = below(8); sent !== undefined && sent < head && left > 0; left--) {
        socket.say(event(++sent));
      }
    };
    const open = new Map<Subscription, { last?: number }>();
    const wrong: string[] = [];
    const join = () => {
      const seq = below(head + 1);
      const cursor = [undefined, '0', 'gone-40', `e-${seq}`, `e-${seq}`][below(5)];
      const own = { last: cursor === `e-${seq}` ? seq : undefined };
      let expired = cursor !== undefined && (own.last ?? 0) < OLDEST;
      const subscription: Subscription = lantern.subscribe(TOPIC, {
        cursor,
        onEvent({ seq }) {
          if (!open.has(subscription) || expired || seq !== (own.last ?? seq - 1) + 1)
            wrong.push(`${cursor} got ${seq}`);
          own.last = seq;
          if (below(200) === 0) leave();
        },
        onReset({ seq }) {
          if (!expired) wrong.push(`${cursor} was reset`);
          [own.last, expired] = [seq, false];
        },
      });
      open.set(subscription, own);
    };
    const leave = () => {
      const subscription = [...open.keys()][below(open.size)];
      subscription?.close();
      if (subscription) open.delete(subscription);
    };
    for (const _ of range(400)) {
      [join, join, leave, serve, serve, serve, () => head++][below(7)]?.();
      if (below(2)) await pass();
      if (below(100) > 0) continue;
      socket.hangUp();
      [socket, sent] = [await accepted(), undefined];
    }
    for (const step of range(400)) {
      if (step === 300) head++;
      serve();
      await pass();
    }
    deepEqual(wrong, []);
    deepEqual(new Set([...open.values()].map(({ last }) => last)), new Set([head]));
  });
}

test('everything works through a reactive proxy', async (t) => {
  const { lantern, accepted, handlers } = scene(t);
  new FakeHome(t);
  const store = reactive({
    lantern,
    publisher: new Publisher({ addresses: ['http://a'] }),
    subscriptions: [] as Subscription[],
    events: [] as LanternEvent[],
  });
  store.subscriptions.push(
    store.lantern.subscribe(TOPIC, { ...handlers, onEvent: (event) => store.events.push(event) }),
    store.lantern.follow(TOPIC, { ...handlers, load: () => 0 }),
  );
  (await accepted()).say(subscribed(0), event(1));
  deepEqual(
    [store.lantern.state, store.events[0]?.json, store.subscriptions[0]?.cursor],
    ['connected', '1', 'e-1'],
  );
  equal((await store.publisher.publish(TOPIC, 1)).seq, 1);
  await store.publisher.flush();
  equal(store.subscriptions[1]?.cursor, 'e-0');
  for (const subscription of store.subscriptions) subscription.close();
  store.lantern.close();
  equal(store.lantern.state, 'closed');
});

/** One subscriber at 3, and a second whose cursor is 10. */
async function oneAhead(t: TestContext, status: object, seconds = 3) {
  const { lantern, accepted, idle, seen, handlers } = scene(t);
  const first: (number | string)[] = [];
  lantern.subscribe(TOPIC, {
    onEvent: ({ seq }) => first.push(seq),
    onReset: ({ reason }) => first.push(reason),
  });
  const socket = await accepted();
  socket.say(subscribed(3), status);
  lantern.subscribe(TOPIC, { ...handlers, cursor: 'e-10' });
  socket.requests();
  await idle(socket, seconds);
  return { socket, first, seen };
}

test("a cursor past the home's last number is reset, though its topic is shared", async (t) => {
  const { socket, first, seen } = await oneAhead(t, LIVE);
  deepEqual(socket.requests(), [UNSUBSCRIBE, subscribe('e-3')]);
  socket.say(UNSUBSCRIBED, subscribed(3, 4), event(4), event(5));
  deepEqual(
    [first, seen],
    [
      [4, 5],
      ['reset to e-4', 5],
    ],
  );
});

test('it is not, if its events were only waiting on the way to the page', async (t) => {
  const { socket, seen } = await oneAhead(t, LIVE);
  socket.say(UNSUBSCRIBED, subscribed(3, 10), ...range(8).map((i) => event(3 + i)));
  deepEqual(seen, [11]);
});

test('nor while the replica lags', async (t) => {
  const { socket, seen } = await oneAhead(t, { ...LIVE, state: 'lagging', lag_ms: 9_000 });
  socket.say(...range(8).map((i) => event(3 + i)));
  deepEqual([socket.requests(), seen], [[], [11]]);
});

test('a cursor from the future hides no event that is published a second later', {
  ...outsideFaultModel('future-cursor-is-reached'),
}, async (t) => {
  const { socket, seen } = await oneAhead(t, LIVE, 1);
  socket.say(...range(8).map((i) => event(3 + i)));
  notDeepEqual(seen, [11]);
  ok(seen.length > 0 || socket.requests().length > 0, 'it is served, or asked about');
});

test("nor does it hide one from the topic's other readers", async (t) => {
  const { socket, first } = await oneAhead(t, LIVE, 1);
  socket.say(...range(8).map((i) => event(3 + i)));
  deepEqual(
    first,
    range(8).map((i) => 3 + i),
  );
});
