// The client on event streams. The conformance suite also runs it so on a cluster under kills.

import { deepEqual, equal, match, ok } from 'node:assert/strict';
import { after, before, type TestContext, test } from 'node:test';
import { Lantern, Publisher, type SubscribeOptions } from 'lantern-client';
import WebSocket from 'ws';
import { range } from '../typescript/test/fakes.ts';
import { Cluster, until } from './cluster.ts';

let cluster: Cluster;
let addresses: string[];
let publisher: Publisher;
before(async () => {
  cluster = await Cluster.start('--regions', 'lisbon', '--replicas', '1', '--auth');
  addresses = cluster.addresses('lisbon');
  publisher = new Publisher({ addresses, token: cluster.token(3_600) });
});
after(() => cluster.stop());

/** A client whose WebSockets are refused for as long as `blocks` is true. */
function behindProxy(t: TestContext, grants = ['*']) {
  const office = { blocks: true, grants, troubles: [] as string[] };
  const lantern = new Lantern({
    addresses,
    token: () => cluster.token(3_600, office.grants),
    onError: ({ message }) => office.troubles.push(message),
    WebSocket: class extends WebSocket {
      constructor(url: string) {
        super(office.blocks ? url.replace('/v1/ws', '/blocked') : url);
      }
    },
  });
  t.after(lantern.close);
  const read = (topic: string, options: Partial<SubscribeOptions> = { cursor: '0' }) => {
    const view = { seen: [] as unknown[], states: [] as string[] };
    lantern.subscribe(topic, {
      onEvent: ({ data }) => view.seen.push(data),
      onReset: ({ reason }) => view.seen.push(reason),
      onError: ({ code }) => view.seen.push(code),
      onState: (state) => view.states.push(state),
      ...options,
    });
    return view;
  };
  return { lantern, office, read };
}

const untilLive = (...views: { states: string[] }[]) =>
  until('all are live', () => views.every(({ states }) => states.at(-1) === 'live'));

async function shows({ seen }: { seen: unknown[] }, expected: unknown[]) {
  await until(`it shows ${expected}`, () => seen.length >= expected.length);
  deepEqual(seen, expected);
}

test('every way to start works, on more topics than a stream holds, beside refused ones', async (t) => {
  const topics = range(44).map((n) => `lisbon/many/é &,${n}`);
  await Promise.all(topics.flatMap((topic) => range(3).map((n) => publisher.publish(topic, n))));
  const [next, last, stale, watched, ...rest] = topics as [string, string, string, string];
  const { lantern, read } = behindProxy(t, ['lisbon/many/*', 'atlantis/*']);
  const values = { seen: [] as unknown[] };
  const refused = {
    forbidden: read('lisbon/secret'),
    bad_topic: read('lisbon//bad'),
    unknown_home: read('atlantis/a'),
    bad_cursor: read('lisbon/many/more', { cursor: 'nonsense' }),
  };
  const views = new Map<ReturnType<typeof read>, unknown[]>([
    [read(next, {}), [4]],
    [read(last, { last: 2 }), [2, 3, 4]],
    [read(stale, { cursor: 'bygone-7' }), ['unknown_cursor', 4]],
    ...rest.map((topic) => [read(topic), range(4)] as const),
  ]);
  lantern.watch(watched, { onValue: ({ data }) => values.seen.push(data), onNoValue() {} });
  await untilLive(...views.keys());
  await shows(values, [3]);
  await Promise.all(topics.map((topic) => publisher.publish(topic, 4)));
  for (const [view, expected] of views) await shows(view, expected);
  for (const [code, view] of Object.entries(refused)) await shows(view, [code]);
  await shows(values, [3, 4]);
});

test('a narrower token ends one topic, and the other loses nothing', async (t) => {
  const { lantern, office, read } = behindProxy(t);
  const [kept, lost] = [read('lisbon/kept'), read('lisbon/lost')];
  await untilLive(kept, lost);
  office.grants = ['lisbon/kept'];
  await lantern.renewToken();
  for (const n of range(50)) await publisher.publish('lisbon/kept', n);
  await shows(lost, ['forbidden']);
  await shows(kept, range(50));
});

test('a page that has stalled says lagging before its next event, and then live again', async (t) => {
  const topic = 'lisbon/stalls';
  const view = behindProxy(t).read(topic, {
    onEvent({ seq }) {
      if (seq === 1) Atomics.wait(new Int32Array(new SharedArrayBuffer(4)), 0, 0, 7_100);
      else view.seen.push(view.states.at(-1));
    },
  });
  await untilLive(view);
  await Promise.all(range(2).map((n) => publisher.publish(topic, n)));
  await until('the second event comes', () => view.seen.length > 0);
  ok(view.seen[0] !== 'live');
  await untilLive(view);
});

test("a stream's pings tell the time, which spares a page most of its round trips", async () => {
  const url = `${addresses[0]}/v1/events?topic=lisbon/a&clock=1&heartbeat=1`;
  const { body } = await fetch(url, { headers: { authorization: `Bearer ${cluster.token(600)}` } });
  let text = '';
  for await (const part of body?.pipeThrough(new TextDecoderStream()) ?? []) {
    text += part;
    if (/"ping".*\n/.test(text)) break;
  }
  match(text, /^data: \{"type":"ping","at_ms":\d+\}$/m);
});

test('presence says why it waits, and asks the replica once WebSockets pass again', async (t) => {
  t.mock.method(Math, 'random', () => 0.01); // The next check comes after 15 s, and not 45.
  const { lantern, office } = behindProxy(t);
  let count = 0;
  const onError = ({ code }: { code: string }) => (count += Number(code === 'forbidden'));
  lantern.join('lisbon/acme/room', { onRoster() {}, onError });
  await until('it says why', () => office.troubles.join().includes('presence needs WebSockets'));
  equal(count, 0);
  office.blocks = false;
  await until('the replica answers the join, which this token may not make', () => count > 0);
});
