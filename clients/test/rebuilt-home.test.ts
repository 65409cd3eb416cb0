import { equal, match } from 'node:assert/strict';
import { randomBytes } from 'node:crypto';
import { readFileSync, writeFileSync } from 'node:fs';
import { join } from 'node:path';
import { type TestContext, test } from 'node:test';
import { signToken, until } from './cluster.ts';
import { Machines } from './machines.ts';

async function oneMachineWithAuth(t: TestContext) {
  const machines = await Machines.create(t, 'lisbon-1');
  const secret = randomBytes(32).toString('hex');
  const file = join(machines.folder, 'lantern.yaml');
  const config = JSON.parse(readFileSync(file, 'utf8'));
  writeFileSync(join(machines.folder, 'jwt.key'), secret, { mode: 0o600 });
  writeFileSync(file, JSON.stringify({ ...config, auth: { hmac_secret_file: 'jwt.key' } }));
  return { machines, secret, config };
}

test('forming succeeds, though it voids the token of the command', async (t) => {
  const { machines, secret } = await oneMachineWithAuth(t);
  const claims = { sub: 'op', iat: Math.floor(Date.now() / 1000) - 60, lantern: { admin: true } };
  const token = signToken(secret, 3600, claims);
  const form = async () => (await machines.run('form', { LANTERN_TOKEN: token })).code;
  await machines.start('lisbon-1');
  equal(await form(), 0);
  const headers = { authorization: `Bearer ${token}` };
  const listHomes = () => fetch(`${machines.client('lisbon-1')}/v1/homes`, { headers });
  await until('the token is void', async () => (await listHomes()).status === 401);
  equal(await form(), 0);
});

test('only a token with no name can apply a config to a home that is down', async (t) => {
  const { machines, secret, config } = await oneMachineWithAuth(t);
  const ask = (sub: string | undefined, path: string, body?: object) => {
    const claims = { sub, lantern: { admin: true } };
    const authorization = `Bearer ${signToken(secret, 3600, claims)}`;
    return fetch(`http://${config.regions.lisbon[0].admin}/v1/${path}`, {
      headers: { authorization, 'content-type': 'application/json' },
      ...(body && { method: 'POST', body: JSON.stringify(body) }),
    });
  };
  await machines.start('lisbon-1');
  await until('a named token sees the state', async () => (await ask('op', 'state')).ok);
  const order = { apply: (await (await ask('op', 'state')).json()).config_id };
  const refused = await ask('op', 'config', order);
  equal(refused.status, 409);
  match(await refused.text(), /give a token with no sub and no jti/);
  equal((await ask(undefined, 'config', order)).status, 202);
});

test('the only home revives no revoked token when it is rebuilt', async (t) => {
  const { machines, secret, config } = await oneMachineWithAuth(t);
  const issued = (secondsAgo: number) =>
    signToken(secret, 3600, {
      sub: 'eve',
      iat: Math.floor(Date.now() / 1000) - secondsAgo,
      lantern: { publish: ['*'] },
    });
  async function post(path: string, token: string, body: object) {
    let answer = { status: 503, text: '' };
    await until(`${path} is answered`, async () => {
      const response = await fetch(`http://${config.regions.lisbon[0].client}/v1/${path}`, {
        method: 'POST',
        headers: { authorization: `Bearer ${token}` },
        body: JSON.stringify(body),
      });
      answer = { status: response.status, text: await response.text() };
      return answer.status < 424;
    });
    return answer;
  }
  const old = issued(60);
  await machines.start('lisbon-1', { flags: ['--form'] });
  equal((await post('publish', old, { topic: 'lisbon/a/b', data: 1 })).status, 200);
  const revoker = signToken(secret, 3600, { lantern: { revoke: true } });
  equal((await post('revoke', revoker, { sub: 'eve' })).status, 200);

  await machines.wipe('lisbon-1');
  await machines.start('lisbon-1');
  match((await machines.run('form')).text, /an earlier `iat` are void/);

  const refused = await post('publish', old, { topic: 'lisbon/a/b', data: 2 });
  equal(refused.status, 401);
  match(refused.text, /before this cluster was formed/);
  equal((await post('publish', issued(0), { topic: 'lisbon/a/b', data: 3 })).status, 200);
});
