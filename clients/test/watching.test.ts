// Watches and `last`, on two regions of real replicas and gateways.

import { deepEqual, equal, match, ok } from 'node:assert/strict';
import { after, before, test } from 'node:test';
import { Publisher } from 'lantern-client';
import { Cluster, until } from './cluster.ts';
import { RawSocket, runExample } from './people.ts';
import { render } from './react.ts';

const GUIDE = 'guides/live-widgets.md';
let cluster: Cluster;
let token: string;
let publisher: Publisher;

before(async () => {
  const flags = ['--regions', 'lisbon,sydney', '--replicas', '1', '--gateways', '1', '--auth'];
  cluster = await Cluster.start(...flags);
  token = cluster.token(3600, ['*'], 'ann');
  publisher = new Publisher({ addresses: cluster.addresses('lisbon'), token });
});
after(() => cluster.stop());

const count = (topics: string[], from: number, to: number) =>
  Promise.all(
    topics.flatMap((topic) =>
      Array.from({ length: to - from + 1 }, (_, i) => publisher.publish(topic, { open: from + i })),
    ),
  );

/** An event stream's frames with a number, and its last id, until it has had that many. */
async function stream(url: string, wanted: number, lastId?: string) {
  const headers = { authorization: `Bearer ${token}`, ...(lastId && { 'last-event-id': lastId }) };
  let text = '';
  for await (const chunk of (await fetch(url, { headers }))
    .body as never as AsyncIterable<Uint8Array>) {
    text += Buffer.from(chunk);
    const found = [
      ...text.matchAll(/"type":"(event|value|no_value|reset)".*?"seq":(\d+).*\nid: (.*)\n/g),
    ];
    if (found.length < wanted) continue;
    return { frames: found.map(([, type, seq]) => `${type} ${seq}`).sort(), id: found.at(-1)?.[3] };
  }
  throw new Error(text);
}

test('every process gives the newest value, on each transport', async (t) => {
  const [gauge, chart, cleared, unused] = ['gauge', 'chart', 'cleared', 'unused'].map(
    (name) => `lisbon/acme/${name}`,
  ) as [string, string, string, string];
  await count([gauge, chart, cleared], 1, 6);
  await publisher.reset(cleared);
  await publisher.reset(chart);
  await count([chart], 8, 9);
  for (const address of [...cluster.addresses('lisbon'), ...cluster.addresses('sydney')]) {
    const get = async (topic: string) => {
      const headers = { authorization: `Bearer ${token}` };
      return (await fetch(`${address}/v1/value?topic=${topic}`, { headers })).json();
    };
    const all = () => Promise.all([gauge, chart, cleared, unused].map(get));
    await until('it has all', async () => `${(await all()).map(({ seq }) => seq)}` === '6,9,7,0');
    const frames = await all();
    deepEqual(
      frames.map(({ data, reason }) => data?.open ?? reason),
      [6, 9, 'requested', 'unused'],
    );

    const socket = new RawSocket(
      t,
      address,
      token,
      ...frames.map(({ topic }) => ({ type: 'watch', topic })),
    );
    const values = () => [...socket.all('value'), ...socket.all('no_value')];
    await until('each watch has its value', () => values().length === 4);
    deepEqual(new Set(values()), new Set(frames.map(({ state, lag_ms, ...frame }) => frame)));

    const url = `${address}/v1/events?watch=${gauge}&topic=${chart}&last=5&watch=${unused}`;
    deepEqual((await stream(url, 4)).frames, ['event 8', 'event 9', 'no_value 0', 'value 6']);
  }
});

