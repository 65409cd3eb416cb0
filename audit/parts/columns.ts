import { request } from '../clients/http.ts';
import { note } from '../record.ts';
import type { Stage } from '../stage.ts';
import { each, sleep } from '../wait.ts';
import { ADMIN_TOKEN } from '../world/command.ts';
import type { Replica } from '../world/replica.ts';

export const LARGE_REGION = 'sydney';

/** Only some of a large region's replicas keep each foreign lane, and all its clients are served. */
export async function playColumns(stage: Stage): Promise<void> {
  const { all, faults, nodes } = stage;
  await stage.scene('calm', () => stage.served(nodes, () => sleep(6000)));

  const column = await smallestColumn(stage);
  const some = () => stage.random.shuffle(column).slice(0, 3);
  const keepers = (name: string, play: (victims: Replica[]) => Promise<unknown>) =>
    stage.scene(`keepers ${name}`, () => play(some()));
  await keepers('killed', (victims) => faults.kill(victims).then(() => stage.survive(victims)));
  await keepers('paused', (victims) => {
    faults.pause(victims);
    return stage.survive(victims);
  });
  await keepers('starved', (victims) => faults.starve(victims, () => stage.survive(victims)));
  await keepers('on hung disks', (victims) =>
    faults.hangDisks(victims, () => stage.survive(victims)),
  );
  await stage.scene('a whole column lost, and back on empty disks', async () => {
    await each(column, (replica) => faults.damage(replica, ['empty disk']));
    await stage.survive(column, [LARGE_REGION]);
  });

  await faults.keepCopies();
  await stage.shaken('a region cut off', () => stage.isolate(7000));
  await stage.shaken('everything at once', () => stage.mayhem(40_000));
  await stage.shaken('every replica without power', () => faults.reboot(all));
}

/** It is a minority of its region, so that its disks may all be lost. */
async function smallestColumn({ cluster, run }: Stage): Promise<Replica[]> {
  const replicas = cluster.inside(LARGE_REGION);
  const numbers = await each(replicas, async ({ adminPort }) => {
    const { text } = await request(adminPort, '/v1/state', { token: ADMIN_TOKEN });
    return JSON.parse(text).column.number;
  });
  const [column = []] = [0, 1]
    .map((number) => replicas.filter((_, n) => numbers[n] === number))
    .sort((a, b) => a.length - b.length);
  note(run, 'staging', 'the size of the smaller column', replicas.length >> 1, column.length);
  return column;
}
