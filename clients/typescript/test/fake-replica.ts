// A replica that answers by itself, over WebSockets or event streams, on a clock that the test moves.

import type { TestContext } from 'node:test';
import type { Frame, Request, ResetReason } from '../src/frames.ts';
import type { LanternOptions } from '../src/index.ts';
import { FakeSocket, scene } from './fakes.ts';

const TICK_MS = 50;
const CONNECT_MS = 300;
const BYTES_PER_MS = 16;

/** What the network does with a new WebSocket. A `mute` one opens, and carries no frame. A `breaking` one fails at its first event. */
export type SocketFate = 'passed' | 'refused' | 'ignored' | 'mute' | 'breaking';

interface Topic {
  head: number;
  /** A cursor below this is reset, for this reason. */
  oldest: number;
  reason: ResetReason;
  /** How long the link needs for each of its events. */
  eventMs: number;
  /** By number. Any other event's data is its number. */
  readonly data: unknown[];
}

/** One socket or stream, with the frames that are on their way down it. */
class Session {
  readonly topics = new Map<string, 'subscribe' | 'watch'>();
  readonly #frames: { frame: Frame; dueMs: number }[] = [];
  token: string | undefined;
  closedAtMs = Number.POSITIVE_INFINITY;

  constructor(private readonly receive: (frame: Frame) => void) {}

  send(frame: Frame, takesMs = 0): void {
    if (takesMs > 1_000) this.send({ type: 'ping', next_bytes: takesMs * BYTES_PER_MS });
    this.#frames.push({ frame, dueMs: (this.#frames.at(-1)?.dueMs ?? Date.now()) + takesMs });
  }

  close(): void {
    this.closedAtMs = Math.min(this.closedAtMs, Date.now());
  }

