import { applyDelta } from 'fossil-delta';
import WebSocket from 'ws';
import { TOKEN } from './tokens.ts';
import type { Address } from './transport.ts';

const RETURN_MS = 300;

interface Frame {
  type: string;
  epoch: string;
  seq: number;
  base?: number;
  delta?: string;
  reason?: string;
}

/** About 3 kB, which is enough to be deflated. Each number changes one row of the last. */
export function dataOf(seq: number): string {
  const row = (id: number) => ({
    id,
    name: `queue "é" 🏮 ${id}`,
    turns: Math.floor((seq + id) / 60),
  });
  return JSON.stringify({ seq, rows: Array.from({ length: 60 }, (_, id) => row(id)) });
}

/** Watches a topic whose every event has `dataOf` its number, and returns with its cursor. */
export class Widget {
  /** The last value's number, or why there is none. */
  shown: unknown;
  readonly wrongFrames: string[] = [];
  deltas = 0;
  #last: Frame | undefined;
  /** The last value of this watch. */
  #bytes: Buffer | undefined;
  #socket: WebSocket | undefined;
  #isClosed = false;

  constructor(
    readonly topic: string,
    readonly everyMs: number,
    public node: Address,
  ) {
    this.#connect();
  }

  /** Its connection breaks, and it returns there. */
  moveTo(node: Address): void {
    this.node = node;
    this.#socket?.terminate();
  }

  close(): void {
    this.#isClosed = true;
    this.#socket?.terminate();
  }

  #connect(): void {
    if (this.#isClosed) return;
    const cursor = this.#last && `${this.#last.epoch}-${this.#last.seq}`;
    const watch = {
      type: 'watch',
      topic: this.topic,
      every_ms: this.everyMs,
      cursor,
      delta: this.everyMs < 1000,
    };
    this.#bytes = undefined;
    const headers = { authorization: `Bearer ${TOKEN}` };
    this.#socket = new WebSocket(`ws://127.0.0.1:${this.node.clientPort}/v1/ws`, { headers })
      .on('open', () => this.#socket?.send(JSON.stringify(watch)))
      .on('message', (data) => this.#receive(data as Buffer))
      .on('error', () => {})
      .on('close', () => setTimeout(() => this.#connect(), RETURN_MS));
  }

  #receive(text: Buffer): void {
    const frame: Frame = JSON.parse(`${text}`);
    if (frame.type === 'error') this.#socket?.terminate();
    if (frame.type === 'no_value') this.shown = frame.reason;
    if (frame.type !== 'value') return;
    const goesBack = frame.epoch === this.#last?.epoch && frame.seq <= this.#last.seq;
    this.#bytes = frame.delta
      ? this.#rebuild(frame)
      : text.subarray(text.indexOf(',"data":') + 8, -1);
    if (goesBack || `${this.#bytes}` !== dataOf(frame.seq))
      this.wrongFrames.push(`${text}`.slice(0, 200));
    this.#last = frame;
    this.shown = frame.seq;
  }

  #rebuild({ epoch, base, delta = '' }: Frame): Buffer | undefined {
    this.deltas++;
    if (!this.#bytes || epoch !== this.#last?.epoch || base !== this.#last.seq) return undefined;
    try {
      return Buffer.from(applyDelta(this.#bytes, Buffer.from(delta)));
    } catch {
      return undefined;
    }
  }
}
