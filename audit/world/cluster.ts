import { fork } from 'node:child_process';
import { writeFileSync } from 'node:fs';
import { join } from 'node:path';
import { SECRET } from '../clients/tokens.ts';
import { trustAuthority } from '../clients/transport.ts';
import { nodesOf, note, type Run, type Stall } from '../record.ts';
import { each, eventually } from '../wait.ts';
import type { Blueprint } from './blueprint.ts';
import { Certificates } from './certificates.ts';
import { Gateway } from './gateway.ts';
import { Hosts, hostName } from './hosts.ts';
import { Network, proxyPort } from './network.ts';
import { type Node, PATIENCE_MS } from './node.ts';
import { Replica } from './replica.ts';

/** Real replicas and gateways with tokens on, joined by links that can be broken. */
export class Cluster {
  readonly regions: string[];
  readonly nodes: Node[];
  readonly replicas: Replica[];
  readonly gateways: Gateway[];
  readonly network: Network;
  readonly certificates: Certificates;
  readonly hosts: Hosts;
  readonly #starvation = fork(new URL('starvation.ts', import.meta.url));

  constructor(
    private readonly run: Run,
    readonly folder: string,
    readonly blueprint: Blueprint,
  ) {
    this.regions = Object.keys(run.settings.regions);
    this.nodes = nodesOf(run.settings).map(({ id, region }, index) => {
      const watch = (pid: number) => this.#starvation.send([id, pid]);
      const Kind = run.settings.regions[region]?.includes(id) ? Replica : Gateway;
      return new Kind(id, region, index, folder, run, blueprint, watch);
    });
    this.replicas = this.nodes.filter((node) => node instanceof Replica);
    this.gateways = this.nodes.filter((node) => node instanceof Gateway);
    this.network = new Network(run);
    this.certificates = new Certificates(folder);
    this.hosts = new Hosts(join(folder, 'hosts'));
    this.#starvation.on('message', (stall: Stall) => run.stalls.push(stall));
  }

  inside(region: string): Replica[] {
    return this.replicas.filter((replica) => replica.region === region);
  }

  nodesOf(region: string): Node[] {
    return this.nodes.filter((node) => node.region === region);
  }

  async open(): Promise<void> {
    writeFileSync(join(this.folder, 'jwt.key'), SECRET);
    if (this.blueprint.links === 'named') await this.hosts.open(this.replicas);
    else await this.network.open(this.nodes, this.replicas);
    if (this.blueprint.hasTls) {
      await this.certificates.makeAuthority();
      await this.certificates.issue(this.nodes);
      trustAuthority(this.certificates.authority);
    }
    for (const node of this.nodes) writeFileSync(node.file('yaml'), this.#config(node));
    for (const replica of this.replicas) await replica.disk.mount();
    await this.recover('a new cluster');
  }

  /** Brings every node back, and waits until all vote and hear every home. */
  async recover(from: string): Promise<void> {
    const troubles = await each(this.nodes, async (node) => {
      if (!(await node.rejoin())) return [`${node.id} is not ready`];
      const isWell = await eventually(PATIENCE_MS, async () => {
        const sum = await node.metrics();
        const ills = ['lanes_unconfirmed', 'lanes_stalled', 'cut_off', 'disk_pressure'];
        const lags = this.regions.map((home) => sum('lantern_lag_seconds', `home="${home}"`));
        return ills.every((ill) => sum(`lantern_${ill}`) === 0) && lags.every((lag) => lag < 1);
      });
      return isWell ? [] : [`${node.id} lags or does not vote`];
    });
    const trouble = troubles.flat().join(', ');
    note(this.run, 'recovery', `health after ${from}`, 'well', trouble || 'well');
    if (trouble) throw new Error(`stuck after ${from}: ${trouble}`);
  }

  async close(): Promise<void> {
    await each(this.nodes, (node) => node.end('SIGKILL'));
    await each(this.replicas, (replica) => replica.disk.unmount());
    this.network.close();
    this.#starvation.kill('SIGKILL');
  }

  /** The nodes' files differ only in their certificates, and the proxies that stand for the others' peer ports. */
  #config(self: Node): string {
    const { retentionMs, maxHoldMs, drainMs } = this.run.settings;
    const { links, hasTls } = this.blueprint;
    const line = (other: Replica) => {
      const [client, admin] = [other.clientPort, other.adminPort].map(
        (port) => `127.0.0.1:${port}`,
      );
      const peer =
        links === 'named'
          ? `${hostName(other)}:${other.peerPort}`
          : `127.0.0.1:${other === self ? other.peerPort : proxyPort(self, other)}`;
      return `    - {id: ${other.id}, client: "${client}", peer: "${peer}", admin: "${admin}"}`;
    };
    return [
      'cluster: audit',
      `retention: ${retentionMs}ms`,
      `max_hold: ${maxHoldMs}ms`,
      `drain: ${drainMs}ms`,
      'auth: {hmac_secret_file: jwt.key}',
      ...(hasTls ? this.certificates.settings(self) : ['client_tls: none', 'peer_tls: none']),
      'regions:',
      ...this.regions.flatMap((region) => [`  ${region}:`, ...this.inside(region).map(line)]),
      '',
    ].join('\n');
  }
}
