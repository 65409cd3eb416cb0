// The guide for a lost home, on real processes, with old machines that come back.

import { deepEqual, equal, match, notEqual } from 'node:assert/strict';
import { once } from 'node:events';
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
