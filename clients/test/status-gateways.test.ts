// What `lantern status` says of gateways that share a name, or that were retired.

import { doesNotMatch, match } from 'node:assert/strict';
import { spawn } from 'node:child_process';
import { existsSync, readFileSync, utimesSync, writeFileSync } from 'node:fs';
import { join } from 'node:path';
import { type TestContext, test } from 'node:test';
import { setTimeout as sleep } from 'node:timers/promises';
import { answers, end, freePort, LAUNCHER, until } from './cluster.ts';
import { Machines } from './machines.ts';

async function startReplica(t: TestContext) {
  const machines = await Machines.create(t, 'lisbon-1');
  await machines.start('lisbon-1', { env: { LANTERN_FORM: '1' } });
  return machines;
}

/** Its `--admin` is `localhost:PORT`, as on a machine of its own where that name means `host`. */
async function startGateway(t: TestContext, { folder }: Machines, host: string, port: number) {
  const hosts = join(folder, `hosts-of-${host}`);
  writeFileSync(hosts, `${host} localhost\n`);
  const words = `gateway --config lantern.yaml --region lisbon --client ${host}:${await freePort()}`;
  const gateway = spawn(LAUNCHER, [...words.split(' '), '--admin', `localhost:${port}`], {
    cwd: folder,
    env: { ...process.env, JAVA_OPTS: `-Xmx200m -Djdk.net.hosts.file=${hosts}` },
    stdio: 'ignore',
  });
  t.after(() => end(gateway, 'SIGKILL'));
  await until('the gateway is ready', () => answers(`http://${host}:${port}/readyz`));
  return gateway;
}

test('a killed gateway is lost, though another has the same --admin', async (t) => {
  const machines = await startReplica(t);
  const port = await freePort();
  const first = await startGateway(t, machines, '127.0.0.2', port);
  await startGateway(t, machines, '127.0.0.3', port);
  await sleep(1000);

  await end(first, 'SIGKILL');
  await sleep(2000);

  match((await machines.run('status')).text, /is a lost gateway/);
});

test('a replica that was away for days does not call a retired gateway lost', async (t) => {
  const machines = await startReplica(t);
  const gateway = await startGateway(t, machines, '127.0.0.1', await freePort());
  const book = join(machines.folder, 'lisbon-1', 'gateways');
  await until('it is noted', () => existsSync(book) && readFileSync(book).includes('localhost'));
  await machines.kill('lisbon-1');
  await end(gateway, 'SIGTERM');
  const twoDaysAgo = new Date(Date.now() - 48 * 3_600_000);
  utimesSync(book, twoDaysAgo, twoDaysAgo);

  await machines.start('lisbon-1');
  await startGateway(t, machines, '127.0.0.1', await freePort());

  doesNotMatch((await machines.run('status')).text, /is a lost gateway/);
});
