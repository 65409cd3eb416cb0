import { reconnectMs } from './backoff.ts';
import type { Connection } from './connection.ts';
import { LanternError, notify, refusalOf } from './error.ts';
import type { EventFrame, HomeState, ResetReason, TopicFrame } from './frames.ts';
import { eventOf, type LanternEvent, type Subscriber, type TopicState } from './subscription.ts';

/** `unauthorized` concerns the connection, which mends it with a new token. */
export const PASSING_ERRORS = new Set(['overloaded', 'not_ready', 'unauthorized']);

/** A replica that is `live` has all that its home had a second ago. The rest is slack. */
const AHEAD_MS = 2_000;

/** What a channel needs of its client. */
export interface Host {
  readonly connection: Connection;
  homeState(topic: string): HomeState | undefined;
  unsubscribe(topic: string): void;
  /** The topic has no subscriber left. */
  forget(topic: string): void;
  report(error: LanternError): void;
}

/** A gateway that has lost its region keeps its connections, but nobody catches up on it. */
export function stateOf(
  host: Host,
  topic: string,
  isCaughtUp: boolean,
  isUnserved: boolean,
): TopicState {
  const { state } = host.connection;
  if (state !== 'connected') return state;
  const home = host.homeState(topic);
  if (home && (isCaughtUp || home === 'cut_off')) return home;
  return isUnserved ? 'connecting' : 'catching_up';
}

/**
 * One topic's subscribers, over the one stream that a connection can have of it. A frame goes to
 * those whose cursor is the stream's. Those ahead wait for the stream to reach them, and for one
 * that is behind, the stream starts again from its cursor. The replica judges only the stream's
 * cursor, so one that stays ahead of a `live` replica is reset here.
 */
export class Channel {
  /** An earlier epoch than the stream's, after which the topic is known to have had no event. */
  quietSince: string | undefined;
  /**
   * The topic's owner wrote each event after this one. It is `null` if no owner is known, and
   * `undefined` if the replica is too old to say. A number holds until a reset, on any replica.
   */
  ownedAfter: number | null | undefined = null;
  lastEvent: LanternEvent | undefined;
  readonly #topic: string;
  readonly #host: Host;
  readonly #subscribers = new Set<Subscriber>();
  #phase: 'idle' | 'asked' | 'streaming' | 'backing_off' = 'idle';
  /** What was asked for, and then what was last received. */
  #cursor: string | undefined;
  /** How many events back the unanswered request starts, in place of a cursor. */
  #last = 0;
  /** The last request asked for `ownedAfter`. */
  #asksOwner = false;
  #stream = { epoch: '', seq: 0, head: 0 };
  #retryTimer: ReturnType<typeof setTimeout> | undefined;
  #aheadTimer: ReturnType<typeof setTimeout> | undefined;
  /** Those that had been ahead for too long when the stream was asked for. */
  #suspects: Subscriber[] = [];
  #newerToken: ReturnType<Connection['noteToken']> | undefined;
  #failures = 0;
  /** The latest answer was `not_ready`. */
  #isUnserved = false;

  constructor(topic: string, host: Host) {
    this.#topic = topic;
    this.#host = host;
  }

  /** Its topic and place, until it has caught up. */
  get backlog(): string {
    const { seq, head } = this.#stream;
    const isBehind = this.#phase === 'asked' || (this.#phase === 'streaming' && seq < head);
    return isBehind ? `${this.#topic} ${this.#cursor} ` : '';
  }

