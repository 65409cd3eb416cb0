import { type LanternError, notify } from './error.ts';
import type { EventFrame, HomeState, ResetReason } from './frames.ts';
import { memberText } from './json.ts';

/** A place in a topic: everything up to and including `seq`. */
export interface Position {
  readonly topic: string;
  readonly seq: number;
  /** Resumes from here, on any replica of any region. */
  readonly cursor: string;
}

export interface LanternEvent<T = unknown> extends Position {
  readonly data: T;
  /** The data exactly as it was published, for numbers that JavaScript would round. */
  readonly json: string;
}

export interface Reset extends Position {
  /** Only `follow` gives `new_generation`: the outbox's database may have lost history. */
  readonly reason: ResetReason | 'new_generation';
  /** If the topic has many viewers: how long to wait before reloading, to spare your backend. */
  readonly waitMs?: number;
}

/** `live` means caught up, on a replica within a second of the home, as a recent round trip shows. */
export type TopicState = 'connecting' | 'catching_up' | HomeState | 'closed';

export interface SubscribeOptions<T = unknown> {
  /** Start after this cursor; `"0"` is the beginning. By default, start with the next event. */
  cursor?: string;
  /** With no cursor, start up to this many unexpired events back. At most 1,000. */
  last?: number;
  /** Each event, once and in order. */
  onEvent(event: LanternEvent<T>): void;
  /** Events were missed for good, so reload. Those after the reset follow as usual. */
  onReset(reset: Reset): void;
  /** All that the replica had at the time has been delivered: after each connection and reset. */
  onCaughtUp?(position: Position): void;
  /** Each change of what to show beside the board. It starts as `connecting`. */
  onState?(state: TopicState): void;
  /** The subscription was refused, and has ended. By default this goes to the client's `onError`. */
  onError?(error: LanternError): void;
}

export interface Subscription {
  readonly topic: string;
  /** Covers all that has been delivered. Unknown until the first answer, unless one was given. */
  readonly cursor: string | undefined;
  /** No callback follows. */
  close(): void;
}

/** What the client's own readers may ask for besides. */
export interface InnerOptions extends SubscribeOptions {
  /** The topic's channel is to learn its `ownedAfter`. */
  needsOwner?: boolean;
}

export type Subscribe = (topic: string, options: InnerOptions) => Subscription;

/** One subscription's cursor. It outlives sockets, and moves only by what the application got. */
export class Subscriber {
  cursor: string | undefined;
  caughtUp = false;
  #state: TopicState = 'connecting';

  constructor(readonly options: InnerOptions) {
    this.cursor = options.cursor ?? undefined;
  }

  /** NaN for a malformed cursor, which is left for the replica to refuse. */
  get seq(): number {
    return Number(/^(?:\w+-(?=[1-9]|0$)|(?=0$))(\d+)$/.exec(`${this.cursor}`)?.[1]);
  }

  /** How many events back it has yet to be placed. */
  get wantsLast(): number {
    return this.cursor === undefined ? (this.options.last ?? 0) : 0;
  }

  /** Whether a stream that is at this place will pass the cursor. */
  isAhead(epoch: string, seq: number): boolean {
    return this.seq >= seq && this.cursor === `${epoch}-${this.seq}`;
  }

  enter(state: TopicState): void {
    if (state === this.#state) return;
    this.#state = state;
    notify(this.options.onState, state);
  }
}

export function eventOf(
  cursor: string,
  frame: Omit<EventFrame, 'type'>,
  text: string,
): LanternEvent {
  const { topic, seq, data } = frame;
  const isLast = Object.keys(frame).join() === 'type,topic,seq,data';
  return { topic, seq, cursor, data, json: memberText(text, 'data', isLast) ?? 'null' };
}
