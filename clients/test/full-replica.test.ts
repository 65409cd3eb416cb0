// A replica that has room for about 1,000 sockets.

import { equal, ok } from 'node:assert/strict';
import { spawn } from 'node:child_process';
import { once } from 'node:events';
import { request } from 'node:http';
import { connect, type Socket } from 'node:net';
import { join } from 'node:path';
import { type TestContext, test } from 'node:test';
import { setTimeout as sleep } from 'node:timers/promises';
import { end, LAUNCHER, ROOT, until } from './cluster.ts';
import { Machines } from './machines.ts';
import { knownBug } from './marks.ts';
import { RawSocket } from './people.ts';

const ID = 'lisbon-1';
const TOPIC = 'lisbon/board';
const ROUND_TRIP_MS = 280;

async function start(t: TestContext) {
  const machines = await Machines.create(t, ID);
  const serve = `serve --config lantern.yaml --replica ${ID} --data ${ID} --form`.split(' ');
  const replica = spawn('prlimit', ['--nofile=2000', LAUNCHER, ...serve], {
    cwd: machines.folder,
    env: { ...process.env, CACHE_DIRECTORY: join(machines.folder, 'cache') },
    stdio: 'ignore',
  });
  const stop = () => end(replica, 'SIGKILL');
  t.signal.addEventListener('abort', stop);
  const store = async () => (await machines.publish(ID).catch(() => undefined))?.status === 200;
  await until('it stores', store);
  return { address: new URL(machines.client(ID)), store, stop };
}

test(
  'viewers whose sockets fell silent get in again',
  knownBug('dead-sockets-keep-a-replica-full'),
  async (t) => {
    const { address, store, stop } = await start(t);
    const count = 800;
    const script = join(ROOT, 'clients/test/vanish.py');
    const silent = spawn(join(ROOT, 'scripts/python'), [script, address.port, `${count}`, TOPIC], {
      stdio: ['pipe', 'pipe', 'inherit'],
    });
    try {
      await once(silent.stdout, 'data', { signal: AbortSignal.timeout(60_000) });

      let back = 0;
      for (let round = 0; round < 12 && back < count; round++) {
        await store();
        const subscribe = { type: 'subscribe', topic: TOPIC };
        const dial = () => new RawSocket(t, address.origin, '', subscribe);
        const viewers = Array.from({ length: count - back }, dial);
        await until('each is answered', () =>
          viewers.every((it) => it.closedWith || it.all('subscribed').length),
        );
        back += viewers.filter((it) => !it.closedWith).length;
        await sleep(5000);
      }

      equal(back, count, 'viewers who are back after a minute');
    } finally {
      await Promise.all([end(silent), stop()]);
    }
  },
);

test(
  'distant viewers whom it turns away keep no new publisher waiting',
  knownBug('full-replica-delays-publishers'),
  async (t) => {
    const { address, stop } = await start(t);
    const leave = crowd(address, 7000);
    try {
      await sleep(20_000);

      const waits = await Promise.all(
        Array.from({ length: 21 }, (_, i) => sleep(500 * i).then(() => timePublish(address))),
      );

      const median = waits.sort((a, b) => a - b)[10] as number;
      ok(median < 1000, `the median publish took ${median} ms`);
    } finally {
      leave();
      await stop();
    }
  },
);

/** Each closes a round trip after the replica has, and dials again in 0.5 to 5 s, as it is told. */
function crowd({ hostname, port }: URL, count: number): () => void {
  const sockets = new Set<Socket>();
  let hasLeft = false;
  const dial = () => {
    if (hasLeft) return;
    const socket = connect({ host: hostname, port: Number(port), allowHalfOpen: true });
    sockets.add(socket);
    socket.write(`GET /v1/events?topic=lisbon/crowd/board HTTP/1.1\r\nhost: ${hostname}\r\n\r\n`);
    socket.resume().on('error', () => {});
    socket.on('end', () => setTimeout(() => socket.destroy(), ROUND_TRIP_MS));
    socket.on('close', () => {
      sockets.delete(socket);
      setTimeout(dial, 500 + Math.random() * 4500);
    });
  };
  for (let i = 0; i < count; i++) setTimeout(dial, (10_000 * i) / count);
  return () => {
    hasLeft = true;
    for (const socket of sockets) socket.destroy();
  };
}

/** On a connection of its own. */
async function timePublish(address: URL): Promise<number> {
  const beganMs = Date.now();
  const sent = request(new URL('/v1/publish', address), { method: 'POST', agent: false });
  const [response] = await once(sent.end(JSON.stringify({ topic: TOPIC, data: 1 })), 'response');
  equal(response.resume().statusCode, 200);
  return Date.now() - beganMs;
}
