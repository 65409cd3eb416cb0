import { type ChildProcess, execFileSync, spawn } from 'node:child_process';
import { chownSync, mkdtempSync, readdirSync, rmSync } from 'node:fs';
import { tmpdir } from 'node:os';
import { join } from 'node:path';
import pg from 'pg';
import { end, freePort, until } from './cluster.ts';

/** PostgreSQL refuses to run as root. */
const OWNER = process.getuid?.() === 0 ? { uid: 65534, gid: 65534 } : undefined;

/** A server of its own, from the programs on the PATH or else from Debian's newest. */
export class Postgres {
  readonly folder = mkdtempSync(join(tmpdir(), 'lantern-postgres-'));
  readonly url: string;
  readonly pool: pg.Pool;
  /** The folder that it runs from, inside `folder`. */
  data = 'data';
  #server: ChildProcess | undefined;

  private constructor(readonly port: number) {
    this.url = `postgres://app@127.0.0.1:${port}/postgres`;
    // Tests stop the server under idle connections.
    this.pool = new pg.Pool({ connectionString: this.url }).on('error', () => {});
  }

  static async create(): Promise<Postgres> {
    const postgres = new Postgres(await freePort());
    if (OWNER) chownSync(postgres.folder, OWNER.uid, OWNER.gid);
    postgres.run(
      'initdb',
      '--no-sync',
      '--username=app',
      '--auth=trust',
      '--encoding=UTF8',
      'data',
    );
    await postgres.start();
    return postgres;
  }

  /** Runs a program as the server's owner, in its folder. */
  run(program: string, ...args: string[]): void {
    execFileSync(program, args, { ...this.#options(), stdio: 'pipe' });
  }

  /** Starts a program as the server's owner, in its folder. */
  spawn(program: string, ...args: string[]): ChildProcess {
    return spawn(program, args, { ...this.#options(), stdio: 'ignore' });
  }

  async start(data = this.data): Promise<void> {
    this.data = data;
    const settings = ['-D', data, '-p', `${this.port}`, '-h', '127.0.0.1', '-k', '', '-F'];
    this.#server = this.spawn('postgres', ...settings);
    await until('PostgreSQL answers', () => this.pool.query('select').catch(() => false));
  }

  /** After `SIGQUIT` it starts as after a crash. */
  async stop(signal: 'SIGINT' | 'SIGQUIT' = 'SIGINT'): Promise<void> {
    if (this.#server) await end(this.#server, signal);
  }

  async remove(): Promise<void> {
    await this.pool.end();
    await this.stop();
    rmSync(this.folder, { recursive: true });
  }

  #options() {
    const PATH = [process.env.PATH, ...debianFolders()].join(':');
    return { ...OWNER, cwd: this.folder, env: { PATH, LC_ALL: 'C', HOME: this.folder } };
  }
}

function debianFolders(): string[] {
  try {
    const versions = readdirSync('/usr/lib/postgresql').sort((a, b) => Number(b) - Number(a));
    return versions.map((version) => `/usr/lib/postgresql/${version}/bin`);
  } catch {
    return [];
  }
}
