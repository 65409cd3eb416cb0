// Event streams must keep the promises that WebSockets keep, so each of these runs over both.

import { deepEqual, equal } from 'node:assert/strict';
import { test } from 'node:test';
import { served } from './fake-replica.ts';
import { jwt, range, TOPIC } from './fakes.ts';

type Scene = ReturnType<typeof served> & { login: { token: string } };

function overBoth(name: string, onStreams: { todo?: string }, body: (scene: Scene) => unknown) {
  for (const [transport, sockets, options] of [
    ['a WebSocket', 'passed', {}],
    ['event streams', 'refused', onStreams],
  ] as const) {
    test(`over ${transport}, ${name}`, options, async (t) => {
      const login = { token: jwt(7_200, 1) };
      const scene = served(t, sockets, { token: () => login.token });
      await scene.runUntil('it connects', () => scene.lantern.state === 'connected');
      await body({ ...scene, login });
    });
  }
}

overBoth(
  '`last` gives what is retained of a topic whose oldest events keep expiring',
  { todo: 'known bug streams-reset-a-young-cursor' },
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
  { todo: 'known bug streams-reset-a-young-cursor' },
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
  { todo: 'known bug refused-topic-starves-streams' },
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
  { todo: 'known bug streams-lock-themselves-out-of-a-limit' },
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
  { todo: 'known bug stream-watch-misses-new-token' },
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
