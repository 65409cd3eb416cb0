import { equal, match } from 'node:assert/strict';
import { mkdtempSync, rmSync } from 'node:fs';
import { join } from 'node:path';
import { type TestContext, test } from 'node:test';
import { until } from './cluster.ts';
import { Machines } from './machines.ts';

/** Runs a replica whose guard is meant to be in that place, and gives what `status` says. */
async function assertSaysSo(t: TestContext, place: (machines: Machines) => string, state: string) {
  const machines = await Machines.create(t, 'lisbon-1');
  await machines.start('lisbon-1', {
    flags: ['--form'],
    env: { CACHE_DIRECTORY: place(machines) },
  });
  await until('it is ready', async () => (await machines.publish('lisbon-1')).status === 200);

  match(machines.log('lisbon-1'), /WARN.*rollback guard.*CACHE_DIRECTORY/);
  const metrics = await machines.admin('lisbon-1', '/metrics');
  match(metrics, new RegExp(`^lantern_rollback_guard\\{state="${state}"\\} 1`, 'm'));
  match(metrics, /^lantern_rollback_guard\{state="on"\} 0/m);
  const { code, text } = await machines.run('status');
  match(text, /lisbon-1: .*rollback guard.*CACHE_DIRECTORY/);
  return code;
}

test('a replica with no place for its rollback guard says so', async (t) => {
  equal(await assertSaysSo(t, ({ folder }) => join(folder, 'missing'), 'unwritable'), 1);
});

test('so does one whose guard would not outlive a reboot', async (t) => {
  const memory = mkdtempSync('/dev/shm/lantern-guard-');
  t.after(() => rmSync(memory, { recursive: true }));

  equal(await assertSaysSo(t, () => memory, 'in_memory'), 1);
});

test('a machine with one disk gets a note, which does not fail status', async (t) => {
  equal(await assertSaysSo(t, ({ folder }) => folder, 'on_data_volume'), 0);
});
