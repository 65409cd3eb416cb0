import { request } from '../clients/http.ts';
import { sign } from '../clients/tokens.ts';
import type { Random } from '../random.ts';
import { note, now, type Run } from '../record.ts';
import { each, eventually, sleep } from '../wait.ts';
import type { Cluster } from './cluster.ts';
import { ANY_FILE } from './disk.ts';
import { losePackets } from './loss.ts';
import { FAR, proxyPort, usualDelayMs } from './network.ts';
import type { Node } from './node.ts';
import type { Condition } from './proxy.ts';
import type { Replica } from './replica.ts';

export const DAMAGES = ['empty disk', 'old disk', 'flipped bits', 'truncated files'] as const;
export type Damage = (typeof DAMAGES)[number] | 'deleted files' | 'old marker';
export type Link = [string, string];

export const ids = (nodes: Node[]) => nodes.map(({ id }) => id);

const STARVED_MS = 270;
const FED_MS = 30;

/** Each way to break a cluster, noted in the record as it happens. */
export class Faults {
  /** The only disks that are ever harmed. Damage can lie unread, so they stay the same minority. */
  readonly frail: Replica[];

  constructor(
    private readonly run: Run,
    private readonly cluster: Cluster,
    private readonly random: Random,
  ) {
    this.frail = cluster.regions.flatMap((region) => {
      const replicas = random.shuffle(cluster.inside(region));
      return replicas.slice(0, (replicas.length - 1) >> 1);
    });
  }

