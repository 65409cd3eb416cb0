// The client moves to event streams where WebSockets do not work, and only there.

import { deepEqual, doesNotMatch, match } from 'node:assert/strict';
import { type TestContext, test } from 'node:test';
import { knownBug } from '../../test/marks.ts';
import { served } from './fake-replica.ts';
import { type FakeSocket, range, scene, subscribed, TOPIC } from './fakes.ts';

for (const sockets of ['ignored', 'mute'] as const) {
  test(`an event arrives though every WebSocket is ${sockets}`, async (t) => {
    const { lantern, replica, handlers, seen, run } = served(t, sockets);
    replica.publish(TOPIC);
    lantern.subscribe(TOPIC, { ...handlers, cursor: 'e-0' });
    await run(45_000);
    deepEqual(seen, [1]);
  });
}

test('events arrive though every WebSocket breaks on one, and the page is told', async (t) => {
  const errors: string[] = [];
  const { lantern, replica, handlers, seen, runUntil } = served(t, 'breaking', {
    onError: ({ message }) => errors.push(message),
  });
  lantern.subscribe(TOPIC, { ...handlers, cursor: 'e-0' });
  while (seen.length < 3) {
    replica.publish(TOPIC);
    await runUntil('it arrives', () => seen.length === replica.topic(TOPIC).head, 15_000);
  }
  deepEqual(seen, [1, 2, 3]);
  match(errors.join('\n'), /sockets open and then close/);

  replica.sockets = 'passed';
  const onRoster = t.mock.fn();
  lantern.join(TOPIC, { onRoster });
  await runUntil('it is back on a socket', () => onRoster.mock.callCount(), 50_000);
});

for (const [what, cut] of [
  ['cuts', (socket: FakeSocket) => socket.hangUp()],
  ['cuts that a browser reports as errors', (socket: FakeSocket) => socket.fail()],
] as const) {
  test(`${what} move nobody to streams while each socket catches up`, async (t) => {
    const { lantern, replica, handlers, run, runUntil } = served(t, 'passed');
    let state = '';
    lantern.subscribe(TOPIC, { ...handlers, onState: (next) => (state = next) });
    for (const _ of range(8)) {
      await runUntil('it is live', () => state === 'live');
      cut(replica.lastSocket as FakeSocket);
    }
    await run(15_000);
    deepEqual([state, replica.streamsAsked], ['live', 0]);
  });
}

test('nor do such errors during a replay that each socket takes further', async (t) => {
  const { lantern, replica, handlers, seen, runUntil } = served(t, 'passed');
  Object.assign(replica.topic(TOPIC), { head: 100, eventMs: 500 });
  lantern.subscribe(TOPIC, { ...handlers, cursor: 'e-0' });
  for (const cut of range(8)) {
    await runUntil('more has come', () => seen.length >= cut * 3);
    replica.lastSocket?.fail();
  }
  await runUntil('all has come', () => seen.length === 100);
  deepEqual([seen, replica.streamsAsked], [range(100), 0]);
});

for (const code of [1006, 1009]) {
  test(`Node accepts compression only once closes with ${code} have kept it behind`, async (t) => {
    const { lantern, handlers, accepted, seen } = scene(t);
    lantern.subscribe(TOPIC, handlers);
    const declined = [];
    for (const head of [0, 0, 1, 1]) {
      const socket = await accepted();
      declined.push(socket.url.includes('compress=0'));
      socket.say(subscribed(0, head));
      socket.hangUp(code);
    }
    deepEqual([declined, seen], [[true, true, true, false], []]);
  });
}

