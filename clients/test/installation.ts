// A cluster as the guides set it up: the folders of `lantern init`, TLS, tokens, a gateway, both
// shipped proxies, and an outbox relay. Each machine is a loopback address of its own.

import { doesNotMatch, equal, match } from 'node:assert/strict';
import { type ChildProcess, spawn } from 'node:child_process';
import { mkdirSync, mkdtempSync, readFileSync, rmSync, writeFileSync } from 'node:fs';
import { request } from 'node:https';
import { tmpdir } from 'node:os';
import { join } from 'node:path';
import type { TestContext } from 'node:test';
import { answers, docsExample, end, freePort, LAUNCHER, ROOT, until } from './cluster.ts';
import { Postgres } from './postgres.ts';
import { output } from './programs.ts';
import { PROXIES, startProxy } from './proxies.ts';

const GATEWAY_HOST = '127.0.0.9';
const BOARD = 'lisbon/acme/plan';

/** A busy machine may refuse anything for a while. A wrong key or name is refused for good. */
export async function patiently(attempt: () => Promise<unknown>): Promise<void> {
  const succeeds = () =>
    attempt().then(
      () => true,
      () => false,
    );
  await until('it succeeds', succeeds).catch(attempt);
}

export class Installation {
  readonly #folder = mkdtempSync(join(tmpdir(), 'lantern-guides-'));
  readonly #running = new Map<string, ChildProcess>();
  /** Of the replicas and the gateway that should serve now. */
  readonly #urls = new Map<string, { client: string; admin: string }>();
  readonly #machines = new Map<string, string>();
  #settings = '';

  private constructor(
    private readonly postgres: Postgres,
    private readonly ports: Record<'client' | 'peer' | 'admin', number>,
  ) {}