  tick(): void {
    const nowMs = Date.now();
    if (!this.#frames[0] && nowMs % 1_000 === 0) this.send({ type: 'ping', at_ms: nowMs });
    while (this.#frames[0] && this.#frames[0].dueMs <= nowMs && nowMs < this.closedAtMs) {
      this.receive(this.#frames.shift()?.frame as Frame);
    }
  }
}

class FakeReplica {
  epoch = 'e';
  health: 'ready' | 'unready' | 'down' = 'ready';
  /** The error, if any, for a topic that is asked for with a token. */
  refusal: (topic: string, token?: string) => string | false = () => false;
  maxTopics = Number.POSITIVE_INFINITY;
  /** How long a proxy hides from the replica that the client has closed a connection. */
  lingerMs = 0;
  /** No WebSocket opens or fails before then. */
  holdsSocketsUntilMs = 0;
  streamsAsked = 0;
  lastSocket: FakeSocket | undefined;
  readonly #topics = new Map<string, Topic>();
  #sessions: Session[] = [];

  constructor(public sockets: SocketFate) {}

  get openSessions(): number {
    return this.#sessions.filter(({ closedAtMs }) => closedAtMs > Date.now()).length;
  }

  topic(name: string): Topic {
    const topic = this.#topics.get(name) ?? {
      head: 0,
      oldest: 0,
      reason: 'expired',
      eventMs: 0,
      data: [],
    };
    this.#topics.set(name, topic);
    return topic;
  }

  isRead(topic: string): boolean {
    return this.#readers(topic).length > 0;
  }

  publish(topic: string, data?: unknown): void {
    const seq = ++this.topic(topic).head;
    this.topic(topic).data[seq] = data;
    for (const session of this.#readers(topic)) this.#sendEvent(session, topic, seq);
  }

  /** Ends a topic's history, and goes on from `seq`. */
  reset(topic: string, seq: number, reason: ResetReason): void {
    Object.assign(this.topic(topic), { head: seq, oldest: seq, reason });
    for (const session of this.#readers(topic)) this.#sendReset(session, topic);
  }

  tick(): void {
    this.#sessions = this.#sessions.filter((one) => Date.now() < one.closedAtMs + this.lingerMs);
    for (const session of this.#sessions) session.tick();
  }

  dialled(socket: FakeSocket): void {
    const fate = this.health === 'ready' ? this.sockets : 'refused';
    const session = new Session((frame) =>
      fate === 'breaking' && frame.type === 'event' ? socket.fail() : socket.say(frame),
    );
    this.lastSocket = socket;
    socket.close = () => session.close();
    socket.send = (text) => this.#take(session, JSON.parse(text));
    setTimeout(
      () => {
        if (fate === 'passed' || fate === 'breaking') this.#sessions.push(session);
        if (fate === 'refused') socket.fail();
        else if (fate !== 'ignored') socket.accept();
      },
      Math.max(CONNECT_MS, this.holdsSocketsUntilMs - Date.now()),
    );
  }

  async fetch(url: string, { headers, signal }: RequestInit = {}): Promise<Response> {
    await new Promise((connected) => setTimeout(connected, CONNECT_MS));
    signal?.throwIfAborted();
    if (this.health === 'down') throw new TypeError('fetch failed');
    const { pathname, searchParams } = new URL(url);
    if (pathname === '/v1/homes') return Response.json({ homes: [] });
    if (this.health === 'unready') return Response.json({ error: 'not_ready' }, { status: 503 });
    if (pathname !== '/v1/events') return Response.json({ error: 'bad_request' }, { status: 400 });
    const start = (body: ReadableStreamDefaultController) => {
      const session = new Session((frame) =>
        body.enqueue(Buffer.from(`data: ${JSON.stringify(frame)}\n\n`)),
      );
      session.token = new Headers(headers).get('authorization')?.replace('Bearer ', '');
      signal?.addEventListener('abort', () => session.close());
      if (!this.#stream(session, searchParams) && !signal?.aborted) body.close();
    };
    return new Response(new ReadableStream({ start }));
  }

  /** One refused topic refuses the whole stream, which then ends. */
  #stream(session: Session, query: URLSearchParams): boolean {
    this.streamsAsked++;
    const watched = query.getAll('watch');
    const topics = [...query.getAll('topic'), ...watched];
    if (!topics.every((topic, ahead) => this.#admits(session, topic, ahead))) {
      session.tick();
      return false;
    }
    this.#sessions.push(session);
    const cursors = query.get('cursor')?.split(',') ?? [];
    for (const [index, topic] of topics.entries()) {
      const type = watched.includes(topic) ? 'watch' : 'subscribe';
      this.#read(session, { type, topic, cursor: cursors[index], last: Number(query.get('last')) });
    }
    return true;
  }

  #take(session: Session, request: Request): void {
    if (request.type === 'auth') {
      session.token = request.token;
      session.send({ type: 'authed' });
    } else if (request.type === 'unsubscribe') {
      session.topics.delete(request.topic);
      session.send({ type: 'unsubscribed', topic: request.topic });
    } else if (request.type === 'join') {
      session.send({ type: 'presence', topic: request.topic, count: 1 });
    } else if (request.type === 'subscribe' || request.type === 'watch') {
      if (this.#admits(session, request.topic)) this.#read(session, request);
    }
  }

  #admits(session: Session, topic: string, ahead = 0): boolean {
    const held = this.#sessions.reduce((sum, { topics }) => sum + topics.size, ahead);
    const error = held >= this.maxTopics ? 'overloaded' : this.refusal(topic, session.token);
    const limit = error === 'overloaded' ? 'token' : undefined;
    if (error) session.send({ type: 'error', topic, error, limit, message: 'no' });
    return !error;
  }

  #read(
    session: Session,
    request: { type: 'subscribe' | 'watch'; topic: string; cursor?: string; last?: number },
  ): void {
    const { type, topic, cursor, last = 0 } = request;
    const [{ epoch }, { head, oldest }] = [this, this.topic(topic)];
    const seq = cursor ? Number(cursor.split('-')[1]) : Math.max(oldest, head - last);
    session.topics.set(topic, type);
    if (type === 'watch') {
      session.send({ type: 'watching', topic, epoch, head });
      if (cursor !== `${epoch}-${head}`) this.#sendEvent(session, topic, head);
    } else if (seq < oldest) this.#sendReset(session, topic);
    else {
      session.send({ type: 'subscribed', topic, epoch, seq, head });
      for (let next = seq + 1; next <= head; next++) this.#sendEvent(session, topic, next);
    }
    session.send({ type: 'status', home: topic.replace(/\/.*/, ''), state: 'live', lag_ms: 0 });
  }

  #readers(topic: string): Session[] {
    return this.#sessions.filter(({ topics }) => topics.has(topic));
  }

  #sendEvent(session: Session, topic: string, seq: number): void {
    const data = this.topic(topic).data[seq] ?? seq;
    const frame: Frame =
      session.topics.get(topic) === 'watch'
        ? { type: 'value', topic, epoch: this.epoch, seq, data }
        : { type: 'event', topic, seq, data };
    session.send(frame, this.topic(topic).eventMs);
  }

  #sendReset(session: Session, topic: string): void {
    const { head, reason } = this.topic(topic);
    session.send({ type: 'reset', topic, epoch: this.epoch, seq: head, reason });
  }
}

/** As `scene`, with a replica at the other end. */
export function served(t: TestContext, sockets: SocketFate, options?: Partial<LanternOptions>) {
  const replica = new FakeReplica(sockets);
  const { lantern, pass, fetch, seen, handlers } = scene(t, {
    addresses: ['http://a'],
    WebSocket: class extends FakeSocket {
      constructor(url: string) {
        super(url);
        replica.dialled(this);
      }
    },
    ...options,
  });
  fetch.mock.mockImplementation((...[url, init]: Parameters<typeof globalThis.fetch>) =>
    replica.fetch(`${url}`, init),
  );
  const run = async (ms: number) => {
    for (let leftMs = ms; leftMs > 0; leftMs -= TICK_MS) {
      replica.tick();
      await pass(TICK_MS);
    }
  };
  const runUntil = async (what: string, holds: () => unknown, limitMs = 60_000) => {
    for (let waitedMs = 0; !holds(); waitedMs += TICK_MS) {
      if (waitedMs >= limitMs) throw new Error(`gave up waiting until ${what}`);
      await run(TICK_MS);
    }
  };
  return { lantern, replica, seen, handlers, run, runUntil };
}
