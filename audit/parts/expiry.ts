import { now } from '../record.ts';
import type { Stage } from '../stage.ts';
import { each, sleep } from '../wait.ts';

const REPLAYERS = 200;
const TOPICS_EACH = 30;

/** Retention is a few seconds in this part, and most faults outlast it. */
export async function playExpiry(stage: Stage): Promise<void> {
  const { all, faults } = stage;
  stage.load.letResetsLeap();
  stage.shrinkReadBuffers();
  const { retentionMs } = stage.run.settings;
  await stage.shaken('calm', () => stage.healthy(retentionMs + 12_000));
  await stage.scene('a gateway kept busy', () => busyGateway(stage));
  await stage.shaken('a region cut off past retention', () => stage.isolate(retentionMs * 2));
  await stage.shaken('the same, while a minority of disks is full', () =>
    faults.fullDisks(faults.frail, () =>
      faults.isolate(stage.region(), () => sleep(retentionMs * 2)),
    ),
  );
  await faults.keepCopies();
  await stage.shaken('a region cut off past max_hold, and damaged disks', async () => {
    await outlastHold(stage);
    await stage.damageFrailDisks();
  });
  await stage.shaken('a loss of power everywhere', () => faults.reboot(all));
  await stage.shaken('calm again', () => stage.healthy(retentionMs + 8000));
}

/** Readers replay many topics at a trickle, while others bring cursors at the last moment. */
async function busyGateway(stage: Stage): Promise<void> {
  const { cluster, crowd, load } = stage;
  const topics = Array.from({ length: TOPICS_EACH }, (_, n) =>
    Array.from({ length: 4 }, (_, k) => `sydney/long/${n}.${k}`),
  );
  load.adopt(topics.flat());
  await stage.served(stage.nodes, async () => {
    await crowd.press.publishPages(topics.flat(), 'sydney');
    const cohort = { name: 'replaying', habit: 'trickling' as const, count: REPLAYERS };
    await crowd.admit({ ...cohort, topics, first: cluster.gateways });
    await sleep(10_000);
  });
  await crowd.wake('replaying');
  await sleep(8000);
}

/** Another home restarts late in the hold. If that renewed it, old cursors would still be taken. */
function outlastHold(stage: Stage): Promise<void> {
  const { cluster, faults, run } = stage;
  const { retentionMs, maxHoldMs } = run.settings;
  const [region, home] = stage.link();
  return faults.isolate(region, async () => {
    const at = now() + maxHoldMs;
    await sleep(maxHoldMs * 0.7);
    await faults.kill(cluster.inside(home));
    await each(cluster.inside(home), (replica) => replica.rejoin());
    await sleep(at + retentionMs + 9000 - now());
    run.spans.push({ what: 'released', region, at, until: now() });
  });
}
