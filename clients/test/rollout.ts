// A replica, gateways behind the proxies' examples, and viewers, for the rollout's test and benchmark.
// Importing this starts the replica before the file's tests, and stops it after them.

import { deepEqual } from 'node:assert/strict';
import { type ChildProcess, spawn } from 'node:child_process';
import { mkdtempSync, readFileSync, rmSync, writeFileSync } from 'node:fs';
import { tmpdir } from 'node:os';
import { join } from 'node:path';
import { after, before, type TestContext } from 'node:test';
import { setTimeout as sleep } from 'node:timers/promises';
import type { Page } from 'playwright-core';
import WebSocket from 'ws';
import { Lantern } from '../typescript/src/index.ts';
import { answers, end, freePort, LAUNCHER, until } from './cluster.ts';
import { output } from './programs.ts';
import { type PROXIES, startProxy } from './proxies.ts';
import { launchChromium, serveSite } from './web.ts';

export const folder = mkdtempSync(join(tmpdir(), 'lantern-rollout-'));
export const read = (name: string) => readFileSync(join(folder, name), 'utf8');
const lantern = (...args: string[]) => output(folder, LAUNCHER, args);
const processes: ChildProcess[] = [];
export let token: string;

async function start(args: string, admin: string): Promise<ChildProcess> {
  const env = {
    ...process.env,
    CACHE_DIRECTORY: folder,
    LANTERN_FORM: '1',
    JAVA_OPTS: '-Xmx256m -XX:TieredStopAtLevel=1',
  };
  const started = spawn(LAUNCHER, args.split(' '), { cwd: folder, env, stdio: 'ignore' });
  processes.push(started);
  await until(`${admin} is ready`, () => answers(`${admin}/readyz`));
  return started;
}

before(async () => {
  await lantern('init', '.', '--region', 'local=127.0.0.1');
  const admin = await freePort();
  const config = read('lantern.yaml')
    .replace('drain: 20s', 'drain: 4s')
    .replace(':8080', `:${await freePort()}`)
    .replace(':7400', `:${await freePort()}`)
    .replace(':9400', `:${admin}`);
  writeFileSync(join(folder, 'lantern.yaml'), config);
  await lantern('init', '.');
  token = await lantern('token', '--subscribe=*', '--publish=*');
  const serve = 'serve --config local-1/lantern.yaml --replica local-1 --data data';
  await start(serve, `http://127.0.0.1:${admin}`);
});
after(async () => {
  await Promise.all(processes.map((process) => end(process, 'SIGKILL')));
  rmSync(folder, { recursive: true });
});

type Gateway = Awaited<ReturnType<typeof startGateway>>;

export async function startGateway(t: TestContext) {
  const [client, admin] = [`127.0.0.1:${await freePort()}`, `127.0.0.1:${await freePort()}`];
  const args = `gateway --config gateway/lantern.yaml --region local --client ${client} --admin ${admin}`;
  let running: ChildProcess;
  const gateway = {
    client: `https://${client}`,
    admin: `http://${admin}`,
    stop: (signal: NodeJS.Signals) => end(running, signal),
    async start() {
      running = await start(args, gateway.admin);
    },
  };
  await gateway.start();
  t.after(() => gateway.stop('SIGKILL'));
  return gateway;
}

/** Notes its events, its setbacks, and its longest time offline. */
class Viewer {
  readonly seqs: number[] = [];
  /** The connections that it lost, and its attempts to connect that failed. */
  setbacks = 0;
  /** What became of each socket, to explain a failure. */
  readonly story: string[] = [];
  offlineMs = 0;
  #offlineSince: number | undefined = performance.now();

  constructor(readonly kind: 'socket' | 'stream') {}

