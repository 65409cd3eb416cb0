// `lantern status` on a region whose gateway has died.

import { match } from 'node:assert/strict';
import { spawnSync } from 'node:child_process';
import { existsSync } from 'node:fs';
import { join } from 'node:path';
import { test } from 'node:test';
import { Cluster, LAUNCHER, until } from './cluster.ts';

test('a lost gateway is still reported after its replica restarts', async (t) => {
  const cluster = await Cluster.start('--regions', 'lisbon', '--replicas', '1', '--gateways', '1');
  t.after(() => cluster.stop());
  const config = join(cluster.folder, 'dev', 'lisbon.yaml');
  const status = () => `${spawnSync(LAUNCHER, ['status', '--config', config]).stdout}`;
  await until('the gateway is counted', () => /^lisbon +1\/1 +8\/8 +1 /m.test(status()));
  await cluster.control('kill', 'lisbon-gateway-1');
  await until('the gateway is missed', () => status().includes('is a lost gateway'));

  await cluster.control('stop', 'lisbon-1');
  await cluster.control('start', 'lisbon-1');

  let screen = '';
  await until('the replica is back', () => {
    screen = status();
    return /^lisbon +1\/1 /m.test(screen);
  });
  match(screen, /is a lost gateway/);
});

test('so is one that died together with its replica, until it returns', async (t) => {
  const cluster = await Cluster.start('--regions', 'lisbon', '--replicas', '1', '--gateways', '1');
  t.after(() => cluster.stop());
  const config = join(cluster.folder, 'dev', 'lisbon.yaml');
  const status = () => `${spawnSync(LAUNCHER, ['status', '--config', config]).stdout}`;
  const book = join(cluster.folder, 'dev', 'data', 'lisbon-1', 'gateways');
  await until('the replica has noted its gateway', () => existsSync(book));
  for (const id of ['lisbon-1', 'lisbon-gateway-1']) await cluster.control('kill', id);

  await cluster.restart('lisbon-1');

  match(status(), /is a lost gateway, and lisbon has no other/);
  await cluster.control('start', 'lisbon-gateway-1');
  await until('all is well again', () => status().includes('No problems.'));
});
