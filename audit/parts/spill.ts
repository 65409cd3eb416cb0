import { note } from '../record.ts';
import type { Stage } from '../stage.ts';
import { eventually, sleep } from '../wait.ts';

const TOPICS = 50;
const EVENTS_EACH = 30;
/** Their half-sent events come to twice what a heap of 128 MiB keeps of those. */
const READERS = 900;
const READING_MS = 20_000;

/** Slow readers replay large events, and so many are half sent that they go through the disk. */
export async function playSpill(stage: Stage): Promise<void> {
  const { all, crowd, load, random, run } = stage;
  const victim = random.pick(all);
  const topics = Array.from({ length: TOPICS }, (_, n) => `lisbon/sipped/${n}`);
  stage.shrinkReadBuffers();
  load.adopt(topics);
  await crowd.press.publishAssorted(topics, EVENTS_EACH);
  await stage.scene('slow readers of large events', async () => {
    await crowd.admit({
      name: 'sippers',
      habit: 'sipping',
      count: READERS,
      topics: [topics],
      first: [victim],
    });
    const [hasSpilled] = await Promise.all([
      eventually(READING_MS, () => victim.hasOpen('spill')),
      sleep(READING_MS),
    ]);
    note(run, 'staging', `${victim.id} keeps half-sent events on disk`, true, hasSpilled);
  });
}