  /** Its region is `lisbon-1` on 127.0.0.2. The relay also knows 127.0.0.3 to 127.0.0.6. */
  static async create(t: TestContext): Promise<Installation> {
    const ports = { client: await freePort(), peer: await freePort(), admin: await freePort() };
    const site = new Installation(await Postgres.create(), ports);
    t.after(async () => {
      await Promise.all([...site.#running.values()].map((child) => end(child, 'SIGKILL')));
      await site.postgres.remove();
      rmSync(site.#folder, { recursive: true });
    });
    await site.#install();
    return site;
  }

  shell(script: string): Promise<string> {
    const options = 'JAVA_OPTS=-XX:TieredStopAtLevel=1';
    const path = `PATH=${ROOT}:${process.env.PATH}`;
    return output(this.#folder, 'env', [options, path, 'bash', '-ec', script]);
  }

  read(name: string): string {
    return readFileSync(join(this.#folder, name), 'utf8');
  }

  /** Gives replicas other hosts in the config, or with `null` takes them out, and runs `init`. */
  async list(changes: Record<string, string | null>): Promise<void> {
    for (const [id, host] of Object.entries(changes)) {
      if (host) this.#machines.set(id, host);
      else this.#machines.delete(id);
    }
    const lisbon = [...this.#machines].map(([id, host]) => ({ id, ...this.#addresses(host) }));
    const config = `${this.#settings}regions: ${JSON.stringify({ lisbon })}\n`;
    writeFileSync(join(this.#folder, 'cluster/lantern.yaml'), config);
    await this.shell('lantern init cluster');
  }

  /** On the machine that the config names, whose disk is empty the first time. */
  async start(id: string): Promise<void> {
    const host = this.#machines.get(id) as string;
    const words = `serve --config cluster/${id}/lantern.yaml --replica ${id} --data ${host}`;
    await this.#serve(id, host, words);
  }

  async kill(id: string): Promise<void> {
    this.#urls.delete(id);
    await end(this.#running.get(id) as ChildProcess, 'SIGKILL');
  }

  /** New connections get through by every way in, and `lantern status` agrees unless `isMidway`. */
  async check(t: TestContext, isMidway = false): Promise<void> {
    const servers = [...this.#urls.values()];
    for (const { admin } of servers) await until(admin, () => answers(`${admin}/readyz`));
    if (!isMidway) await patiently(() => this.#checkStatus());
    const ca = this.read('cluster/ca.pem');
    for (const { client } of servers) await this.#store(client, ca);
    const site =
      this.read('site/local-1/client-cert.pem') + this.read('site/local-1/client-key.pem');
    for (const program of PROXIES) {
      const pems = { 'ca.pem': ca, 'site.pem': site };
      const url = await startProxy(t, program, this.#folder, servers, pems);
      await this.#store(url, this.read('site/ca.pem'));
    }
    await this.#edit();
  }

  async #install(): Promise<void> {
    await this.shell(`lantern init site
      lantern init cluster --region lisbon=127.0.0.2 --gateway-host ${GATEWAY_HOST}
      lantern token --config cluster/lantern.yaml --publish '*' --reset '*' --subscribe '*' >token`);
    this.#settings = this.read('cluster/lantern.yaml').replace(/^regions:.*/ms, '');
    await this.list({ 'lisbon-1': '127.0.0.2' });
    await this.start('lisbon-1');
    await this.shell('lantern form --config cluster/lantern.yaml');
    const { client, admin } = this.#addresses(GATEWAY_HOST);
    const words = `gateway --config cluster/gateway/lantern.yaml --region lisbon --client ${client} --admin ${admin}`;
    await this.#serve('gateway', GATEWAY_HOST, words);
    await this.postgres.pool.query(docsExample('outbox.md', 'outbox.sql'));
    await this.postgres.pool.query(docsExample('outbox.md', 'checksum.sql'));
    const urls = [2, 3, 4, 5, 6].map((last) => `https://127.0.0.${last}:${this.ports.client}`);
    const relay = `outbox --database ${this.postgres.url} --url ${urls} --ca cluster/ca.pem --token-file token`;
    this.#spawn('relay', 'relay', relay);
  }

  #addresses(host: string) {
    const { client, peer, admin } = this.ports;
    return { client: `${host}:${client}`, peer: `${host}:${peer}`, admin: `${host}:${admin}` };
  }

  async #serve(name: string, host: string, words: string): Promise<void> {
    const { client, admin } = this.#addresses(host);
    this.#spawn(name, host, words);
    this.#urls.set(name, { client: `https://${client}`, admin: `http://${admin}` });
    await until(`${name} answers`, () => answers(`http://${admin}/healthz`));
  }

  #spawn(name: string, machine: string, words: string): void {
    const CACHE_DIRECTORY = join(this.#folder, `cache-of-${machine}`);
    mkdirSync(CACHE_DIRECTORY, { recursive: true });
    const JAVA_OPTS = '-Xmx256m -XX:TieredStopAtLevel=1';
    const env = { ...process.env, LANTERN_FORM: '', CACHE_DIRECTORY, JAVA_OPTS };
    const options = { cwd: this.#folder, env, stdio: 'ignore' } as const;
    this.#running.set(name, spawn(LAUNCHER, words.split(' '), options));
  }

  /** That a replica is sick says only that the machine is busy. */
  async #checkStatus(): Promise<void> {
    const text = await this.shell('lantern status --config cluster/lantern.yaml || true');
    match(text, /No problems|is sick/);
    doesNotMatch(text, /^! (?!.*is sick)/m);
  }

  #store(url: string, ca: string): Promise<void> {
    return patiently(async () => equal(await this.#publish(url, ca), 200, url));
  }

  /** Node checks the certificate against the URL's host. */
  #publish(url: string, ca: string): Promise<number | undefined> {
    const headers = { authorization: `Bearer ${this.read('token').trim()}` };
    return new Promise((resolve, reject) => {
      request(`${url}/v1/publish`, { method: 'POST', ca, headers, agent: false })
        .on('response', (response) => resolve(response.resume().statusCode))
        .on('error', reject)
        .end('{"topic":"lisbon/acme/direct","data":1}');
    });
  }

  async #edit(): Promise<void> {
    const source = encodeURIComponent(docsExample('outbox.md', 'outbox.mjs'));
    const { fetchBoard, moveCard } = await import(`data:text/javascript,${source}`);
    const { pool } = this.postgres;
    await until('the relay has begun', () => fetchBoard(pool, BOARD).catch(() => false));
    await moveCard(pool, BOARD, 'card', 'done');
    const isEmpty = async () => !(await pool.query('select from outbox')).rowCount;
    await until('the relay has published the edit', isEmpty);
  }
}
