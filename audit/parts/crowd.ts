import { now } from '../record.ts';
import type { Stage } from '../stage.ts';
import { each, sleep } from '../wait.ts';
import type { Node } from '../world/node.ts';

const BOARDS_PER_HOME = 500;
const COHORTS = [
  { name: 'staying', habit: 'viewer', count: 1200 },
  { name: 'young', habit: 'viewer', count: 1500 },
  { name: 'old', habit: 'viewer', count: 600 },
  { name: 'expired', habit: 'viewer', count: 400 },
  { name: 'stalled', habit: 'stalled', count: 250 },
  { name: 'trickling', habit: 'trickling', count: 250 },
] as const;
/** Over a minute, so served from the disk, and yet younger than retention. */
const OLD_MS = 65_000;
const TAKEOVER = /lane (\S+)\/\d+ is taken over from \S+: it went silent/;

/** Thousands of events a second and of subscribers, who come back in storms while things fail. */
export async function playCrowd(stage: Stage): Promise<void> {
  await stage.scene('the crowd arrives', () => gather(stage));
  await stage.scene('storms in calm', () => stormInCalm(stage));
  await census(stage, 'storms in calm', false);
  await stage.scene('paused gateways', () => stage.pauseGateways(stage.cluster.gateways, 10_000));
  await stage.crowd.depart('expired');
  await Promise.all([breakThings(stage), storm(stage, 'old', OLD_MS)]);
}

async function gather({ cluster, crowd, load, nodes }: Stage): Promise<void> {
  const named = (path: string, count: number) =>
    cluster.regions.map((home) => Array.from({ length: count }, (_, n) => `${home}/${path}/${n}`));
  const boards = named('crowd', BOARDS_PER_HOME);
  const hot = named('hot', 1).flat();
  const heavy = named('heavy', 4).flat();
  load.adopt([...boards.flat(), ...hot, ...heavy]);
  await each(boards, (topics, n) =>
    crowd.press.start({
      name: `boards ${n}`,
      topics,
      requestsPerSecond: 60,
      eventsPerRequest: 15,
      mostBytes: 400,
    }),
  );
  await crowd.press.start({
    name: 'hot',
    topics: hot,
    requestsPerSecond: 3,
    eventsPerRequest: 1,
    mostBytes: 400,
  });
  await crowd.press.start({
    name: 'heavy',
    topics: heavy,
    requestsPerSecond: 18,
    eventsPerRequest: 1,
    mostBytes: 16_000,
  });
  await each(COHORTS, (cohort) => {
    const topics = [boards.flat(), cohort.habit === 'viewer' ? hot : heavy];
    return crowd.admit({ ...cohort, topics, first: nodes });
  });
  await sleep(3000);
}

async function storm(
  { crowd, nodes }: Stage,
  cohort: string,
  awayMs: number,
  to = nodes,
): Promise<void> {
  await crowd.depart(cohort);
  await sleep(awayMs);
  await crowd.storm(cohort, to);
}

async function stormInCalm(stage: Stage): Promise<void> {
  const expiredMs = stage.run.settings.retentionMs + 9000;
  const young = async () => {
    const one = stage.random.pick(stage.all);
    const storms: [number, Node[]][] = [
      [5000, [one]],
      [1000, stage.nodes],
      [20_000, stage.cluster.nodesOf(one.region)],
      [1000, stage.cluster.gateways],
    ];
    await sleep(8000);
    for (const [awayMs, to] of storms) {
      await storm(stage, 'young', awayMs, to);
      await stage.catchingUp('a storm', [], () => sleep(8000));
    }
  };
  await Promise.all([
    stage.healthy(expiredMs + 4000),
    young(),
    storm(stage, 'old', OLD_MS, stage.cluster.gateways),
    storm(stage, 'expired', expiredMs),
  ]);
}

async function census(
  { crowd, load }: Stage,
  after: string,
  hasFallenSilent: boolean,
): Promise<void> {
  await crowd.press.hold();
  await load.census(after, hasFallenSilent);
  await crowd.press.release();
}

/** A puller that its neighbours cannot hear has failed, so this census notes each takeover. */
async function censusAfterLoss(
  { all, crowd, load }: Stage,
  lose: () => Promise<void>,
): Promise<void> {
  const logs = all.map((replica) => ({ region: replica.region, read: replica.followLog() }));
  await lose();
  const lines = logs.flatMap(({ region, read }) => read().map((line) => ({ region, line })));
  await crowd.press.hold();
  await load.census('loss on every link', true, (region, home) => ({
    takeovers: lines
      .filter((logged) => logged.region === region && TAKEOVER.exec(logged.line)?.[1] === home)
      .map(({ line }) => line),
  }));
  await crowd.press.release();
}

async function breakThings(stage: Stage): Promise<void> {
  const { faults } = stage;
  const stormy = (name: string, play: () => Promise<unknown>) =>
    stage.shaken(`${name}, in a storm`, () => Promise.all([play(), storm(stage, 'young', 3000)]));
  const losePackets = (where: 'between regions' | 'on every link') =>
    stormy(`packets lost ${where}`, async () => {
      await faults.packetLoss(where, 2, () => sleep(5000));
      await faults.packetLoss(where, 15, () => sleep(4000));
    });
  await stormy('a cut link', () => stage.cutLink(() => stage.survive([])));
  await losePackets('between regions');
  await stormy('a region cut off', () => stage.isolate(7000));
  await census(stage, 'cuts and loss between regions', true);
  await censusAfterLoss(stage, () => losePackets('on every link'));
  await faults.keepCopies();
  await stormy('killed minorities', () => stage.loseMinorities((lost) => faults.kill(lost)));
  await stage.shaken('a rolling restart', () => stage.restartInTurn());
  await stormy('damaged disks', () => stage.damageFrailDisks());
  await stormy('a region without power', () => faults.reboot(stage.cluster.inside(stage.region())));
  await stage.shaken('everything at once, in storms', async () => {
    const end = now() + 25_000;
    const storms = async () => {
      for (; now() < end; await sleep(7000)) await storm(stage, 'young', 2000);
    };
    await Promise.all([stage.mayhem(end - now()), storms(), stage.crowd.storm('expired')]);
  });
}
