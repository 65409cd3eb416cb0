import { readHistory } from '../clients/history.ts';
import type { Random } from '../random.ts';
import { answerTo, note, now, type Run, seqOf } from '../record.ts';
import type { Stage } from '../stage.ts';
import { each, eventually, sleep } from '../wait.ts';
import { ANY_FILE } from '../world/disk.ts';
import type { Damage } from '../world/faults.ts';
import { PATIENCE_MS } from '../world/node.ts';
import type { Replica } from '../world/replica.ts';

/** By then a restart skips the first minute: its index is in a file, and its keys have expired. */
const AGEING_MS = 115_000;
const ROUNDS = 7;
const HOLES: Damage[][] = [['old disk', 'truncated files']];
const MIXTURES: Damage[][] = [
  ['truncated files'],
  ['flipped bits'],
  ['deleted files'],
  ['truncated files', 'flipped bits'],
  ['deleted files', 'truncated files'],
  ['deleted files', 'flipped bits'],
  ['old disk', 'deleted files'],
  ['empty disk'],
];
const SEGMENTS = /\.(log|map)$/;
/** Well under retention, or events that cannot be read would expire and be excused. */
const READABLE_MS = 10_000;
const PAGE_EVENTS = 25;

/**
 * Disks are damaged again and again while logs are trimmed. A replica that restarts this often trims
 * nothing, so the first victim is alone: nobody else keeps the expired entries that it asks for. It
 * goes back to one copy each time, since a lane that was fetched whole has no old segment left.
 */
export async function playRepair(stage: Stage): Promise<void> {
  const { faults, random } = stage;
  await stage.shaken('calm', () => stage.healthy(AGEING_MS));
  await faults.keepCopies();
  await damageInRounds(stage, 'holes in one log', [random.pick(faults.frail)], HOLES, [SEGMENTS]);
  await damageInRounds(stage, 'damaged disks', faults.frail, MIXTURES, [SEGMENTS, ANY_FILE]);
}

async function damageInRounds(
  stage: Stage,
  name: string,
  victims: Replica[],
  mixtures: Damage[][],
  targets: RegExp[],
): Promise<void> {
  let wasUnready = false;
  for (let round = 1; round <= ROUNDS; round++) {
    await stage.shaken(`${name}, round ${round}`, () =>
      each(victims, async (replica, n) => {
        const random = stage.random.fork(`${name} ${round} ${replica.id}`);
        await stage.faults.damage(replica, random.pick(mixtures), random.pick(targets));
        if ((round + n) % 3 === 1 && (await interrupt(stage, replica, random))) wasUnready = true;
        replica.start();
      }),
    );
    await each(victims, (replica) => readUnexpired(stage, replica));
  }
  note(stage.run, 'staging', `a second kill came before readiness, in ${name}`, true, wasUnready);
}

/** Starts it, and kills it just after it first answers. Returns whether it was still not ready. */
async function interrupt({ faults }: Stage, replica: Replica, random: Random): Promise<boolean> {
  replica.start();
  await eventually(PATIENCE_MS, async () => (await replica.readiness()) !== 0);
  await sleep(random.between(0, 300));
  const readiness = await replica.readiness();
  await (random.percent(50) ? faults.kill([replica]) : faults.reboot([replica]));
  return readiness === 503;
}

/** Reads each topic from its oldest unexpired cursor in short pages, and so from one of every age. */
async function readUnexpired({ run, load }: Stage, replica: Replica): Promise<void> {
  await each(load.ownTopics, async (topic) => {
    const at = now();
    const isRead = await eventually(PATIENCE_MS, async () => {
      const query = { topic, limit: PAGE_EVENTS, final: false };
      for (let cursor = oldestUnexpired(run, topic); ; ) {
        const { page } = await readHistory(run, replica, { ...query, cursor });
        if (!page) return false;
        if (seqOf(page.cursor) >= page.head) return true;
        cursor = page.cursor;
      }
    });
    const task = `reading ${topic} from the repaired ${replica.id}`;
    note(run, 'recovery', task, true, isRead);
    run.spans.push({ what: 'deadline', task, at, until: now(), limitMs: READABLE_MS });
  });
}

/** The cursor of the first event that was sent within retention, if there is one. */
function oldestUnexpired({ publishes, settings }: Run, topic: string): string | undefined {
  const since = now() - settings.retentionMs;
  for (const publish of publishes.filter(({ at }) => at > since)) {
    const index = publish.attempts.findIndex((attempt) => attempt.topic === topic);
    const answer = index < 0 ? undefined : answerTo(publish, index);
    if (answer?.cursor && !answer.duplicate) return answer.cursor;
  }
  return undefined;
}
