import type { TestContext } from 'node:test';
import {
  Lantern,
  type LanternError,
  type LanternOptions,
  type Receipt,
  type SubscribeOptions,
} from '../src/index.ts';

/** Freezes the clock and seeds `Math.random`. The result lets time pass, promises included. */
export function fakeTime(t: TestContext, seed = 1) {
  t.mock.timers.enable({ apis: ['setTimeout', 'setInterval', 'Date'], now: 1_800_000_000_000 });
  const { now } = Date;
  t.mock.method(performance, 'now', () => now());
  let state = seed * 7919;
  const { random } = Math;
  Math.random = () => {
    state = (state * 48271) % 2147483647;
    return state / 2147483647;
  };
  t.after(() => {
    Math.random = random;
  });
  return async (ms = 0) => {
    await new Promise(setImmediate);
    for (let left = ms; left > 0; left -= 50) {
      t.mock.timers.tick(Math.min(50, left));
      await new Promise(setImmediate);
    }
  };
}

export function jwt(lifeSeconds: number, iat?: number): string {
  const claims = { iat, exp: (iat ?? Date.now() / 1000) + lifeSeconds };
  return `h.${Buffer.from(JSON.stringify(claims)).toString('base64url')}.s`;
}

/** Each publish's seq or error code. */
export const outcomes = (publishes: Promise<Receipt>[]) =>
  Promise.all(
    publishes.map((publish) =>
      publish.then(
        ({ seq }) => seq,
        ({ code }: LanternError) => code,
      ),
    ),
  );
export const range = (length: number) => Array.from({ length }, (_, i) => i + 1);

/** A socket whose other end is played by the test. */
export class FakeSocket {
  readonly openedAtMs = Date.now();
  readonly #listeners = new Map<string, (event: never) => void>();
  #sent: Record<string, string>[] = [];
  closed = false;
  /** The client's round trips, which `requests` leaves out. */
  roundTrips = 0;
  /** Whether each is answered ahead of the next frame. If not, the test calls `answer`. */
  keepsUp = true;
  /** What the client showed as it opened, which `requests` leaves out too. */
  seal: string | undefined;
  #unanswered = 0;

  constructor(readonly url: string) {}

  addEventListener(type: string, listener: (event: never) => void) {
    this.#listeners.set(type, listener);
  }

  send(text: string) {
    const request = JSON.parse(text);
    if (request.seal !== undefined) this.seal = request.seal;
    else if (request.type !== 'unsubscribe' || request.topic !== '') this.#sent.push(request);
    else {
      this.roundTrips++;
      this.#unanswered++;
    }
  }

  /** Answers the oldest round trip that is waiting. */
  answer() {
    if (this.#unanswered === 0) return;
    this.#unanswered--;
    this.#listeners.get('message')?.({ data: '{"type":"unsubscribed","topic":""}' } as never);
  }

  close() {
    this.closed = true;
  }

  /** What the client has sent since the last call. */
  requests() {
    return this.#sent.splice(0);
  }

  accept() {
    this.#listeners.get('open')?.({} as never);
  }

  say(...frames: (object | string)[]) {
    if (this.keepsUp) this.answer();
    for (const frame of frames) {
      const data = typeof frame === 'string' ? frame : JSON.stringify(frame);
      this.#listeners.get('message')?.({ data } as never);
    }
  }

  fail() {
    this.#listeners.get('error')?.({} as never);
  }

  hangUp(code = 1006, reason = '') {
    this.#listeners.get('close')?.({ code, reason } as never);
  }
}

export const PING = { type: 'ping' };
export const TOPIC = 'lisbon/board';
export const subscribed = (seq: number, head = seq) => ({
  type: 'subscribed',
  topic: TOPIC,
  epoch: 'e',
  seq,
  head,
});
export const event = (seq: number) => ({ type: 'event', topic: TOPIC, seq, data: seq });
export const reset = (epoch: string, seq: number) => ({
  type: 'reset',
  topic: TOPIC,
  epoch,
  seq,
  reason: 'expired',
});
export const refusal = (error: string) => ({ type: 'error', topic: TOPIC, error, message: 'no' });
export const subscribe = (cursor?: string) => ({
  type: 'subscribe',
  topic: TOPIC,
  ...(cursor && { cursor }),
});
export const UNSUBSCRIBE = { type: 'unsubscribe', topic: TOPIC };
export const UNSUBSCRIBED = { type: 'unsubscribed', topic: TOPIC };

/** A client on fake sockets, with all that it tells the application gathered in `seen`. */
export function scene(t: TestContext, options: Partial<LanternOptions> = {}) {
  const pass = fakeTime(t);
  const fetch = t.mock.method(globalThis, 'fetch', async () => new Response('', { status: 502 }));
  const errors: string[] = [];
  const sockets: FakeSocket[] = [];
  const seen: (string | number)[] = [];
  const lantern = new Lantern({
    addresses: ['http://a', 'https://b/lantern/'],
    WebSocket: class extends FakeSocket {
      constructor(url: string) {
        super(url);
        sockets.push(this);
      }
    },
    onError: ({ code, message }) =>
      code === 'unreachable' ? errors.push(message) : seen.push(code),
    ...options,
  });
  t.after(() => lantern.close());
  const handlers: SubscribeOptions = {
    onEvent: ({ seq }) => seen.push(seq),
    onReset: ({ cursor }) => seen.push(`reset to ${cursor}`),
  };
  let taken = 0;
  /** Waits for the client's next attempt to connect. */
  const dialled = async () => {
    await pass();
    for (let waitedMs = 0; !sockets[taken]; waitedMs += 50) {
      if (waitedMs > 60_000) throw new Error('the client did not connect');
      await pass(50);
    }
    return sockets[taken++] as FakeSocket;
  };
  const accepted = async () => {
    const socket = await dialled();
    socket.accept();
    return socket;
  };
  /** Lets time pass on a healthy link. */
  const idle = async (socket: FakeSocket, seconds: number) => {
    for (const _ of range(seconds)) {
      await pass(1_000);
      socket.say(PING);
    }
  };
  return { lantern, idle, pass, sockets, seen, errors, fetch, handlers, dialled, accepted };
}

export function fakePage(t: TestContext) {
  const page = Object.assign(new EventTarget(), { hidden: false });
  const globals = { document: page, addEventListener: page.addEventListener.bind(page) };
  Object.assign(globalThis, globals);
  t.after(() => {
    for (const name of Object.keys(globals)) Reflect.deleteProperty(globalThis, name);
  });
  return page;
}

/** The client then takes this process for a browser, and accepts compression. */
export function hideNode(): void {
  Object.defineProperty(process.versions, 'node', { value: '' });
}
