// Release 0.8.0 replaces a home twice, the cluster is upgraded, and the old machines then return.
// Run it with: OLD_LANTERN=/path/to/0.8.0/lantern npx tsx --test clients/test/upgraded-fence.ts

import { equal, ok } from 'node:assert/strict';
import { cpSync, existsSync, renameSync } from 'node:fs';
import { join } from 'node:path';
import { test } from 'node:test';
import { LAUNCHER, until } from './cluster.ts';
import { Machines } from './machines.ts';

const [FIRST, SECOND, THIRD] = ['lisbon-1', 'lisbon-1.second', 'lisbon-1.third'];
const [FOURTH, FAR] = ['lisbon-1.fourth', 'sydney-1'];

test('homes that 0.8.0 replaced stay replaced after the upgrade', async (t) => {
  const release = process.env.OLD_LANTERN;
  ok(release, 'OLD_LANTERN must name the launcher of 0.8.0');
  const machines = await Machines.create(t, FIRST, SECOND, THIRD, FOURTH, FAR);
  const restart = async (id: string, launcher: string) => {
    await machines.kill(id);
    machines.launcher = launcher;
    await machines.start(id, id === FAR ? {} : { config: `${id}.yaml` });
  };
  const formOn = async (id: string, launcher: string) => {
    for (const file of ['lantern.yaml', `${id}.yaml`]) machines.configure(file, [id, FAR]);
    await restart(id, launcher);
    if (id === FIRST) await restart(FAR, launcher);
    await until(`${id} forms`, async () => (await machines.run('form --accept-loss')).code === 0);
    return (await machines.store(FAR, 'lisbon')).split('-')[0];
  };
  const assertIsFenced = async (id: string) => {
    await until(`${id} is fenced`, async () => {
      equal((await machines.publish(FAR, 'lisbon')).status, 503);
      return /fenced/.test(await machines.admin(id, '/readyz'));
    });
    equal((await machines.publish(id)).status, 503);
  };

  for (const id of [FIRST, SECOND]) {
    await formOn(id, release);
    await machines.kill(id);
  }
  const epoch = await formOn(THIRD, release);
  await until('both are known to be replaced', async () => {
    return (await machines.run('status')).text.match(/^of lisbon/gm)?.length === 2;
  });
  await restart(FAR, LAUNCHER);
  equal(await machines.store(FAR, 'lisbon'), `${epoch}-2`);
  await restart(THIRD, LAUNCHER);
  equal(await machines.store(FAR, 'lisbon'), `${epoch}-3`);
  // The other region's folder moves to another disk, and must learn it all again.
  await machines.kill(FAR);
  const folder = join(machines.folder, FAR);
  renameSync(folder, `${folder}.before`);
  cpSync(`${folder}.before`, folder, { recursive: true });
  await restart(FAR, LAUNCHER);
  await machines.store(FAR);
  equal(await machines.store(FAR, 'lisbon'), `${epoch}-4`);
  await until('it has stored what it learnt', () => existsSync(join(folder, 'fence')));
  await machines.kill(THIRD);
  await restart(FAR, LAUNCHER);

  await t.test('one that still runs 0.8.0 is fenced, while the home is down', async () => {
    await restart(FIRST, release);
    await assertIsFenced(FIRST);
  });

  await t.test('so is one that was upgraded before it returned', async () => {
    await restart(SECOND, LAUNCHER);
    await assertIsFenced(SECOND);
  });

  await t.test('the home goes on beside them', async () => {
    await restart(THIRD, LAUNCHER);
    equal(await machines.store(FAR, 'lisbon'), `${epoch}-5`);
  });

  await t.test('a raised number fences a machine that still runs 0.8.0', async () => {
    await restart(THIRD, release);
    await machines.kill(THIRD);
    machines.lives = { lisbon: 2 };
    await formOn(FOURTH, LAUNCHER);
    await machines.kill(FOURTH);
    await restart(THIRD, release);
    await assertIsFenced(THIRD);
  });

  await t.test('each stays fenced on this release, with no region in reach', async () => {
    for (const id of [FAR, FIRST, SECOND, THIRD]) await machines.kill(id);
    for (const id of [FIRST, SECOND, THIRD]) {
      await restart(id, LAUNCHER);
      ok(/fenced/.test(await machines.admin(id, '/readyz')), id);
      equal((await machines.publish(id)).status, 503);
    }
  });
});
