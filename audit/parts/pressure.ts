import { request } from '../clients/http.ts';
import { HALVES, TLS_HALVES, UNREAD } from '../crowd/halves.ts';
import { note, now } from '../record.ts';
import type { Stage } from '../stage.ts';
import { sleep } from '../wait.ts';
import type { Replica } from '../world/replica.ts';

/** Each holds another event, so together they hold more than the replica's whole heap. */
const LARGE_TOPICS = 350;
const STALLED_READERS = 1000;
const LOITERERS = 4000;

/** Some clients weigh on a replica with a small heap, and the usual ones must not notice. */
export async function playPressure(stage: Stage): Promise<void> {
  stage.shrinkReadBuffers();
  const victim = stage.random.pick(stage.all);
  await stage.scene('calm', () => stage.served(stage.all, () => sleep(5000)));
  await press(stage, 'a flood of one topic', () => flood(stage));
  await press(stage, 'readers stalled in large events', () => stallReaders(stage, victim));
  await stage.scene('the stalled readers wake', async () => {
    await stage.crowd.wake('live');
    await stage.crowd.wake('replaying');
    await stage.served(stage.all, () => sleep(5000));
  });
  const halves = { ...HALVES, ...(stage.cluster.blueprint.hasTls && TLS_HALVES) };
  for (const half of Object.keys(halves)) {
    await press(stage, `sockets holding half of ${half}`, () => loiter(stage, victim, half));
  }
  for (const asked of Object.keys(UNREAD)) {
    await press(stage, `sockets that never read ${asked}`, async () => {
      const newcomers: Promise<void>[] = [];
      const timer = setInterval(() => newcomers.push(newcomerPublishes(stage, victim)), 250);
      await loiter(stage, victim, asked);
      await sleep(1000);
      clearInterval(timer);
      await Promise.all(newcomers);
    });
  }
}

function press(stage: Stage, by: string, play: () => Promise<void>): Promise<void> {
  return stage.scene(by, async () => {
    const at = now();
    stage.run.faults.push({ at, kind: by, target: '' });
    await play();
    const bystanders = stage.load.ownTopics;
    stage.run.spans.push({ what: 'pressed', by, bystanders, at, until: now() });
  });
}

async function flood({ run, crowd, load }: Stage): Promise<void> {
  const topic = 'lisbon/flood';
  const at = now();
  await crowd.press.flood(topic, 120, 6000);
  run.spans.push({ what: 'flood', topic, at, until: now() });
  load.adopt([topic]);
}

/** Half of the readers are there before the events, and half come to replay them. */
async function stallReaders({ run, crowd, load }: Stage, victim: Replica): Promise<void> {
  const topics = Array.from({ length: LARGE_TOPICS }, (_, n) => `lisbon/large/${n}`);
  const cohort = {
    habit: 'stalled' as const,
    count: STALLED_READERS / 2,
    topics: [topics],
    first: [victim],
  };
  load.adopt(topics);
  await crowd.admit({ ...cohort, name: 'live' });
  await crowd.press.publishLargest([...topics, ...topics, ...topics]);
  await crowd.admit({ ...cohort, name: 'replaying' });
  await sleep(12_000);
  const stalled = (await victim.metrics())('lantern_slow_connections');
  note(
    run,
    'staging',
    `most readers' sockets are full: ${stalled}`,
    true,
    stalled > STALLED_READERS / 2,
  );
}

/** The usual publishers keep their connections, and might never need a new one. */
async function newcomerPublishes({ run }: Stage, victim: Replica): Promise<void> {
  const at = now();
  const body = JSON.stringify({ topic: 'lisbon/newcomer', data: 1 });
  const { status } = await request(victim.clientPort, '/v1/publish', {
    body,
    isNewConnection: true,
  });
  note(run, 'operation', 'a publish on a new connection is answered', true, status !== 0);
  const task = 'a publish on a new connection';
  run.spans.push({ what: 'deadline', task, at, until: now(), limitMs: 5000 });
}

async function loiter({ run, crowd }: Stage, victim: Replica, half: string): Promise<void> {
  const sent = await crowd.loiterers.gather(victim.clientPort, half, LOITERERS);
  note(run, 'staging', `most sockets got as far as ${half}: ${sent}`, true, sent > LOITERERS / 2);
  await sleep(4000);
  await crowd.loiterers.disperse();
}
