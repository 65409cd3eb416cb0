// Revoking, on two regions of real replicas and gateways.

import { deepEqual, equal, match, notEqual, ok, rejects } from 'node:assert/strict';
import { join } from 'node:path';
import { after, before, test } from 'node:test';
import { setTimeout as sleep } from 'node:timers/promises';
import { Publisher } from 'lantern-client';
import { answers, Cluster, LAUNCHER, ROOT, until } from './cluster.ts';
import { RawSocket, runExample, tokenOf } from './people.ts';
import { output } from './programs.ts';
import { render } from './react.ts';

const TOPIC = 'lisbon/acme/plan';
const ALL = { subscribe: ['*'], publish: ['*'] };
const REVOKED = '4401 the token has been revoked; get another';
let cluster: Cluster;

const post = async (url: string, token: string, body: unknown) => {
  const response = await fetch(url, {
    method: 'POST',
    headers: { authorization: `Bearer ${token}` },
    body: typeof body === 'string' ? body : JSON.stringify(body),
  });
  return { status: response.status, ...(await response.json()) };
};

const revoke = (body: unknown, token = tokenOf(cluster, { revoke: true })) =>
  post(`${cluster.addresses('lisbon')[0]}/v1/revoke`, token, body);

const mint = (...flags: string[]) =>
  output(ROOT, LAUNCHER, [
    'token',
    '--config',
    join(cluster.folder, 'dev', 'lisbon.yaml'),
    ...flags,
  ]);

async function readAndWrite(address: string, token: string): Promise<number[]> {
  const headers = { authorization: `Bearer ${token}` };
  const read = await fetch(`${address}/v1/history?topic=${TOPIC}`, { headers });
  const written = await post(`${address}/v1/publish`, token, { topic: 'lisbon/acme/x', data: 1 });
  const value = await fetch(`${address}/v1/value?topic=${TOPIC}`, { headers });
  return [read.status, written.status, value.status];
}

before(async () => {
  const flags = ['--regions', 'lisbon,sydney', '--replicas', '1', '--gateways', '1', '--auth'];
  cluster = await Cluster.start(...flags);
  await until(
    'revoking works',
    async () => (await revoke({ sub: 'nobody', before: 1 })).status === 200,
  );
});
after(() => cluster.stop());

