import { writeFileSync } from 'node:fs';
import type { Load } from './clients/load.ts';
import type { Crowd } from './crowd/crowd.ts';
import type { Random } from './random.ts';
import { note, now, type Run } from './record.ts';
import { each, sleep } from './wait.ts';
import type { Cluster } from './world/cluster.ts';
import { DAMAGES, type Damage, Faults, ids, type Link } from './world/faults.ts';
import type { Node } from './world/node.ts';
import type { Replica } from './world/replica.ts';

/** The time given to an election or a reroute, before full service is expected again. */
export const FAILOVER_MS = 3000;

/** The scenes that parts are made of: what is broken, and what clients may expect meanwhile. */
export class Stage {
  readonly faults: Faults;
  readonly all: Replica[];
  readonly nodes: Node[];

  constructor(
    readonly run: Run,
    readonly cluster: Cluster,
    readonly load: Load,
    readonly crowd: Crowd,
    readonly random: Random,
    readonly announce: (scene: string) => void,
  ) {
    this.faults = new Faults(run, cluster, random.fork('faults'));
    this.all = cluster.replicas;
    this.nodes = cluster.nodes;
  }

  async scene(name: string, play: () => Promise<unknown>): Promise<void> {
    this.announce(name);
    await play();
    await this.cluster.recover(name);
  }

  /** A scene whose wall clocks jump as it starts and while it plays. */
  async shaken(name: string, play: () => Promise<unknown>): Promise<void> {
    this.faults.jumpClocks();
    const jumped = sleep(2500).then(() => this.faults.jumpClocks());
    await this.scene(name, () => Promise.all([play(), jumped]));
  }

  /** For this network namespace only. A stalled reader's kernel would otherwise take whole events. */
  shrinkReadBuffers(): void {
    writeFileSync('/proc/sys/net/ipv4/tcp_rmem', '4096 32768 131072');
  }

  region(): string {
    return this.random.pick(this.cluster.regions);
  }

  others(region: string): string[] {
    return this.cluster.regions.filter((other) => other !== region);
  }

  link(random = this.random): Link {
    return random.shuffle(this.cluster.regions).slice(0, 2) as Link;
  }

  without(lost: Node[]): Node[] {
    return this.nodes.filter((node) => !lost.includes(node));
  }

  /** The largest minority of a region, and the rest. */
  sides(region: string, random = this.random): [Replica[], Replica[]] {
    const replicas = random.shuffle(this.cluster.inside(region));
    return [replicas.splice(0, (replicas.length - 1) >> 1), replicas];
  }

  async served(
    replicas: Node[],
    meanwhile: () => Promise<unknown>,
    homes = this.cluster.regions,
  ): Promise<void> {
    const at = now();
    await meanwhile();
    this.run.spans.push({ what: 'served', replicas: ids(replicas), homes, at, until: now() });
  }

  async survive(lost: Node[], homes = this.cluster.regions): Promise<void> {
    await sleep(FAILOVER_MS);
    await this.served(this.without(lost), () => sleep(4000), homes);
  }

  /** Someone catches up meanwhile, and the other nodes' subscribers must stay live. */
  async catchingUp(
    who: string,
    behind: Node[],
    meanwhile: () => Promise<unknown>,
    homes = this.cluster.regions,
  ): Promise<void> {
    const [at, bystanders] = [now(), ids(this.without(behind))];
    await meanwhile();
    this.run.spans.push({ what: 'catching-up', who, bystanders, homes, at, until: now() });
  }

  async healthy(ms: number): Promise<void> {
    const at = now();
    await this.served(this.nodes, () => sleep(ms));
    this.run.spans.push({ what: 'healthy', at, until: now() });
  }

  async unreachable(replicas: Node[], homes: string[], ms: number): Promise<void> {
    const at = now();
    await sleep(ms);
    await each(replicas, async (replica) => {
      const question = `/readyz of ${replica.id} without ${homes}`;
      note(this.run, 'operation', question, 200, await replica.readiness());
    });
    this.run.spans.push({ what: 'unreachable', replicas: ids(replicas), homes, at, until: now() });
  }

  cutLink(meanwhile: () => Promise<unknown>, random = this.random): Promise<void> {
    const [a, b] = this.link(random);
    return this.faults.cut('link cut', [a], [b], meanwhile);
  }

  isolate(ms: number): Promise<void> {
    const region = this.region();
    const inside = this.cluster.nodesOf(region);
    return this.faults.isolate(region, () =>
      Promise.all([
        this.unreachable(inside, this.others(region), ms),
        this.unreachable(this.without(inside), [region], ms),
      ]),
    );
  }

  split(): Promise<void> {
    const region = this.region();
    const [few, many] = this.sides(region);
    return this.faults.cut('region split', ids(few), ids(many), async () => {
      const at = now() + FAILOVER_MS;
      await this.survive(few);
      const homes = this.others(region);
      this.run.spans.push({ what: 'unfed', replicas: ids(few), homes, at, until: now() });
    });
  }

  async loseMinorities(lose: (replicas: Replica[]) => unknown): Promise<void> {
    const lost = this.cluster.regions.flatMap((region) => this.sides(region)[0]);
    await lose(lost);
    await this.survive(lost);
  }

