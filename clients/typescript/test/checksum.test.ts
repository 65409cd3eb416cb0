// A page checks that its snapshot is of its own topic, and that what it shows matches the checksums.

import { deepEqual, equal, match } from 'node:assert/strict';
import { createHash } from 'node:crypto';
import { type TestContext, test } from 'node:test';
import { checksum } from '../src/checksum.ts';
import type { FollowOptions, Snapshot } from '../src/index.ts';
import { md5 } from '../src/md5.ts';
import { event, range, scene, subscribe, subscribed, TOPIC, UNSUBSCRIBED } from './fakes.ts';

const LIVE = { type: 'status', home: 'lisbon', state: 'live' };

/** Follows a list of numbers, to which each event adds one. Lantern has the topic up to 5. */
async function open(t: TestContext, snapshot: Partial<Snapshot>, more?: Partial<FollowOptions>) {
  const { lantern, accepted, pass, seen } = scene(t);
  const page = { state: '', board: [] as unknown[], loadErrors: [] as string[] };
  lantern.follow<{ add: number }>(TOPIC, {
    load() {
      page.board = [];
      return { seq: 5, ...snapshot };
    },
    onEvent: ({ data }) => page.board.push(data.add),
    checksumOf: () => page.board,
    onState: (state) => Object.assign(page, { state }),
    onLoadError: ({ message }) => page.loadErrors.push(message),
    ...more,
  });
  const socket = await accepted();
  const load = async () => {
    socket.say(subscribed(5), LIVE, UNSUBSCRIBED);
    socket.requests();
    await pass();
    if (socket.requests().some(({ cursor }) => cursor)) socket.say(subscribed(5), LIVE);
  };
  await load();
  let last = 5;
  const send = (data: object) => socket.say({ ...event(++last), data });
  return { page, seen, socket, pass, load, send };
}

test('md5 agrees with Node at every length of padding, and beyond ASCII', () => {
  for (const text of [...range(130).map((length) => 'x'.repeat(length)), 'é漢😀'.repeat(999)]) {
    equal(md5(text), createHash('md5').update(text).digest('hex'));
  }
});

test('an event that leaves the page unlike its checksum reloads it', async (t) => {
  const { page, seen, send } = await open(t, { checksum: checksum([]) });
  send({ add: 1, checksum: checksum([1]) });
  send({ add: 2, checksum: null });
  deepEqual([page.state, seen], ['live', []]);
  send({ add: 3, checksum: checksum([1, 2, 4]) });
  deepEqual([page.state, seen], ['catching_up', ['bad_checksum']]);
});

test('an event with no checksum is believed only if the snapshot had none', async (t) => {
  for (const [checksum, state] of [
    [null, 'catching_up'],
    [undefined, 'live'],
  ] as const) {
    await t.test(`${checksum}`, async (t) => {
      const { page, send } = await open(t, { checksum });
      send({ add: 1 });
      equal(page.state, state);
    });
  }
});

test("a follower that does not ask for checks ignores the application's own `checksum`", async (t) => {
  const { page, send } = await open(t, { checksum: 'own' }, { checksumOf: undefined });
  send({ add: 1, checksum: 'own' });
  equal(page.state, 'live');
});

test('a handler that awaits is checked once it has finished', async (t) => {
  const board: unknown[] = [];
  const onEvent: FollowOptions['onEvent'] = async ({ seq }) => board.push(await seq);
  const more = { onEvent, checksumOf: () => board };
  const { page, send, pass } = await open(t, { checksum: checksum([]) }, more);
  send({ checksum: checksum([6]) });
  send({ checksum: checksum([6, 7]) });
  await pass();
  equal(page.state, 'live');
  send({ checksum: checksum([6, 7]) });
  await pass();
  equal(page.state, 'catching_up');
});

test('a snapshot that fails its checksum is loaded again, until one matches', async (t) => {
  const snapshot = { checksum: checksum([1]) };
  const { page, socket, pass, load } = await open(t, snapshot);
  equal(page.state, 'catching_up');
  match(page.loadErrors.join(), /does not match its checksum/);
  await pass(500);
  deepEqual(socket.requests(), [subscribe()]);
  snapshot.checksum = checksum([]);
  await load();
  equal(page.state, 'live');
});

test('a torn snapshot that a cache serves twice is not believed', async (t) => {
  const { page, pass, load } = await open(t, { checksum: checksum(['an edit that it lacks']) });
  await pass(500);
  await load();
  equal(page.state, 'catching_up');
});

const generationOf = (board: string) =>
  JSON.stringify({ topic: 'lisbon/_outbox/app', board, number: 0, run: 'a', beat: 1, ageMs: 0 });

for (const snapshot of [
  { ofTopic: 'sydney/board' },
  { generation: generationOf('lisbon/other') },
]) {
  test(`a snapshot whose ${Object.keys(snapshot)} names another topic is not believed`, async (t) => {
    const { page, pass, load } = await open(t, snapshot);
    await pass(500);
    await load();
    equal(page.state, 'catching_up');
    equal(page.loadErrors.length, 2);
    match(`${page.loadErrors[1]}`, /a snapshot of (sydney\/board|lisbon\/other)/);
  });
}

test('a snapshot that names its own topic is believed', async (t) => {
  equal((await open(t, { ofTopic: TOPIC })).page.state, 'live');
});
