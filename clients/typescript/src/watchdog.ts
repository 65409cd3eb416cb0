import { STABLE_MS } from './backoff.ts';
import { steadyMs } from './clock.ts';

export const VISIBLE_HEARTBEAT_S = 2;
export const HIDDEN_HEARTBEAT_S = 25;

const OPEN_TIMEOUT_MS = 10_000;
const LONGEST_SLACK_MS = 10_000;
/** A large frame is given the time that it needs at 32 kbit/s. */
const SLOWEST_BYTES_PER_MS = 4;
const MOST_PATIENCE = 16;
/** After the page's own thread has stalled, timers run before the frames that are waiting. */
const SECOND_LOOK_MS = 50;

/**
 * Says when a socket has been silent for too long. A slow link looks the same as a dead replica, so
 * each timeout in a row after the first doubles the time allowed.
 */
export class Watchdog {
  readonly #expired: () => void;
  readonly #keepsUp: () => boolean;
  #timer: ReturnType<typeof setTimeout> | undefined;
  #timerAtMs = Number.POSITIVE_INFINITY;
  #startedAtMs = 0;
  #heardAtMs = 0;
  #allowedMs = 0;
  #timeouts = 0;

  constructor(expired: () => void, keepsUp: () => boolean) {
    this.#keepsUp = keepsUp;
    this.#expired = expired;
  }

  get overdue(): boolean {
    return steadyMs() >= this.#deadlineMs;
  }

  get #deadlineMs(): number {
    const patience = Math.min(MOST_PATIENCE, 2 ** Math.max(0, this.#timeouts - 1));
    return this.#heardAtMs + this.#allowedMs * patience;
  }

  /** A socket is being opened. */
  start(): void {
    this.#startedAtMs = steadyMs();
    this.#allow(OPEN_TIMEOUT_MS, this.#startedAtMs);
  }

  /** The next frame is due within a heartbeat from now, and may have been announced as large. */
  expect(heartbeatS: number, nextBytes = 0): void {
    const nowMs = steadyMs();
    const heartbeatMs = heartbeatS * 1000;
    const silenceMs = heartbeatMs + Math.min(heartbeatMs, LONGEST_SLACK_MS);
    // On a slow link too, a small frame may come close behind a large one.
    const inTime = nowMs - this.#heardAtMs < silenceMs && this.#keepsUp();
    if (inTime && nowMs - this.#startedAtMs >= STABLE_MS && !nextBytes) this.#timeouts = 0;
    this.#allow(silenceMs + nextBytes / SLOWEST_BYTES_PER_MS, nowMs);
  }

  stop(): void {
    clearTimeout(this.#timer);
    this.#timerAtMs = Number.POSITIVE_INFINITY;
  }

  /** Most frames only put the deadline off, which the timer finds when it runs. */
  #allow(ms: number, nowMs: number): void {
    this.#heardAtMs = nowMs;
    this.#allowedMs = ms;
    if (nowMs + ms < this.#timerAtMs) this.#lookAt(this.#deadlineMs, false);
  }

  #lookAt(atMs: number, isSecondLook: boolean): void {
    clearTimeout(this.#timer);
    this.#timerAtMs = atMs;
    this.#timer = setTimeout(() => {
      if (!this.overdue) this.#lookAt(this.#deadlineMs, false);
      else if (!isSecondLook) this.#lookAt(steadyMs() + SECOND_LOOK_MS, true);
      else {
        this.#timeouts++;
        this.#expired();
      }
    }, atMs - steadyMs());
  }
}
