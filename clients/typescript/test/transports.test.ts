// Event streams must keep the promises that WebSockets keep, so each of these runs over both.

import { deepEqual, equal, ok } from 'node:assert/strict';
import { test } from 'node:test';
import { served } from './fake-replica.ts';
import { jwt, range, TOPIC } from './fakes.ts';

type Scene = ReturnType<typeof served> & { login: { token: string } };

function overBoth(name: string, body: (scene: Scene) => unknown) {
  for (const [transport, sockets] of [
    ['a WebSocket', 'passed'],
    ['event streams', 'refused'],
  ] as const) {
    test(`over ${transport}, ${name}`, async (t) => {
      const login = { token: jwt(7_200, 1) };
      const scene = served(t, sockets, { token: () => login.token });
      await scene.runUntil('it connects', () => scene.lantern.state === 'connected');
      await body({ ...scene, login });
    });
  }
}

overBoth(
  '`last` gives what is retained of a topic whose oldest events keep expiring',
  async ({ lantern, replica, handlers, seen, run }) => {
    const topic = Object.assign(replica.topic(TOPIC), { head: 20, oldest: 10 });
    lantern.subscribe(TOPIC, { ...handlers, last: 1_000 });
    for (const _ of range(8)) {
      await run(250);
      replica.publish(TOPIC);
      topic.oldest++;
    }
    await run(1_000);
    deepEqual(seen.slice(-16), range(28).slice(-16));
  },
);

overBoth(
  'a replay that was accepted in time finishes, though a second topic is asked for',
  async ({ lantern, replica, handlers, seen, run, runUntil }) => {
    const topic = Object.assign(replica.topic(TOPIC), { head: 10, eventMs: 100 });
    lantern.subscribe(TOPIC, { ...handlers, cursor: 'e-0' });
    await runUntil('the replay begins', () => seen.length > 0);
    topic.oldest = topic.head;
    lantern.subscribe('lisbon/second', handlers);
    await run(5_000);
    deepEqual(seen, range(10));
  },
);

overBoth(
  "a large event arrives on a slow link, while another home's topic is not ready",
  async ({ lantern, replica, handlers, seen, run }) => {
    replica.refusal = (topic) => topic !== TOPIC && 'not_ready';
    replica.topic(TOPIC).eventMs = 13_000;
    lantern.subscribe(TOPIC, handlers);
    lantern.subscribe('sydney/unheard', handlers);
    await run(2_000);
    replica.publish(TOPIC);
    await run(90_000);
    deepEqual(seen, [1]);
  },
);

overBoth(
  '8 topics stay live under a limit of 10, behind a proxy that is slow to pass on a close',
  async ({ lantern, replica, handlers, run }) => {
    Object.assign(replica, { maxTopics: 10, lingerMs: 4_000 });
    const states = range(8).map(() => 'connecting');
    for (const index of states.keys()) {
      const onState = (state: string) => states.splice(index, 1, state);
      lantern.subscribe(`lisbon/${index}`, { ...handlers, onState });
    }
    await run(20_000);
    let liveSeconds = 0;
    for (const _ of range(60)) {
      await run(1_000);
      if (states.every((state) => state === 'live')) liveSeconds++;
    }
    equal(liveSeconds, 60);
  },
);

overBoth(
  'a watch gets its value if the token that grants it comes just after it',
  async ({ lantern, replica, login, run }) => {
    const [values, granting] = [[] as unknown[], jwt(7_200, 2)];
    replica.refusal = (_, token) => token !== granting && 'forbidden';
    replica.publish(TOPIC);
    lantern.watch(TOPIC, { onValue: ({ data }) => values.push(data), onNoValue() {} });
    await run(50);
    login.token = granting;
    await lantern.renewToken();
    await run(40_000);
    deepEqual(values, [1]);
  },
);

overBoth(
  '100 topics stay live, and nothing is opened again',
  async ({ lantern, replica, handlers, run }) => {
    const states: string[] = [];
    const onState = (state: string) => states.push(state);
    for (const n of range(100)) lantern.subscribe(`lisbon/${n}`, { ...handlers, onState });
    await run(10_000);
    deepEqual(new Set(states.splice(0).slice(-4)), new Set(['live']));
    const { streamsAsked } = replica;
    await run(120_000);
    deepEqual([states, replica.streamsAsked], [[], streamsAsked]);
  },
);

overBoth(
  'a topic that has fallen behind is not live, though 40 others are quiet',
  async ({ lantern, replica, handlers, seen, run }) => {
    const page = { state: '' };
    lantern.subscribe(TOPIC, { ...handlers, onState: (state) => Object.assign(page, { state }) });
    for (const n of range(40)) lantern.subscribe(`lisbon/${n}`, handlers);
    await run(10_000);
    replica.topic(TOPIC).eventMs = 500;
    for (const _ of range(60)) replica.publish(TOPIC);
    await run(8_000);
    while (seen.length < 60) {
      equal(page.state, 'lagging');
      await run(500);
    }
    await run(5_000);
    deepEqual([seen, page.state], [range(60), 'live']);
  },
);

overBoth(
  'no reader skips an event while topics, tokens and refusals keep changing',
  async ({ lantern, replica, login, run }) => {
    const draw = (count: number) => Math.floor(Math.random() * count);
    const readers = new Map<string, { seen: unknown[]; state: string; close(): void }>();
    replica.refusal = () => draw(50) === 0 && 'not_ready';
    for (const step of range(2_000)) {
      const topic = `lisbon/${draw(20)}`;
      replica.topic(topic).eventMs = draw(20);
      replica.publish(`lisbon/${draw(20)}`);
      if (draw(50) === 0) {
        login.token = jwt(7_200, step);
        await lantern.renewToken();
      } else if (!readers.has(topic)) {
        const reader = { seen: [] as unknown[], state: '', close() {} };
        reader.close = lantern.subscribe(topic, {
          cursor: 'e-0',
          onEvent: ({ seq }) => reader.seen.push(seq),
          onReset: ({ reason }) => reader.seen.push(reason),
          onState: (state) => Object.assign(reader, { state }),
        }).close;
        readers.set(topic, reader);
      } else if (draw(5) === 0) {
        readers.get(topic)?.close();
        readers.delete(topic);
      }
      await run(draw(200));
      ok(replica.openSessions <= 4, `${replica.openSessions} connections`);
    }
    replica.refusal = () => false;
    await run(30_000);
    for (const [topic, { seen, state }] of readers) {
      deepEqual([seen, state], [range(replica.topic(topic).head), 'live']);
    }
    equal(replica.openSessions, 1);
  },
);
