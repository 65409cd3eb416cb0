import { request } from '../clients/http.ts';
import { dataOf, Widget } from '../clients/widget.ts';
import { note } from '../record.ts';
import { FAILOVER_MS, type Stage } from '../stage.ts';
import { each, eventually, sleep } from '../wait.ts';

const BUSY = 'lisbon/values/busy';
const KEPT = 'lisbon/values/kept';
const PLAIN = 'lisbon/values/plain';
const PACES_MS = [0, 250, 1000];
const SETTLES_MS = 10_000;
const STORES_MS = 120_000;

/** Widgets on every node watch a busy topic through faults, and quiet ones past `retention`. */
export async function playValues(stage: Stage): Promise<void> {
  const { all, faults, nodes, random, run } = stage;
  const store = async (topic: string, seq: number, keep?: string) => {
    const body = JSON.stringify({ topic, data: JSON.parse(dataOf(seq)), seq, keep });
    // A publish that names its number is stored once, however often it is sent.
    const isStored = await eventually(STORES_MS, async () => {
      const { status } = await request(random.pick(nodes).clientPort, '/v1/publish', { body });
      return status === 200 || status === 409;
    });
    note(run, 'staging', `event ${seq} of ${topic} is stored`, true, isStored);
  };
  const watch = (topic: string) =>
    nodes.flatMap((node) => PACES_MS.map((ms) => new Widget(topic, ms, node)));
  const mustShow = async (widgets: Widget[], value: unknown, when: string) => {
    await eventually(SETTLES_MS, () => widgets.every(({ shown }) => shown === value));
    for (const { topic, node, shown, wrongFrames } of widgets) {
      note(run, 'values', `${topic} on ${node.id} ${when}`, value, shown);
      note(run, 'values', `wrong frames of ${topic} on ${node.id} ${when}`, '', `${wrongFrames}`);
    }
  };
  const mustOpenWith = async (topic: string, value: unknown, when: string) => {
    const widgets = watch(topic);
    await mustShow(widgets, value, when);
    for (const widget of widgets) widget.close();
  };

  const busy = watch(BUSY);
  let head = 0;
  const through = async (name: string, play: () => Promise<unknown>) => {
    let isOver = false;
    const publishing = (async () => {
      while (!isOver) await store(BUSY, ++head, '1h').then(() => sleep(50));
    })();
    await stage.scene(name, play);
    isOver = true;
    await publishing;
    await mustShow(busy, head, `after ${name}`);
    await mustOpenWith(KEPT, 1, `after ${name}`);
  };

  await mustShow(busy, 'unused', 'at first');
  await store(KEPT, 1, '1h');
  await store(PLAIN, 1);
  await through('calm', () => sleep(2 * run.settings.retentionMs));
  await through('minorities are killed', () => stage.loseMinorities((lost) => faults.kill(lost)));
  await through('a region is cut off', () => stage.isolate(7000));
  await through('every widget reconnects elsewhere', async () => {
    for (const widget of busy) widget.moveTo(random.pick(nodes));
    await sleep(FAILOVER_MS);
  });
  await mustOpenWith(PLAIN, 'expired', 'past retention');
  await through('every process restarts', async () => {
    await faults.kill(nodes);
    await faults.reboot(all);
  });
  await through('disks are replaced', () =>
    each(faults.frail, (replica) => faults.damage(replica, ['empty disk'])),
  );
  note(
    run,
    'staging',
    'widgets were sent deltas',
    true,
    busy.some(({ deltas }) => deltas > 0),
  );
  for (const widget of busy) widget.close();
}
