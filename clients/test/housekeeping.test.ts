import assert from 'node:assert/strict';
import { execFileSync, spawn } from 'node:child_process';
import { randomBytes } from 'node:crypto';
import { mkdtempSync, readdirSync, rmSync, statSync, writeFileSync } from 'node:fs';
import { tmpdir } from 'node:os';
import { join } from 'node:path';
import { type TestContext, test } from 'node:test';
import { answers, end, freePort, LAUNCHER, ROOT, until } from './cluster.ts';

const newFolder = () => mkdtempSync(join(tmpdir(), 'lantern-housekeeping-'));

async function homeOfOne(t: TestContext, folder: string, env: Record<string, string>) {
  const config = join(folder, 'lantern.yaml');
  const data = join(folder, 'data');
  const address = async () => `127.0.0.1:${await freePort()}`;
  const [client, peer, admin] = [await address(), await address(), await address()];
  const settings = { auth: 'none', client_tls: 'none', peer_tls: 'none' };
  const regions = { lisbon: [{ id: 'lisbon-1', client, peer, admin }] };
  writeFileSync(
    config,
    JSON.stringify({ cluster: 'test', retention: '1s', drain: '1s', ...settings, regions }),
  );
  const replica = spawn(
    LAUNCHER,
    ['serve', '--config', config, '--replica', 'lisbon-1', '--data', data],
    { env: { ...process.env, LANTERN_FORM: '1', ...env }, stdio: ['ignore', 'ignore', 'inherit'] },
  );
  t.after(async () => {
    await end(replica, 'SIGKILL');
    rmSync(folder, { recursive: true });
  });
  const isReady = () => answers(`http://${admin}/readyz`);
  const segments = () => readdirSync(join(data, 'lanes')).filter((name) => name.endsWith('.log'));
  async function publishMib(mib: number) {
    for (let i = 0; i < 8 * mib; i++) {
      const event = { topic: 'lisbon/acme/board', data: randomBytes(128 << 10).toString('base64') };
      const body = JSON.stringify(event);
      const reply = await fetch(`http://${client}/v1/publish`, { method: 'POST', body });
      assert.equal(reply.status, 200, await reply.text());
    }
  }
  await until('it is ready', isReady);
  return { isReady, segments, publishMib };
}

test('a home stores publishes and stays ready while deleting a segment hangs', async (t) => {
  const folder = newFolder();
  const shim = join(folder, 'held-deletions.so');
  const gate = join(folder, 'gate');
  execFileSync('gcc', ['-shared', '-fPIC', '-o', shim, `${ROOT}clients/test/held-deletions.c`]);
  // With this heap, far less may wait for the disk than is published below.
  const env = { JAVA_OPTS: '-Xmx256m', LD_PRELOAD: shim, HOLD_DELETIONS: gate };
  const { isReady, segments, publishMib } = await homeOfOne(t, folder, env);

  writeFileSync(gate, '');
  await publishMib(20);
  const old = segments();
  await until('a deletion hangs', () => statSync(gate).size > 0);

  await publishMib(40);
  assert.ok(await isReady());

  rmSync(gate);
  await until('the old segments are gone', () => !segments().some((name) => old.includes(name)));
});

test('a home with a small heap syncs its segments before its backlog is full', async (t) => {
  const { isReady, publishMib } = await homeOfOne(t, newFolder(), { JAVA_OPTS: '-Xmx96m' });

  await publishMib(20);

  assert.ok(await isReady());
});
