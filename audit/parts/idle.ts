import { readdirSync } from 'node:fs';
import { request } from '../clients/http.ts';
import { note } from '../record.ts';
import type { Stage } from '../stage.ts';
import { each, eventually } from '../wait.ts';
import { PATIENCE_MS } from '../world/node.ts';

/** With the 1,000 topics of each, more than a heap of 128 MiB keeps numbers for in memory. */
const REQUESTS = 1000;
const CONNECTIONS = 4;
const SAMPLE_TOPICS = 100;

/** Topics are used once and crowded out of memory. After each fault, some are used again. */
export async function playIdle(stage: Stage): Promise<void> {
  const { all, faults, load, random } = stage;
  const scenes: [string, () => Promise<unknown>][] = [
    ['a million new topics', () => crowdOut(stage)],
    ['a loss of power everywhere', () => faults.reboot(all)],
    ['an empty disk', () => each(faults.frail, (one) => faults.damage(one, ['empty disk']))],
    ['flipped bits', () => each(faults.frail, (one) => faults.damage(one, ['flipped bits']))],
  ];
  const sample = (scene: number) =>
    Array.from({ length: SAMPLE_TOPICS }, (_, n) => `lisbon/sample/${scene}/${n}`);
  const use = (scene: number, key: string) => {
    const wishes = sample(scene).map((topic) => ({ topic, key, bytes: 9 }));
    return load.publish(wishes, random.fork(`${scene} ${key}`));
  };
  await each(scenes, (_, n) => use(n, 'first'));
  for (const [n, [name, play]] of scenes.entries()) {
    await stage.shaken(name, play);
    await use(n, 'again');
    load.adopt(sample(n)); // Only now, since a read could bring them back into memory.
  }
}

/** These publishes are too many to record. Their `seq` makes a retry safe. */
async function crowdOut({ all, random, run }: Stage): Promise<void> {
  let sent = 0;
  await each(Array.from({ length: CONNECTIONS }), async () => {
    while (sent < REQUESTS) {
      const path = `lisbon/once/${sent++}`;
      const events = Array.from({ length: 1000 }, (_, n) => ({
        topic: `${path}/${n}`,
        seq: 1,
        data: 0,
      }));
      const body = JSON.stringify(events);
      await eventually(PATIENCE_MS, async () => {
        const { status, text } = await request(random.pick(all).clientPort, '/v1/publish', {
          body,
        });
        return status === 200 || (status === 424 && !/"error":"(?!wrong_seq)/.test(text));
      });
    }
  });
  for (const { id, disk } of all) {
    const files = readdirSync(disk.data, { recursive: true, encoding: 'utf8' });
    note(
      run,
      'staging',
      `${id} has idle topics on disk`,
      true,
      files.some((name) => name.endsWith('.idle')),
    );
  }
}
