import { timeoutSignal } from '../clock.ts';
import type { SocketClass } from '../socket.ts';

/** One or two failures are routine, as when a replica restarts. */
const FAILURES_BEFORE_CHECK = 3;
/** A third timeout would take another 20 s. */
const TIMEOUTS_BEFORE_CHECK = 2;
const CHECK_EVERY_MS = 30_000;
const CHECK_TIMEOUT_MS = 10_000;

/** From a socket's URL, the one over HTTP that ends in `/v1/`. */
export const baseOf = (socketUrl: string) => socketUrl.replace(/^ws/, 'http').replace(/ws$/, '');

/**
 * Decides whether WebSockets are blocked. They are if a replica answers over HTTP, and a socket to
 * the same address then fails to open. An outage fails both, and so moves nobody to event streams.
 * While they are blocked it checks again and again, so that a wrong verdict does not last.
 */
export class Fallback {
  isBlocked = false;
  readonly #Socket: SocketClass;
  readonly #currentUrl: () => string;
  readonly #changed: () => void;
  #failures = 0;
  /** Stands for the run of checks that is under way. */
  #timer: ReturnType<typeof setTimeout> | undefined;

  constructor(Socket: SocketClass, currentUrl: () => string, changed: () => void) {
    this.#Socket = Socket;
    this.#currentUrl = currentUrl;
    this.#changed = changed;
  }

  failedToOpen(timedOut: boolean): void {
    const enough = timedOut ? TIMEOUTS_BEFORE_CHECK : FAILURES_BEFORE_CHECK;
    if (++this.#failures >= enough && this.#timer === undefined) this.#checkAfter(0);
  }

  /** A WebSocket has opened, or the client has closed. */
  stop(): void {
    clearTimeout(this.#timer);
    this.#timer = undefined;
    this.#failures = 0;
  }

  #checkAfter(waitMs: number): void {
    const timer = setTimeout(async () => {
      const url = this.#currentUrl();
      const answers = (await servesStreams(url)) && timer === this.#timer;
      const isBlocked = answers ? !(await this.#opens(url)) : this.isBlocked;
      if (timer !== this.#timer) return;
      this.#checkAfter(CHECK_EVERY_MS * (0.5 + Math.random()));
      if (isBlocked === this.isBlocked) return;
      this.isBlocked = isBlocked;
      this.#changed();
    }, waitMs);
    this.#timer = timer;
  }

  async #opens(url: string): Promise<boolean> {
    try {
      const socket = new this.#Socket(url);
      return await new Promise<boolean>((resolve) => {
        timeoutSignal(CHECK_TIMEOUT_MS).addEventListener('abort', () => resolve(false));
        socket.addEventListener('open', () => resolve(true));
        socket.addEventListener('error', () => resolve(false));
      }).finally(() => socket.close());
    } catch {
      return false;
    }
  }
}

/** React Native's `fetch` gives no body until its end, and so cannot read a stream. */
async function servesStreams(socketUrl: string): Promise<boolean> {
  try {
    const signal = timeoutSignal(CHECK_TIMEOUT_MS);
    const response = await fetch(`${baseOf(socketUrl)}homes`, { signal });
    const { homes, error } = await response.json();
    return Boolean(response.body && (homes || error === 'unauthorized'));
  } catch {
    return false;
  }
}
