import { equal, match } from 'node:assert/strict';
import { spawnSync } from 'node:child_process';
import { readFileSync, writeFileSync } from 'node:fs';
import { join } from 'node:path';
import { test } from 'node:test';
import { Cluster, LAUNCHER } from './cluster.ts';

test('vouch names a voter that has left the config file, but no stranger', async (t) => {
  const cluster = await Cluster.start('--regions', 'lisbon', '--replicas', '3');
  t.after(() => cluster.stop());
  await cluster.control('kill', 'lisbon-3');
  const whole = readFileSync(join(cluster.folder, 'dev', 'lisbon.yaml'), 'utf8');
  const config = join(cluster.folder, 'dev', 'shrunk.yaml');
  writeFileSync(config, whole.replace(/.*\blisbon-3\b.*\n/, ''));
  const vouch = (id: string) =>
    spawnSync(LAUNCHER, ['vouch', '--gone', id, '--config', config], { encoding: 'utf8' });

  const { status, stderr } = vouch('lisbon-3');

  equal(status, 0, stderr);
  match(vouch('lisbon-9').stderr, /lisbon-9/);
});
