import type { Stage } from '../stage.ts';
import { sleep } from '../wait.ts';

/** Retention is a few seconds in this part, and most faults outlast it. */
export async function playExpiry(stage: Stage): Promise<void> {
  const { all, faults } = stage;
  const { retentionMs, maxHoldMs } = stage.run.settings;
  await stage.shaken('calm', () => stage.healthy(retentionMs + 12_000));
  await stage.shaken('a region cut off past retention', () => stage.isolate(retentionMs * 2));
  await faults.keepCopies();
  await stage.shaken('a region cut off past max_hold, and damaged disks', async () => {
    await faults.isolate(stage.region(), () => sleep(maxHoldMs + retentionMs));
    await stage.damageFrailDisks();
  });
  await stage.shaken('a loss of power everywhere', () => faults.reboot(all));
  await stage.shaken('calm again', () => stage.healthy(retentionMs + 8000));
}
