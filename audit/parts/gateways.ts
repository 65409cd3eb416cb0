import { request } from '../clients/http.ts';
import { Probes } from '../clients/probes.ts';
import { note, now } from '../record.ts';
import { FAILOVER_MS, type Stage } from '../stage.ts';
import { each, sleep } from '../wait.ts';
import { ADMIN_TOKEN } from '../world/command.ts';
import { ids } from '../world/faults.ts';
import type { Gateway } from '../world/gateway.ts';
import type { Replica } from '../world/replica.ts';

/** Gateways' clients have the same promises, and stay connected whatever befalls the replicas. */
export async function playGateways(stage: Stage): Promise<void> {
  const { all, cluster, faults, nodes } = stage;
  stage.load.letResetsLeap();
  const probed = new Probes(stage.run, stage.random.pick(cluster.gateways)).askAll();
  await stage.scene('calm', () => stage.served(nodes, () => sleep(6000)));

  const upstream = (name: string, play: (used: Replica[]) => Promise<unknown>) =>
    stage.scene(`gateways' replicas ${name}`, async () => play(await upstreams(stage)));
  await probed;
  await upstream('killed', (used) => faults.kill(used).then(() => stage.survive(used)));
  await upstream('paused', (used) => {
    faults.pause(used);
    return stage.survive(used);
  });
  await upstream('starved', (used) => faults.starve(used, () => stage.survive(used)));
  await upstream('on hung disks', (used) => faults.hangDisks(used, () => stage.survive(used)));
  await upstream('cut off from their neighbours', (used) =>
    faults.cut('region split', ids(used), ids(all), () => stage.survive(used)),
  );
  await upstream('without a way out', (used) => faults.confine(used, () => stage.survive([])));
  await sleep(FAILOVER_MS);
  await upstream('restarted', (used) =>
    stage.served(stage.without(used), () =>
      each(used, (replica) => faults.terminate(replica).then(() => replica.rejoin())),
    ),
  );

  const some = oneGatewayEach(stage);
  await stage.shaken('killed gateways', () =>
    stage.served(stage.without(some), () => faults.kill(some).then(() => sleep(4000))),
  );
  await stage.shaken('paused gateways', () =>
    stage.served(stage.without(some), () => stage.pauseGateways(some, 7000)),
  );
  await stage.shaken('SIGTERM for gateways', () => each(some, (one) => faults.terminate(one)));
  await stage.shaken('gateways that reach no replica', () => strand(stage, some));
  await stage.shaken('a region cut off', () => stage.isolate(7000));
  await stage.shaken('a lost majority', () => stage.loseMajority());
  await faults.keepCopies();
  await stage.shaken('everything at once', () => stage.mayhem(40_000));
  await stage.shaken('every replica without power', () => faults.reboot(all));
}

function oneGatewayEach({ cluster, random }: Stage): Gateway[] {
  return cluster.regions.map((region) =>
    random.pick(cluster.gateways.filter((gateway) => gateway.region === region)),
  );
}

/** In each region, the replica that one of its gateways is using now. */
async function upstreams(stage: Stage): Promise<Replica[]> {
  const used = await each(oneGatewayEach(stage), async ({ adminPort }) => {
    const { text } = await request(adminPort, '/v1/state', { token: ADMIN_TOKEN });
    return JSON.parse(text).upstream;
  });
  const found = stage.all.filter(({ id }) => used.includes(id));
  note(stage.run, 'staging', 'the replicas that gateways use', used, ids(found));
  return found;
}

function strand({ all, cluster, faults, run }: Stage, gateways: Gateway[]): Promise<void> {
  return faults.cut('gateway cut off', ids(gateways), ids(all), async () => {
    const at = now();
    await sleep(7000);
    await each(gateways, async (gateway) => {
      const question = `/readyz of ${gateway.id}, which reaches no replica`;
      note(run, 'operation', question, 503, await gateway.readiness());
    });
    const [replicas, homes] = [ids(gateways), cluster.regions];
    run.spans.push({ what: 'stranded', replicas, homes, at, until: now() });
  });
}
