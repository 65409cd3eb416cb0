// The guide for a lost home, on real processes, with old machines that come back.

import { deepEqual, equal, match, notEqual, ok } from 'node:assert/strict';
import { once } from 'node:events';
import { writeFileSync } from 'node:fs';
import { join } from 'node:path';
import { test } from 'node:test';
import WebSocket from 'ws';
import { docsExample, until } from './cluster.ts';
import { Machines } from './machines.ts';

const [OLD, NEW, GATEWAY, FAR] = ['lisbon-1', 'lisbon-1.new', 'lisbon-gateway', 'sydney-1'];

test('the old machines of a replaced home are fenced when they return', async (t) => {
  const machines = await Machines.create(t, OLD, NEW, GATEWAY, FAR);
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
  const before = await machines.store(GATEWAY);
  const viewers = [await view(OLD), await view(GATEWAY)];
  await statusShows(/No problems/);
  machines.signal(OLD, 'SIGSTOP');

  machines.configure('lantern.yaml', [NEW, FAR]);
  await machines.start(NEW);
  const order = docsExample('guides/lost-home.md', 'replace.sh')
    .trim()
    .replace(/^lantern /, '');
  const refusal = await machines.run(order);
  equal(refusal.code, 1);
  ok(refusal.text.includes(docsExample('guides/lost-home.md', 'lives.yaml').trim()), refusal.text);
  machines.lives = { lisbon: 2 };
  machines.configure('lantern.yaml', [NEW, FAR]);
  await until('the order is carried out', async () => (await machines.run(order)).code === 0);
  const [epoch] = (await machines.store(NEW)).split('-');
  notEqual(epoch, before.split('-')[0]);
  await statusShows(/Lives: lisbon 2/);

  await t.test('one that wakes sends its viewers away, and so does its gateway', async () => {
    machines.signal(OLD, 'SIGCONT');
    deepEqual(await Promise.all(viewers.map(({ closed }) => closed)), [1013, 1013]);
    await assertServesNobody(OLD);
    await assertServesNobody(GATEWAY);
    await statusShows(/of lisbon +lisbon-1 +-/);
    equal(await machines.store(NEW), `${epoch}-2`);
  });

  await t.test('it stays fenced through a restart with no region in reach', async () => {
    await Promise.all([OLD, NEW, FAR].map((id) => machines.kill(id)));
    await machines.start(OLD, { config: 'old.yaml' });
    await assertServesNobody(OLD);
  });

  await t.test('its folder goes on under the next number, once it is marked', async () => {
    await machines.kill(OLD);
    machines.lives = { lisbon: 3 };
    machines.configure('lantern.yaml', [OLD, FAR]);
    writeFileSync(join(machines.folder, OLD, 'lanes/restored'), '');
    await Promise.all([machines.start(OLD), machines.start(FAR)]);
    match(await machines.store(FAR, 'lisbon'), /-2$/);
  });
});

test('a replacement that was given up never forms, though the real home is down', async (t) => {
  const machines = await Machines.create(t, OLD, NEW, FAR);
  machines.configure('lantern.yaml', [OLD, FAR]);
  machines.lives = { lisbon: 2 };
  machines.configure('given-up.yaml', [NEW, FAR]);
  await Promise.all([machines.start(OLD), machines.start(FAR)]);
  equal((await machines.run('form')).code, 0);
  const [epoch] = (await machines.store(OLD)).split('-');
  await machines.kill(OLD);

  await machines.start(NEW, { config: 'given-up.yaml' });
  const order = 'form --region lisbon --accept-loss --timeout 10s --config given-up.yaml';

  equal((await machines.run(order)).code, 1);
  match(await machines.admin(NEW, '/readyz'), /waits for another region to confirm/);
  equal((await machines.publish(NEW)).status, 503);
  equal((await machines.publish(FAR, 'lisbon')).status, 503);
  await machines.start(OLD);
  equal(await machines.store(FAR, 'lisbon'), `${epoch}-2`);
});

test('one machine on a wrongly raised file stops no home, and status names it', async (t) => {
  const WRONG = 'oregon-1';
  const machines = await Machines.create(t, OLD, FAR, WRONG);
  machines.lives = { lisbon: 2 };
  machines.configure('wrong.yaml', [OLD, FAR, WRONG]);
  await Promise.all([OLD, FAR, WRONG].map((id) => machines.start(id)));
  equal((await machines.run('form')).code, 0);
  const [epoch] = (await machines.store(OLD)).split('-');

  await machines.kill(WRONG);
  await machines.start(WRONG, { config: 'wrong.yaml' });

  await until('status names it and the cure', async () =>
    /oregon-1: .*raises lisbon to life 2.*put the number/.test((await machines.run('status')).text),
  );
  equal(await machines.store(FAR, 'lisbon'), `${epoch}-2`);
  await machines.kill(WRONG);
  await machines.start(WRONG);
  equal(await machines.store(WRONG, 'lisbon'), `${epoch}-3`);
});
