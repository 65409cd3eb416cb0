import { deepEqual, ok } from 'node:assert/strict';
import { type TestContext, test } from 'node:test';
import { fakePage, PING, refusal, scene, TOPIC } from './fakes.ts';

/** A client whose join has been sent. */
async function joining(t: TestContext) {
  const staged = scene(t);
  const room = staged.lantern.join(TOPIC, { onRoster() {} });
  const socket = await staged.accepted();
  socket.say(PING);
  await staged.pass();
  deepEqual(
    socket.requests().map(({ type }) => type),
    ['join'],
  );
  return { ...staged, room, socket };
}

test('a page that goes into the back/forward cache leaves its rooms', {
  todo: 'known bug left-page-stays-on-roster',
}, async (t) => {
  const page = fakePage(t);
  const { socket, pass } = await joining(t);
  page.dispatchEvent(Object.assign(new Event('pagehide'), { persisted: true }));
  page.hidden = true;
  for (const type of ['visibilitychange', 'freeze']) page.dispatchEvent(new Event(type));
  await pass();
  ok(
    socket.closed || socket.requests().some(({ type }) => type === 'leave'),
    'the replica is told nothing',
  );
});

test('a leave just after a reconnect says which tab has left', {
  todo: 'known bug leave-after-reconnect-is-lost',
}, async (t) => {
  const { room, socket, accepted, pass } = await joining(t);
  socket.hangUp();
  const next = await accepted();
  next.say(PING);
  await pass();
  room.leave();
  await pass(1000);
  const sent = next.requests();
  ok(
    sent.some(({ id }) => id === room.id),
    `it sent only ${JSON.stringify(sent)}`,
  );
});

test("a join past the token's limit is reported", {
  todo: 'known bug join-past-limit-is-silent',
}, async (t) => {
  const { socket, seen, pass } = await joining(t);
  socket.say({ ...refusal('overloaded'), request: 'join', limit: 'token' });
  await pass();
  deepEqual(seen, ['overloaded']);
});
