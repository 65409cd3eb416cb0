import WebSocket from 'ws';
import { now } from '../record.ts';
import { SECRET, sign } from './tokens.ts';
import type { Address } from './transport.ts';

const RETURN_MS = 300;

/** A tab that subscribes to a topic and joins its roster, and goes on trying with one token. */
export class Person {
  readonly token: string;
  state = 0;
  /** The last roster's users and states, sorted. */
  roster = '';
  rosters = 0;
  /** When it last had a position, an event or a roster, and when it was first told that its token is void. */
  servedAt = 0;
  refusedAt: number | undefined;
  #socket: WebSocket | undefined;
  #isGone = false;

  constructor(
    readonly user: string,
    readonly topic: string,
    public node: Address,
  ) {
    const grants = { subscribe: [topic], publish: [topic], presence: [topic] };
    this.token = sign(grants, 3600, SECRET, { sub: user, iat: Math.floor(Date.now() / 1000) });
    this.#connect();
  }

  changeState(): void {
    this.state++;
    this.#join();
  }

  /** Its connection breaks, and it returns there. */
  moveTo(node: Address): void {
    this.node = node;
    this.#socket?.terminate();
  }

  vanish(how: 'with a reset' | 'in silence'): void {
    this.#isGone = true;
    if (how === 'in silence') this.#socket?.pause();
    else this.#socket?.terminate();
  }

  #connect(): void {
    if (this.#isGone) return;
    this.#socket = new WebSocket(`ws://127.0.0.1:${this.node.clientPort}/v1/ws`)
      .on('open', () => {
        this.#send({ type: 'auth', token: this.token });
        this.#send({ type: 'subscribe', topic: this.topic });
        this.#join();
      })
      .on('message', (data) => this.#receive(JSON.parse(`${data}`)))
      .on('error', () => {})
      .on('close', (code) => {
        if (code === 4401) this.refusedAt ??= now();
        setTimeout(() => this.#connect(), RETURN_MS);
      });
  }

  #receive(frame: { request?: string; members?: { user: string; state: number }[] }): void {
    if (frame.request === 'join') setTimeout(() => this.#join(), RETURN_MS);
    if (frame.members || 'seq' in frame) this.servedAt = now();
    if (!frame.members) return;
    this.roster = rosterOf(frame.members);
    this.rosters++;
  }

  #join(): void {
    this.#send({ type: 'join', topic: this.topic, id: 'tab', state: this.state });
  }

  #send(frame: object): void {
    if (this.#socket?.readyState === WebSocket.OPEN) this.#socket.send(JSON.stringify(frame));
  }
}

export function rosterOf(members: { user: string; state: number }[]): string {
  return `${members.map(({ user, state }) => `${user}=${state}`).sort()}`;
}
