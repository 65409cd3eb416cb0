// The guide for a lost home, on real processes, with old machines that come back.

import { deepEqual, equal, match, notEqual } from 'node:assert/strict';
import { once } from 'node:events';
import { existsSync, readFileSync } from 'node:fs';
import { join } from 'node:path';
import { test } from 'node:test';
import WebSocket from 'ws';
import { docsExample, until } from './cluster.ts';
import { Machines } from './machines.ts';

const [OLD, NEW, GATEWAY, FAR] = ['lisbon-1', 'lisbon-1.new', 'lisbon-gateway', 'sydney-1'];

test('the old machines of a replaced home are fenced when they return', async (t) => {
  const machines = await Machines.create(t, OLD, NEW, GATEWAY, FAR);
  const store = async (id: string) => {
    let cursor = '';
    await until(`${id} stores`, async () => (cursor = (await machines.publish(id)).cursor ?? ''));
    return cursor;
  };
  const view = async (id: string) => {
    const socket = new WebSocket(`${machines.client(id).replace('http', 'ws')}/v1/ws`);
    t.after(() => socket.terminate());
    await once(socket, 'open');
    socket.send(JSON.stringify({ type: 'subscribe', topic: 'lisbon/board' }));
    await once(socket, 'message');
    return { closed: once(socket, 'close').then(([code]) => code) };
  };
  const statusShows = (row: RegExp) =>
    until(`status shows ${row}`, async () => {
      const { code, text } = await machines.run('status');
      return code === 0 && row.test(text);
    });
  const assertServesNobody = async (id: string) => {
    equal((await machines.publish(id)).status, 503);
    equal((await fetch(`${machines.client(id)}/v1/history?topic=sydney/board`)).status, 503);
    match(await machines.admin(id, '/readyz'), /fenced/);
  };

  machines.configure('old.yaml', [OLD, FAR]);
  machines.configure('lantern.yaml', [OLD, FAR]);
  await Promise.all([machines.start(OLD, { config: 'old.yaml' }), machines.start(FAR)]);
  equal((await machines.run('form')).code, 0);
  await machines.startGateway(GATEWAY, 'old.yaml');
  const before = await store(GATEWAY);
  const viewers = [await view(OLD), await view(GATEWAY)];
  await statusShows(/No problems/);
  machines.signal(OLD, 'SIGSTOP');

  machines.configure('lantern.yaml', [NEW, FAR]);
  await machines.start(NEW);
  const order = docsExample('guides/lost-home.md', 'replace.sh')
    .trim()
    .replace(/^lantern /, '');
  equal((await machines.run(order)).code, 0);
  const [epoch] = (await store(NEW)).split('-');
  notEqual(epoch, before.split('-')[0]);
  await statusShows(/of lisbon +- +lisbon-1 +-/);

  await t.test('one that wakes sends its viewers away, and so does its gateway', async () => {
    machines.signal(OLD, 'SIGCONT');
    deepEqual(await Promise.all(viewers.map(({ closed }) => closed)), [1013, 1013]);
    await assertServesNobody(OLD);
    await assertServesNobody(GATEWAY);
    await statusShows(/of lisbon +lisbon-1 +- +-/);
    equal(await store(NEW), `${epoch}-2`);
  });

  await t.test('it stays fenced through a restart with no region in reach', async () => {
    await Promise.all([OLD, NEW, FAR].map((id) => machines.kill(id)));
    await machines.start(OLD, { config: 'old.yaml' });
    await assertServesNobody(OLD);
  });
});

// It reaches only a region that was away, and has merely been told of the right one.
test('a replacement that was given up is passed no publish, while the right one is down', async (t) => {
  const [GIVEN_UP, AWAY] = ['lisbon-1.given-up', 'oregon-1'];
  const [NOT_FAR, NOT_AWAY] = ['sydney-1.nowhere', 'oregon-1.nowhere'];
  const machines = await Machines.create(t, GIVEN_UP, NEW, FAR, AWAY, NOT_FAR, NOT_AWAY);
  const form = async (config: string) =>
    equal((await machines.run(`form --region lisbon --accept-loss --config ${config}`)).code, 0);
  const knowsTheRightOne = (id: string) =>
    until(`${id} knows the right one`, () => {
      const file = join(machines.folder, id, 'fence');
      return existsSync(file) && JSON.parse(readFileSync(file, 'utf8')).heirs.length > 0;
    });
  machines.configure('given-up.yaml', [GIVEN_UP, NOT_FAR, NOT_AWAY]);
  machines.configure('lantern.yaml', [NEW, FAR, AWAY]);
  await Promise.all([
    machines.start(GIVEN_UP, { config: 'given-up.yaml' }),
    machines.start(NEW),
    machines.start(FAR, { flags: ['--form'] }),
  ]);
  await form('given-up.yaml');
  await form('lantern.yaml');
  await knowsTheRightOne(FAR);
  await machines.kill(NEW);
  await machines.start(AWAY, { flags: ['--form'] });
  await knowsTheRightOne(AWAY);
  await until('it takes publishes', async () => (await machines.publish(AWAY)).status === 200);

  machines.configure('given-up.yaml', [GIVEN_UP, NOT_FAR, AWAY]);

  await until('it stands aside', async () => {
    notEqual((await machines.publish(AWAY, 'lisbon')).status, 200);
    return /fenced/.test(await machines.admin(GIVEN_UP, '/readyz'));
  });
  equal((await machines.publish(GIVEN_UP)).status, 503);
});
