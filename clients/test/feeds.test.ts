// Feeds on real replicas and gateways: the API, the commands, and the guide's examples.

import { deepEqual, equal, match, ok, rejects } from 'node:assert/strict';
import { readFileSync, writeFileSync } from 'node:fs';
import { join } from 'node:path';
import { after, before, type TestContext, test } from 'node:test';
import { Lantern, Publisher, type Subscription } from 'lantern-client';
import WebSocket from 'ws';
import { range } from '../typescript/test/fakes.ts';
import { Cluster, LAUNCHER, ROOT, signToken, until } from './cluster.ts';
import { turnFeed } from './feeds.ts';
import { output } from './programs.ts';
import { render } from './react.ts';

const PAGE = 'guides/feeds.md';
let cluster: Cluster;
let publisher: Publisher;

before(async () => {
  const flags = '--regions lisbon,sydney --replicas 1 --gateways 1 --auth --residency sydney=';
  cluster = await Cluster.start(...flags.split(' '));
  publisher = new Publisher({
    addresses: cluster.addresses('lisbon'),
    token: cluster.token(3_600),
  });
});
after(() => cluster.stop());

const gatewayIn = (region: string) =>
  cluster.replicas.find((one) => one.region === region && one.id.includes('gateway'))?.client ?? '';
const turn = (feed: string, on = true) =>
  turnFeed([gatewayIn('sydney')], feed, on, cluster.token(3_600));
const sign = (lantern: object, sub?: string) => {
  const secret = readFileSync(join(cluster.folder, 'dev', 'jwt.key'), 'utf8').trim();
  return signToken(secret, 3_600, { sub, lantern });
};

async function call(path: string, body?: unknown, token = cluster.token(60), region = 'lisbon') {
  const response = await fetch(`${gatewayIn(region)}/v1/${path}`, {
    method: body === undefined ? 'GET' : 'POST',
    headers: { authorization: `Bearer ${token}` },
    body: JSON.stringify(body),
  });
  return { status: response.status, ...(await response.json()) };
}

/** Gives an event stream's frames, each with its id. */
async function stream(t: TestContext, query: string, token = cluster.token(600)) {
  const leaving = new AbortController();
  t.after(() => leaving.abort());
  const url = `${gatewayIn('sydney')}/v1/events?${query}&access_token=${token}`;
  const { body } = await fetch(url, { signal: leaving.signal });
  // biome-ignore lint/suspicious/noExplicitAny: frames of any type.
  const frames: any[] = [];
  let text = '';
  const write = (chunk: string) => {
    const whole = (text + chunk).split('\n\n');
    text = whole.pop() as string;
    for (const event of whole) {
      const data = /^data: (.*)$/m.exec(event)?.[1] as string;
      frames.push({ ...JSON.parse(data), id: /^id: (.*)$/m.exec(event)?.[1] });
    }
  };
  body
    ?.pipeThrough(new TextDecoderStream())
    .pipeTo(new WritableStream({ write }))
    .catch(() => {});
  return async (type: string, count = 1) => {
    const found = () => frames.filter((frame) => frame.type === type);
    await until(`${count} frames of type ${type} come`, () => found().length >= count);
    return found();
  };
}

test("the guide's commands turn a feed on and print its events", async () => {
  const script = `export LANTERN_TOKEN=${cluster.token(600)}\n${cluster.example(PAGE, 'try.sh')}`;
  const lines = (await output(ROOT, 'sh', ['-ec', script])).split('\n').slice(-2);
  deepEqual(
    lines
      .map((line) => JSON.parse(line).data)
      .map(({ topic, data }) => [topic, data])
      .sort(),
    [
      ['lisbon/acme/hiring', { card: 1 }],
      ['lisbon/acme/roadmap', { card: 7 }],
    ],
  );
  const lantern = (...words: string[]) =>
    output(ROOT, 'env', [
      `LANTERN_TOKEN=${cluster.token(600)}`,
      LAUNCHER,
      ...words,
      '--url',
      gatewayIn('lisbon'),
    ]);
  await lantern('feed', 'off', 'lisbon/acme/*');
  await until(
    'it is off',
    async () => (await call('history?topic=lisbon/acme/*/7')).status === 404,
  );
  await rejects(lantern('tail', 'lisbon/acme/*'), /no_feed/);
  await rejects(lantern('feed', 'on', 'lisbon/acme'), /a feed is <home>/);
});

