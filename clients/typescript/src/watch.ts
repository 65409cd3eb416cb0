import { reconnectMs } from './backoff.ts';
import { type Host, PASSING_ERRORS, stateOf } from './channel.ts';
import { applyDelta } from './delta.ts';
import { type LanternError, notify, refusalOf } from './error.ts';
import type { ErrorFrame, NoValueReason, WatchFrame } from './frames.ts';
import { eventOf, type LanternEvent, type Position, type TopicState } from './subscription.ts';

export const PACES = [0, 250, 1000, 5000] as const;

export interface NoValue extends Position {
  readonly reason: NoValueReason;
}

export interface WatchOptions<T = unknown> {
  /** The least time between values. A topic's watches share the quickest of their paces. */
  everyMs?: (typeof PACES)[number];
  /** Takes no values while the tab is hidden, and the newest once it is shown again. */
  pauseWhenHidden?: boolean;
  /** The newest event. It replaces the last one, and events between the two may be skipped. */
  onValue(value: LanternEvent<T>): void;
  /** Lantern has no current value, so stop showing the last one, and ask your backend. */
  onNoValue(none: NoValue): void;
  /** The last value is current only while this is `live`. It starts as `connecting`. */
  onState?(state: TopicState): void;
  /** The watch was refused. If it is `forbidden`, the next token tries again. */
  onError?(error: LanternError): void;
}

/** One call of `watch`, and what it has been told. */
export interface Watcher {
  readonly options: WatchOptions;
  state: TopicState;
  told?: LanternEvent | NoValue;
  cursor?: string;
}

/** One topic's watchers, over the one watch that a connection can have of it. */
export class Watch {
  readonly #topic: string;
  readonly #watchers = new Set<Watcher>();
  #host: Host;
  #phase: 'idle' | 'asked' | 'backing_off' | 'forbidden' = 'idle';
  #everyMs = 0;
  /** It outlives sockets, so that a replica that is behind sends nothing older. */
  #latest: LanternEvent | NoValue | undefined;
  /** What the replica had as it answered. */
  #answer: { epoch: string; head: number } | undefined;
  #isCaughtUp = false;
  #retryTimer: ReturnType<typeof setTimeout> | undefined;
  #failures = 0;
  /** A delta has not fitted, and the next might fail in the same way. */
  #wantsWholeValues = false;

  constructor(topic: string, host: Host) {
    this.#topic = topic;
    this.#host = host;
  }

  /** Its topic, until it has caught up. */
  get backlog(): string {
    return this.#phase === 'asked' && !this.#isCaughtUp ? `${this.#topic} ` : '';
  }

