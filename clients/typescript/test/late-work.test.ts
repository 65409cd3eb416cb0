// A `load` or an `onEvent` that ends late may have drawn over something newer.

import { deepEqual, equal } from 'node:assert/strict';
import { type TestContext, test } from 'node:test';
import { checksum } from '../src/checksum.ts';
import type { FollowOptions } from '../src/index.ts';
import { event, range, reset, scene, subscribed, TOPIC } from './fakes.ts';

/** Boards that all draw in one place. Each handler waits until the test calls its `finish`. */
async function site(t: TestContext) {
  const { lantern, accepted, idle, pass, seen } = scene(t);
  const socket = await accepted();
  const database = { text: 'first', seq: 0 };
  const page = { text: '', state: '', loads: 0 };
  const finish: (() => void)[] = [];
  const drawLater = async (text: string) => {
    await new Promise<void>((done) => finish.push(done));
    page.text = text;
  };
  const open = (options: Partial<FollowOptions> = {}, topic = TOPIC) =>
    lantern.follow<{ text: string }>(topic, {
      load() {
        Object.assign(page, { text: database.text, loads: page.loads + 1 });
        return { seq: database.seq, checksum: checksum(database.text) };
      },
      onEvent: ({ data }) => drawLater(data.text),
      checksumOf: () => page.text,
      onState: (state) => Object.assign(page, { state }),
      ...options,
    });
  const answer = async () => {
    await pass();
    for (let asked = socket.requests(); asked.length > 0; asked = socket.requests()) {
      for (const { type, topic } of asked) {
        if (type === 'unsubscribe') socket.say({ type: 'unsubscribed', topic });
        else
          socket.say(
            { ...subscribed(database.seq), topic },
            { type: 'status', home: 'lisbon', state: 'live' },
          );
      }
      await pass();
    }
  };
  const serve = async (seconds: number) => {
    await answer();
    for (const _ of range(seconds)) {
      await idle(socket, 1);
      await answer();
    }
  };
  const edit = (text: string, how: 'event' | 'reset') => {
    const { seq } = Object.assign(database, { text, seq: database.seq + 1 });
    const data = { text, checksum: checksum(text) };
    socket.say(how === 'event' ? { ...event(seq), data } : reset('e', seq));
  };
  return { open, serve, edit, drawLater, finish, page, seen };
}

test('a reload waits for a handler that is still running', async (t) => {
  const { open, serve, edit, finish, page } = await site(t);
  open();
  await serve(1);
  edit('second', 'event');
  edit('third', 'reset');
  await serve(5);
  deepEqual(page, { text: 'first', state: 'catching_up', loads: 1 });
  finish[0]?.();
  await serve(5);
  deepEqual(page, { text: 'third', state: 'live', loads: 2 });
});

test('but not for ever, and it loads again if the handler ends after all', async (t) => {
  const { open, serve, edit, finish, page } = await site(t);
  open();
  await serve(1);
  edit('second', 'event');
  edit('third', 'reset');
  await serve(15);
  deepEqual(page, { text: 'third', state: 'live', loads: 2 });
  finish[0]?.();
  await serve(0);
  equal(page.state, 'catching_up');
  await serve(5);
  deepEqual(page, { text: 'third', state: 'live', loads: 3 });
});

test('the checksum sees a handler that ends after a later one', async (t) => {
  const { open, serve, edit, finish, page, seen } = await site(t);
  open();
  await serve(1);
  edit('second', 'event');
  edit('third', 'event');
  for (const handler of finish.reverse()) {
    handler();
    await serve(3);
  }
  deepEqual([page, seen], [{ text: 'third', state: 'live', loads: 2 }, ['bad_checksum']]);
});

for (const late of ['load', 'handler']) {
  test(`a closed board's ${late} reloads the board that took its place, and no other`, async (t) => {
    const { open, serve, edit, drawLater, finish, page, seen } = await site(t);
    const beside = t.mock.fn(() => 0);
    open({ load: beside, onState() {} }, 'lisbon/beside');
    const closed = open(late === 'load' ? { load: () => drawLater('closed') } : {});
    await serve(1);
    if (late === 'handler') edit('closed', 'event');
    closed.close();
    edit('next', 'event');
    open({}, 'lisbon/next');
    await serve(1);
    deepEqual(page, { text: 'next', state: 'live', loads: late === 'load' ? 1 : 2 });
    finish[0]?.();
    await serve(0);
    deepEqual([page.text, page.state], ['closed', 'catching_up']);
    await serve(3);
    deepEqual([page.text, page.state, beside.mock.callCount(), seen], ['next', 'live', 1, []]);
  });
}

test("a closed board's many late handlers delay the next board no more than one does", async (t) => {
  t.mock.method(Math, 'random', () => 0.99);
  const { open, serve, edit, finish, page } = await site(t);
  const closed = open();
  await serve(1);
  for (const _ of range(30)) edit('closed', 'event');
  closed.close();
  edit('next', 'event');
  open({}, 'lisbon/next');
  await serve(1);
  for (const handler of finish) handler();
  await serve(2);
  deepEqual([page.text, page.state], ['next', 'live']);
});

for (const how of ['closes its own board', 'began after the next board was opened']) {
  test(`a late handler that ${how} reloads the next board too`, async (t) => {
    const { open, serve, edit, drawLater, finish, page } = await site(t);
    const openNext = () => open({ checksumOf: undefined }, 'lisbon/next');
    const closesItself = how === 'closes its own board';
    const closed = open({
      onEvent() {
        if (closesItself) {
          closed.close();
          openNext();
        }
        return drawLater('closed');
      },
    });
    await serve(1);
    if (!closesItself) openNext();
    edit('next', 'event');
    if (!closesItself) closed.close();
    await serve(1);
    finish[0]?.();
    await serve(3);
    deepEqual([page.text, page.state], ['next', 'live']);
  });
}

test('a younger board that was shown before the late handler began is not reloaded', async (t) => {
  const { open, serve, edit, finish } = await site(t);
  const closed = open();
  const beside = t.mock.fn(() => 0);
  open({ load: beside, onState() {} }, 'lisbon/beside');
  await serve(1);
  edit('closed', 'event');
  closed.close();
  finish[0]?.();
  await serve(3);
  equal(beside.mock.callCount(), 1);
});

test('late handlers that end during one slow load cause only one more', async (t) => {
  const { open, serve, edit, finish } = await site(t);
  const closed = open();
  await serve(1);
  for (const _ of range(5)) edit('closed', 'event');
  closed.close();
  const load = t.mock.fn(() => new Promise<undefined>((done) => setTimeout(done, 8_000)));
  open({ load, checksumOf: undefined }, 'lisbon/next');
  for (const handler of finish) {
    await serve(1);
    handler();
  }
  await serve(30);
  equal(load.mock.callCount(), 2);
});

test('a preview that was drawn over is shown again', async (t) => {
  const { lantern, pass } = scene(t);
  let shown = '';
  const open = (text: string, takesMs: number) =>
    lantern.follow(TOPIC, {
      async load() {
        await new Promise((done) => setTimeout(done, takesMs));
        shown = text;
      },
      onEvent() {},
    });
  const closed = open('closed', 5_000);
  await pass(2_000);
  closed.close();
  open('next', 50);
  await pass(10_000);
  equal(shown, 'next');
});
