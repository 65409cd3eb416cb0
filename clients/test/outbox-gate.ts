import { connect, createServer, type Socket } from 'node:net';
import type { TestContext } from 'node:test';
import { freePort } from './cluster.ts';

/** Only the relay's scan of the whole outbox sends this. */
export const FULL_SCAN = 'enable_indexscan = off';
/** Only its reading of the rows that it is about to publish sends this. */
export const READ = 'row_number()';

/** Only its request for resets, after it has claimed some boards, sends this. */
export const ASK_FOR_RESETS = '- head, ';

/** Stands between a relay and a server on this machine, to hold requests or to change the server. */
export class Gate {
  readonly #clients = new Set<Socket>();
  /** The requests that wait, by the text that they were held for. */
  readonly #held = new Map<string, (() => void)[]>();
  #target: URL;

  private constructor(
    readonly url: string,
    target: string,
  ) {
    this.#target = new URL(target);
  }

  static async before(t: TestContext, target: string): Promise<Gate> {
    const port = await freePort();
    const gate = new Gate(target.replace(/:\d+/, `:${port}`), target);
    const listener = createServer({ noDelay: true }, (client) => gate.#forward(client));
    t.after(() => listener.close());
    listener.listen(port, '127.0.0.1');
    return gate;
  }

  get isHolding(): boolean {
    return [...this.#held.values()].some(({ length }) => length > 0);
  }

  /** Until `release`, a request that has this text waits, as for a slow disk. */
  hold(text: string): void {
    this.#held.set(text, []);
  }

  release(text: string): void {
    for (const send of this.#held.get(text) ?? []) send();
    this.#held.delete(text);
  }

  leadTo(target: string): void {
    this.#target = new URL(target);
    for (const client of this.#clients) client.destroy();
  }

  /** New connections go to `target`. The open ones get no more answers, and are not closed. */
  vanishFor(target: string): void {
    this.#target = new URL(target);
    for (const client of this.#clients) client.removeAllListeners('data').resume();
  }

  #forward(client: Socket): void {
    const server = connect({ port: Number(this.#target.port), host: '127.0.0.1', noDelay: true });
    this.#clients.add(client);
    server.on('error', () => client.destroy()).pipe(client);
    client.on('error', () => {});
    client.on('close', () => {
      this.#clients.delete(client);
      server.destroy();
    });
    client.on('data', (bytes) => {
      const [, waiting] = [...this.#held].find(([text]) => bytes.includes(text)) ?? [];
      if (waiting) {
        client.pause();
        waiting.push(() => server.write(bytes, () => client.resume()));
      } else server.write(bytes);
    });
  }
}
