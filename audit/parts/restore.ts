import { now } from '../record.ts';
import type { Stage } from '../stage.ts';
import { each, sleep } from '../wait.ts';
import { type Damage, ids } from '../world/faults.ts';
import type { Replica } from '../world/replica.ts';

export const RESTORED_HOME = 'mumbai';

/** A home goes back to copies of its disks, while clients everywhere hold its later cursors. */
export async function playRestore(stage: Stage): Promise<void> {
  const { cluster, faults } = stage;
  const home = cluster.inside(RESTORED_HOME);
  const round = async (name: string, play: (copiedAt: number) => Promise<unknown>) => {
    await stage.scene('calm', () => sleep(4000));
    const copiedAt = now();
    await faults.keepCopies(home);
    await sleep(4000);
    await stage.shaken(name, () => play(copiedAt));
  };
  const restore = async (replicas: Replica[], copiedAt: number, damages: Damage[]) => {
    await faults.kill(home);
    const at = now();
    await each(replicas, (replica) => faults.damage(replica, damages));
    stage.run.spans.push({ what: 'restored', replicas: ids(replicas), copiedAt, at, until: now() });
  };
  /** No other region can then show the home that it has gone back. */
  const unheard = (play: () => Promise<unknown>) =>
    faults.isolate(RESTORED_HOME, async () => {
      await play();
      await each(home, (replica) => replica.rejoin());
      await sleep(5000);
    });

  await round('a home restored', (at) => restore(home, at, ['old disk']));
  await round('a home restored with its markers, while cut off', (at) =>
    unheard(() => restore(home, at, ['old disk', 'old marker'])),
  );
  await round('most of a home restored, while cut off', (at) =>
    unheard(() => restore(stage.sides(RESTORED_HOME)[1], at, ['old disk'])),
  );
  await stage.scene('calm', () => sleep(4000));
  await stage.shaken('a loss of power, which changes no epoch', () => faults.reboot(home));
}
