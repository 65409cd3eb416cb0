import type { Random } from '../random.ts';
import { note, now } from '../record.ts';
import { FAILOVER_MS, type Stage } from '../stage.ts';
import { each, eventually, sleep } from '../wait.ts';
import { command } from '../world/command.ts';
import { PATIENCE_MS } from '../world/node.ts';
import type { Replica } from '../world/replica.ts';

const HOME = 'lisbon';

type Five = [Replica, Replica, Replica, Replica, Replica];

function order({ run, cluster }: Stage, timeout: string, words: string[]) {
  run.faults.push({ at: now(), kind: words.slice(0, -1).join(' '), target: `${words.at(-1)}` });
  const config = cluster.replicas[0]?.file('yaml') ?? '';
  return command(...words, '--config', config, '--timeout', timeout);
}

async function operate(
  stage: Stage,
  expected: 'done' | 'refused',
  ...words: string[]
): Promise<void> {
  const { code, text } = await order(stage, expected === 'done' ? '40s' : '5s', words);
  const got = code === 0 ? 'done' : 'refused';
  note(stage.run, 'voters', `lantern ${words.join(' ')}: ${text}`, expected, got);
}

async function countVoters(stage: Stage, expected: number): Promise<void> {
  await each(stage.cluster.inside(HOME), async (replica) => {
    const count = async () => (await replica.metrics())('lantern_voters');
    await eventually(FAILOVER_MS, async () => (await count()) === expected);
    note(stage.run, 'voters', `the voters that ${replica.id} counts`, expected, await count());
  });
}

async function whileDead(
  stage: Stage,
  dead: Replica[],
  meanwhile: () => Promise<unknown>,
): Promise<void> {
  await stage.faults.kill(dead);
  await meanwhile();
  await each(dead, (replica) => replica.rejoin());
  await sleep(FAILOVER_MS);
}

/** Five voters become three and then five. Each time, the new majority is the one that counts. */
export async function changeVoters(stage: Stage): Promise<void> {
  const [a, b, c, d, e] = stage.random.shuffle(stage.cluster.inside(HOME)) as Five;
  await stage.served(stage.all, async () => {
    for (const { id } of [d, e]) await operate(stage, 'done', 'members', 'remove', id);
  });
  await countVoters(stage, 3);
  await whileDead(stage, [c, d, e], async () => {
    await stage.survive([c, d, e]);
    await operate(stage, 'refused', 'members', 'add', d.id);
    await operate(stage, 'refused', 'members', 'remove', a.id);
  });
  await whileDead(stage, [a, b], () => stage.unreachable(stage.without([a, b]), [HOME], 6000));
  await stage.served(stage.all, async () => {
    for (const { id } of [d, e]) await operate(stage, 'done', 'members', 'add', id);
  });
  await countVoters(stage, 5);
  await whileDead(stage, [a, b], () => stage.survive([a, b]));
}

export async function vouch(stage: Stage): Promise<void> {
  const gone = stage.random.pick(stage.faults.frail);
  const left = stage.cluster.inside(HOME).filter((replica) => replica !== gone);
  await stage.faults.reboot([gone, ...left]);
  await each(left, (replica) => replica.rejoin(8000));
  await operate(stage, 'refused', 'vouch', '--gone', stage.random.pick(left).id);
  await operate(stage, 'done', 'vouch', '--gone', gone.id);
  await each(left, (replica) => replica.rejoin());
  await stage.survive([gone]);
  await gone.disk.empty();
}

/** A voter leaves and returns, again and again, while one machine at a time fails. */
export async function churnVoters(stage: Stage, ms: number): Promise<void> {
  const { cluster, faults } = stage;
  const end = now() + ms;
  const change = async (random: Random) => {
    while (now() < end) {
      const { id } = random.pick(cluster.inside(HOME));
      for (const verb of ['remove', 'add']) {
        // A change may be refused while a replica is away, and is safe to repeat.
        const isDone = await eventually(
          PATIENCE_MS,
          async () => (await order(stage, '10s', ['members', verb, id])).code === 0,
        );
        note(stage.run, 'voters', `lantern members ${verb} ${id}, amid failures`, true, isDone);
      }
    }
  };
  const harm = async (random: Random) => {
    for (; now() < end; await sleep(random.between(1500, 3000))) {
      const victim = random.pick(cluster.inside(HOME));
      await faults[random.pick(['kill', 'pause', 'reboot'] as const)]([victim]);
      await sleep(random.between(200, 2000));
      await victim.rejoin();
    }
  };
  await Promise.all([change(stage.random.fork('churn')), harm(stage.random.fork('harm'))]);
  await countVoters(stage, 5);
}
