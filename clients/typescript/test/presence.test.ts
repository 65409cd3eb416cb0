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

test('a page that goes into the back/forward cache leaves its rooms', async (t) => {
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

test('a leave just after a reconnect says which tab has left', async (t) => {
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

test("a join past the token's limit is reported", async (t) => {
  const { socket, seen, pass } = await joining(t);
  socket.say({ ...refusal('overloaded'), request: 'join', limit: 'token' });
  await pass();
  deepEqual(seen, ['overloaded']);
});

test('a leave with no socket is sent on the next', async (t) => {
  const { room, socket, accepted, pass } = await joining(t);
  socket.hangUp();
  await pass();
  room.leave();
  const next = await accepted();
  await pass(6000);
  deepEqual(next.requests(), [{ type: 'leave', topic: TOPIC, id: room.id }]);
});

test('a client that closes before it has joined again says which tab has left', async (t) => {
  const { lantern, room, socket, accepted } = await joining(t);
  socket.hangUp();
  const next = await accepted();
  lantern.close();
  ok(next.requests().some(({ id }) => id === room.id));
});

test('a leave on a socket that turns out to be dead is sent again', async (t) => {
  const { room, accepted } = await joining(t);
  room.leave();
  for (const which of ['second', 'third']) {
    deepEqual((await accepted()).requests(), [{ type: 'leave', topic: TOPIC, id: room.id }], which);
  }
});

test('but not once the tab has joined again', async (t) => {
  const { lantern, room, accepted } = await joining(t);
  room.leave();
  lantern.join(TOPIC, { onRoster() {} });
  deepEqual((await accepted()).requests(), []);
});

test('nor once a dead socket would have been unlisted', async (t) => {
  const { room, socket, accepted, idle } = await joining(t);
  room.leave();
  await idle(socket, 60);
  deepEqual((await accepted()).requests(), []);
});
