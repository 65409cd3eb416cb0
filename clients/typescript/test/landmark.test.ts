// A board whose topic has numbers that its snapshot lacks.

import { deepEqual, equal, ok } from 'node:assert/strict';
import { type TestContext, test } from 'node:test';
import { event, PING, range, reset, scene, subscribed, TOPIC } from './fakes.ts';

const BEATS = 'lisbon/_outbox/app';

interface Source {
  /** A standby's delay. */
  behindMs?: number;
  isCached?: boolean;
}

/** A replica and a database that answer by themselves, with a heartbeat every 5 s. */
async function open(t: TestContext, seq: number, { behindMs, isCached }: Source = {}) {
  const { lantern, accepted, pass } = scene(t);
  const startMs = Date.now();
  const beatAt = (ms: number) => 10 + Math.floor((ms - startMs) / 5_000);
  const topic = { head: seq, lastReset: 0, beat: 10, home: 'live' };
  const commits = [{ atMs: 0, seq }];
  const page = { state: '', seq: -1, loads: 0, shown: [] as string[] };
  lantern.follow(TOPIC, {
    load() {
      const atMs = isCached ? startMs : Date.now() - (behindMs ?? 0);
      const source = behindMs
        ? { run: null, runIfRecent: 'a', ageMs: null }
        : { run: 'a', ageMs: (atMs - startMs) % 5_000 };
      const generation = { topic: BEATS, number: 0, beat: beatAt(atMs), ...source };
      page.loads++;
      page.seq = commits.filter((commit) => commit.atMs <= atMs).at(-1)?.seq as number;
      return { seq: page.seq, generation: JSON.stringify(generation) };
    },
    onEvent({ seq }) {
      page.seq = seq;
      page.shown.push(page.state);
    },
    onState: (state) => Object.assign(page, { state }),
  });
  const socket = await accepted();
  const watched = new Set<string | undefined>();
  const serve = ({ type, topic: name, cursor }: Record<string, string>) => {
    if (type === 'unsubscribe') {
      watched.delete(name);
      return socket.say({ type: 'unsubscribed', topic: name });
    }
    watched.add(name);
    const from = cursor ? Number(cursor.slice(2)) : topic.head;
    if (name !== TOPIC) socket.say({ ...subscribed(topic.beat), topic: name });
    else if (from < topic.lastReset) socket.say(reset('e', topic.head));
    else socket.say(subscribed(from, topic.head), ...range(topic.head).slice(from).map(event));
    socket.say({ type: 'status', home: 'lisbon', state: topic.home, lag_ms: 0 });
  };
  const run = async (seconds: number) => {
    for (const _ of range(seconds * 20)) {
      await pass(50);
      socket.say(PING);
      socket.requests().forEach(serve);
      if (topic.home !== 'live' || beatAt(Date.now()) === topic.beat) continue;
      const beat = { ...event(++topic.beat), topic: BEATS };
      const data = { generation: 0, run: 'a', lag_ms: 0, late: [] };
      if (watched.has(BEATS)) socket.say({ ...beat, data });
    }
  };
  const send = (frame: { type: string; seq: number }, isOwn: boolean) => {
    topic.head = frame.seq;
    if (frame.type === 'reset') topic.lastReset = frame.seq;
    if (isOwn) commits.push({ atMs: Date.now(), seq: frame.seq });
    if (watched.has(TOPIC)) socket.say(frame);
  };
  await run(6);
  equal(page.state, 'live');
  return { page, run, send, topic };
}

for (const seq of [0, 5]) {
  test(`a board at ${seq} is live again after a reset that was not its database's`, async (t) => {
    const { page, run, send } = await open(t, seq);
    send(reset('e', 60), false);
    await run(3);
    send(reset('e', 70), false);
    await run(25);
    deepEqual([page.state, page.seq], ['live', seq]);
    const { loads } = page;
    await run(60);
    equal(page.loads, loads);

    send(event(71), false);
    await run(30);
    deepEqual([page.state, page.seq, page.shown], ['live', seq, []]);

    send(reset('e', 72), true);
    await run(11);
    send(event(73), true);
    deepEqual([page.state, page.seq], ['live', 73]);
  });
}

for (const source of [{ isCached: true }, { behindMs: 1_000 }, { behindMs: 4_000 }]) {
  test(`a snapshot from before its own reset is never live: ${JSON.stringify(source)}`, async (t) => {
    const { page, run, send } = await open(t, 5, source);
    send(reset('e', 70), true);
    for (const _ of range(240)) {
      await run(0.25);
      ok(page.state !== 'live' || page.seq === 70);
    }
  });
}

test('heartbeats that a cut-off replica has yet to get do not count as later ones', async (t) => {
  const { page, run, send, topic } = await open(t, 5, { behindMs: 4_000 });
  topic.home = 'cut_off';
  await run(60);
  send(reset('e', 70), true);
  for (const _ of range(60)) {
    await run(0.05);
    ok(page.state === 'catching_up' || page.state === 'cut_off' || page.seq === 70, page.state);
  }
});

test("a new board's first edit shows before its standby has it, but not as live", async (t) => {
  const { page, run, send } = await open(t, 0, { behindMs: 4_000 });
  send(event(1), true);
  deepEqual([page.seq, page.shown], [1, ['catching_up']]);
  await run(15);
  deepEqual([page.state, page.seq], ['live', 1]);
});

for (const behindMs of [0, 4_000]) {
  test(`a stranger's event leaves a board that does not exist, ${behindMs} ms behind`, async (t) => {
    const { page, run, send } = await open(t, 0, { behindMs });
    send(event(1), false);
    await run(45);
    deepEqual([page.state, page.seq], ['live', 0]);
    deepEqual([...new Set(page.shown)], behindMs ? ['catching_up'] : []);
  });
}
