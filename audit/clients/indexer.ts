import WebSocket from 'ws';
import type { Random } from '../random.ts';
import { epochOf, type FeedLog, note, type Run } from '../record.ts';
import { each, eventually } from '../wait.ts';
import { digestsIn } from './data.ts';
import { request } from './http.ts';
import { TOKEN } from './tokens.ts';
import type { Address } from './transport.ts';

const PARTS = [0, 1, 2, 3, 4, 5, 6, 7];
const RETURN_MS = 300;
const PATIENCE_MS = 90_000;

/** Turns a home's feed on before anything is published, and gives it a reader on each of those. */
export async function startIndexers(
  run: Run,
  home: string,
  nodes: Address[],
  first: Address[],
  random: Random,
): Promise<Indexer[]> {
  let cursor = '';
  const body = JSON.stringify({ feed: `${home}/*`, on: true });
  const isOn = await eventually(PATIENCE_MS, async () => {
    const { status, text } = await request(random.pick(nodes).clientPort, '/v1/feeds', { body });
    if (status === 200) cursor = JSON.parse(text).cursor;
    return status === 200;
  });
  note(run, 'staging', `the feed of ${home} is on`, true, isOn);
  return first.map((node) => new Indexer(run, home, cursor, node, nodes, random.fork(node.id)));
}

/** Once nothing is published any more. */
export async function finishIndexers(indexers: Indexer[]): Promise<void> {
  await each(indexers, (indexer) => indexer.finish());
}

/** Reads a home's feed, and resumes on any node: after a failure, and every few seconds. */
export class Indexer {
  readonly #log: FeedLog;
  readonly #cursors: string[];
  #socket: WebSocket | undefined;
  #isOver = false;

  constructor(
    run: Run,
    private readonly home: string,
    cursor: string,
    first: Address,
    private readonly nodes: Address[],
    private readonly random: Random,
  ) {
    this.#log = { reader: `indexer-${first.id}`, home, items: [], gaps: [] };
    this.#cursors = cursor.split(',');
    run.feeds.push(this.#log);
    this.#connect(first);
  }

  /** Waits until it has all that the home's replicas show. The judge says if that is everything. */
  async finish(): Promise<void> {
    const own = this.nodes.filter(({ region }) => region === this.home);
    const isAtHead = async (part: number, { clientPort }: Address) => {
      const { status, text } = await request(clientPort, `/v1/history?topic=${this.#name(part)}`);
      return status === 200 && JSON.parse(text).cursor === this.#cursors[part];
    };
    await eventually(PATIENCE_MS, async () => {
      const level = await Promise.all(own.flatMap((node) => PARTS.map((n) => isAtHead(n, node))));
      return level.every(Boolean);
    });
    this.#isOver = true;
    this.#socket?.terminate();
  }

  #name(part: number): string {
    return `${this.home}/*/${part}`;
  }

  #connect({ clientPort }: Address): void {
    if (this.#isOver) return;
    const headers = { authorization: `Bearer ${TOKEN}` };
    const socket = new WebSocket(`ws://127.0.0.1:${clientPort}/v1/ws`, { headers });
    const leaving = setTimeout(() => socket.terminate(), this.random.between(2000, 20_000));
    this.#socket = socket
      .on('open', () => {
        for (const [part, cursor] of this.#cursors.entries())
          socket.send(JSON.stringify({ type: 'subscribe', topic: this.#name(part), cursor }));
      })
      .on('message', (data) => this.#receive(`${data}`))
      .on('error', () => {})
      .on('close', () => {
        clearTimeout(leaving);
        setTimeout(() => this.#connect(this.random.pick(this.nodes)), RETURN_MS);
      });
  }

  #receive(text: string): void {
    const frame = JSON.parse(text);
    const part = Number(frame.topic?.at(-1));
    if (frame.type === 'reset' || frame.error === 'no_feed') this.#log.gaps.push(text);
    if (frame.type === 'error') this.#socket?.terminate();
    if (frame.type === 'reset') this.#cursors[part] = `${frame.epoch}-${frame.seq}`;
    if (frame.type !== 'event') return;
    this.#cursors[part] = `${epochOf(this.#cursors[part] ?? '')}-${frame.seq}`;
    const { topic, seq, reset } = frame.data;
    this.#log.items.push({ topic, seq, reset, digest: digestsIn(text)[0] });
  }
}
