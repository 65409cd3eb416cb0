import { type ChildProcess, spawn } from 'node:child_process';
import { writeFileSync } from 'node:fs';
import { join } from 'node:path';
import type { TestContext } from 'node:test';
import { pathToFileURL } from 'node:url';
import { isDeepStrictEqual } from 'node:util';
import { Lantern, type TopicState } from 'lantern-client';
import pg from 'pg';
import WebSocket from 'ws';
import { range } from '../typescript/test/fakes.ts';
import { Cluster, end, LAUNCHER, until } from './cluster.ts';
import { Postgres } from './postgres.ts';

export interface Page {
  readonly topic: string;
  cards?: object;
  state?: TopicState;
  loads: number;
  /** How often it has become `live`. */
  lives: number;
}

export interface RelayOptions {
  url?: string;
  tokenFile?: string;
  flags?: string[];
  heap?: string;
  env?: object;
  replicas?: string;
  /** Where a backend sends the pulse: by default to the relay's `url`, and with `null` nowhere. */
  pulseUrl?: string | null;
}

// biome-ignore lint/suspicious/noExplicitAny: the docs' examples are plain JavaScript.
type Examples = any;

/** As `until`, where the time matters. */
export function soon(what: string, holds: () => unknown, limitMs = 15_000): Promise<void> {
  const deadlineMs = Date.now() + limitMs;
  return until(what, () => {
    if (Date.now() > deadlineMs) throw new Error(`gave up waiting until ${what}`);
    return holds();
  });
}

/**
 * Sends the pulse until the test ends. It keeps no connection, which a restore would have to wait
 * for. It soon repeats a call that failed, as the first ones do until a relay has made the function.
 */
export function sendPulse(t: TestContext, connectionString: string): void {
  let hasEnded = false;
  const pulse = async () => {
    if (hasEnded) return;
    const backend = new pg.Client({ connectionString, connectionTimeoutMillis: 2_000 });
    const waitMs = await backend
      .on('error', () => {})
      .connect()
      .then(() => backend.query('select lantern_pulse()'))
      .then(
        () => 2_000,
        () => 200,
      );
    backend.end().catch(() => {});
    setTimeout(pulse, waitMs).unref();
  };
  t.after(() => {
    hasEnded = true;
  });
  pulse();
}

/** A real PostgreSQL and a real cluster, with the docs' tables and code between them. */
export class Rig {
  #edits = 0;

  private constructor(
    readonly cluster: Cluster,
    readonly postgres: Postgres,
    readonly recipe: Examples,
    /** The recipe less its checksum, by which a page would mend the relay's mistakes and hide them. */
    readonly docs: Examples,
  ) {}

  static async start(...flags: string[]): Promise<Rig> {
    const [cluster, postgres] = await Promise.all([
      Cluster.start('--regions', 'lisbon,sydney', '--replicas', '1', '--auth', ...flags),
      Postgres.create(),
    ]);
    await cluster.control('delay', 'lisbon', 'sydney', '20');
    await postgres.pool.query(cluster.example('outbox.md', 'outbox.sql'));
    const recipe =
      cluster.example('outbox.md', 'outbox.mjs') + cluster.example('client.md', 'follow.mjs');
    const unchecked = recipe
      .replaceAll('board_checksum(cards)', 'null::text')
      .replace('checksum, generation };', 'generation };');
    const load = (name: string, source: string) => {
      const file = join(cluster.folder, name);
      writeFileSync(file, source);
      return import(pathToFileURL(file).href);
    };
    writeFileSync(join(cluster.folder, 'token'), `${cluster.token(3_600)}\r\n`);
    return new Rig(
      cluster,
      postgres,
      await load('recipe.mjs', recipe),
      await load('docs.mjs', unchecked),
    );
  }

  async stop(): Promise<void> {
    await Promise.all([this.cluster.stop(), this.postgres.remove()]);
  }

  startRelay(t: TestContext, options: RelayOptions = {}): ChildProcess & { log: string } {
    const { url = this.postgres.url, tokenFile = 'token', flags = [], heap = '256m' } = options;
    const urls = options.replicas ?? this.cluster.replicas.map(({ client }) => client).join();
    const JAVA_OPTS = `-XX:TieredStopAtLevel=1 -XX:+ExitOnOutOfMemoryError -Xmx${heap}`;
    const relay = spawn(LAUNCHER, ['outbox', '--url', urls, '--token-file', tokenFile, ...flags], {
      cwd: this.cluster.folder,
      env: { ...process.env, DATABASE_URL: url, JAVA_OPTS, ...options.env },
      stdio: ['ignore', 'ignore', 'pipe'],
    });
    const logged = Object.assign(relay, { log: '' });
    relay.stderr.on('data', (text) => {
      logged.log += text;
      t.diagnostic(`${text}`.trim());
    });
    t.after(() => end(relay, 'SIGKILL'));
    if (options.pulseUrl !== null) sendPulse(t, options.pulseUrl ?? url);
    return logged;
  }