test('a region that is cut off says so beside an old value, and beside none', async (t) => {
  const [old, unseen] = ['lisbon/acme/old', 'lisbon/acme/unseen'];
  const headers = { authorization: `Bearer ${token}` };
  const read = () =>
    Promise.all(
      cluster
        .addresses('sydney')
        .flatMap((address) =>
          [old, unseen].map(async (topic) =>
            (await fetch(`${address}/v1/value?topic=${topic}`, { headers })).json(),
          ),
        ),
    );
  const bothSay = (expected: string) =>
    until(
      `the replica and the gateway say ${expected}`,
      async () =>
        `${(await read()).map(({ state, seq }) => `${state} ${seq}`)}` ===
        `${expected},${expected}`,
    );
  await count([old], 1, 1);
  await bothSay('live 1,live 0');

  t.after(() => cluster.control('heal'));
  await cluster.control('cut', 'sydney');
  await bothSay('cut_off 1,cut_off 0');
  await count([old, unseen], 2, 2);
  const storedAt = performance.now();
  await bothSay('cut_off 1,cut_off 0');
  const missedForMs = performance.now() - storedAt;
  for (const { lag_ms } of await read()) ok(lag_ms >= missedForMs);

  await cluster.control('heal');
  await bothSay('live 2,live 1');
});

test('an event stream returns to all its events, but only its newest value', async () => {
  const topics = ['lisbon/acme/a', 'lisbon/acme/b'];
  const url = `${cluster.addresses('lisbon')[0]}/v1/events?topic=${topics[0]}&watch=${topics[1]}&last=1`;
  await count(topics, 1, 2);
  const { id } = await stream(url, 2);
  await count(topics, 3, 5);
  deepEqual((await stream(url, 4, id)).frames, ['event 3', 'event 4', 'event 5', 'value 5']);
});

test('a mistaken pace or count is refused by name, and the socket goes on', async (t) => {
  const topic = 'lisbon/acme/c';
  const socket = new RawSocket(
    t,
    cluster.addresses('lisbon')[0] as string,
    token,
    { type: 'watch', topic, every_ms: 100 },
    { type: 'subscribe', topic, last: 1001 },
    { type: 'watch', topic },
  );
  await until('the last is answered', () => socket.all('watching').length === 1);
  match(
    socket
      .all('error')
      .map(({ message }) => message)
      .join(),
    /^every_ms is 0.*last is/,
  );
});

test("the guide's 60 widgets open with their values, and return with one frame each", async (t) => {
  const topics = Array.from({ length: 60 }, (_, i) => `lisbon/acme/widget-${i}`);
  await count([...topics, 'lisbon/acme/tickets'], 1, 7);
  equal(await runExample(cluster, GUIDE, 'gauge.mjs', token), '7 open');
  equal(JSON.parse(await runExample(cluster, GUIDE, 'value.sh', token)).data.open, 7);
  const { page, shows } = await render(
    t,
    cluster,
    `import { useLantern } from 'lantern-client/react';
    ${cluster.example(GUIDE, 'widgets.jsx')}
    const topics = ${JSON.stringify(topics)};
    function App() {
      const lantern = useLantern({ addresses: addresses.slice(0, 1), user: 'ann', token: { user: 'ann', jwt: '${token}' } });
      return <>{topics.map((topic) => <Gauge key={topic} {...{ lantern, topic }} />)}<Chart lantern={lantern} topic={topics[0]} /></>;
    }`,
    {},
  );
  const allShow = (text: string) =>
    until(
      `all show ${text}`,
      async () => (await page.locator(`output.live:text-is("${text}")`).count()) === 60,
    );
  await allShow('7');
  await shows('3 4 5 6 7');

  let values = 0;
  page.on('websocket', (socket) =>
    socket.on('framereceived', ({ payload }) => {
      if (JSON.parse(`${payload}`).type === 'value') values++;
    }),
  );
  await page.context().setOffline(true);
  await cluster.control('kill', 'sydney-1');
  await count(topics, 8, 40);
  await cluster.restart('sydney-1');
  const ahead = new RawSocket(
    t,
    cluster.addresses('sydney')[0] as string,
    token,
    ...topics.map((topic) => ({ type: 'watch', topic })),
  );
  await until(
    'Sydney has caught up',
    () => ahead.all('value').filter(({ seq }) => seq === 40).length === 60,
  );
  await page.context().setOffline(false);
  await allShow('40');
  await shows('36 37 38 39 40');
  equal(values, 60);
});