  get #willLearnOwner(): boolean {
    return this.#phase === 'asked' ? this.#asksOwner : this.#phase !== 'streaming';
  }

  add(subscriber: Subscriber): void {
    this.#subscribers.add(subscriber);
    if (this.#phase === 'streaming') this.#place(subscriber);
    // No callback may come before `subscribe` has returned.
    if (this.#phase !== 'idle') queueMicrotask(() => this.settle());
    if (subscriber.options.needsOwner && this.ownedAfter === null && !this.#willLearnOwner)
      this.#leave();
    if (this.#phase === 'idle') this.#ask();
  }

  remove(subscriber: Subscriber): void {
    if (!this.#subscribers.delete(subscriber) || this.#subscribers.size > 0) return;
    this.#leave();
    this.#host.forget(this.#topic);
  }

  /** The connection is new, lost or closed, so the replica knows nothing of this topic. */
  restart(): void {
    this.#stop();
    this.#ask();
  }

  receive(frame: TopicFrame, text: string): void {
    if (frame.type === 'subscribed' || frame.type === 'reset') this.quietSince = frame.quiet_since;
    switch (frame.type) {
      case 'event':
        this.#deliver(frame, text);
        break;
      case 'subscribed': {
        const { epoch, seq, head } = frame;
        const asked = this.#cursor === '0' ? `${epoch}-0` : this.#cursor;
        if (asked !== undefined && asked !== `${epoch}-${seq}`) {
          this.#distrust(`resumed from ${epoch}-${seq}`);
          return;
        }
        if (this.#asksOwner) this.ownedAfter = frame.owned_after;
        else if (epoch !== this.#stream.epoch) this.ownedAfter = null;
        this.#begin(epoch, seq, Math.max(seq, head));
        const isLive = this.#host.homeState(this.#topic) === 'live';
        const unknown = this.#suspects.splice(0).filter((one) => isLive && this.#isPastHead(one));
        this.#reset(unknown, this.#stream.head, 'unknown_cursor');
        this.settle();
        break;
      }
      case 'reset': {
        const missed = this.#atCursor();
        this.ownedAfter = null;
        this.#begin(frame.epoch, frame.seq, frame.seq);
        this.#reset(missed, frame.seq, frame.reason, frame.wait_ms);
        this.settle();
        break;
      }
      case 'error':
        this.#refused(refusalOf(this.#topic, frame));
    }
  }

  /** Goes back for whoever is behind the stream, and tells everyone how things stand. */
  settle(): void {
    const { epoch, seq, head } = this.#stream;
    const behind = [...this.#subscribers].filter((one) => !one.isAhead(epoch, seq));
    if (this.#phase === 'streaming' && behind.length > 0) {
      this.#leave();
      this.#ask(behind);
    }
    this.#watchThoseAhead();
    // A callback may close any subscription, or the client.
    for (const subscriber of this.#subscribers) {
      const caughtUp = this.#phase === 'streaming' && seq >= head && subscriber.isAhead(epoch, seq);
      const justNow = caughtUp && !subscriber.caughtUp;
      subscriber.caughtUp = caughtUp;
      subscriber.enter(stateOf(this.#host, this.#topic, caughtUp, this.#isUnserved));
      if (justNow && this.#subscribers.has(subscriber) && this.#phase === 'streaming') {
        const cursor = subscriber.cursor as string;
        notify(subscriber.options.onCaughtUp, { topic: this.#topic, seq: subscriber.seq, cursor });
      }
    }
  }

  /** Frames may be waiting on a slow page, so only the head in a fresh answer can decide. */
  #watchThoseAhead(): void {
    if (this.#phase !== 'streaming' || this.#aheadTimer !== undefined) return;
    const ahead = [...this.#subscribers].filter((one) => this.#isPastHead(one));
    if (ahead.length === 0) return;
    this.#aheadTimer = setTimeout(() => {
      this.#aheadTimer = undefined;
      const suspects = ahead.filter((one) => this.#isPastHead(one));
      const isLive = this.#phase === 'streaming' && this.#host.homeState(this.#topic) === 'live';
      if (isLive && suspects.length > 0) {
        this.#leave();
        this.#suspects = suspects;
        this.#ask();
      } else this.#watchThoseAhead();
    }, AHEAD_MS);
  }

  #isPastHead(subscriber: Subscriber): boolean {
    const { epoch, seq, head } = this.#stream;
    return this.#subscribers.has(subscriber) && subscriber.isAhead(epoch, Math.max(seq, head) + 1);
  }

  #reset(missed: Subscriber[], seq: number, reason: ResetReason, waitMs?: number): void {
    const cursor = `${this.#stream.epoch}-${seq}`;
    for (const subscriber of missed) {
      if (!this.#subscribers.has(subscriber)) continue;
      subscriber.cursor = cursor;
      notify(subscriber.options.onReset, {
        topic: this.#topic,
        seq,
        cursor,
        reason,
        ...(waitMs ? { waitMs } : {}),
      });
    }
  }

  #deliver(frame: EventFrame, text: string): void {
    const stream = this.#stream;
    if (this.#phase !== 'streaming' || frame.seq !== stream.seq + 1) {
      this.#distrust(`sent event ${frame.seq}`);
      return;
    }
    const previous = this.#cursor;
    const event = eventOf(`${stream.epoch}-${frame.seq}`, frame, text);
    stream.seq = frame.seq;
    if (frame.seq > stream.head) this.quietSince = undefined;
    this.#cursor = event.cursor;
    this.lastEvent = event;
    for (const subscriber of this.#subscribers) {
      if (subscriber.cursor !== previous || this.#phase !== 'streaming') continue;
      subscriber.cursor = event.cursor;
      notify(subscriber.options.onEvent, event);
    }
    if (stream.seq === stream.head) this.settle();
  }

  #ask(candidates = [...this.#subscribers]): void {
    if (!this.#host.connection.isOpen || candidates.length === 0) return;
    const placed = candidates.filter(({ cursor }) => cursor !== undefined);
    this.#last = Math.max(...candidates.map(({ wantsLast }) => wantsLast));
    this.#cursor = this.#last ? undefined : placed.sort((a, b) => a.seq - b.seq)[0]?.cursor;
    this.#asksOwner =
      typeof this.ownedAfter !== 'number' &&
      [...this.#subscribers].some(({ options }) => options.needsOwner);
    this.#phase = 'asked';
    this.#newerToken = this.#host.connection.noteToken();
    this.#host.connection.send({
      type: 'subscribe',
      topic: this.#topic,
      cursor: this.#cursor,
      last: this.#last || undefined,
      owned_after: this.#asksOwner || undefined,
    });
  }

  #begin(epoch: string, seq: number, head: number): void {
    this.#phase = 'streaming';
    this.#failures = 0;
    this.#isUnserved = false;
    this.#stream = { epoch, seq, head };
    this.#cursor = `${epoch}-${seq}`;
    for (const subscriber of this.#subscribers) {
      subscriber.caughtUp = false;
      this.#place(subscriber);
    }
    this.#last = 0;
  }

  /** Gives "from now on", "the last few" and "from the beginning" their cursors in this stream. */
  #place(subscriber: Subscriber): void {
    const { epoch, seq, head } = this.#stream;
    if (subscriber.wantsLast > this.#last) return;
    subscriber.cursor ??= `${epoch}-${Math.max(seq, head - subscriber.wantsLast)}`;
    if (subscriber.cursor === '0' && seq === 0) subscriber.cursor = `${epoch}-0`;
  }

  #leave(): void {
    if (this.#phase === 'asked' || this.#phase === 'streaming') this.#host.unsubscribe(this.#topic);
    this.#stop();
  }

  #stop(): void {
    clearTimeout(this.#retryTimer);
    clearTimeout(this.#aheadTimer);
    this.#aheadTimer = undefined;
    this.#suspects = [];
    this.#phase = 'idle';
  }

  /** The refusal may be of the cursor, so the others ask for themselves. */
  #refused(error: LanternError): void {
    clearTimeout(this.#retryTimer);
    this.#isUnserved = error.code === 'not_ready';
    if (PASSING_ERRORS.has(error.code)) {
      this.#phase = 'backing_off';
      this.#retryTimer = setTimeout(() => this.restart(), reconnectMs(this.#failures++));
      if (error.limit && this.#failures === 1) this.#host.report(error);
      this.settle();
      return;
    }
    const renewal = error.code === 'forbidden' && this.#phase === 'asked' && this.#newerToken?.();
    if (renewal) {
      this.#phase = 'backing_off';
      void renewal.then(() => this.#phase === 'backing_off' && this.restart());
      return;
    }
    const ended = this.#atCursor();
    this.#phase = 'idle';
    for (const subscriber of ended) this.remove(subscriber);
    this.#ask();
    for (const subscriber of ended) {
      subscriber.enter('closed');
      notify(subscriber.options.onError ?? this.#host.report, error);
    }
  }

  #atCursor(): Subscriber[] {
    return [...this.#subscribers].filter(({ cursor }) => cursor === this.#cursor);
  }

  /** No cursor has moved, so another replica can carry on with nothing lost or repeated. */
  #distrust(what: string): void {
    const message = `${this.#topic}: the replica ${what} when the cursor was ${this.#cursor}`;
    this.#host.connection.drop(new LanternError('protocol', message));
  }
}