test('one call ends a user or a token on every process, and no restart or rebuilt home undoes it', async (t) => {
  const ana = tokenOf(cluster, ALL, { sub: 'Ana "ñ"' });
  const stolen = tokenOf(cluster, ALL, { sub: 7, jti: '9f' });
  const other = tokenOf(cluster, ALL, { sub: 7, jti: 'a0' });
  const addresses = cluster.replicas.map(({ client }) => client);
  equal(addresses.length, 4);
  const open = (token: string) =>
    addresses.map((at) => new RawSocket(t, at, token, { type: 'subscribe', topic: TOPIC }));
  const [revoked, others] = [[...open(ana), ...open(stolen)], open(other)];
  const stream = await fetch(`${addresses[3]}/v1/events?topic=${TOPIC}&access_token=${ana}`);
  await until('all are subscribed', () =>
    [...revoked, ...others].every((it) => it.all('subscribed')[0]),
  );

  const stored = { status: 200, homes: { lisbon: 'stored', sydney: 'stored' } };
  for (const body of [{ sub: 'Ana "ñ"' }, { jti: '9f' }, { jti: '9f' }]) {
    deepEqual(await revoke(body), stored);
  }
  await until('their sockets close', () => revoked.every((it) => it.closedWith === REVOKED));
  match(await stream.text(), /"error":"unauthorized","message":"the token has been revoked/);
  await post(`${addresses[0]}/v1/publish`, other, { topic: TOPIC, data: 'Plan B' });
  await until('the others go on', () => others.every((it) => it.all('event')[0] && !it.closedWith));

  for (const { id } of cluster.replicas) await cluster.control('kill', id);
  await cluster.control('wipe', 'lisbon-1');
  for (const { id } of cluster.replicas) await cluster.control('start', id);
  for (const { client, admin } of cluster.replicas) {
    await until('it is ready', () => answers(`${admin}/readyz`));
    for (const token of [ana, stolen]) {
      await until('the token is known to be revoked', async () => {
        const statuses = await readAndWrite(client, token);
        match(statuses.join(), /^(401|503),(401|503),(401|503)$/);
        return !statuses.includes(503);
      });
    }
    await until(
      'others are served',
      async () => `${await readAndWrite(client, other)}` === '200,200,200',
    );
  }
  const again = [...open(ana), ...open(stolen)];
  await until('they stay out', () => again.every((it) => it.closedWith === REVOKED));
  deepEqual(
    again.flatMap((it) => it.frames),
    [],
  );
});

test('a call that is wrong says why, and revokes nothing', async () => {
  for (const [body, advice] of [
    [{}, /send \{"sub"/],
    [{ sub: 'bo', jti: 'x' }, /send \{"sub"/],
    [{ jti: 'x', before: 5 }, /send \{"sub"/],
    [{ user: 'bo' }, /user is not a field/],
    [{ sub: 4.5 }, /whole number/],
    [{ sub: '' }, /sub is empty/],
    [{ sub: 'bo', before: Date.now() }, /seconds since 1970, not milliseconds/],
    ['{"sub":"bo","sub":"cy"}', /given twice/],
    ['sub=bo', /one JSON object/],
  ] as const) {
    const { status, message } = await revoke(body);
    equal(status, 400);
    match(message, advice);
  }
  const bo = tokenOf(cluster, { ...ALL, reset: ['*'], admin: true }, { sub: 'bo' });
  const address = cluster.addresses('lisbon')[0] as string;
  equal((await revoke({ sub: 'bo' }, bo)).status, 403);
  const hidden = { topic: 'lisbon/_lantern/revoked', data: 1 };
  equal((await post(`${address}/v1/publish`, bo, hidden)).error, 'bad_topic');
  deepEqual(await readAndWrite(address, bo), [200, 200, 200]);

  const dismissed = tokenOf(cluster, { revoke: true }, { sub: 'admin' });
  equal((await revoke({ sub: 'admin' })).status, 200);
  await until(
    'a revoker can be revoked',
    async () => (await revoke({ sub: 'x' }, dismissed)).status === 401,
  );
});

test('a user who is named by any whole number can be revoked, but not by a rounded one', async () => {
  const address = cluster.addresses('lisbon')[0] as string;
  for (const sub of [0, -7, 2 ** 64]) {
    const token = tokenOf(cluster, ALL, { sub });
    deepEqual(await readAndWrite(address, token), [200, 200, 200]);
    equal((await revoke({ sub })).status, 200);
    await until('it is out', async () => `${await readAndWrite(address, token)}` === '401,401,401');
  }
  const token = tokenOf(cluster, { revoke: true });
  await rejects(new Publisher({ addresses: [address], token }).revoke({ sub: 2 ** 64 }), {
    code: 'bad_request',
    message: /give a string/,
  });
});

test('a revocation holds that names a large number as 0.6.0 did', async () => {
  const address = cluster.addresses('lisbon')[0] as string;
  const token = tokenOf(cluster, ALL, { sub: 2 ** 65 });
  equal((await revoke({ sub: '3.6893488147419103E19' })).status, 200);
  await until('it is out', async () => `${await readAndWrite(address, token)}` === '401,401,401');
});

test('the commands date a token that has only a jti, and round `before` up', async () => {
  const payload = (await mint('--jti', 'c3', '--subscribe', '*')).split('.')[1] as string;
  equal(typeof JSON.parse(`${Buffer.from(payload, 'base64url')}`).iat, 'number');

  const address = cluster.addresses('lisbon')[0] as string;
  const token = tokenOf(cluster, ALL, { sub: 'eve', iat: 1_700_000_000 });
  const command = ['revoke', '--url', address, '--sub', 'eve', '--before', '1700000000.25'];
  await output(ROOT, 'env', [`LANTERN_TOKEN=${await mint('--revoke')}`, LAUNCHER, ...command]);
  await until('it is out', async () => `${await readAndWrite(address, token)}` === '401,401,401');
});

test('every port refuses a token that has a name and no date, and names the cure', async (t) => {
  const cure = /a token with a sub or jti needs an iat/;
  const now = Date.now();
  for (const claims of [
    { sub: 'undated', iat: undefined },
    { jti: 'undated', iat: undefined },
    { sub: 'undated', iat: now },
    { jti: 'undated', iat: now / 1000 + 3600 },
  ]) {
    const token = tokenOf(cluster, { ...ALL, admin: true }, claims);
    const headers = { authorization: `Bearer ${token}` };
    for (const { client, admin } of cluster.replicas) {
      equal(`${await readAndWrite(client, token)}`, '401,401,401');
      for (const url of [`${client}/v1/history?topic=${TOPIC}`, `${admin}/v1/state`]) {
        const answer = await fetch(url, { headers });
        equal(answer.status, 401);
        match(await answer.text(), cure);
      }
      const socket = new RawSocket(t, client, token, { type: 'subscribe', topic: TOPIC });
      await until('its socket is closed', () => socket.closedWith);
      match(socket.closedWith ?? '', new RegExp(`^4401 ${cure.source}`));
    }
  }
  const nameless = tokenOf(cluster, ALL, { iat: undefined });
  equal(`${await readAndWrite(cluster.addresses('lisbon')[0] as string, nameless)}`, '200,200,200');
});

test('the admin ports refuse a revoked token', async () => {
  const headers = { authorization: `Bearer ${tokenOf(cluster, { admin: true }, { sub: 'op' })}` };
  const allAnswer = (status: number) => async () => {
    const asked = cluster.replicas.map(({ admin }) => fetch(`${admin}/v1/state`, { headers }));
    return (await Promise.all(asked)).every((it) => it.status === status);
  };
  await until('it is let in', allAnswer(200));
  await until('it is revoked', async () => (await revoke({ sub: 'op' })).status === 200);
  await until('it is refused', allAnswer(401));
  for (const { client } of cluster.replicas) {
    const listHomes = () => fetch(`${client}/v1/homes`, { headers });
    await until('the homes are not listed for it', async () => (await listHomes()).status === 401);
  }
});

test('an admin port that cannot learn of revocations shows its state, and nothing else', async () => {
  const token = tokenOf(cluster, { ...ALL, admin: true }, { sub: 'mallory' });
  const gateway = cluster.replicas.find(({ id }) => id.startsWith('sydney') && id !== 'sydney-1');
  const ask = (path: string, body?: object) =>
    fetch(`${gateway?.admin}/v1/${path}`, {
      headers: { authorization: `Bearer ${token}` },
      ...(body && { method: 'POST', body: JSON.stringify(body) }),
    }).then(
      (reply) => reply.status,
      () => 0,
    );
  for (const id of ['sydney-1', `${gateway?.id}`]) await cluster.control('kill', id);
  await cluster.control('start', `${gateway?.id}`);
  await until('it shows its state', async () => (await ask('state')) === 200);
  const statuses = await Promise.all([
    ask(`topic?topic=${TOPIC}`),
    ask('connections'),
    ask('config', { apply: 'x' }),
    ask('members', { gone: ['sydney-1'] }),
  ]);
  await cluster.control('start', 'sydney-1');
  await until('it shows all', async () => (await ask('connections')) === 200);
  deepEqual(statuses, [503, 503, 409, 409]);
});

test('a gateway lets no token write that was revoked while its replica was down', async () => {
  const dee = tokenOf(cluster, ALL, { sub: 'dee' });
  const gateway = cluster.replicas.find(({ id }) => id.startsWith('sydney') && id !== 'sydney-1');
  const write = async () =>
    (await post(`${gateway?.client}/v1/publish`, dee, { topic: TOPIC, data: 1 })).status;
  await until('it writes', async () => (await write()) === 200);
  await cluster.control('kill', 'sydney-1');
  await until(
    'Lisbon has it',
    async () => (await revoke({ sub: 'dee' })).homes?.lisbon === 'stored',
  );
  // The gateway's last proof that it lacked no revocation lasts for 3 s.
  await sleep(3000);
  await cluster.control('start', 'sydney-1');
  await until('it is refused', async () => {
    const status = await write();
    notEqual(status, 200);
    return status === 401;
  });
  await until('both homes answer', async () => (await revoke({ sub: 'dee' })).status === 200);
});

test('a home that is cut off is named, and the client repeats the call until it has it', async () => {
  const options = {
    addresses: cluster.addresses('lisbon'),
    token: tokenOf(cluster, { revoke: true }),
  };
  await cluster.control('cut', 'sydney');
  await until(
    'Sydney is given up',
    async () => (await revoke({ sub: 'cy' })).homes.sydney === 'home_unreachable',
  );
  const asked = Date.now() / 1000;
  const { before: used, ...answer } = await revoke({ sub: 'cy' });
  ok(used > asked && used <= Date.now() / 1000 + 1);
  deepEqual(answer, {
    status: 424,
    homes: { lisbon: 'stored', sydney: 'home_unreachable' },
  });
  await rejects(new Publisher({ ...options, timeoutMs: 1 }).revoke({ sub: 'cy' }), {
    code: 'home_unreachable',
    message: /not stored in sydney/,
  });
  const patient = new Publisher(options).revoke({ sub: 'cy' });
  await cluster.control('heal');
  await patient;
});

test("the guide's examples sign a user out, and the page clears and says why", async (t) => {
  const [revoker, jwt] = await Promise.all([
    mint('--revoke'),
    mint('--sub', 'u42', '--subscribe', '*'),
  ]);
  const run = (name: string) => runExample(cluster, 'guides/offboard-a-user.md', name, revoker);
  let session: object | null = { user: 'u42', jwt };
  const plan = await post(`${cluster.addresses('lisbon')[0]}/v1/publish`, tokenOf(cluster, ALL), {
    topic: TOPIC,
    data: 'Plan A',
  });
  const { shows, sockets } = await render(
    t,
    cluster,
    `${cluster.example('guides/offboard-a-user.md', 'signed-out.jsx')}
    const App = () => <Plan addresses={addresses} user="u42" />;`,
    { '/token': () => session, '/plan': () => ({ board: 'Plan A', seq: plan.seq }) },
  );
  await shows('Plan A live');
  const opened = sockets.length;
  session = null;
  equal(await run('offboard.mjs'), 'every home has stored it');
  await shows('You are signed out.');
  equal(await run('offboard.sh'), 'lisbon: stored\nsydney: stored');
  equal(sockets.length, opened);
});
