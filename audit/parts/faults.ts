import { Probes } from '../clients/probes.ts';
import type { Stage } from '../stage.ts';
import { sleep } from '../wait.ts';

/** Nothing expires in this part, so every event must be on every replica at its end. */
export async function playFaults(stage: Stage): Promise<void> {
  const { all, faults } = stage;
  stage.load.letResetsLeap();
  const probed = new Probes(stage.run, stage.random.pick(all)).askAll();
  await stage.scene('calm', () => stage.served(all, () => sleep(6000)));
  await probed;
  await faults.proveClocksJump(stage.random.pick(all));

  await faults.keepCopies();

  await stage.shaken('a split region', () => stage.split());
  await stage.shaken('killed minorities', () => stage.loseMinorities((r) => faults.kill(r)));
  await stage.shaken('paused minorities', () => stage.loseMinorities((r) => faults.pause(r)));
  await stage.shaken('starved minorities', () => stage.starveMinorities());
  await stage.shaken('hung disks', () => stage.hangMinorities());
  await stage.shaken('a rolling restart', () => stage.restartInTurn());
  await stage.shaken('a lost majority', () => stage.loseMajority());
  await stage.shaken('an old disk beside a lagging replica', () =>
    stage.temptOldDisk(['old disk']),
  );
  await stage.shaken('the same with its marker', () =>
    stage.temptOldDisk(['old disk', 'old marker']),
  );
  await stage.shaken('damaged disks', () => stage.damageFrailDisks());
  await stage.shaken('full disks', () => stage.fillDisks());
  await stage.shaken('a region without power', () =>
    faults.reboot(stage.cluster.inside(stage.region())),
  );
  await stage.shaken('everything at once', () => stage.mayhem(60_000));
  await stage.shaken('the death of every replica', () => faults.kill(all));
  await stage.shaken('a loss of power everywhere', () => faults.reboot(all));
}
