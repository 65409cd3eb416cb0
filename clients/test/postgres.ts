import { type ChildProcess, execFileSync, spawn } from 'node:child_process';
import { chownSync, mkdtempSync, readdirSync, rmSync } from 'node:fs';
import { connect, createServer } from 'node:net';
import { tmpdir } from 'node:os';
import { join } from 'node:path';
import type { TestContext } from 'node:test';
import pg from 'pg';
import { end, freePort, until } from './cluster.ts';

/** PostgreSQL refuses to run as root. */
const OWNER = process.getuid?.() === 0 ? { uid: 65534, gid: 65534 } : undefined;

/** A server of its own, from the programs on the PATH or else from Debian's newest. */
export class Postgres {
  readonly folder = mkdtempSync(join(tmpdir(), 'lantern-postgres-'));
  /** The folder that it runs from, inside `folder`. */
  data = 'data';
  pool: pg.Pool;
  #server: ChildProcess | undefined;
  #oldPrimaries: ChildProcess[] = [];

  private constructor(public port: number) {
    this.pool = this.connect();
  }

  get url(): string {
    return `postgres://app@127.0.0.1:${this.port}/postgres`;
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

  /** Tests stop the server under idle connections. */
  connect(connectionString = this.url): pg.Pool {
    return new pg.Pool({ connectionString }).on('error', () => {});
  }

  /** A URL that acts as a DNS name would: after a failover, only new connections move. */
  async namedUrl(t: TestContext, user = 'app'): Promise<string> {
    const port = await freePort();
    const forwarder = createServer({ noDelay: true }, (client) => {
      const server = connect({ port: this.port, host: '127.0.0.1', noDelay: true });
      client.on('error', () => server.destroy()).pipe(server);
      server.on('error', () => client.destroy()).pipe(client);
    }).listen(port, '127.0.0.1');
    t.after(() => forwarder.close());
    return `postgres://${user}@127.0.0.1:${port}/postgres`;
  }

  /** Streams from this server until it is promoted, or the test ends. */
  async standby(t: TestContext): Promise<pg.Pool> {
    const port = `${await freePort()}`;
    this.run('pg_basebackup', '-d', this.url, '-D', port, '-R', '-c', 'fast', '-N');
    const server = this.spawn('postgres', '-D', port, '-p', port, '-h', '127.0.0.1', '-k', '');
    const standby = this.connect(`postgres://app@127.0.0.1:${port}/postgres`);
    t.after(() => standby.end().then(() => end(server, 'SIGQUIT')));
    await until('it answers', () => standby.query('select').catch(() => false));
    return standby;
  }

  /** Moves to a copy on another port, and leaves the old primary running. */
  async failOver(): Promise<void> {
    const data = `promoted-${this.#oldPrimaries.push(this.#server as ChildProcess)}`;
    this.run('pg_basebackup', '-d', this.url, '-D', data, '-c', 'fast', '--no-sync');
    await this.pool.end();
    this.port = await freePort();
    this.pool = this.connect();
    await this.start(data);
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
    await Promise.all([this.stop(), ...this.#oldPrimaries.map((old) => end(old, 'SIGQUIT'))]);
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
