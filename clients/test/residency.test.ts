// Residency, on real replicas and gateways. The tests tell one story, in order.

import { deepEqual, equal, match, notDeepEqual } from 'node:assert/strict';
import { execFile } from 'node:child_process';
import { randomBytes } from 'node:crypto';
import { appendFileSync, readFileSync, writeFileSync } from 'node:fs';
import { readdir, readFile } from 'node:fs/promises';
import { join } from 'node:path';
import { after, before, type TestContext, test } from 'node:test';
import { Cluster, LAUNCHER, until } from './cluster.ts';
import { newPage } from './console.ts';
import { jsonCall } from './json-call.ts';
import { RawSocket, tokenOf } from './people.ts';

const REGIONS = ['eu', 'lisbon', 'sydney'];
const LISTED = ['eu', 'lisbon'];
const TOPIC = 'eu/acme/accounts';
const GRANTS = { subscribe: ['*'], publish: ['*'], presence: ['*'], revoke: true, admin: true };
const ACCOUNT = randomBytes(6).toString('hex');
let cluster: Cluster;
let token: string;

const inDev = (...names: string[]) => join(cluster.folder, 'dev', ...names);
const gatewayOf = (region: string) => cluster.addresses(region)[1] as string;

const call = (url: string, body?: unknown, bearer = token) => jsonCall(url, bearer, body);

const publish = (region: string, event: object) =>
  call(`${gatewayOf(region)}/v1/publish`, { topic: TOPIC, ...event });

const store = (region: string, data: string, more = {}) =>
  until(`${data} is stored`, async () => {
    return (await publish(region, { data, key: data, ...more })).status === 200;
  });

const view = (t: TestContext, address: string, ...more: object[]) =>
  new RawSocket(t, address, token, { type: 'subscribe', topic: TOPIC, cursor: '0' }, ...more);

const dataOf = (viewer: RawSocket) => viewer.all('event').map(({ data }) => data);

const lantern = (...words: string[]) =>
  new Promise<string>((resolve) =>
    execFile(LAUNCHER, [...words, '--config', inDev('eu.yaml')], (_, out, err) =>
      resolve(out + err),
    ),
  );

function list(regions: string, filesOf = REGIONS): void {
  for (const file of filesOf.map((region) => inDev(`${region}.yaml`))) {
    const rest = readFileSync(file, 'utf8').replace(/^residency:.*\n/, '');
    writeFileSync(file, `residency: {eu: [${regions}]}\n${rest}`);
  }
}

async function filesWith(text: string, replica: string): Promise<string[]> {
  const found = [];
  for (const name of await readdir(inDev('data', replica), { recursive: true })) {
    // It may be a folder, or have been deleted since.
    const bytes = await readFile(inDev('data', replica, name)).catch(() => '');
    if (bytes.includes(text)) found.push(name);
  }
  return found;
}

before(async () => {
  const sizes = ['--replicas', '1', '--gateways', '1'];
  cluster = await Cluster.start(
    '--regions',
    `${REGIONS}`,
    ...sizes,
    '--write-only',
    'eu',
    '--auth',
  );
  token = tokenOf(cluster, GRANTS, { sub: 'ops' });
});
after(() => cluster.stop());

test('with no list, events and publishes go round a cut through any region', async (t) => {
  const viewer = view(t, gatewayOf('lisbon'));
  await cluster.control('cut', 'eu', 'lisbon');
  await store('lisbon', ACCOUNT, { keep: '7d' });
  await until('it has come back', () => dataOf(viewer).includes(ACCOUNT));
  await until("it is on Sydney's disk", async () => (await filesWith(ACCOUNT, 'sydney-1'))[0]);
  await cluster.control('heal');
});

test('a narrower list waits for an order, which deletes the copy and tells its viewers where to go', async (t) => {
  const more = [
    { type: 'join', topic: TOPIC, id: 'tab', state: 1 },
    { type: 'subscribe', topic: 'lisbon/acme/plan', cursor: '0' },
  ];
  const viewers = cluster.addresses('sydney').map((address) => view(t, address, ...more));
  await until('they are in', () => viewers.every((it) => it.all('presence')[0]));
  list('lisbon');
  await until('every replica has the file', async () => {
    const { problems } = await call(`${cluster.replicas[0]?.admin}/v1/cluster`);
    return JSON.stringify(problems).match(/residency of eu narrows/g)?.length === REGIONS.length;
  });
  match(await lantern('move', 'eu', '--to', 'eu-1', '--timeout', '1s'), /refused: the residency/);
  notDeepEqual(await filesWith(ACCOUNT, 'sydney-1'), []);
  deepEqual(
    viewers.flatMap((it) => it.all('error')),
    [],
  );

  match(await lantern('config', 'apply'), /are deleted in sydney/);
  await until('the copy is gone', async () => !(await filesWith(ACCOUNT, 'sydney-1'))[0]);
  await store('sydney', 'goes on', { topic: 'lisbon/acme/plan' });
  for (const viewer of viewers) {
    await until('it is told', () => viewer.all('error').length >= 2);
    const told = viewer.all('error').map((it) => [it.request, it.error, it.topic, it.regions]);
    deepEqual(told.sort(), [
      [undefined, 'wrong_region', TOPIC, LISTED],
      ['join', 'wrong_region', TOPIC, LISTED],
    ]);
    await until('its other topic goes on', () => dataOf(viewer).includes('goes on'));
  }
});

