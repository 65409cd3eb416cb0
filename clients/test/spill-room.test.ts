// Stalled readers on a small disk.

import { equal } from 'node:assert/strict';
import { execFileSync } from 'node:child_process';
import { randomBytes } from 'node:crypto';
import { once } from 'node:events';
import { join } from 'node:path';
import { test } from 'node:test';
import { setTimeout as sleep } from 'node:timers/promises';
import WebSocket from 'ws';
import { ROOT, until } from './cluster.ts';
import { jsonCall } from './json-call.ts';
import { Machines } from './machines.ts';

const READERS_PER_TOPIC = 28;

test("one project's stalled readers do not stop another's publishes", async (t) => {
  const readers: WebSocket[] = [];
  t.after(() => {
    for (const reader of readers) reader.terminate();
  });
  const machines = await Machines.create(t, 'lisbon-1');
  const shim = join(machines.folder, 'small-disk.so');
  execFileSync('gcc', ['-shared', '-fPIC', '-o', shim, `${ROOT}clients/test/small-disk.c`]);
  const env = { LANTERN_FORM: '1', JAVA_OPTS: '-Xmx512m', LD_PRELOAD: shim };
  await machines.start('lisbon-1', { env });
  const address = machines.client('lisbon-1');
  const topics = Array.from({ length: 25 }, (_, number) => `lisbon/acme/doc${number}`);
  for (const topic of topics) {
    for (const key of ['a', 'b', 'c']) {
      const event = { topic, key, data: randomBytes(125_000).toString('hex') };
      const publish = () => jsonCall(`${address}/v1/publish`, '', event);
      await until('it is stored', async () => (await publish()).status === 200);
    }
  }

  for (let round = 0; round < READERS_PER_TOPIC; round++) {
    for (const topic of topics) {
      const reader = new WebSocket(`${address}/v1/ws`, {
        handshakeTimeout: 10_000,
        perMessageDeflate: false,
      });
      readers.push(reader.on('error', () => {}));
      await once(reader, 'open');
      reader.pause();
      reader.send(JSON.stringify({ type: 'subscribe', topic, cursor: '0' }));
    }
    await sleep(150);
  }
  await sleep(2000);

  const answer = await machines.publish('lisbon-1');
  equal(answer.status, 200, JSON.stringify(answer));
});
