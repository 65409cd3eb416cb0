// Replicas that are started by hand, as an operator does, with no order to form.

import { type ChildProcess, execFile, spawn } from 'node:child_process';
import { randomUUID } from 'node:crypto';
import { mkdirSync, mkdtempSync, rmSync, writeFileSync } from 'node:fs';
import { tmpdir } from 'node:os';
import { join } from 'node:path';
import type { TestContext } from 'node:test';
import { end, freePort, LAUNCHER, until } from './cluster.ts';

const ENV = { ...process.env, LANTERN_FORM: '', JAVA_OPTS: '-Xmx200m -XX:TieredStopAtLevel=1' };

type Ports = Record<'client' | 'peer' | 'admin', number>;

const freePorts = async (): Promise<Ports> => ({
  client: await freePort(),
  peer: await freePort(),
  admin: await freePort(),
});

/** The machine `lisbon-1.new` runs the replica `lisbon-1`, at other addresses. */
const listed = (machine: string) => machine.split('.')[0] as string;

export class Machines {
  /** Each replaced home's number, for the files that are written from now on. */
  lives: Record<string, number> | undefined;
  /** The release of the processes and commands that start from now on. */
  launcher = LAUNCHER;
  readonly #running = new Map<string, { child: ChildProcess; log: string }>();

  private constructor(
    readonly folder: string,
    private readonly ports: Map<string, Ports>,
  ) {}

  /** Each id starts with its region and a dash. Writes `lantern.yaml`, which lists them all. */
  static async create(t: TestContext, ...ids: string[]): Promise<Machines> {
    const ports = new Map<string, Ports>();
    for (const id of ids) ports.set(id, await freePorts());
    const machines = new Machines(mkdtempSync(join(tmpdir(), 'lantern-machines-')), ports);
    mkdirSync(join(machines.folder, 'cache'));
    machines.configure('lantern.yaml', ids);
    t.after(async () => {
      await Promise.all(ids.map((id) => machines.kill(id)));
      rmSync(machines.folder, { recursive: true });
    });
    return machines;
  }

  configure(file: string, ids: string[], cluster: string | null = 'boards'): void {
    const regions: Record<string, object[]> = {};
    for (const id of ids) {
      const region = id.split('-')[0] as string;
      const [client, peer, admin] = (['client', 'peer', 'admin'] as const).map((use) =>
        this.#address(id, use),
      );
      regions[region] = [...(regions[region] ?? []), { id: listed(id), client, peer, admin }];
    }
    const open = { auth: 'none', client_tls: 'none', peer_tls: 'none' };
    const config = { ...(cluster && { cluster }), ...open, lives: this.lives, regions };
    writeFileSync(join(this.folder, file), JSON.stringify(config));
  }

  /** Waits until its admin port answers. */
  async start(id: string, { config = 'lantern.yaml', flags = [] as string[], env = {} } = {}) {
    const words = ['serve', '--config', config, '--replica', listed(id), '--data', id, ...flags];
    await this.#launch(id, words, env);
  }

  /** Runs a gateway of its region on that machine. */
  async startGateway(id: string, config: string): Promise<void> {
    const [client, admin] = [this.#address(id, 'client'), this.#address(id, 'admin')];
    const words = `gateway --config ${config} --region ${id.split('-')[0]} --client ${client} --admin ${admin}`;
    await this.#launch(id, words.split(' '), {});
  }

  async #launch(id: string, words: string[], env: object): Promise<void> {
    const child = spawn(this.launcher, words, {
      cwd: this.folder,
      env: { ...ENV, CACHE_DIRECTORY: join(this.folder, 'cache'), ...env },
    });
    const running = { child, log: '' };
    for (const output of [child.stdout, child.stderr]) {
      output.on('data', (text) => {
        running.log += text;
      });
    }
    this.#running.set(id, running);
    await until(`${id} answers`, () => this.admin(id, '/healthz').catch(() => false));
  }

  async kill(id: string): Promise<void> {
    const running = this.#running.get(id);
    if (running) await end(running.child, 'SIGKILL');
  }

  signal(id: string, signal: NodeJS.Signals): void {
    this.#running.get(id)?.child.kill(signal);
  }

  async wipe(id: string): Promise<void> {
    await this.kill(id);
    rmSync(join(this.folder, id), { recursive: true });
  }

  /** Gives it other ports in `lantern.yaml`, as on a machine at another site. */
  async readdress(id: string): Promise<void> {
    this.ports.set(id, await freePorts());
    this.configure('lantern.yaml', [...this.ports.keys()]);
  }

  client(id: string): string {
    return `http://${this.#address(id, 'client')}`;
  }

  log(id: string): string {
    return this.#running.get(id)?.log ?? '';
  }

  async admin(id: string, path: string): Promise<string> {
    return (await fetch(`http://${this.#address(id, 'admin')}${path}`)).text();
  }

  /** Publishes to a topic of that home, or of the replica's own region. */
  async publish(
    id: string,
    home = id.split('-')[0],
    key?: string,
  ): Promise<{ status: number; cursor?: string; seq?: number }> {
    const response = await fetch(`${this.client(id)}/v1/publish`, {
      method: 'POST',
      body: JSON.stringify({ topic: `${home}/board`, data: 1, key }),
    });
    return { status: response.status, ...(await response.json()) };
  }

  /** Repeats a publish until it is stored, and gives its cursor. Its key keeps it from doubling. */
  async store(id: string, home?: string): Promise<string> {
    const key = randomUUID();
    let cursor: string | undefined;
    await until(`${id} stores a publish`, async () => {
      ({ cursor } = await this.publish(id, home, key));
      return cursor;
    });
    return cursor as string;
  }

  /** Runs a command of `lantern`, with `lantern.yaml` unless the words name another file. */
  run(words: string, env = {}): Promise<{ code: number; text: string }> {
    const args = (words.includes('--config') ? words : `${words} --config lantern.yaml`).split(' ');
    return new Promise((resolve) =>
      execFile(
        this.launcher,
        args,
        { cwd: this.folder, env: { ...ENV, ...env } },
        (error, out, err) => resolve({ code: Number(error?.code ?? 0), text: out + err }),
      ),
    );
  }

  #address(id: string, use: keyof Ports): string {
    return `127.0.0.1:${this.ports.get(id)?.[use]}`;
  }
}