test('every request in an unlisted region is told the listed ones', async (t) => {
  const refusal = ({ error, regions }: Record<string, unknown>) => [error, regions];
  for (const at of cluster.addresses('sydney')) {
    const mixed = [TOPIC.replace('eu', 'sydney'), TOPIC].map((topic) => ({ topic, data: 1 }));
    for (const answer of [
      await call(`${at}/v1/publish`, mixed[1]),
      await call(`${at}/v1/publish`, mixed),
      await call(`${at}/v1/history?topic=${TOPIC}`),
      await call(`${at}/v1/value?topic=${TOPIC}`),
    ]) {
      deepEqual([answer.status, ...refusal(answer)], [403, 'wrong_region', LISTED]);
    }
    equal((await call(`${at}/v1/history?topic=${mixed[0]?.topic}`)).head, 0);

    const stream = await fetch(`${at}/v1/events?topic=${TOPIC}&access_token=${token}`);
    const streamed = JSON.parse(/^data: ?(.*)/m.exec(await stream.text())?.[1] ?? '');
    const joining = { type: 'join', topic: TOPIC, id: 'tab', state: 1 };
    const socket = view(t, at, { type: 'watch', topic: TOPIC }, joining);
    await until('all are answered', () => socket.all('error').length === 3);
    for (const frame of [streamed, ...socket.all('error')]) {
      deepEqual(refusal(frame), ['wrong_region', LISTED]);
    }
    deepEqual(await call(`${at}/v1/homes`), {
      status: 200,
      homes: REGIONS,
      residency: { eu: LISTED },
    });
  }
  const atWriteOnly = await publish('eu', { topic: 'sydney/acme/plan', data: 1 });
  deepEqual(refusal(atWriteOnly), ['wrong_region', ['sydney', 'lisbon']]);
});

test('every region revokes in every home', async (t) => {
  for (const from of ['sydney', 'eu']) {
    const theirs = tokenOf(cluster, GRANTS, { sub: from });
    const sockets = REGIONS.map(
      (it) => new RawSocket(t, gatewayOf(it), theirs, { type: 'subscribe', topic: `${it}/x` }),
    );
    await until('all are in', () => sockets.every((it) => it.all('subscribed')[0]));
    const revoke = (by: string) => call(`${gatewayOf(from)}/v1/revoke`, { sub: from }, by);
    await until('every home has stored it', async () => {
      const { homes } = await revoke(token);
      return REGIONS.every((home) => homes?.[home] === 'stored');
    });
    await until('all are out', () => sockets.every((it) => it.closedWith?.startsWith('4401')));
    await until('it cannot revoke', async () => (await revoke(theirs)).status === 401);
  }
});

test('status and the console expect nothing of a home that is not kept, even after a restart', async (t) => {
  await cluster.control('kill', 'sydney-1');
  await cluster.restart('sydney-1');
  await until('nothing is wrong', async () =>
    /^in eu +\d+ ms +not kept +not kept$.*^in sydney +not kept .*No problems/ms.test(
      await lantern('status'),
    ),
  );
  const page = await newPage(t);
  await page.addInitScript((it) => sessionStorage.setItem('lantern-admin-token', it), token);
  await page.goto(cluster.replicas[0]?.admin as string);
  await page.locator('header .pill.good').waitFor();
  await page.locator('#regions').getByText('not kept').nth(2).waitFor();
});