  /** Each edit is to a card of its own, so a page that misses or invents one stays wrong. */
  async edit(topic: string, count = 1, db: object = this.postgres.pool): Promise<void> {
    for (const _ of range(count)) await this.docs.moveCard(db, topic, `${++this.#edits}`, 'done');
  }

  fetchBoard(topic: string): Promise<{ board: object; seq: number; generation: string }> {
    return this.docs.fetchBoard(this.postgres.pool, topic);
  }

  async waiting(topics = '%'): Promise<number> {
    const sql = 'select count(*) from outbox where topic like $1';
    return Number((await this.postgres.pool.query(sql, [topics])).rows[0].count);
  }

  drained(topics?: string): Promise<void> {
    return until('the outbox is empty', async () => !(await this.waiting(topics)));
  }

  connect(t: TestContext, region: string): Lantern {
    const addresses = this.cluster.addresses(region);
    const token = this.cluster.token(3_600);
    const lantern = new Lantern({ addresses, token, WebSocket, onError() {} });
    t.after(() => lantern.close());
    return lantern;
  }

  /** Opens a page on each topic, and waits until they all show the database. */
  async open(t: TestContext, region: string, topics: string[], state: TopicState = 'live') {
    const lantern = this.connect(t, region);
    const pages = topics.map((topic) => this.follow(lantern, topic, () => this.fetchBoard(topic)));
    await this.agree(pages, state);
    return pages;
  }

  /** The docs' page, with snapshots from this backend. */
  follow(lantern: Lantern, topic: string, backend: () => Promise<object>): Page {
    const page: Page = { topic, loads: 0, lives: 0 };
    const fetchBoard = () => backend().finally(() => page.loads++);
    const render = (cards: object) => Object.assign(page, { cards });
    this.docs.openBoard(lantern, topic, fetchBoard, render, (state: TopicState) => {
      page.state = state;
      if (state === 'live') page.lives++;
    });
    return page;
  }

  async agree(pages: Page[], state: TopicState = 'live', wait = until): Promise<void> {
    for (const page of pages) {
      await wait(`${page.topic} is ${state}, and equals the database`, async () => {
        const { board } = await this.fetchBoard(page.topic).catch(() => ({ board: null }));
        return page.state === state && isDeepStrictEqual(page.cards, board);
      });
    }
  }

  /** Waits until each page equals the database, or else does not say `live`. */
  async honest(pages: Page[]): Promise<void> {
    for (const page of pages) {
      await until(`${page.topic} is right, or not live`, async () => {
        const sql = 'select cards from boards where topic = $1';
        const { rows } = await this.postgres.pool.query(sql, [page.topic]);
        return page.state !== 'live' || isDeepStrictEqual(page.cards, rows[0]?.cards ?? {});
      });
    }
  }

  /** Makes another database, with the docs' tables. */
  async addDatabase(t: TestContext, name: string) {
    await this.postgres.pool.query(`create database ${name}`);
    const url = this.postgres.url.replace(/postgres$/, name);
    this.postgres.run('psql', url, '-c', this.cluster.example('outbox.md', 'outbox.sql'));
    const pool = this.postgres.connect(url);
    t.after(() => pool.end());
    return { url, pool };
  }

  /** Opens a page, and copies its board into a second database with a relay of its own. */
  async openCopied(t: TestContext, topic: string) {
    const { url, pool: second } = await this.addDatabase(t, 'second');
    this.startRelay(t);
    this.startRelay(t, { url });
    const copiedSeq = async () => (await this.docs.fetchBoard(second, topic).catch(() => ({}))).seq;
    await this.edit(topic);
    await this.drained(topic);
    const pages = await this.open(t, 'sydney', [topic]);
    const { seq } = await this.fetchBoard(topic);
    await until('its relay has begun', async () => (await copiedSeq()) === 0);
    await second.query(`insert into boards values ($1, $2, '{}')`, [topic, seq]);
    await until('the copy has reset it', async () => (await copiedSeq()) > seq);
    return { pages, second };
  }

  /** Gives the tables to the role `relay`, which is no superuser. */
  async addRelayRole(): Promise<void> {
    await this.postgres.pool.query(`
      create role relay login; grant create on database postgres to relay;
      grant create on schema public to relay;
      alter table boards owner to relay; alter table outbox owner to relay`);
  }

  /** Waits until Lantern has stored a heartbeat that was written from now on. */
  async heartbeat(home = 'lisbon'): Promise<void> {
    const { pool } = this.postgres;
    const { now } = (await pool.query('select now()::text')).rows[0];
    const sql =
      'select from public_lantern.lantern_generations where home = $1 and key is null and written_at > $2';
    await until('a heartbeat', () =>
      pool.query(sql, [home, now]).then(
        ({ rowCount }) => rowCount,
        () => false,
      ),
    );
  }
}
