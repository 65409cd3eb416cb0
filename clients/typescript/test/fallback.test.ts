// The client moves to event streams where WebSockets do not work, and only there.

import { deepEqual, doesNotMatch } from 'node:assert/strict';
import { type TestContext, test } from 'node:test';
import { served } from './fake-replica.ts';
import { TOPIC } from './fakes.ts';

for (const sockets of ['ignored', 'mute'] as const) {
  test(`an event arrives though every WebSocket is ${sockets}`, async (t) => {
    const { lantern, replica, handlers, seen, run } = served(t, sockets);
    replica.publish(TOPIC);
    lantern.subscribe(TOPIC, { ...handlers, cursor: 'e-0' });
    await run(45_000);
    deepEqual(seen, [1]);
  });
}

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
