import assert from 'node:assert/strict';
import { execFileSync, spawn } from 'node:child_process';
import { mkdtempSync, rmSync, writeFileSync } from 'node:fs';
import { tmpdir } from 'node:os';
import { join } from 'node:path';
import { test } from 'node:test';
import { setTimeout as sleep } from 'node:timers/promises';
import { answers, end, freePort, LAUNCHER, ROOT, until } from './cluster.ts';

test('a home with slow disks stores its usual load again after a spike', async (t) => {
  const folder = mkdtempSync(join(tmpdir(), 'lantern-slow-disks-'));
  const shim = join(folder, 'slow-fsync.so');
  const gate = join(folder, 'gate');
  const config = join(folder, 'lantern.yaml');
  execFileSync('gcc', ['-shared', '-fPIC', '-o', shim, `${ROOT}clients/test/slow-fsync.c`]);
  const address = async () => `127.0.0.1:${await freePort()}`;
  const lisbon = [];
  for (const id of ['lisbon-1', 'lisbon-2', 'lisbon-3']) {
    lisbon.push({ id, client: await address(), peer: await address(), admin: await address() });
  }
  const settings = { cluster: 'test', auth: 'none', client_tls: 'none', peer_tls: 'none' };
  writeFileSync(config, JSON.stringify({ ...settings, regions: { lisbon } }));
  const env = { JAVA_OPTS: '-Xmx1g', LANTERN_FORM: '1', LD_PRELOAD: shim, SLOW_FSYNC: gate };
  const replicas = lisbon.map(({ id }) =>
    spawn(LAUNCHER, ['serve', '--config', config, '--replica', id, '--data', join(folder, id)], {
      env: { ...process.env, ...env },
      stdio: 'ignore',
    }),
  );
  t.after(async () => {
    await Promise.all(replicas.map((replica) => end(replica, 'SIGKILL')));
    rmSync(folder, { recursive: true });
  });
  for (const { admin } of lisbon)
    await until('it is ready', () => answers(`http://${admin}/readyz`));
  writeFileSync(gate, '');

  const url = `http://${lisbon[0]?.client}/v1/publish`;
  const data = 'x'.repeat(50_000);
  const replies: Promise<number>[] = [];
  let storedInARow = 0;
  let refusals = 0;
  async function publish(events: number) {
    const topic = `lisbon/acme/${replies.length % 200}`;
    const body = JSON.stringify(Array.from({ length: events }, () => ({ topic, data })));
    const reply = await fetch(url, { method: 'POST', body });
    await reply.arrayBuffer();
    storedInARow = reply.ok ? storedInARow + 1 : 0;
    if (reply.status === 429) refusals++;
    return reply.status;
  }
  /** Sends at most `count` requests, without waiting for their replies. */
  async function offer(count: number, gapMs: number, events = 1, isDone = () => false) {
    for (let i = 0; i < count && !isDone(); i++) {
      replies.push(publish(events));
      await sleep(gapMs);
    }
  }
  const isWell = () => storedInARow >= 300;

  for (const gapMs of [80, 40, 20]) await offer(2000 / gapMs, gapMs);
  await offer(3000, 10, 1, isWell);
  assert.ok(isWell(), 'the home stores the usual load');

  // The home may store all that a busy machine can offer at this pace. So the spike grows until
  // some of it is refused, and then goes on for a second.
  refusals = 0;
  await offer(200, 10, 16);
  for (let atOnce = 32; refusals === 0 && atOnce <= 512; atOnce *= 2) {
    for (let i = 0; i < atOnce; i++) replies.push(publish(16));
    await offer(100, 10, 16, () => refusals > 0);
  }
  assert.ok(refusals > 0, 'the spike is more than the home takes');
  await offer(100, 10, 16);
  storedInARow = 0;

  await offer(2000, 10, 1, isWell);
  const wasWell = isWell();
  await Promise.all(replies);
  assert.ok(wasWell, 'the home stores the usual load again');
});
