import { stepClock } from '../clients/clock-step.ts';
import { Edges } from '../clients/edges.ts';
import { now } from '../record.ts';
import { bindEverywhere, moveMachines } from '../scenes/addresses.ts';
import { checkOrigins, checkPublicKeys } from '../scenes/auth-modes.ts';
import { mixClusters } from '../scenes/cluster-names.ts';
import { loseHome } from '../scenes/lost-home.ts';
import { rotateCertificates } from '../scenes/rotation.ts';
import { refuseBadSettings } from '../scenes/settings.ts';
import { askForUnheardHome, askWhileDraining, fillReplica } from '../scenes/turned-away.ts';
import { changeVoters, churnVoters, vouch } from '../scenes/voters.ts';
import { FAILOVER_MS, type Stage } from '../stage.ts';
import { each, sleep } from '../wait.ts';
import { Annex } from '../world/annex.ts';

const FIRST_REPEAT_MS = 241_000;
const LAST_REPEAT_MS = 298_000;

/** What operators do to a cluster. It lasts as long as a key does, and the keys live through it. */
export async function playUpkeep(stage: Stage): Promise<void> {
  await Promise.all([repeatKeysLate(stage), operate(stage)]);
}

async function operate(stage: Stage): Promise<void> {
  const { run, all, random } = stage;
  const lastMinuteAt = now() + FIRST_REPEAT_MS + 10_000;
  await stage.scene('requests at the limits', () => new Edges(run, random.pick(all)).askAll());
  await stage.scene('clocks that step towards exp, and past it', async () => {
    for (const leftMs of [2000, -3_600_000]) await stepClock(run, random.pick(all), leftMs);
  });
  await stage.scene('bad settings', () => refuseBadSettings(stage));
  await stage.shaken('new certificates', () => stage.served(all, () => rotateCertificates(stage)));
  await stage.shaken('machines that move', () => moveMachines(stage));
  await stage.shaken('serve --bind', () => bindEverywhere(stage));
  await stage.shaken('SIGTERM with many subscribers', () => drainMany(stage));
  await stage.shaken('changes of voters', () => changeVoters(stage));
  await stage.shaken('a loss of power, and a machine that stays dead', () => vouch(stage));
  await stage.shaken('changes of voters amid failures', () => churnVoters(stage, 60_000));
  const annex = new Annex(stage.cluster.folder);
  await stage.scene('origins, with auth off', () => checkOrigins(run, annex));
  await stage.scene('public keys', () => checkPublicKeys(run, annex));
  await stage.scene('a home that loses its history', () => loseHome(run, annex));
  await stage.scene('a peer of another cluster', () => mixClusters(run, annex));
  await stage.scene('a full replica', () => fillReplica(run, annex));
  await stage.scene('a home that was never heard', () => askForUnheardHome(run, annex));
  await sleep(lastMinuteAt - now());
  await stage.shaken("the death of a home, in the keys' last minute", () =>
    stage.faults.kill(stage.cluster.inside('lisbon')),
  );
}

/** Repeats one key of each home each second, through their last minute. */
async function repeatKeysLate({ cluster, load, random }: Stage): Promise<void> {
  const topics = cluster.regions.map((home) => `${home}/keys`);
  const seconds = (LAST_REPEAT_MS - FIRST_REPEAT_MS) / 1000 + 1;
  const wishes = Array.from({ length: seconds }, (_, n) =>
    topics.map((topic) => ({ topic, key: `${n}`, bytes: 9 })),
  );
  load.adopt(topics);
  await each(wishes, async (request, n) => {
    const at = now();
    await load.publish(request, random.fork(`first ${n}`));
    await sleep(at + FIRST_REPEAT_MS + n * 1000 - now());
    await load.publish(request, random.fork(`again ${n}`));
  });
}

/** The first drain has time for its usual pace, and the second must hurry. */
async function drainMany(stage: Stage): Promise<void> {
  const victims = stage.random.shuffle(stage.cluster.inside('lisbon'));
  const topics = [['lisbon/keys']];
  for (const count of [400, 1500]) {
    const first = victims.splice(0, 1);
    await stage.crowd.admit({
      name: `${count}`,
      habit: 'viewer',
      count,
      topics,
      first,
    });
    await sleep(FAILOVER_MS);
    await stage.served(stage.without(first), () =>
      each(first, async (replica) => {
        const stopping = stage.faults.terminate(replica);
        if (count > 1000) await askWhileDraining(stage.run, replica);
        await stopping;
        await replica.rejoin();
      }),
    );
  }
}
