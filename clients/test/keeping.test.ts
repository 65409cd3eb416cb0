// Kept values, on two regions of real replicas and gateways whose events last 2 s.

import { deepEqual, equal, match, ok } from 'node:assert/strict';
import { after, before, test } from 'node:test';
import { Publisher } from 'lantern-client';
import { Cluster, LAUNCHER, ROOT, until } from './cluster.ts';
import { runExample } from './people.ts';
import { output } from './programs.ts';
import { render } from './react.ts';

const GUIDE = 'guides/live-widgets.md';
let cluster: Cluster;
let token: string;
let home: string;

before(async () => {
  const flags = ['--regions', 'lisbon,sydney', '--replicas', '1', '--gateways', '1', '--auth'];
  cluster = await Cluster.start(...flags, '--retention', '2s');
  token = cluster.token(3600, ['*'], 'ann');
  home = cluster.addresses('lisbon')[0] as string;
  const first = { topic: 'lisbon/acme/first', data: 1, keep: '1s' };
  await until('values can be kept', async () => (await call(home, 'publish', first)).seq);
});
after(() => cluster.stop());

const call = (address: string, path: string, body?: object) =>
  fetch(`${address}/v1/${path}`, {
    headers: { authorization: `Bearer ${token}` },
    ...(body && { method: 'POST', body: JSON.stringify(body) }),
  }).then(
    (reply) => reply.json(),
    () => ({}),
  );

test('60 widgets open with values that are older than retention, after restarts', async (t) => {
  const publisher = new Publisher({ addresses: cluster.addresses('sydney'), token });
  const topics = Array.from({ length: 58 }, (_, i) => `lisbon/acme/widget-${i}`);
  await Promise.all(topics.map((topic) => publisher.publish(topic, { open: 12 }, { keep: '7d' })));
  await runExample(cluster, GUIDE, 'keep.sh', token);
  const command = ['publish', '--url', home, '--keep', '1h', 'lisbon/acme/typed', '{"open":12}'];
  await output(ROOT, 'env', [`LANTERN_TOKEN=${token}`, LAUNCHER, ...command]);
  topics.push('lisbon/acme/tickets', 'lisbon/acme/typed');
  await publisher.publish('lisbon/acme/brief', 1, { keep: '4s' });
  for (const topic of topics) {
    const history = () => call(home, `history?topic=${topic}&cursor=0`);
    await until('old cursors are reset', async () => (await history()).error === 'expired');
  }
  await Promise.all(['lisbon-1', 'sydney-1'].map((id) => cluster.restart(id)));

  for (const address of [...cluster.addresses('lisbon'), ...cluster.addresses('sydney')]) {
    const get = (topic: string) => call(address, `value?topic=${topic}`);
    const all = () => Promise.all(topics.map(get));
    await until('it ends', async () => (await get('lisbon/acme/brief')).reason === 'expired');
    await until('it serves every lane', async () => (await all()).every(({ seq }) => seq));
    deepEqual(new Set((await all()).map(({ data }) => data?.open)), new Set([12]));
  }
  const { page } = await render(
    t,
    cluster,
    `import { useLantern } from 'lantern-client/react';
    ${cluster.example(GUIDE, 'widgets.jsx')}
    function App() {
      const lantern = useLantern({ addresses, user: 'ann', token: { user: 'ann', jwt: '${token}' } });
      return ${JSON.stringify(topics)}.map((topic) => <Gauge key={topic} {...{ lantern, topic }} />);
    }`,
    {},
  );
  const shown = page.locator('output.live:text-is("12")');
  await until('all show their value', async () => (await shown.count()) === 60);
});

test('a value that cannot be kept is refused by name', async () => {
  const refusal = async (event: object) => {
    const { error, message } = await call(home, 'publish', { topic: 'lisbon/acme/a', ...event });
    return `${error}: ${message}`;
  };
  for (const keep of ['31d', '0s', '7', '', '-1d', '99999999999999999999d', 7, true]) {
    match(await refusal({ data: 1, keep }), /^bad_request: .*keep/);
  }
  match(await refusal({ reset: true, keep: '1d' }), /^bad_request: .*keep/);
  match(await refusal({ data: 'x'.repeat(4095), keep: '1d' }), /^too_large: .*4 KiB/);
});

test('a project that has filled its room can still replace values, and others add', async () => {
  const address = cluster.addresses('sydney')[0] as string;
  const event = (name: string) => ({ topic: `sydney/${name}`, data: 'x'.repeat(4094), keep: '1d' });
  const most = (128 << 20) / (4096 + 256);
  let stored = 0;
  let last: { seq?: number; message?: string }[] = [];
  for (let sent = 0; sent < most * 1.2; sent += 100) {
    const events = Array.from({ length: 100 }, (_, i) => event(`greedy/${sent + i}`));
    last = await call(address, 'publish', events);
    stored += last.filter(({ seq }) => seq).length;
  }
  ok(stored > most / 2 && stored <= most, `${stored} of ${most}`);
  for (const { message } of last) match(`${message}`, /room for kept values/);
  equal((await call(address, 'publish', event('greedy/0'))).seq, 2);
  equal((await call(address, 'publish', event('modest/0'))).seq, 1);
});