test("it returns to a socket though its streams hold all of the browser's connections", async (t) => {
  const { lantern, replica, handlers, seen, runUntil } = served(t, 'refused');
  replica.publish(TOPIC);
  lantern.subscribe(TOPIC, { ...handlers, cursor: 'e-0' });
  await runUntil('it uses a stream', () => seen.length);
  t.mock.method(replica, 'fetch', () => Promise.reject(new Error('it took too long')));
  replica.sockets = 'passed';
  const onRoster = t.mock.fn();
  lantern.join(TOPIC, { onRoster });
  await runUntil('it is back on a socket', () => onRoster.mock.callCount(), 50_000);
});

/** A page that has asked to join a room, at the end of an outage of four minutes. */
async function afterOutage(t: TestContext, health: 'down' | 'unready') {
  const errors: string[] = [];
  const scene = served(t, 'passed', { onError: ({ message }) => errors.push(message) });
  const onRoster = t.mock.fn();
  scene.replica.health = health;
  scene.lantern.join(TOPIC, { onRoster });
  await scene.run(240_000);
  scene.replica.health = 'ready';
  const assertJoinsUnblocked = async () => {
    await scene.runUntil('it has a roster', () => onRoster.mock.callCount());
    doesNotMatch(errors.join('\n'), /blocked/);
  };
  return { ...scene, assertJoinsUnblocked };
}

test('an outage does not pass for blocked WebSockets', async (t) => {
  await (await afterOutage(t, 'down')).assertJoinsUnblocked();
});

test('nor does a server that refuses upgrades while it is not ready, as it does behind nginx', async (t) => {
  await (await afterOutage(t, 'unready')).assertJoinsUnblocked();
});

test('nor a browser that holds WebSockets back after an outage, as Firefox does', async (t) => {
  const { replica, run, assertJoinsUnblocked } = await afterOutage(t, 'down');
  replica.holdsSocketsUntilMs = Date.now() + 60_000;
  await run(60_000);
  await assertJoinsUnblocked();
});

/** A page that loads while its browser holds sockets back, since an earlier page's have failed. */
function held(t: TestContext, sockets: 'passed' | 'refused', holdMs: number) {
  const errors: string[] = [];
  const scene = served(t, sockets, { onError: ({ message }) => errors.push(message) });
  scene.replica.holdsSocketsUntilMs = Date.now() + holdMs;
  scene.replica.publish(TOPIC);
  scene.lantern.subscribe(TOPIC, { ...scene.handlers, cursor: 'e-0' });
  const onRoster = t.mock.fn();
  scene.lantern.join(TOPIC, { onRoster });
  return { ...scene, errors, hasRoster: () => onRoster.mock.callCount() };
}

test('a new page has its events in a few seconds, though its sockets are held back', {
  ...knownBug('firefox-falls-back-late'),
}, async (t) => {
  const { run, seen, errors } = held(t, 'refused', 60_000);
  await run(8_000);
  deepEqual(seen, [1]);
  await run(37_000);
  match(errors.join('\n'), /presence needs WebSockets/);
});

test('it moves to a socket once that is let through', async (t) => {
  const { runUntil, seen, errors, hasRoster } = held(t, 'passed', 25_000);
  await runUntil('it has a roster', hasRoster, 33_000);
  deepEqual(seen, [1]);
  doesNotMatch(errors.join('\n'), /blocked/);
});

test('a first socket that is only slow opens no stream', async (t) => {
  const { replica, run, seen } = held(t, 'passed', 5_000);
  await run(60_000);
  deepEqual([seen, replica.streamsAsked], [[1], 0]);
});

test('a watch goes on when its topic is subscribed too, though WebSockets are ignored', async (t) => {
  const { lantern, replica, handlers, run, runUntil } = served(t, 'ignored');
  const shown: number[] = [];
  replica.publish(TOPIC);
  lantern.watch(TOPIC, { onValue: ({ seq }) => shown.push(seq), onNoValue() {} });
  await runUntil('it shows a value', () => shown.length);

  lantern.subscribe(TOPIC, handlers);
  await run(1_000);
  replica.publish(TOPIC);
  await run(1_000);
  deepEqual(shown, [1, 2]);
});
