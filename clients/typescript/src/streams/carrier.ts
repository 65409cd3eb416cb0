import { ageMs, type Moment, now, plus } from '../clock.ts';
import { DRIFT, PROMPT_MS } from '../lease.ts';
import { EventStream, type StreamListener } from './event-stream.ts';
import type { Reading } from './reading.ts';

/** One event stream, with the readings that are still wanted of it. */
export class Carrier {
  readonly readings: Set<Reading>;
  /** It is no longer what the client has asked for, and is replaced once it is not busy. */
  isStale = false;
  /** The replica has refused one of its topics, and may end it for that. */
  wasRefused = false;
  /** The last frame announced a large one. */
  awaitsLarge = false;
  readonly #stream: EventStream;
  readonly #openedAt = now();
  /** The client takes these for caught up, though this stream may have events to replay for them. */
  readonly #resumed: readonly Reading[];
  #firstPingMs: number | undefined;
  #pingedAt: Moment | undefined;

  constructor(
    url: string,
    readonly token: string | undefined,
    readings: readonly Reading[],
    listener: StreamListener,
  ) {
    this.readings = new Set(readings);
    this.#resumed = readings.filter((one) => one.isAnswered);
    for (const reading of readings) reading.begin();
    this.#stream = new EventStream(url, token, listener);
  }

  /** One bad topic gets a whole stream refused, so new topics start on a stream of their own. */
  get isTrial(): boolean {
    return [...this.readings].some((one) => !one.isProven);
  }

  /** The client has had no answer for any of its topics. */
  get isAllNew(): boolean {
    return [...this.readings].every((one) => !one.isAnswered);
  }

  /** To close it now would waste a half-received event, or let a replay's cursor expire. */
  get isBusy(): boolean {
    return this.awaitsLarge || [...this.readings].some((one) => !one.isCaughtUp);
  }

  /** The page has handled all that was sent of its topics before this. */
  get provenAt(): Moment | undefined {
    const isReplaying = this.#resumed.some((one) => this.readings.has(one) && !one.isCaughtUp);
    return isReplaying ? undefined : this.#pingedAt;
  }

  /** Each stream has a clock of its own, and its first ping cannot be older than its request. */
  pinged(atMs: number): void {
    this.#firstPingMs ??= atMs;
    const sentAt = plus(this.#openedAt, (atMs - this.#firstPingMs) * (1 - DRIFT));
    const age = ageMs(sentAt);
    // A ping from the future shows that a clock has leapt.
    if (age < 0) this.#firstPingMs = Number.NEGATIVE_INFINITY;
    else if (age <= PROMPT_MS) this.#pingedAt = sentAt;
  }

  close(): void {
    this.#stream.close();
  }
}
