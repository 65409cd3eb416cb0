import { LanternError, notify } from './error.ts';
import type { LanternEvent, Reset, Subscribe, Subscription, TopicState } from './subscription.ts';

/** `topic` and `seq` are the event's own, and `cursor` is the feed's. */
export interface FeedEvent<T = unknown> extends LanternEvent<T> {
  /** When it was stored, as `2027-01-08T10:02:00.000Z`. */
  readonly time: string;
}

export interface FeedOptions<T = unknown> {
  /** Start after this cursor of the feed. By default, start with the next event. */
  cursor?: string;
  /** Each event, once and in its topic's order. */
  onEvent(event: FeedEvent<T>): void;
  /** Reload `reset.topic`. That is one topic, or the feed itself if its events were missed. */
  onReset(reset: Reset): void;
  /** With no `cursor`: the feed has its place. Every later event follows, so load your state now. */
  onStart?(cursor: string): void;
  onState?(state: TopicState): void;
  /** The feed was refused, or is off, and has ended. By default this goes to the client's `onError`. */
  onError?(error: LanternError): void;
}

interface Shown {
  topic: string;
  seq: number;
  time: string;
  reset?: true;
  data: unknown;
}

const PARTS = [0, 1, 2, 3, 4, 5, 6, 7];
const DATA = ',"data":';
const WORST_FIRST: TopicState[] = [
  'closed',
  'cut_off',
  'connecting',
  'catching_up',
  'lagging',
  'live',
];

const epochOf = (cursor: string) => cursor.split('-')[0];
const seqOf = (cursor: string) => Number(cursor.split('-')[1]);

/** A replica that is behind must not lead a part back over events that have been delivered. */
const later = (found: string, held = found) =>
  epochOf(held) === epochOf(found) && seqOf(held) > seqOf(found) ? held : found;

/**
 * Reads a feed's eight parts as one. With no cursor, and after a gap, it reads each from its head,
 * and delivers nothing until all have answered. So a cursor is always whole, and a gap is told once.
 */
export class FeedReader implements Subscription {
  readonly #options: FeedOptions;
  readonly #subscribe: Subscribe;
  readonly #report: (error: LanternError) => void;
  #cursors: string[] | undefined;
  #parts: Subscription[] = [];
  #state: TopicState = 'connecting';
  #isClosed = false;

  constructor(
    readonly topic: string,
    options: FeedOptions,
    subscribe: Subscribe,
    report: (error: LanternError) => void,
  ) {
    if (!/^[^/*]+(\/[^/*]+)?\/\*$/.test(topic)) {
      throw new LanternError('bad_topic', 'a feed is HOME/* or HOME/PROJECT/*');
    }
    this.#cursors = options.cursor?.split(',');
    if (this.#cursors && this.#cursors.length !== PARTS.length) {
      throw new LanternError('bad_cursor', "a feed's cursor is eight, with commas between");
    }
    this.#options = options;
    this.#subscribe = subscribe;
    this.#report = report;
    this.#open(this.#cursors);
  }

  get cursor(): string | undefined {
    return this.#cursors?.join();
  }

  close(): void {
    this.#isClosed = true;
    for (const part of this.#parts) part.close();
  }

  #open(from: string[] | undefined, gap?: Reset): void {
    for (const part of this.#parts) part.close();
    const states = PARTS.map((): TopicState => (this.#parts[0] ? 'catching_up' : 'connecting'));
    let found = from ? undefined : new Map<number, string>();
    const showState = () => {
      const best = found ? 'catching_up' : 'live';
      if (parts !== this.#parts) return;
      this.#enter(WORST_FIRST.find((one) => one === best || states.includes(one)) ?? best);
    };
    const note = (part: number, { cursor }: { cursor: string }) => {
      const heads = found?.set(part, cursor);
      if (heads?.size !== PARTS.length) return;
      found = undefined;
      this.#begin(
        PARTS.map((one) => heads.get(one) as string),
        gap,
      );
      showState();
    };
    const parts = PARTS.map((part) =>
      this.#subscribe(`${this.topic}/${part}`, {
        cursor: from?.[part],
        onCaughtUp: (position) => note(part, position),
        onEvent: (event) => (found ? note(part, event) : this.#deliver(part, event)),
        onReset: (reset) => {
          if (found) return note(part, reset);
          this.#open(undefined, reset);
          this.#enter('catching_up');
        },
        onState: (state) => {
          states[part] = state;
          showState();
        },
        onError: (error) => {
          if (this.#isClosed) return;
          this.close();
          notify(this.#options.onError ?? this.#report, error);
        },
      }),
    );
    this.#parts = parts;
  }

  #begin(heads: string[], gap: Reset | undefined): void {
    const held = gap?.reason === 'unknown_cursor' ? undefined : this.#cursors;
    this.#cursors = heads.map((head, part) => later(head, held?.[part]));
    const cursor = this.#cursors.join();
    if (cursor !== heads.join()) this.#open(this.#cursors);
    if (gap) notify(this.#options.onReset, { ...gap, topic: this.topic, seq: 0, cursor });
    else notify(this.#options.onStart, cursor);
  }

  #deliver(part: number, event: LanternEvent): void {
    const cursors = this.#cursors as string[];
    cursors[part] = event.cursor;
    const cursor = cursors.join();
    const { topic, seq, time, reset, data } = event.data as Shown;
    if (reset) this.#options.onReset({ topic, seq, cursor, reason: 'requested' });
    else {
      // No string can hold that text, and the data is the last member.
      const json = event.json.slice(event.json.indexOf(DATA) + DATA.length, -1);
      this.#options.onEvent({ topic, seq, cursor, time, data, json });
    }
  }

  #enter(state: TopicState): void {
    if (state === this.#state || this.#isClosed) return;
    this.#state = state;
    notify(this.#options.onState, state);
  }
}
