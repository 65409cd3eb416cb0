import { deepEqual, equal, ok } from 'node:assert/strict';
import { type TestContext, test } from 'node:test';
import type { FollowOptions, Snapshot } from '../src/index.ts';
import {
  event,
  jwt,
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

/** A follower that has learnt that the topic is at 5, and is loading. */
async function loading(t: TestContext, load: FollowOptions['load']) {
  const { lantern, accepted, pass, idle, seen, handlers } = scene(t);
  const follower = lantern.follow(TOPIC, { load, onEvent: handlers.onEvent });
  const socket = await accepted();
  socket.say(subscribed(5), event(6));
  deepEqual(socket.requests(), [subscribe(), UNSUBSCRIBE]);
  socket.say(UNSUBSCRIBED);
  return { lantern, follower, socket, pass, idle, seen, handlers };
}

for (const [snapshot, from] of [
  [8, 8],
  [3, 3],
  [0, 0],
  [undefined, 5],
] as const) {
  test(`a snapshot at ${snapshot} is followed by event ${from + 1}`, async (t) => {
    const { socket, pass, seen } = await loading(t, async () => snapshot);
    await pass();
    const start = Math.min(from, 5);
    deepEqual(socket.requests(), [subscribe(`e-${start}`)], 'never past what the home has');
    socket.say(subscribed(start, 6));
    for (let seq = start + 1; seq <= from + 1; seq++) socket.say(event(seq));
    deepEqual(seen, [from + 1]);
  });
}

test('loads again after a reset, and delivers nothing until it has', async (t) => {
  const loads: string[] = [];
  const { socket, pass, seen } = await loading(t, ({ cursor }) => void loads.push(cursor));
  await pass();
  socket.say(subscribed(5), event(6), reset('f', 2), event(3), UNSUBSCRIBED);
  await pass(500);
  socket.say({ ...subscribed(3), epoch: 'f' }, UNSUBSCRIBED);
  await pass();
  deepEqual(socket.requests(), [
    subscribe('e-5'),
    UNSUBSCRIBE,
    subscribe(),
    UNSUBSCRIBE,
    subscribe('f-3'),
  ]);
  deepEqual([loads, seen], [['e-5', 'f-3'], [6]]);
});

for (const [fault, load] of Object.entries<FollowOptions['load']>({
  throws: () => Promise.reject(new Error('down')),
  'returns no seq': () => 1.5,
  "returns an error's body": () => ({ error: 'down' }) as never,
  'has no generation yet': () => ({ seq: 5, generation: null }),
})) {
  test(`starts over when load ${fault}`, async (t) => {
    const { socket, pass, seen } = await loading(t, load);
    await pass(500);
    deepEqual([socket.requests(), seen], [[subscribe()], ['no_snapshot']]);
  });
}

test('closing during a load subscribes to nothing, and frees the topic', async (t) => {
  const slowly = () => new Promise<number>((resolve) => setTimeout(resolve, 100, 5));
  const { lantern, follower, socket, pass, handlers } = await loading(t, slowly);
  follower.close();
  lantern.subscribe(TOPIC, { ...handlers, cursor: '0' });
  await pass(1_000);
  deepEqual(socket.requests(), [subscribe('0')]);
});

test('ends on a refusal that nothing can mend', async (t) => {
  const { socket, pass, seen } = await loading(t, () => 5);
  await pass();
  socket.say(refusal('bad_topic'));
  await pass(3_000);
  deepEqual([socket.requests(), seen], [[subscribe('e-5')], ['bad_topic']]);
});

test('asks for a forbidden topic again with a new token, less and less often', async (t) => {
  const token = t.mock.fn(() => jwt(7_200));
  const { lantern, accepted, idle, handlers } = scene(t, { token });
  lantern.follow(TOPIC, { load: () => 5, onEvent: handlers.onEvent });
  const socket = await accepted();
  socket.say({ type: 'authed' });
  socket.requests();
  socket.say(refusal('forbidden'));
  await idle(socket, 1);
  deepEqual(
    socket.requests().map(({ type }) => type),
    ['auth', 'subscribe'],
  );
  socket.say(refusal('forbidden'));
  for (let second = 0; second < 600; second++) {
    await idle(socket, 1);
    if (socket.requests().length > 0) socket.say(refusal('forbidden'));
  }
  ok(token.mock.callCount() > 10 && token.mock.callCount() < 40, `${token.mock.callCount()}`);
});

test('tries other replicas for an unknown home, but not for ever', async (t) => {
  const { lantern, accepted, idle, handlers } = scene(t);
  lantern.follow(TOPIC, { load: () => 5, onEvent: handlers.onEvent });
  let socket = await accepted();
  let moves = 0;
  for (let second = 0; second < 300; second++) {
    if (socket.requests().length > 0) socket.say(refusal('unknown_home'));
    await idle(socket, 1);
    if (!socket.closed) continue;
    socket = await accepted();
    moves++;
  }
  equal(moves, 3);
});

test('gives up a load that hangs, and loads again if it shows its snapshot after all', async (t) => {
  const calls: { signal: AbortSignal; finish(seq: number): void }[] = [];
  const { socket, idle, pass, seen } = await loading(
    t,
    (_, signal) => new Promise<number>((finish) => calls.push({ signal, finish })),
  );
  await idle(socket, 11);
  deepEqual(
    [socket.requests(), seen, calls[0]?.signal.aborted],
    [[subscribe()], ['no_snapshot'], true],
  );
  socket.say(subscribed(7), UNSUBSCRIBED);
  await pass();
  calls[1]?.finish(7);
  await pass();
  deepEqual(socket.requests(), [UNSUBSCRIBE, subscribe('e-7')]);
  calls[0]?.finish(5);
  await idle(socket, 2);
  deepEqual(socket.requests(), [UNSUBSCRIBE, subscribe()]);
});

test('a loader that has given a number cannot pass off an error for a snapshot', async (t) => {
  const answers = [5, undefined];
  const { socket, pass, seen } = await loading(t, () => answers.shift());
  await pass();
  socket.say(reset('e', 6), UNSUBSCRIBED);
  await pass(500);
  socket.say(subscribed(6));
  await pass();
  deepEqual(seen, ['no_snapshot']);
});

test('shows a snapshot while Lantern is unreachable, and loads another when it answers', async (t) => {
  const { lantern, accepted, pass, seen } = scene(t);
  lantern.follow(TOPIC, {
    load: ({ cursor }) => void seen.push(`load at ${cursor}`),
    onEvent() {},
    onState: (state) => seen.push(state),
  });
  await pass(5_000);
  deepEqual(seen, ['load at 0']);
  (await accepted()).say(subscribed(5));
  await pass();
  deepEqual(seen, ['load at 0', 'catching_up', 'load at e-5']);
});

/** A board whose backend stores each receipt's number, and a live replica that has the topic up to 5. */
async function board(t: TestContext, snapshot: Snapshot, quietSince?: string) {
  const { lantern, accepted, idle, pass, seen, handlers } = scene(t);
  const page = { loads: 0, state: '' };
  lantern.follow(TOPIC, {
    load() {
      page.loads++;
      return snapshot;
    },
    onEvent: handlers.onEvent,
    onState: (state) => Object.assign(page, { state }),
  });
  const socket = await accepted();
  let head = 5;
  const answer = async () => {
    for (let asked = socket.requests(); asked.length > 0; asked = socket.requests()) {
      for (const { type } of asked) {
        if (type === 'unsubscribe') socket.say(UNSUBSCRIBED);
        else
          socket.say(
            { ...subscribed(head), quiet_since: head === 5 ? quietSince : undefined },
            { type: 'status', home: 'lisbon', state: 'live' },
          );
      }
      await pass();
    }
  };
  const serve = async (seconds: number) => {
    for (const _ of range(seconds)) {
      await idle(socket, 1);
      await answer();
    }
  };
  await answer();
  return { page, seen, serve, publish: () => socket.say(event(++head)) };
}

test('a number from before a restore hides no new event', async (t) => {
  const snapshot = { seq: 25 };
  const { page, seen, serve, publish } = await board(t, snapshot);
  await serve(5);
  deepEqual(page, { loads: 1, state: 'live' });
  publish();
  snapshot.seq = 6;
  equal(page.state, 'catching_up');
  await serve(5);
  publish();
  deepEqual([page, seen], [{ loads: 2, state: 'live' }, [7]]);
});

test('nor does one that the backend keeps as its highest', async (t) => {
  const { page, serve, publish } = await board(t, { seq: 25 });
  for (const edits of range(3)) {
    publish();
    await serve(5);
    deepEqual(page, { loads: 1 + edits, state: 'live' });
  }
});

test('with its cursor, that is what a cache of the lost history gives, so it is not live', async (t) => {
  const snapshot = { seq: 25, cursor: 'old-25' };
  const { page, serve, publish } = await board(t, snapshot, 'old');
  for (const _ of range(3)) {
    const { loads } = page;
    publish();
    await serve(12);
    deepEqual(
      [page.loads > loads, page.loads <= loads + 8, page.state],
      [true, true, 'catching_up'],
    );
  }
  for (const _ of range(18)) publish();
  Object.assign(snapshot, { seq: 26, cursor: 'e-26' });
  await serve(12);
  equal(page.state, 'live');
});

test('a snapshot that is always ahead is loaded only twice', async (t) => {
  const snapshot = { seq: 8 };
  const { page, serve, publish } = await board(t, snapshot);
  for (const _ of range(20)) {
    publish();
    snapshot.seq++;
    await serve(1);
  }
  deepEqual(page, { loads: 2, state: 'live' });
});

test('and only once, if its cursor shows its epoch', async (t) => {
  const { page, seen, serve, publish } = await board(t, { seq: 6, cursor: 'e-6' });
  publish();
  publish();
  await serve(5);
  deepEqual([page, seen], [{ loads: 1, state: 'live' }, [7]]);
});

test('a snapshot of another epoch that is behind the topic is loaded until it is of this one', async (t) => {
  const snapshot = { seq: 3, cursor: 'old-3' };
  const { page, seen, serve } = await board(t, snapshot);
  await serve(5);
  deepEqual([page.loads > 1, page.state], [true, 'catching_up']);
  Object.assign(snapshot, { seq: 5, cursor: 'e-5' });
  await serve(12);
  deepEqual([page.state, seen], ['live', []]);
});

test('one that is level with it is followed, since a quiet board keeps its old cursor', async (t) => {
  const { page, seen, serve, publish } = await board(t, { seq: 5, cursor: 'old-5' }, 'old');
  publish();
  await serve(5);
  deepEqual([page, seen], [{ loads: 1, state: 'live' }, [6]]);
});

test('but not once the page has seen an event of this epoch', async (t) => {
  const snapshot = { seq: 7, cursor: 'old-7' };
  const { page, seen, serve, publish } = await board(t, snapshot, 'old');
  for (const _ of range(2)) {
    publish();
    await serve(5);
    equal(page.state, 'catching_up');
  }
  snapshot.cursor = 'e-7';
  await serve(12);
  deepEqual([page.state, seen], ['live', []]);
});

test('nor if the topic has moved between a reset and the next load', async (t) => {
  const { socket, pass, seen } = await loading(t, () => ({ seq: 5, cursor: 'e-5' }));
  await pass();
  socket.say(subscribed(5), reset('f', 0), UNSUBSCRIBED);
  await pass(500);
  socket.requests();
  socket.say({ ...subscribed(5), epoch: 'f' }, UNSUBSCRIBED);
  await pass();
  deepEqual([socket.requests(), seen], [[UNSUBSCRIBE], []]);
});

test('a cached snapshot of a lost history is not believed, though it is level with the topic', async (t) => {
  // The backend has had five new edits. Only the replica can tell that from the quiet board above.
  const snapshot = { seq: 5, cursor: 'old-5' };
  const { page, serve } = await board(t, snapshot);
  await serve(5);
  equal(page.state, 'catching_up');
  snapshot.cursor = 'e-5';
  await serve(12);
  equal(page.state, 'live');
});

for (const seq of [5, 9]) {
  test(`nor is one at ${seq}, if the topic was last edited in an epoch between`, async (t) => {
    const snapshot = { seq, cursor: `old-${seq}` };
    const { page, serve } = await board(t, snapshot, 'between');
    await serve(5);
    equal(page.state, 'catching_up');
    Object.assign(snapshot, { seq: 5, cursor: 'between-5' });
    await serve(12);
    equal(page.state, 'live');
  });
}

test('a current snapshot needs no cursor', async (t) => {
  const { page, serve } = await board(t, { seq: 5 });
  await serve(5);
  deepEqual(page, { loads: 1, state: 'live' });
});

test('after a reset it waits for the turn that the replica gave it', async (t) => {
  const { socket, pass } = await loading(t, () => 5);
  await pass();
  socket.say(subscribed(5), { ...reset('e', 6), wait_ms: 1_500 }, UNSUBSCRIBED);
  socket.requests();
  await pass(1_499);
  deepEqual(socket.requests(), []);
  await pass(501);
  deepEqual(socket.requests(), [subscribe()]);
});
