import { type ChildProcess, spawn } from 'node:child_process';
import { createHmac, randomInt } from 'node:crypto';
import { once } from 'node:events';
import { mkdtempSync, readFileSync, rmSync } from 'node:fs';
import { createServer } from 'node:net';
import { tmpdir } from 'node:os';
import { join } from 'node:path';
import { createInterface } from 'node:readline';
import { setTimeout as sleep } from 'node:timers/promises';
import { fileURLToPath } from 'node:url';

export const ROOT = fileURLToPath(new URL('../..', import.meta.url));

export const LAUNCHER = join(ROOT, 'lantern');

export interface Replica {
  id: string;
  region: string;
  client: string;
  admin: string;
}

/** A real cluster, run by `./lantern dev` on free ports. */
export class Cluster {
  private constructor(
    readonly folder: string,
    readonly replicas: Replica[],
    private readonly dev: ChildProcess,
    private readonly controlUrl: string,
  ) {}

  static async start(...flags: string[]): Promise<Cluster> {
    const folder = mkdtempSync(join(tmpdir(), 'lantern-clients-'));
    // With eight, every replica of a small region leads, so any that a test harms is a leader.
    const words = ['dev', '--port', '0', '--lanes', '8', '--data', join(folder, 'dev'), ...flags];
    if (!flags.includes('--replicas')) words.push('--replicas', '3');
    const dev = spawn(LAUNCHER, words, { stdio: ['ignore', 'pipe', 'inherit'] });
    for await (const line of createInterface(dev.stdout)) {
      const url = /^Ready: (\S+)/.exec(line)?.[1];
      if (!url) continue;
      const { replicas } = await (await fetch(`${url}/dev/state`)).json();
      return new Cluster(folder, replicas, dev, url);
    }
    throw new Error(`./lantern dev ended before it was ready; its logs are in ${folder}`);
  }

  addresses(region: string): string[] {
    return this.replicas.filter((replica) => replica.region === region).map(({ client }) => client);
  }

  /** The words of a `./lantern dev` control, such as `cut lisbon sydney`. */
  async control(...words: string[]): Promise<void> {
    const response = await fetch(`${this.controlUrl}/dev/${words.join('/')}`, { method: 'POST' });
    if (!response.ok) throw new Error(`${words.join(' ')}: ${await response.text()}`);
  }

  async restart(id: string): Promise<void> {
    await this.control('start', id);
    const admin = this.replicas.find((replica) => replica.id === id)?.admin;
    await until(`${id} is ready`, () => answers(`${admin}/readyz`));
  }

  /** A token, if the cluster was started with `--auth`. */
  token(lifeSeconds: number, topics = ['*'], sub?: string, reset = topics): string {
    const secret = readFileSync(join(this.folder, 'dev', 'jwt.key'), 'utf8').replace(/\n$/, '');
    return signToken(secret, lifeSeconds, {
      sub,
      lantern: { subscribe: topics, publish: topics, reset },
    });
  }

  /** A code block of the docs, named after its language, with this cluster's addresses put in. */
  example(page: string, name: string): string {
    return docsExample(page, name).replace(/127\.0\.0\.1:8([15])0(\d)/g, (_, hundreds, number) => {
      const addresses = this.addresses(hundreds === '1' ? 'lisbon' : 'sydney');
      return new URL(addresses[(number - 1) % addresses.length] as string).host;
    });
  }

  async stop(): Promise<void> {
    await end(this.dev);
    rmSync(this.folder, { recursive: true });
  }
}

/** A code block of the docs, named after its language. */
export function docsExample(page: string, name: string): string {
  const text = readFileSync(join(ROOT, 'docs', page), 'utf8');
  const code = new RegExp(`^\`\`\`\\w+ ${name}\n(.*?)^\`\`\``, 'ms').exec(text)?.[1];
  if (!code) throw new Error(`docs/${page} has no example named ${name}`);
  return code;
}

/** One with a `sub` or `jti` is issued now, unless the claims say otherwise. */
export function signToken(secret: string, lifeSeconds: number, claims: object): string {
  const { sub, jti } = claims as { sub?: unknown; jti?: unknown };
  const now = Date.now() / 1000;
  const iat = (sub ?? jti) === undefined ? undefined : Math.floor(now);
  const body = [{ alg: 'HS256' }, { iat, exp: Math.ceil(now) + lifeSeconds, ...claims }]
    .map((part) => Buffer.from(JSON.stringify(part)).toString('base64url'))
    .join('.');
  return `${body}.${createHmac('sha256', secret).update(body).digest('base64url')}`;
}

export async function end(child: ChildProcess, signal?: NodeJS.Signals): Promise<void> {
  if (child.kill(signal)) await once(child, 'exit');
}

const FIRST_PORT = 12_000;
const PORTS = 10_000;

/**
 * One that stays free while its taker starts or restarts. The kernel hands out none so low, and
 * other test files keep off it because this one listens on its twin until it exits.
 */
export async function freePort(): Promise<number> {
  const port = FIRST_PORT + randomInt(PORTS);
  const listen = async (on: number) => {
    const server = createServer().listen(on, '127.0.0.1');
    await once(server, 'listening');
    return server;
  };
  try {
    (await listen(port + PORTS)).unref();
    await once((await listen(port)).close(), 'close');
    return port;
  } catch (error) {
    if ((error as NodeJS.ErrnoException).code !== 'EADDRINUSE') throw error;
    return freePort();
  }
}

export const answers = (url: string) =>
  fetch(url).then(
    ({ ok }) => ok,
    () => false,
  );

/** The limit only turns a hang into a failure: no test here is about speed. */
export async function until(what: string, holds: () => unknown): Promise<void> {
  const deadlineMs = Date.now() + 60_000;
  while (!(await holds())) {
    if (Date.now() > deadlineMs) throw new Error(`gave up waiting until ${what}`);
    await sleep(50);
  }
}