test('an unlisted region gets nothing, even when it is the only way round a cut', async (t) => {
  const secret = randomBytes(6).toString('hex');
  const viewer = view(t, gatewayOf('lisbon'));
  await until('it has caught up', () => dataOf(viewer)[0]);
  await cluster.control('cut', 'eu', 'lisbon');
  await store('eu', secret);
  // A status is repeated every 2 s, so by the third a detour has had ample time.
  const cutOff = () => viewer.all('status').filter(({ state }) => state === 'cut_off').length;
  const earlier = cutOff();
  await until('Lisbon stays cut off', () => cutOff() >= earlier + 3);
  equal((await publish('lisbon', { data: 'by way of Sydney' })).error, 'home_unreachable');
  deepEqual(dataOf(viewer), [ACCOUNT]);

  await cluster.control('heal');
  await until("it is on Lisbon's disk", async () => (await filesWith(secret, 'lisbon-1'))[0]);
  await until('it has caught up again', () => dataOf(viewer)[1]);
  deepEqual(dataOf(viewer), [ACCOUNT, secret]);
  deepEqual(await filesWith(secret, 'sydney-1'), []);
});

async function awaitThreeEvents(t: TestContext, at: string): Promise<void> {
  await until('it serves the home', async () => {
    return (await call(`${at}/v1/history?topic=${TOPIC}`)).head === 3;
  });
  const viewer = view(t, at);
  await until('it has every event', () => dataOf(viewer).length === 3);
}

test('a wider list needs an order and no restart', async (t) => {
  list('lisbon, sydney');
  await until('every replica has the file', async () => {
    const { problems } = await call(`${cluster.replicas[0]?.admin}/v1/cluster`);
    return JSON.stringify(problems).match(/residency of eu widens/g)?.length === REGIONS.length;
  });
  equal((await publish('sydney', { data: 'too soon' })).error, 'wrong_region');
  match(await lantern('config', 'apply'), /events go to sydney.*Applied on every replica/s);
  await store('sydney', 'back again');
  for (const at of cluster.addresses('sydney')) await awaitThreeEvents(t, at);
});

const readInSydney = () => call(`${cluster.addresses('sydney')[0]}/v1/history?topic=${TOPIC}`);

test("a drill's record bars a region until the next order, and status says so", async (t) => {
  // The last order counts for a few seconds more in any replica that runs on.
  for (const region of REGIONS) await cluster.control('kill', `${region}-1`);
  appendFileSync(inDev('data', 'lisbon-1', 'in-force.yaml'), `# bars eu ${Date.now()} [sydney]\n`);
  for (const region of REGIONS) await cluster.restart(`${region}-1`);
  await until('Sydney says why it keeps no copy', async () =>
    /sydney-1.*`lantern config apply`.*recalls an order that bars sydney/.test(
      await lantern('status'),
    ),
  );
  equal((await readInSydney()).error, 'wrong_region');
  match(await lantern('config', 'apply'), /Applied on every replica/);
  for (const at of cluster.addresses('sydney')) await awaitThreeEvents(t, at);
});

test('a replica that cannot hear the order calls no topic unused, and has no publish stored', async () => {
  await cluster.control('kill', 'sydney-1');
  list('lisbon');
  await until('the others have applied it', async () =>
    /done on 2 of 3/.test(await lantern('config', 'apply')),
  );
  for (const region of LISTED) await cluster.control('cut', region, 'sydney');
  await cluster.restart('sydney-1');
  const topic = 'eu/acme/missed';
  await store('lisbon', 'missed', { topic, keep: '1d' });
  const [at] = cluster.addresses('sydney');
  const headers = { authorization: `Bearer ${token}`, 'content-type': 'application/json' };
  await until('it says why it gives no value', async () => {
    const answer = await fetch(`${at}/v1/value?topic=${topic}`, { headers });
    equal(answer.status, 503);
    return (await answer.text()).includes('residency list');
  });
  await until('its publish is refused', async () => {
    const body = JSON.stringify({ topic, data: 'from Sydney' });
    return (await fetch(`${at}/v1/publish`, { method: 'POST', headers, body })).status === 503;
  });
  await store('lisbon', 'next', { topic, seq: 2 });
});

test('it deletes its copy once it hears the others, with no second order', async () => {
  await cluster.control('heal');
  await until('it refuses the home', async () => (await readInSydney()).error === 'wrong_region');
  await until('its disk is clean', async () => !(await filesWith(ACCOUNT, 'sydney-1'))[0]);
});

test('the home and an unlisted region leak nothing when both start on an old file', async () => {
  const secret = randomBytes(6).toString('hex');
  for (const region of ['sydney', 'eu']) {
    await cluster.control('kill', `${region}-1`);
    list('lisbon, sydney', [region]);
    await cluster.restart(`${region}-1`);
  }
  await store('eu', secret);
  await until("it is on Lisbon's disk", async () => (await filesWith(secret, 'lisbon-1'))[0]);
  await until('status says what waits', async () =>
    /residency of eu widens: its events go to sydney/.test(await lantern('status')),
  );
  equal((await readInSydney()).error, 'wrong_region');
  deepEqual(await filesWith(secret, 'sydney-1'), []);
});
