import { type ChildProcess, fork } from 'node:child_process';
import type { Run, Stall } from '../record.ts';
import { each } from '../wait.ts';
import type { Node } from './node.ts';
import type { Condition, Order, Route, Traffic } from './proxy.ts';
import type { Replica } from './replica.ts';

const DELAYS_MS: Record<string, number> = {
  'lisbon mumbai': 60,
  'lisbon oregon': 70,
  'lisbon sydney': 150,
  'lisbon virginia': 40,
  'mumbai oregon': 120,
  'mumbai sydney': 110,
  'mumbai virginia': 95,
  'oregon sydney': 70,
  'oregon virginia': 35,
  'sydney virginia': 100,
};

export const usualDelayMs = (a: string, b: string) => DELAYS_MS[[a, b].sort().join(' ')] ?? 0;

/** The port that `from` is told to dial for `to`. */
export const proxyPort = (from: Node, to: Replica) => 10_000 + from.index * 100 + to.index;

/** Stands for all other regions: from a region it is that one's egress, and from a node its own way out. */
export const FAR = 'far';

/** Regions share one wire each way. Inside a region, each pair of nodes has its own. */
function wireNames(from: Node, to: Node): string[] {
  if (from.region === to.region) return [`${from.id}>${to.id}`];
  const [egress, link] = [FAR, to.region].map((end) => `${from.region}>${end}`) as [string, string];
  return [`${from.id}>${FAR}`, egress, link, `${FAR}>${to.id}`];
}

/** Every link between two nodes, with a process for those inside regions and one for the rest. */
export class Network {
  readonly #proxies: ChildProcess[];
  readonly #waiting = new Map<ChildProcess, ((traffic: Traffic) => void)[]>();

  constructor(run: Run) {
    this.#proxies = [0, 1].map(() => fork(new URL('proxy.ts', import.meta.url)));
    for (const proxy of this.#proxies) {
      this.#waiting.set(proxy, []);
      proxy.on('message', (message: Stall | Traffic) => {
        if ('carried' in message) this.#waiting.get(proxy)?.shift()?.(message);
        else run.stalls.push(message);
      });
    }
  }

  async open(nodes: Node[], replicas: Replica[]): Promise<void> {
    const pairs = nodes.flatMap((from) => replicas.map((to) => ({ from, to })));
    await each(this.#proxies, (proxy, index) => {
      const routes = pairs
        .filter(({ from, to }) => from !== to && (from.region === to.region) === (index === 0))
        .map(
          ({ from, to }): Route => ({
            port: proxyPort(from, to),
            targetPort: to.peerPort,
            out: wireNames(from, to),
            back: wireNames(to, from),
          }),
        );
      return this.#order(proxy, { routes });
    });
    for (const [pair, delayMs] of Object.entries(DELAYS_MS)) {
      const [a = '', b = ''] = pair.split(' ');
      await this.set([a], [b], { delayMs });
    }
  }

  /** Changes both directions between two sets of regions, or of one region's nodes. */
  async set(these: string[], those: string[], change: Partial<Condition>): Promise<void> {
    const wires = these.flatMap((a) => those.flatMap((b) => [`${a}>${b}`, `${b}>${a}`]));
    await each(this.#proxies, (proxy) => this.#order(proxy, { wires, change }));
  }

  async setOneWay(from: string, to: string, change: Partial<Condition>): Promise<void> {
    await each(this.#proxies, (proxy) => this.#order(proxy, { wires: [`${from}>${to}`], change }));
  }

  /** What has crossed between regions so far. */
  traffic(): Promise<Traffic> {
    return this.#order(this.#proxies[1] as ChildProcess, { routes: [] });
  }

  close(): void {
    for (const proxy of this.#proxies) proxy.kill('SIGKILL');
  }

  #order(proxy: ChildProcess, order: Order): Promise<Traffic> {
    return new Promise((done) => {
      this.#waiting.get(proxy)?.push(done);
      proxy.send(order);
    });
  }
}
