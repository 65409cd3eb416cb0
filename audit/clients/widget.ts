import WebSocket from 'ws';
import { TOKEN } from './tokens.ts';
import type { Address } from './transport.ts';

const RETURN_MS = 300;

interface Frame {
  type: string;
  epoch: string;
  seq: number;
  data?: unknown;
  reason?: string;
}

/** Watches a topic whose every event has its own number as its data, and returns with its cursor. */
export class Widget {
  /** The last value, or why there is none. */
  shown: unknown;
  readonly wrongFrames: string[] = [];
  #last: Frame | undefined;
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
    const watch = { type: 'watch', topic: this.topic, every_ms: this.everyMs, cursor };
    const headers = { authorization: `Bearer ${TOKEN}` };
    this.#socket = new WebSocket(`ws://127.0.0.1:${this.node.clientPort}/v1/ws`, { headers })
      .on('open', () => this.#socket?.send(JSON.stringify(watch)))
      .on('message', (data) => this.#receive(JSON.parse(`${data}`)))
      .on('error', () => {})
      .on('close', () => setTimeout(() => this.#connect(), RETURN_MS));
  }

  #receive(frame: Frame): void {
    if (frame.type === 'error') this.#socket?.terminate();
    if (frame.type === 'no_value') this.shown = frame.reason;
    if (frame.type !== 'value') return;
    const goesBack = frame.epoch === this.#last?.epoch && frame.seq <= this.#last.seq;
    if (goesBack || frame.data !== frame.seq) this.wrongFrames.push(JSON.stringify(frame));
    this.#last = frame;
    this.shown = frame.data;
  }
}