  async kill(nodes: Node[]): Promise<void> {
    await each(nodes, (node) => this.#note('kill', node.id) && node.end('SIGKILL'));
  }

  /** Kills them, and takes away all that they had not synced. */
  async reboot(replicas: Replica[]): Promise<void> {
    await each(replicas, async (replica) => {
      this.#note('power loss', replica.id);
      await replica.end('SIGKILL');
      await replica.disk.losePower();
    });
  }

  pause(nodes: Node[]): void {
    for (const node of nodes) this.#note('pause', node.id) && node.pause();
  }

  /** They run for a tenth of the time, in spells too close together to pass for a death. */
  async starve(nodes: Node[], meanwhile: () => Promise<unknown>): Promise<void> {
    let isOver = false;
    const starved = each(nodes, async (node) => {
      for (this.#note('starvation', node.id); !isOver; await sleep(FED_MS)) {
        node.pause();
        await sleep(STARVED_MS);
        node.resume();
      }
    });
    await meanwhile();
    isOver = true;
    await starved;
  }

  /** They do not count as away, so every promise still applies to their own clients. */
  async hangDisks(replicas: Replica[], meanwhile: () => Promise<unknown>): Promise<void> {
    const [replica, ...rest] = replicas;
    if (!replica) return void (await meanwhile());
    this.#note('hung disk', replica.id);
    await replica.disk.hang(() => this.hangDisks(rest, meanwhile));
  }

  async terminate(replica: Node): Promise<void> {
    this.#note('SIGTERM', replica.id);
    const at = now();
    const exit = replica.end('SIGTERM');
    await eventually(10_000, async () => (await replica.readiness()) !== 200);
    note(this.run, 'operation', `the exit code of ${replica.id} on SIGTERM`, 0, await exit);
    this.run.spans.push({ what: 'drain', replica: replica.id, at, until: now() });
    const closed = this.run.connections.filter(
      (c) => c.replica === replica.id && c.at < at && c.until > at && !c.slow && c.frames.length,
    );
    for (const { transport, closedWith, client, until } of closed) {
      if (transport !== 'ws' || closedWith === undefined) continue;
      note(
        this.run,
        'operation',
        `how ${replica.id} closed ${client} on SIGTERM`,
        1012,
        closedWith,
      );
      const limitMs = this.run.settings.drainMs;
      this.run.spans.push({ what: 'deadline', task: `draining ${replica.id}`, at, until, limitMs });
    }
  }

  /** Copies disks with their markers, each as of one instant, for a later 'old disk'. */
  async keepCopies(replicas = this.frail): Promise<void> {
    await each(replicas, async (replica) => {
      this.pause([replica]);
      await sleep(100);
      await replica.disk.keepCopy();
      await replica.rejoin();
    });
  }

  /** Kills it and harms its disk. Half the time the machine has not even rebooted. */
  async damage(replica: Replica, damages: Damage[], among = ANY_FILE): Promise<void> {
    const random = this.random.fork(`${replica.id} ${this.random.between(0, 1e9)}`);
    const staysUp = random.percent(50) || damages.includes('old marker');
    await (staysUp ? this.kill([replica]) : this.reboot([replica]));
    for (const damage of damages) {
      this.#note(damage, replica.id);
      if (damage === 'empty disk') await replica.disk.empty();
      if (damage === 'old disk') await replica.disk.restoreCopy();
      if (damage === 'old marker') await replica.disk.restoreMarker();
      if (damage === 'flipped bits') await replica.disk.flipBits(random, among);
      if (damage === 'truncated files') await replica.disk.truncateFiles(random, among);
      if (damage === 'deleted files') await replica.disk.deleteFiles(random, among);
    }
    await replica.disk.settle();
  }

  async rot(replica: Replica): Promise<void> {
    this.#note('flipped bits while running', replica.id);
    await replica.disk.flipBits(this.random.fork(`rot ${replica.id}`));
  }

  /** They do not count as away either. */
  async fullDisks(replicas: Replica[], meanwhile: () => Promise<unknown>): Promise<void> {
    const at = now();
    await each(replicas, (replica) => this.#note('full disk', replica.id) && replica.disk.fill());
    await meanwhile();
    await each(replicas, (replica) => replica.disk.makeRoom());
    this.run.spans.push({ what: 'full', replicas: replicas.map(({ id }) => id), at, until: now() });
  }

  /** Sets every wall clock wrong, by seconds to a year either way. */
  jumpClocks(): void {
    for (const replica of this.cluster.nodes) {
      const seconds =
        this.random.pick([5, 400, 3600, 86_400, 365 * 86_400]) * this.random.pick([-1, 1]);
      this.#note('clock jump', `${replica.id} ${seconds} s`);
      replica.shiftClock(seconds);
    }
  }

  /** Shows that a shifted clock reaches the replica, through the one thing that reads it. */
  async proveClocksJump(replica: Replica): Promise<void> {
    replica.shiftClock(86_400);
    const token = sign({ subscribe: ['*'] }, 3600);
    const path = `/v1/history?topic=${replica.region}/probe/a`;
    const isRefused = async () =>
      (await request(replica.clientPort, path, { token })).status === 401;
    note(
      this.run,
      'access',
      "an hour's token, a day later",
      true,
      await eventually(10_000, isRefused),
    );
  }

  async cut(kind: string, these: string[], those: string[], meanwhile: () => Promise<unknown>) {
    this.#note(kind, `${these} | ${those}`);
    await this.cluster.network.set(these, those, { isCut: true });
    await meanwhile();
    await this.cluster.network.set(these, those, { isCut: false });
  }

  async cutOneWay([from, to]: Link, meanwhile: () => Promise<unknown>): Promise<void> {
    this.#note('one-way cut', `${from} > ${to}`);
    await this.cluster.network.setOneWay(from, to, { isCut: true });
    await meanwhile();
    await this.cluster.network.setOneWay(from, to, { isCut: false });
  }

  async isolate(region: string, meanwhile: () => Promise<unknown>): Promise<void> {
    const others = this.cluster.regions.filter((other) => other !== region);
    await this.cut('region cut off', [region], others, async () => {
      const at = now();
      await meanwhile();
      this.run.spans.push({ what: 'isolated', at, until: now() });
    });
  }

  async flap([a, b]: Link, times: number): Promise<void> {
    const random = this.random.fork(`flap ${a} ${b}`);
    for (let n = 0; n < times; n++) {
      await this.cut('link flap', [a], [b], () => sleep(random.between(100, 1500)));
      await sleep(random.between(100, 900));
    }
  }

  /** The delay grows by steps, since a leap would be a silence, and so a failed link. */
  async delay([a, b]: Link, meanwhile: () => Promise<unknown>): Promise<void> {
    this.#note('link delay', `${a} | ${b}`);
    for (let extraMs = 20; extraMs <= 500; extraMs += 20) {
      await this.cluster.network.set([a], [b], { delayMs: usualDelayMs(a, b) + extraMs });
      await sleep(100);
    }
    await meanwhile();
    await this.cluster.network.set([a], [b], { delayMs: usualDelayMs(a, b) });
  }

  /** The cap is below what one home publishes. */
  async cap([a, b]: Link, meanwhile: () => Promise<unknown>): Promise<void> {
    this.#note('link cap', `${a} | ${b}`);
    await this.cluster.network.set([a], [b], { capKbit: 700 });
    await meanwhile();
    await this.cluster.network.set([a], [b], { capKbit: 0 });
  }

  /** Caps some wires, each one way. A region's wire to `FAR` is its whole egress. */
  async capEach(caps: [...Link, kbit: number][], meanwhile: () => Promise<unknown>): Promise<void> {
    const { network } = this.cluster;
    this.#note('caps', caps.map(([from, to, kbit]) => `${from} > ${to} ${kbit}`).join());
    await each(caps, ([from, to, capKbit]) => network.setOneWay(from, to, { capKbit }));
    await meanwhile();
    await each(caps, ([from, to]) => network.setOneWay(from, to, { capKbit: 0 }));
  }

  /** They still reach their neighbours, which reach the other regions. */
  confine(nodes: Node[], meanwhile: () => Promise<unknown>): Promise<void> {
    return this.cut('replica without a way out', ids(nodes), [FAR], meanwhile);
  }

  async disorder([a, b]: Link, meanwhile: () => Promise<unknown>): Promise<void> {
    this.#note('datagrams reordered and repeated', `${a} | ${b}`);
    await this.cluster.network.set([a], [b], { disorderPercent: 5 });
    await meanwhile();
    await this.cluster.network.set([a], [b], { disorderPercent: 0 });
  }

  blockUdp(meanwhile: () => Promise<unknown>): Promise<void> {
    return this.#everyLink(
      'UDP blocked',
      { isUdpBlocked: true },
      { isUdpBlocked: false },
      meanwhile,
    );
  }

  policeUdp(policedKbit: number, meanwhile: () => Promise<unknown>): Promise<void> {
    return this.#everyLink('UDP policed', { policedKbit }, { policedKbit: 0 }, meanwhile);
  }

  shrinkPackets(meanwhile: () => Promise<unknown>): Promise<void> {
    return this.#everyLink(
      'small packets',
      { packetBytes: 1280 },
      { packetBytes: 1500 },
      meanwhile,
    );
  }

  async packetLoss(
    where: 'between regions' | 'on every link',
    percent: number,
    meanwhile: () => Promise<unknown>,
  ): Promise<void> {
    this.#note('packet loss', `${percent}% ${where}`);
    const { nodes, replicas } = this.cluster;
    const ports = nodes.flatMap((from) =>
      replicas
        .filter((to) => where === 'on every link' || to.region !== from.region)
        .map((to) => proxyPort(from, to)),
    );
    const hit = await losePackets(ports, percent, meanwhile);
    note(this.run, 'staging', 'the protocols that lost packets', 'tcp,udp', hit);
  }

  async #everyLink(
    kind: string,
    change: Partial<Condition>,
    repair: Partial<Condition>,
    meanwhile: () => Promise<unknown>,
  ): Promise<void> {
    this.#note(kind, 'everywhere');
    const { network, regions } = this.cluster;
    await network.set(regions, regions, change);
    await meanwhile();
    await network.set(regions, regions, repair);
  }

  #note(kind: string, target: string): true {
    this.run.faults.push({ at: now(), kind, target });
    return true;
  }
}
