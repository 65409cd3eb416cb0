// Tokens of every kind are sent in every way, and none may show in any process's log.

import { doesNotMatch, equal, ok } from 'node:assert/strict';
import { readdirSync, readFileSync } from 'node:fs';
import { join } from 'node:path';
import { test } from 'node:test';
import { Cluster, until } from './cluster.ts';
import { RawSocket, tokenOf } from './people.ts';

const ALL = { subscribe: ['*'], publish: ['*'], admin: true, revoke: true };
const TOPIC = 'lisbon/acme/plan';

async function ask(url: string, authorization?: string, body?: object): Promise<number> {
  const reply = await fetch(url, {
    // A stream's connection closes as it ends, just when the next request would be reusing it.
    headers: { connection: 'close', ...(authorization && { authorization }) },
    ...(body && { method: 'POST', body: JSON.stringify(body) }),
  });
  await reply.body?.cancel();
  return reply.status;
}

test('no replica or gateway logs a token, whether it takes it or not', async (t) => {
  const flags = ['--regions', 'lisbon', '--replicas', '1', '--gateways', '1', '--auth'];
  const cluster = await Cluster.start(...flags);
  t.after(() => cluster.stop());
  const good = tokenOf(cluster, ALL, { sub: 'ana' });
  const tokens = [
    good,
    tokenOf(cluster, ALL, { sub: 'revoked' }),
    tokenOf(cluster, ALL, { exp: 1 }),
    tokenOf(cluster, {}),
    tokenOf(cluster, { subscribe: 'not a list' }),
    `${good}forged`,
    `${good}.malformed`,
  ];
  const revoke = () =>
    ask(`${cluster.addresses('lisbon')[0]}/v1/revoke`, `Bearer ${good}`, { sub: 'revoked' });
  await until('one is revoked', async () => (await revoke()) === 200);

  for (const { client, admin } of cluster.replicas) {
    for (const token of tokens) {
      for (const header of [`Bearer ${token}`, token]) {
        await ask(`${client}/v1/publish`, header, { topic: TOPIC, data: 1 });
        await ask(`${client}/v1/history?topic=${TOPIC}`, header);
        await ask(`${admin}/v1/cluster`, header);
        await ask(`${admin}/v1/topic?topic=${TOPIC}`, header);
      }
      for (const url of [`${client}/v1/events`, `${client}/nowhere`, `${admin}/v1/topic`]) {
        await ask(`${url}?topic=${TOPIC}&access_token=${token}`);
        await ask(`${url}?topic=%zz&access_token=${token}`);
      }
      const socket = new RawSocket(t, client, token, { type: 'subscribe', topic: TOPIC });
      await until('the socket is answered', () => socket.frames[0] || socket.closedWith);
    }
  }

  const folder = join(cluster.folder, 'dev', 'logs');
  const logs = readdirSync(folder).filter((name) => name.endsWith('.log'));
  equal(logs.length, 2);
  for (const name of logs) {
    const log = readFileSync(join(folder, name), 'utf8');
    ok(log, `${name} is empty`);
    for (const token of tokens) doesNotMatch(log, new RegExp(token.split('.', 3).join('|')));
  }
});