test("the guide's indexer reloads at its start and at a reset, and adds each event", async (t) => {
  const cursor = await turn('lisbon/acme/*');
  const gateway = await stream(t, `topic=lisbon/acme/*&cursor=${cursor}`);
  await publisher.publish('lisbon/acme/first', 0);
  await gateway('event');
  const file = join(cluster.folder, 'index.mjs');
  writeFileSync(file, cluster.example(PAGE, 'index.mjs'));
  const calls: string[] = [];
  const addresses = [gatewayIn('sydney')];
  const lantern = new Lantern({ addresses, token: cluster.token(600), WebSocket, onError() {} });
  t.after(() => lantern.close());
  (await import(file)).index(lantern, {
    reload: (topic: string) => calls.push(`reload ${topic}`),
    add: (topic: string, seq: number) => calls.push(`add ${topic} ${seq}`),
  });
  await until('it starts', () => calls.length);
  await publisher.publish('lisbon/acme/new', 1);
  await publisher.reset('lisbon/acme/new');
  await until('it has both', () => calls.length === 3);
  deepEqual(calls, ['reload lisbon/acme/*', 'add lisbon/acme/new 1', 'reload lisbon/acme/new']);
});

test("the guide's indexer stores no cursor before the work that precedes it", async (t) => {
  const { index } = await import(
    `data:text/javascript,${encodeURIComponent(cluster.example(PAGE, 'index.mjs'))}`
  );
  await turn('lisbon/acme/*');
  const addresses = cluster.addresses('lisbon');
  const lantern = new Lantern({ addresses, token: cluster.token(600), WebSocket, onError() {} });
  t.after(() => lantern.close());
  const readers: Subscription[] = [];
  const feed: Lantern['feed'] = (name, options) => {
    readers.push(lantern.feed(name, options));
    return readers.at(-1) as Subscription;
  };
  const added: number[] = [];
  let endReload: (() => void) | undefined;
  const reload = () => new Promise<void>((resolve) => (endReload = resolve));
  index({ feed }, { reload, add: async (_: string, seq: number) => added.push(seq) });
  await until('it reloads', () => endReload);

  const start = readers[0]?.cursor;
  await publisher.publish('lisbon/acme/slow', 0);
  await until('that has been delivered', () => readers[0]?.cursor !== start);
  deepEqual(added, []);

  // More than it holds, so that it leaves the rest in Lantern.
  await Promise.all(range(10_500).map((n) => publisher.publish('lisbon/acme/slow', n)));
  endReload?.();
  await until('it has them all', () => added.length >= 10_501);
  deepEqual(added, range(10_501));
});

test("the guide's hook finds new boards, and loads again after a reset or a switch", async (t) => {
  await turn('lisbon/react/*');
  const boards: Record<string, { seq: number }> = {};
  let loads = 0;
  const edit = async (name: string) => {
    const topic = `lisbon/react/${name}`;
    boards[topic] = { seq: (boards[topic]?.seq ?? 0) + 1 };
    await publisher.publish(topic, 1, boards[topic]);
  };
  await edit('a');
  const { shows } = await render(
    t,
    cluster,
    `${cluster.example(PAGE, 'overview.mjs')}
    import { useLantern } from 'lantern-client/react';
    function App() {
      const lantern = useLantern({ addresses, user: 'ann', token: '${cluster.token(600, ['lisbon/react/*'], 'ann')}' });
      const { overview = {}, status, error } = useOverview(lantern, 'lisbon/react', () => get('/boards'));
      const seqs = Object.entries(overview).map(([topic, { seq }]) => topic.at(-1) + seq);
      return <p>{[error?.code ?? status, ...seqs.sort()].join(' ')}</p>;
    }`,
    { '/boards': () => ++loads && boards },
  );
  await shows('live a1');
  for (const name of ['a', 'b']) await edit(name);
  await shows('live a2 b1');
  equal(loads, 1);

  boards['lisbon/react/a'] = await publisher.reset('lisbon/react/a');
  await shows('live a3 b1');
  await turn('lisbon/react/*', false);
  await shows('no_feed');
  await edit('c');
  await turn('lisbon/react/*');
  await shows('live a3 b1 c1');
});

