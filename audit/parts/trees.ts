import { note, now } from '../record.ts';
import type { Stage } from '../stage.ts';
import { sleep } from '../wait.ts';
import type { Link } from '../world/faults.ts';
import { FAR } from '../world/network.ts';

const HOME = 'lisbon';
/** The heavy home's data is random, and comes to 6 Mbit/s as sent. The usual clients add under 3 in all. */
const FLOW = { requestsPerSecond: 47, eventsPerRequest: 4, mostBytes: 6000 };
const FEEDS_KBIT = 9000;
/** For what is no feed: publishes, reports and headers. */
const OTHER_KBIT = 2500;
const ROOMY_KBIT = 1.5 * FEEDS_KBIT + OTHER_KBIT;
/** No promise names a time. The backlogs here need a third of this, at the rate that is to spare. */
const SETTLE_MS = 30_000;

/** Links that can carry the feeds only by the right trees, and a backlog to start with. */
export async function playTrees(stage: Stage): Promise<void> {
  const { cluster, crowd, faults, load } = stage;
  const scene = async (name: string, hasFallenSilent: boolean, play: () => Promise<unknown>) => {
    await stage.scene(name, play);
    await crowd.press.hold();
    await load.census(name, hasFallenSilent);
    await crowd.press.release();
  };
  const fullEgress = (meanwhile: () => Promise<unknown>) =>
    faults.capEach([[HOME, FAR, ROOMY_KBIT]], meanwhile);

  await scene('a heavy home', false, () => gather(stage));
  await scene('a full egress', false, () => fullEgress(() => settle(stage, 'a full egress')));
  await scene('the same, and the home cut off', true, () =>
    fullEgress(async () => {
      await sleep(10_000);
      await faults.isolate(HOME, () => sleep(3000));
      await settle(stage, 'a home with a full egress was cut off');
    }),
  );
  await scene('the same, and another region cut off', true, () =>
    fullEgress(async () => {
      const region = stage.random.pick(stage.others(HOME));
      await sleep(10_000);
      await faults.isolate(region, () => sleep(8000));
      const settling = () => settle(stage, `${region} was cut off`);
      await stage.catchingUp(region, cluster.nodesOf(region), settling, stage.others(region));
    }),
  );
  for (const name of ['one roomy tree', 'another roomy tree'])
    await scene(name, false, () => faults.capEach(plantTree(stage), () => settle(stage, name)));
  await scene('policed UDP', false, () =>
    faults.policeUdp(FEEDS_KBIT / 6, () => settle(stage, 'UDP was policed')),
  );
}

async function gather(stage: Stage): Promise<void> {
  const { crowd, load, nodes } = stage;
  const topics = Array.from({ length: 48 }, (_, n) => `${HOME}/heavy-${n}/board`);
  load.adopt(topics);
  await crowd.press.start({ ...FLOW, name: 'heavy', topics, through: HOME });
  await crowd.admit({
    name: 'staying',
    habit: 'viewer',
    count: 150,
    topics: [topics],
    first: nodes,
  });
  await stage.served(nodes, () => sleep(8000));
}

/** Caps every link. Those of one random tree have room for all feeds, and the rest for no heavy one. */
function plantTree({ cluster, random }: Stage): [...Link, number][] {
  const order = random.shuffle(cluster.regions);
  const tree = order.slice(1).map((child, n) => [child, random.pick(order.slice(0, n + 1))]);
  const isPlanted = (a: string, b: string) => tree.some((e) => e.includes(a) && e.includes(b));
  return order.flatMap((from) =>
    order
      .filter((to) => to !== from)
      .map((to): [...Link, number] => [from, to, isPlanted(from, to) ? ROOMY_KBIT : OTHER_KBIT]),
  );
}

async function settle(stage: Stage, after: string): Promise<void> {
  const { cluster, nodes, run } = stage;
  const before = await cluster.network.traffic();
  await sleep(SETTLE_MS);
  const at = now();
  await stage.served(nodes, () => sleep(8000));
  run.spans.push({ what: 'settled', after, at, until: now() });
  const { udpBytes, tcpBytes } = await cluster.network.traffic();
  const kbit = (8 * (udpBytes + tcpBytes - before.udpBytes - before.tcpBytes)) / (SETTLE_MS + 8000);
  note(run, 'staging', `the links carried ${Math.round(kbit)} kbit/s`, true, kbit > ROOMY_KBIT);
}