  add(watcher: Watcher): void {
    this.#watchers.add(watcher);
    const isQuicker = this.#phase === 'asked' && this.#quickestMs() < this.#everyMs;
    if (isQuicker || this.#phase === 'forbidden') this.#leave();
    if (this.#phase === 'idle') this.#ask();
    // No callback may come before `watch` has returned.
    queueMicrotask(() => this.settle());
  }

  remove(watcher: Watcher): void {
    if (!this.#watchers.delete(watcher)) return;
    if (this.#watchers.size > 0) {
      if (this.isPaused) this.pauseOrResume();
    } else {
      this.#leave();
      this.#host.forget(this.#topic);
    }
  }

  pauseOrResume(): void {
    if (this.isPaused && this.#phase === 'asked') this.#leave();
    else if (this.#phase === 'idle') this.#ask();
    queueMicrotask(() => this.settle());
  }

  /** Frees the topic on this connection, and goes on over another. */
  moveTo(host: Host): void {
    this.#leave();
    this.#host.forget(this.#topic);
    this.#host = host;
    this.#ask();
    queueMicrotask(() => this.settle());
  }

  /** The connection is new, lost or closed, so the replica knows nothing of this topic. */
  restart(): void {
    this.#stop();
    this.#ask();
  }

  /** There is a new token. */
  retry(): void {
    if (this.#phase === 'forbidden') this.restart();
  }

  receive(frame: WatchFrame | ErrorFrame, text: string): void {
    if (frame.type === 'error') {
      this.#refused(refusalOf(this.#topic, frame));
      return;
    }
    if (frame.type === 'watching') {
      this.#answer = frame;
      this.#failures = 0;
    } else {
      const { topic, epoch, seq } = frame;
      const cursor = `${epoch}-${seq}`;
      if (frame.type === 'no_value') this.#latest = { topic, seq, cursor, reason: frame.reason };
      else if (!('delta' in frame)) this.#latest = eventOf(cursor, frame, text);
      else {
        const value = rebuild(this.#latest, `${epoch}-${frame.base}`, frame.delta);
        if (!value) {
          this.#askForWholeValues();
          return;
        }
        this.#latest = { topic, seq, cursor, ...value };
      }
      if (epoch !== this.#answer?.epoch) this.#answer = { epoch, head: seq };
    }
    const { seq = -1, cursor } = this.#latest ?? {};
    this.#isCaughtUp = seq >= this.#answer.head && cursor === `${this.#answer.epoch}-${seq}`;
    this.settle();
  }

  /** Tells everyone how things stand. A callback may close any watch, or the client. */
  settle(): void {
    for (const watcher of this.#watchers) {
      const latest = this.#latest;
      if (latest && latest !== watcher.told && this.#host.connection.state !== 'closed') {
        watcher.told = latest;
        watcher.cursor = latest.cursor;
        if ('reason' in latest) notify(watcher.options.onNoValue, latest);
        else notify(watcher.options.onValue, latest);
      }
      const isUnserved = this.#failures > 0 || this.#phase === 'forbidden';
      const state = stateOf(this.#host, this.#topic, this.#isCaughtUp, isUnserved);
      if (state === watcher.state || !this.#watchers.has(watcher)) continue;
      watcher.state = state;
      notify(watcher.options.onState, state);
    }
  }

  #quickestMs(): number {
    return Math.min(...[...this.#watchers].map(({ options }) => options.everyMs ?? 0));
  }

  get isPaused(): boolean {
    const pauses = ({ options }: Watcher) => options.pauseWhenHidden;
    return Boolean(globalThis.document?.hidden) && [...this.#watchers].every(pauses);
  }

  #ask(): void {
    if (!this.#host.connection.isOpen || this.isPaused) return;
    this.#phase = 'asked';
    this.#everyMs = this.#quickestMs();
    this.#host.connection.send({
      type: 'watch',
      topic: this.#topic,
      cursor: this.#latest?.cursor,
      every_ms: this.#everyMs,
      delta: this.#wantsWholeValues ? undefined : true,
    });
  }

  #askForWholeValues(): void {
    this.#wantsWholeValues = true;
    this.#leave();
    this.#ask();
    this.settle();
  }

  #leave(): void {
    if (this.#phase === 'asked') this.#host.unsubscribe(this.#topic);
    this.#stop();
  }

  #stop(): void {
    clearTimeout(this.#retryTimer);
    this.#phase = 'idle';
    this.#answer = undefined;
    this.#isCaughtUp = false;
  }

  #refused(error: LanternError): void {
    this.#stop();
    if (PASSING_ERRORS.has(error.code)) {
      this.#phase = 'backing_off';
      this.#retryTimer = setTimeout(() => this.restart(), reconnectMs(this.#failures++));
      if (error.limit && this.#failures === 1) this.#host.report(error);
      this.settle();
      return;
    }
    const watchers = [...this.#watchers];
    this.#latest = undefined;
    if (error.code === 'forbidden') {
      this.#phase = 'forbidden';
      this.settle();
    } else for (const watcher of watchers) this.remove(watcher);
    for (const { options } of watchers) {
      if (error.code !== 'forbidden') notify(options.onState, 'closed');
      notify(options.onError ?? this.#host.report, error);
    }
  }
}

/** Undefined on any doubt. The data is parsed anew, since a watcher may have changed the last. */
function rebuild(held: LanternEvent | NoValue | undefined, baseCursor: string, delta: string) {
  if (held?.cursor !== baseCursor || 'reason' in held) return undefined;
  try {
    const json = applyDelta(held.json, delta);
    return { data: JSON.parse(json) as unknown, json };
  } catch {
    return undefined;
  }
}