test('an event stream expands a feed, its id resumes it, and history has the same events', async (t) => {
  const cursor = await turn('lisbon/stream/*');
  const frames = await stream(t, `topic=lisbon/stream/*&cursor=${cursor}`);
  await Promise.all(range(30).map((n) => publisher.publish(`lisbon/stream/${n % 11}`, n)));
  await Promise.all(['stream', 'streams/1'].map((path) => publisher.publish(`lisbon/${path}`, 0)));
  await publisher.publish('lisbon/stream/0', 31);
  const events = await frames('event', 31);
  const numbers = (some: typeof events) => some.map(({ data }) => data.data).sort((a, b) => a - b);
  deepEqual(numbers(events), range(31));
  const resumed = await stream(t, `topic=lisbon/stream/*&cursor=${events[9].id}`);
  deepEqual(numbers(await resumed('event', 21)), numbers(events.slice(10)));

  for (const [part, from] of cursor.split(',').entries()) {
    const topic = `lisbon/stream/*/${part}`;
    const live = events.filter((one) => one.topic === topic).map(({ seq, data }) => [seq, data]);
    for (const start of [`cursor=${from}`, 'since=0', 'last=100']) {
      const page = await call(`history?topic=${topic}&${start}`, undefined, undefined, 'sydney');
      deepEqual(
        page.events.map(({ seq, data }: never) => [seq, data]),
        live,
        start,
      );
      for (const { time, data } of page.events) equal(data.time, time);
    }
  }
});

test('`lantern history` prints a part whose data is nested to the limit', async (t) => {
  const frames = await stream(t, `topic=lisbon/deep/*&cursor=${await turn('lisbon/deep/*')}`);
  const json = '['.repeat(500) + ']'.repeat(500);
  await publisher.publishJson('lisbon/deep/board', json);
  const [{ topic }] = await frames('event');
  const words = [LAUNCHER, 'history', topic, '--url', gatewayIn('sydney')];
  ok((await output(ROOT, 'env', [`LANTERN_TOKEN=${cluster.token(60)}`, ...words])).includes(json));
});

test('a part can only be subscribed to and read, and a switch says what is wrong', async (t) => {
  const [feed, part] = ['lisbon/rules/*', 'lisbon/rules/*/0'];
  await turn(feed);
  const codes = async (calls: Promise<{ error: string }>[]) =>
    (await Promise.all(calls)).map(({ error }) => error);
  const badTopics = [
    call('publish', { topic: part, data: 1 }),
    call('publish', { topic: part, reset: true }),
    call(`value?topic=${part}`),
    call('history?topic=lisbon/rules/*/8'),
    call(`history?topic=${feed}`),
    call('feeds', { feed: 'lisbon/rules/a/*', on: true }),
    call('feeds', { feed: 'lisbon/_lantern/*', on: true }),
  ];
  deepEqual(await codes(badTopics), Array(7).fill('bad_topic'));
  const badRequests = [{ feed }, { feed, on: 1 }, { feed, on: true, of: 1 }, [], { on: true }];
  deepEqual(
    await codes(badRequests.map((body) => call('feeds', body))),
    Array(5).fill('bad_request'),
  );
  match((await call(`history?topic=${feed}`)).message, /one part of a feed/);
  equal((await call('feeds', { feed: 'atlantis/*', on: true })).error, 'unknown_home');
  equal((await (await stream(t, `watch=${part}`))('error'))[0].error, 'bad_topic');
});

test('a feed needs grants over all its topics, keeps to its residency, and ends with its token', async (t) => {
  const feed = 'lisbon/guarded/*';
  const cursor = await turn(feed);
  for (const grants of [
    { publish: [feed] },
    { reset: [feed] },
    { publish: [`${feed}/*`], reset: ['*'] },
  ]) {
    equal((await call('feeds', { feed, on: false }, sign(grants))).status, 403);
  }
  for (const subscribe of [[`${feed}/*`], [`${feed}/0`], ['lisbon/guarded/board']]) {
    equal((await call(`history?topic=${feed}/0`, undefined, sign({ subscribe }))).status, 403);
  }
  equal(
    (await call('history?topic=lisbon/*/0', undefined, sign({ subscribe: [feed] }))).status,
    403,
  );
  equal((await call('feeds', { feed: 'sydney/*', on: true })).error, 'wrong_region');
  equal((await call('history?topic=sydney/*/0')).error, 'wrong_region');

  const token = sign({ subscribe: [feed], publish: [feed], reset: [feed] }, 'leaver');
  const frames = await stream(t, `topic=${feed}&cursor=${cursor}`, token);
  await frames('subscribed', 8);
  const addresses = cluster.addresses('lisbon');
  await new Publisher({ addresses, token: sign({ revoke: true }) }).revoke({ sub: 'leaver' });
  equal((await frames('error'))[0].error, 'unauthorized');
  const turnOn = () => call('feeds', { feed, on: true }, token);
  await until('it may switch no more', async () => (await turnOn()).status === 401);
});