  async pauseGateways(gateways: Node[], ms: number): Promise<void> {
    this.faults.pause(gateways);
    await sleep(ms);
    await this.catchingUp('paused gateways', gateways, () =>
      Promise.all([each(gateways, (gateway) => gateway.rejoin()), sleep(4000)]),
    );
  }

  async starveMinorities(): Promise<void> {
    const { frail } = this.faults;
    await this.faults.starve(frail, () => this.survive(frail));
  }

  async hangMinorities(): Promise<void> {
    const { frail } = this.faults;
    await this.faults.hangDisks(frail, async () => {
      await this.survive(frail);
      await each(frail, async (replica) => {
        const question = `/readyz of ${replica.id}, whose disk hangs`;
        note(this.run, 'operation', question, 503, await replica.readiness());
      });
    });
  }

  async restartInTurn(): Promise<void> {
    await sleep(FAILOVER_MS);
    for (const replica of this.cluster.inside(this.region()).slice(0, 3)) {
      await this.served(this.without([replica]), async () => {
        await this.faults.terminate(replica);
        await replica.rejoin();
      });
    }
  }

  async loseMajority(): Promise<void> {
    const region = this.region();
    const [, lost] = this.sides(region);
    this.faults.pause(lost.slice(0, 1));
    await this.faults.kill(lost.slice(1));
    await Promise.all([
      this.unreachable(this.without(lost), [region], 7000),
      this.survive(lost, this.others(region)),
    ]);
  }

  /**
   * Events commit on a bare majority. Then all of it dies, and the frail part returns on old disks,
   * beside the replicas that missed those events. Together they are a majority that lacks them.
   */
  async temptOldDisk(damages: Damage[]): Promise<void> {
    const replicas = this.cluster.inside(this.region());
    const frail = replicas.filter((replica) => this.faults.frail.includes(replica));
    const [witness, ...lagging] = replicas.filter((replica) => !frail.includes(replica));
    await this.faults.kill(lagging);
    await sleep(FAILOVER_MS);
    await this.faults.kill(witness ? [witness] : []);
    await each(frail, (replica) => this.faults.damage(replica, damages));
    await each([...frail, ...lagging], (replica) => replica.rejoin(8000));
    await sleep(FAILOVER_MS);
  }

  async damageFrailDisks(): Promise<void> {
    const damages = this.random.shuffle(DAMAGES);
    await each(this.faults.frail, (replica, n) =>
      this.faults.damage(replica, [damages[n % damages.length] ?? 'empty disk']),
    );
  }

  async fillDisks(): Promise<void> {
    const { frail } = this.faults;
    await this.faults.fullDisks(frail, async () => {
      await this.survive(frail);
      const rest = this.cluster.inside(this.region()).filter((r) => !frail.includes(r));
      await this.faults.fullDisks(rest, () => sleep(4000));
    });
  }

  /** Each region's nodes, its inner links, and the links between regions fail independently. */
  async mayhem(ms: number): Promise<void> {
    const faults = this.faults;
    const end = now() + ms;
    const repeat = async (name: string, acts: (random: Random) => (() => Promise<unknown>)[]) => {
      const random = this.random.fork(`mayhem ${name}`);
      while (now() < end) {
        await random.pick(acts(random))();
        await sleep(random.between(500, 3000));
      }
    };
    const links = repeat('links', (random) => {
      const awhile = () => sleep(random.between(500, 4000));
      const [few = [], many = []] = this.sides(random.pick(this.cluster.regions), random).map(ids);
      const [one = '', other = ''] = many;
      return [
        () => this.cutLink(awhile, random),
        () => faults.flap(this.link(random), 2),
        () => faults.cap(this.link(random), awhile),
        () => faults.disorder(this.link(random), awhile),
        () => faults.blockUdp(awhile),
        () => faults.delay(this.link(random), awhile),
        () => faults.isolate(random.pick(this.cluster.regions), awhile),
        () => faults.cutOneWay(this.link(random), awhile),
        () => faults.cut('region split', few, many, awhile),
        () => faults.cut('cut between neighbours', [one], [other], awhile),
        () => faults.cutOneWay([one, other], awhile),
        () => faults.confine([random.pick(this.all)], awhile),
      ];
    });
    const machines = each(this.cluster.regions, (region) =>
      repeat(region, (random) => {
        const any = random.pick(this.cluster.inside(region));
        const frail = random.pick(faults.frail.filter((replica) => replica.region === region));
        const node = random.pick(this.cluster.nodesOf(region));
        const harms: [Node, () => unknown][] = [
          [node, () => faults.kill([node])],
          [node, () => faults.pause([node])],
          [node, () => faults.starve([node], () => sleep(2000))],
          [any, () => faults.hangDisks([any], () => sleep(2000))],
          [any, () => faults.reboot([any])],
          [frail, () => faults.damage(frail, [random.pick(DAMAGES)])],
          [frail, () => faults.rot(frail)],
        ];
        return harms.map(([victim, harm]) => async () => {
          await harm();
          await sleep(random.between(200, 3000));
          await victim.rejoin(2000);
        });
      }),
    );
    await Promise.all([links, machines]);
  }
}
