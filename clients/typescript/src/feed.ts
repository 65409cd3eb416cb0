import { LanternError, notify } from './error.ts';
import type {
  LanternEvent,
  Reset,
  Subscribe,
  SubscribeOptions,
  Subscription,
  TopicState,
} from './subscription.ts';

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

/**
 * Reads a feed's eight parts as one. With no cursor, and after a gap, it first asks each part where
 * it stands, and delivers nothing. So a cursor is always whole, and a gap is told once.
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
    if (this.#cursors) this.#read(this.#cursors);
    else this.#findPlace();
  }

  get cursor(): string | undefined {
    return this.#cursors?.join();
  }

  close(): void {
    this.#isClosed = true;
    for (const part of this.#parts) part.close();
  }

  #findPlace(): void {
    const found = new Map<number, string>();
    let gap: Reset | undefined;
    const note = (part: number, cursor: string) => {
      if (found.has(part)) return;
      found.set(part, cursor);
      if (found.size < PARTS.length) return;
      const isStart = !this.#cursors;
      this.#read(PARTS.map((one) => found.get(one) as string));
      const place = this.cursor as string;
      if (gap) notify(this.#options.onReset, { ...gap, topic: this.topic, seq: 0, cursor: place });
      else if (isStart) notify(this.#options.onStart, place);
    };
    this.#open('catching_up', (part) => {
      const holds = ({ cursor }: { cursor: string }) => note(part, this.#cursors?.[part] ?? cursor);
      const onReset = (reset: Reset) => {
        if (!found.has(part)) gap = reset;
        note(part, reset.cursor);
      };
      return { onEvent: holds, onCaughtUp: holds, onReset };
    });
  }

  #read(cursors: string[]): void {
    this.#cursors = cursors;
    this.#open('live', (part) => ({
      onEvent: (event) => {
        cursors[part] = event.cursor;
        const cursor = cursors.join();
        const { topic, seq, time, reset, data } = event.data as Shown;
        if (reset) return this.#options.onReset({ topic, seq, cursor, reason: 'requested' });
        // No string can hold that text, and the data is the last member.
        const json = event.json.slice(event.json.indexOf(DATA) + DATA.length, -1);
        this.#options.onEvent({ topic, seq, cursor, time, data, json });
      },
      onReset: () => {
        this.#findPlace();
        this.#enter('catching_up');
      },
    }));
  }

  #open(best: TopicState, optionsOf: (part: number) => SubscribeOptions): void {
    for (const part of this.#parts) part.close();
    const states = PARTS.map((): TopicState => (this.#parts[0] ? 'catching_up' : 'connecting'));
    this.#parts = PARTS.map((part) =>
      this.#subscribe(`${this.topic}/${part}`, {
        ...optionsOf(part),
        cursor: this.#cursors?.[part],
        onState: (state) => {
          states[part] = state;
          this.#enter(WORST_FIRST.find((one) => one === best || states.includes(one)) ?? best);
        },
        onError: (error) => {
          if (this.#isClosed) return;
          this.close();
          notify(this.#options.onError ?? this.#report, error);
        },
      }),
    );
  }

  #enter(state: TopicState): void {
    if (state === this.#state || this.#isClosed) return;
    this.#state = state;
    notify(this.#options.onState, state);
  }
}