  note(isOnline: boolean, seq?: number): void {
    const now = performance.now();
    this.offlineMs = Math.max(this.offlineMs, now - (this.#offlineSince ?? now));
    this.#offlineSince = isOnline ? undefined : (this.#offlineSince ?? now);
    if (seq) this.seqs.push(seq);
  }
}

/** A topic's viewers. Its sockets are Node's, since Chromium delays those of a page that has many. */
export class Audience {
  readonly viewers: Viewer[] = [];
  readonly #clients: Lantern[] = [];
  #published = 0;

  private constructor(
    private readonly page: Page,
    private readonly url: string,
    private readonly topic: string,
  ) {}

  static async gather(t: TestContext, url: string, topic: string): Promise<Audience> {
    const page = await (await launchChromium(t)).newPage({ ignoreHTTPSErrors: true });
    await page.goto(await serveSite(t, { '/': () => '<!doctype html>' }));
    const audience = new Audience(page, url, topic);
    t.after(() => {
      for (const client of audience.#clients) client.close();
    });
    await page.exposeFunction('note', (index: number, isOnline: boolean, seq?: number) => {
      const viewer = audience.viewers[index] as Viewer;
      if (!isOnline) viewer.setbacks++;
      viewer.note(isOnline, seq);
    });
    await page.evaluate(`import('${url}/v1/client.js').then(({ Publisher }) => {
      window.publisher = new Publisher({ addresses: ['${url}'], token: '${token}' });
    })`);
    for (let i = 0; i < 10; i++) await audience.arrive();
    await audience.catchUp();
    for (const viewer of audience.viewers) viewer.offlineMs = viewer.setbacks = 0;
    return audience;
  }

  /** Four with the client, and one with a plain EventSource. */
  async arrive(): Promise<void> {
    for (let i = 0; i < 4; i++) this.#openSocket();
    const index = this.viewers.push(new Viewer('stream')) - 1;
    const query = new URLSearchParams({ access_token: token, topic: this.topic, cursor: '0' });
    await this.page.evaluate(`{
      const source = new EventSource('${this.url}/v1/events?${query}');
      source.onerror = () => note(${index}, false);
      source.onmessage = ({ data }) => {
        const { type, seq } = JSON.parse(data);
        note(${index}, true, type === 'event' && seq);
      };
    }`);
  }

  async publish(): Promise<void> {
    await this.page.evaluate(`publisher.publish('${this.topic}', 1)`);
    this.#published++;
  }

  /** Checks that each has every event, once and in order. */
  async catchUp(): Promise<void> {
    await this.publish();
    await until('all have caught up', () =>
      this.viewers.every(({ seqs }) => seqs.length >= this.#published),
    );
    const every = Array.from({ length: this.#published }, (_, i) => i + 1);
    for (const { seqs } of this.viewers) deepEqual(seqs, every);
  }

  #openSocket(): void {
    const viewer = new Viewer('socket');
    const ca = read('ca.pem');
    let attempts = 0;
    const client = new Lantern({
      addresses: [this.url],
      token,
      WebSocket: class extends WebSocket {
        constructor(url: string) {
          super(url, { ca });
          if (attempts++ > 0) viewer.setbacks++;
          const tell = (what: string) => viewer.story.push(`${performance.now() | 0} ms: ${what}`);
          this.on('open', () => tell('open'))
            .on('error', ({ message }) => tell(message))
            .on('close', (code, reason) => tell(`closed with ${code} ${reason}`));
        }
      },
      onState: (state) => viewer.note(state === 'connected'),
      onError() {},
    });
    const onEvent = ({ seq }: { seq: number }) => viewer.note(true, seq);
    client.subscribe(this.topic, { cursor: '0', onEvent, onReset: onEvent });
    this.viewers.push(viewer);
    this.#clients.push(client);
  }
}

/** Starts two gateways behind a proxy, and returns its URL too. */
export async function behindProxy(t: TestContext, program: (typeof PROXIES)[number]) {
  const gateways = await Promise.all([startGateway(t), startGateway(t)]);
  const url = await startProxy(t, program, folder, gateways, {
    'ca.pem': read('ca.pem'),
    'site.pem': read('local-1/client-cert.pem') + read('local-1/client-key.pem'),
  });
  return { gateways, url };
}

/** Each is stopped as soon as the last is ready again, while viewers arrive and events flow. */
export async function restartInTurn(
  gateways: Gateway[],
  audience: Audience,
  signal: NodeJS.Signals,
) {
  for (const gateway of gateways) {
    const restarted = gateway.stop(signal).then(gateway.start);
    for (let i = 0; i < 5; i++) {
      await Promise.all([audience.arrive(), audience.publish(), sleep(400)]);
    }
    await restarted;
  }
  await audience.catchUp();
}
