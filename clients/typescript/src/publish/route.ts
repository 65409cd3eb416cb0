import type { Addresses } from '../addresses.ts';
import type { Limits } from '../tokens.ts';
import { BATCH_MAX_BYTES, type Failure, type Pending, type Reply } from './backlog.ts';
import { dataBytes } from './body.ts';
import { RetryBudget } from './budget.ts';
import { Pace } from './pace.ts';
import type { HeldSeal } from './seal.ts';

/** A replica answers within 5 s; the rest is for the way there and back. */
const TIMEOUT_MS = 8_000;
/** The last attempt must end before its keys do. */
const LONGEST_TIMEOUT_MS = 60_000;
const SMALLEST_WINDOW_BYTES = 4_000;
/** So that one wild `Retry-After` cannot stop a publisher for good. */
const LONGEST_PAUSE_MS = 60_000;

/**
 * The way to one home: which replica takes its requests, and how large they may be. `fetch` does
 * not show an upload's progress, so a slow link looks like a dead replica. Each timeout therefore
 * shrinks the next request, and an event that is larger still gets more time.
 */
export class Route {
  readonly budget = new RetryBudget();
  readonly pace = new Pace();
  windowBytes = BATCH_MAX_BYTES;
  /** The last token's. A replica never takes more than a second's worth at once. */
  limits: Limits = {};
  #pause: { refusal: Failure; untilMs: number } | undefined;

  constructor(
    readonly addresses: Addresses,
    readonly seal: HeldSeal,
  ) {}

  /** An overloaded home's `Retry-After` holds for later events too, or giving up would defeat it. */
  pause(refusal: Failure, forMs: number, nowMs: number): void {
    this.#pause = { refusal, untilMs: nowMs + Math.min(forMs, LONGEST_PAUSE_MS) };
  }

  /** The answer that stands in for the home's while it is paused. */
  standingRefusal(nowMs: number): Reply | undefined {
    if (!this.#pause || nowMs >= this.#pause.untilMs) return undefined;
    return { results: this.#pause.refusal, retryAfterMs: this.#pause.untilMs - nowMs };
  }

  /** How long the token's limits take to allow these. */
  costMs(events: readonly Pending[]): number {
    const { events_per_s, bytes_per_s } = this.limits;
    const forBytes = bytes_per_s
      ? events.reduce((sum, one) => sum + dataBytes(one), 0) / bytes_per_s
      : 0;
    return 1000 * Math.max(events_per_s ? events.length / events_per_s : 0, forBytes);
  }

  timeoutMs(bytes: number): number {
    const scaledMs = Math.ceil((TIMEOUT_MS * bytes) / this.windowBytes);
    return clamp(scaledMs, TIMEOUT_MS, LONGEST_TIMEOUT_MS);
  }

  timedOut(bytes: number): void {
    this.windowBytes = Math.max(SMALLEST_WINDOW_BYTES, Math.min(this.windowBytes, bytes) / 8);
  }

  answered(bytes: number, tookMs: number): void {
    const fitsInHalfTheTime = (bytes * TIMEOUT_MS) / 2 / tookMs;
    this.windowBytes = clamp(fitsInHalfTheTime, this.windowBytes, BATCH_MAX_BYTES);
  }
}

const clamp = (value: number, least: number, most: number) =>
  Math.min(most, Math.max(least, value));
