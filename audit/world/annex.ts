import { type ChildProcess, spawn } from 'node:child_process';
import { once } from 'node:events';
import { closeSync, openSync, rmSync, writeFileSync } from 'node:fs';
import { join } from 'node:path';
import { request } from '../clients/http.ts';
import { FIRST_PLAIN_PORT } from '../clients/transport.ts';
import { each, eventually } from '../wait.ts';
import { PATIENCE_MS, SMALL_JVM } from './node.ts';

const REGIONS = ['east', 'west'] as const;
type Region = (typeof REGIONS)[number];

/**
 * A second cluster, of two regions of one replica, with no load. It is for what would spoil a
 * part's own: other settings for `auth`, and the loss of a whole home.
 */
export class Annex {
  readonly #processes = new Map<Region, ChildProcess>();

  constructor(private readonly folder: string) {}

  port(region: Region, use: 'client' | 'peer' | 'admin' = 'client'): number {
    return FIRST_PLAIN_PORT + { client: 500, peer: 600, admin: 700 }[use] + REGIONS.indexOf(region);
  }

  file(name: string): string {
    return join(this.folder, `annex-${name}`);
  }

  async with(settings: string[], meanwhile: () => Promise<unknown>): Promise<void> {
    this.configure(settings);
    await each(REGIONS, (region) => this.start(region));
    await meanwhile();
    await each(REGIONS, (region) => this.destroy(region));
  }

  /** For replicas that start from now on. */
  configure(settings: string[], cluster = 'annex'): void {
    const line = (region: Region) => {
      const addresses = (['client', 'peer', 'admin'] as const).map(
        (use) => `${use}: "127.0.0.1:${this.port(region, use)}"`,
      );
      return `  ${region}: [{id: ${region}-1, ${addresses.join(', ')}}]`;
    };
    const lines = [
      `cluster: ${cluster}`,
      ...settings,
      'client_tls: none',
      'peer_tls: none',
      'regions:',
      ...REGIONS.map(line),
    ];
    writeFileSync(this.file('config.yaml'), `${lines.join('\n')}\n`);
  }

  async start(region: Region, openFiles = 4096): Promise<void> {
    const log = openSync(this.file(`${region}.log`), 'a');
    const serve = [
      'serve',
      '--config',
      this.file('config.yaml'),
      '--replica',
      `${region}-1`,
      '--data',
      this.file(region),
    ];
    const env = {
      ...process.env,
      CACHE_DIRECTORY: this.folder,
      LANTERN_FORM: '1',
      JAVA_OPTS: `-Xmx128m ${SMALL_JVM}`,
    };
    this.#processes.set(
      region,
      spawn('prlimit', [`--nofile=${openFiles}`, './lantern', ...serve], {
        stdio: ['ignore', log, log],
        env,
      }),
    );
    closeSync(log);
    const isReady = async () =>
      (await request(this.port(region, 'admin'), '/readyz')).status === 200;
    if (!(await eventually(PATIENCE_MS, isReady))) throw new Error(`${region}-1 is not ready`);
  }

  /** Kills its replica, and deletes its data. */
  async destroy(region: Region): Promise<void> {
    const child = this.#processes.get(region);
    this.#processes.delete(region);
    if (child?.kill('SIGKILL')) await once(child, 'exit');
    rmSync(this.file(region), { recursive: true, force: true });
  }
}
