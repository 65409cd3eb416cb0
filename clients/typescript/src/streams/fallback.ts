import { timeoutSignal } from '../clock.ts';
import type { Request } from '../frames.ts';
import {
  CLOSE_BUSY,
  CLOSE_RESTARTING,
  CLOSE_TOO_LARGE,
  CLOSE_UNAUTHORIZED,
  type Socket,
  type SocketClass,
} from '../socket.ts';

/** One or two failures are routine, as when a replica restarts. */
const FAILURES_BEFORE_CHECK = 3;
/** A third timeout would take another 20 s. */
const TIMEOUTS_BEFORE_CHECK = 2;
/** The first may have been compressed. */
const WEDGES_BEFORE_STREAMS = 3;
const CHECK_EVERY_MS = 30_000;
const CHECK_IN_OUTAGE_MS = 7_000;
const CHECK_TIMEOUT_MS = 10_000;
const READY_TIMEOUT_MS = 3_000;
/** After an outage, Firefox holds each new socket back for up to a minute. */
const HELD_MS = 70_000;
const PERHAPS_HELD_MS = 3_000;
export const REPLICAS_CODES = [CLOSE_BUSY, CLOSE_RESTARTING, CLOSE_TOO_LARGE, CLOSE_UNAUTHORIZED];

type Verdict = 'passed' | 'perhaps_held' | 'breaking' | 'blocked';

interface Owner {
  url(): string;
  /** A request that a replica answers on a new socket. */
  greeting(): Request;
  /** How many sockets in a row have met a protocol error at the same place; 0 once closed. */
  wedges(): number;
  isConnected(): boolean;
  /** `isBlocked` has changed. */
  changed(): void;
}

/** From a socket's URL, the one over HTTP that ends in `/v1/`. */
export const baseOf = (socketUrl: string) => socketUrl.replace(/^ws/, 'http').replace(/ws$/, '');

/**
 * Decides whether WebSockets are blocked. They are if a ready replica answers over HTTP, and a socket
 * to the same address then brings no answer. An outage fails both, and so moves nobody to event
 * streams. Sockets that open and keep wedging are left too. While it uses streams it checks again and
 * again, so that a wrong verdict does not last.
 */
export class Fallback {
  #verdict: Verdict = 'passed';
  readonly #Socket: SocketClass;
  readonly #owner: Owner;
  #failures = 0;
  #followsOutage = false;
  /** Stands for the run of checks that is under way. */
  #timer: ReturnType<typeof setTimeout> | undefined;
  #probe: Socket | undefined;

  constructor(Socket: SocketClass, owner: Owner) {
    this.#Socket = Socket;
    this.#owner = owner;
  }

  get isBlocked(): boolean {
    return this.#verdict !== 'passed';
  }

  get isSurelyBlocked(): boolean {
    return this.#verdict === 'blocked';
  }

  /** For a connection to the same addresses that has yet to open. */
  startFrom(other: Fallback): void {
    if (!other.isBlocked) return;
    this.#verdict = other.#verdict;
    this.#checkAfter(CHECK_IN_OUTAGE_MS);
  }

  /** A socket has ended before its first frame. */
  unanswered(timedOut: boolean): void {
    const enough = timedOut ? TIMEOUTS_BEFORE_CHECK : FAILURES_BEFORE_CHECK;
    if (++this.#failures >= enough && this.#timer === undefined) this.#checkAfter(0);
  }

  /** A socket has opened and then broken. A probe would pass, so none is sent. */
  async broke(): Promise<void> {
    const isWedged = () => !this.isBlocked && this.#owner.wedges() >= WEDGES_BEFORE_STREAMS;
    if (!isWedged() || !(await servesStreams(this.#owner.url())) || !isWedged()) return;
    this.stop();
    this.#checkAfter(CHECK_EVERY_MS * (0.5 + Math.random()));
    this.#decide('breaking');
  }

  /** A WebSocket has brought a frame, or the client has closed. */
  stop(): void {
    clearTimeout(this.#timer);
    this.#timer = undefined;
    this.#probe?.close();
    this.#probe = undefined;
    this.#failures = 0;
    this.#followsOutage = false;
  }

  #checkAfter(waitMs: number): void {
    const timer = setTimeout(async () => {
      await this.#check(this.#owner.url(), () => timer === this.#timer);
      if (timer !== this.#timer) return;
      const everyMs = this.isBlocked && !this.#followsOutage ? CHECK_EVERY_MS : CHECK_IN_OUTAGE_MS;
      this.#checkAfter(everyMs * (0.5 + Math.random()));
    }, waitMs);
    this.#timer = timer;
  }

  async #check(url: string, isWanted: () => boolean): Promise<void> {
    const mayBeHeld = this.#followsOutage;
    const isUp = async () => {
      const serves = isWanted() && (await servesStreams(url));
      if (isWanted()) this.#followsOutage = !serves;
      return serves && isWanted();
    };
    // Streams show that HTTP works, and may hold every connection that a fetch could use.
    if (!(this.isBlocked && this.#owner.isConnected()) && !(await isUp())) return;
    const answer = this.#dial(url, mayBeHeld ? HELD_MS : CHECK_TIMEOUT_MS);
    if (mayBeHeld && (await within(PERHAPS_HELD_MS, answer)) === undefined && isWanted()) {
      this.#decide('perhaps_held');
    }
    if (await answer) {
      if (isWanted()) this.#decide('passed');
    } else if (await isUp()) this.#decide('blocked');
  }

  #decide(verdict: Verdict): void {
    const wasBlocked = this.isBlocked;
    this.#verdict = verdict;
    if (this.isBlocked !== wasBlocked) this.#owner.changed();
  }

  /** Whether a replica is heard over a new socket. Some proxies pass only the handshake. */
  async #dial(url: string, limitMs: number): Promise<boolean | undefined> {
    try {
      const socket = new this.#Socket(url);
      this.#probe = socket;
      const heard = new Promise<boolean>((resolve) => {
        socket.addEventListener('open', () => socket.send(JSON.stringify(this.#owner.greeting())));
        socket.addEventListener('message', () => resolve(true));
        socket.addEventListener('close', ({ code }) => resolve(REPLICAS_CODES.includes(code)));
        socket.addEventListener('error', () => resolve(false));
      });
      return await within(limitMs, heard).finally(() => socket.close());
    } catch {
      return false;
    }
  }
}

const within = <T>(limitMs: number, result: Promise<T>) =>
  new Promise<T | undefined>((resolve) => {
    timeoutSignal(limitMs).addEventListener('abort', () => resolve(undefined));
    void result.then(resolve);
  });

/**
 * React Native's `fetch` gives no body until its end, and so cannot read a stream. A replica that is
 * not ready lists its homes too, and shows that only on the socket's path, where a proxy may have
 * asked it to refuse. A proxy that blocks sockets may do anything else on that path.
 */
async function servesStreams(socketUrl: string): Promise<boolean> {
  const homes = await ask(`${baseOf(socketUrl)}homes`, CHECK_TIMEOUT_MS);
  if (!homes?.hasBody || !(homes.homes || homes.error === 'unauthorized')) return false;
  const socket = await ask(`${baseOf(socketUrl)}ws`, READY_TIMEOUT_MS);
  return !(socket?.error === 'not_ready' || socket?.error === 'overloaded');
}

async function ask(url: string, limitMs: number) {
  try {
    const response = await fetch(url, { signal: timeoutSignal(limitMs) });
    const { homes, error } = await response.json();
    return { homes, error, hasBody: Boolean(response.body) };
  } catch {
    return undefined;
  }
}
