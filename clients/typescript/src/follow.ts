import { reconnectMs, STABLE_MS } from './backoff.ts';
import { steadyMs } from './clock.ts';
import { LanternError, notify } from './error.ts';
import type {
  Position,
  Reset,
  SubscribeOptions,
  Subscription,
  TopicState,
} from './subscription.ts';

export interface FollowOptions<T = unknown>
  extends Pick<SubscribeOptions<T>, 'onEvent' | 'onCaughtUp' | 'onState' | 'onError'> {
  /**
   * Fetches and shows a snapshot: at the start, after each reset, and again if it throws. Return
   * the `seq` of the last event that the snapshot holds, and events go on from exactly there.
   * If you return nothing, the snapshot must be at least as new as `latest`, and events that it
   * already holds may follow.
   */
  load(latest: Position): Loaded | Promise<Loaded>;
  /** Events were missed for good, and `load` is about to be called again. */
  onReset?(reset: Reset): void;
}

// biome-ignore lint/suspicious/noConfusingVoidType: a function with no `return` is a valid loader.
type Loaded = number | void;

type Subscribe = (options: SubscribeOptions) => Subscription;

/**
 * The snapshot-then-subscribe recipe. It is unsubscribed while a snapshot loads, so that events wait
 * in the replica's log and not in a buffer here.
 */
export class Follower {
  readonly #options: FollowOptions;
  readonly #subscribe: Subscribe;
  readonly #report: (error: LanternError) => void;
  readonly #ended: () => void;
  #subscription: Subscription | undefined;
  #cursor: string | undefined;
  #timer: ReturnType<typeof setTimeout> | undefined;
  #state: TopicState = 'connecting';
  #failures = 0;
  #closed = false;

  constructor(
    readonly topic: string,
    options: FollowOptions,
    subscribe: Subscribe,
    report: (error: LanternError) => void,
    ended: () => void,
  ) {
    this.#options = options;
    this.#subscribe = subscribe;
    this.#report = report;
    this.#ended = ended;
    this.#findLatest();
  }

  get cursor(): string | undefined {
    return this.#cursor;
  }

  close(): void {
    if (this.#closed) return;
    this.#closed = true;
    clearTimeout(this.#timer);
    this.#subscription?.close();
    this.#ended();
  }

  /** Closes it for a reason that the application did not give. */
  end(): void {
    this.close();
    this.#enter('closed');
  }

  #findLatest(): void {
    const load = (latest: Position) => this.#load(latest);
    this.#subscription = this.#subscribe({
      onEvent: () => {},
      onReset: load,
      onCaughtUp: load,
      onState: (state) =>
        this.#enter(state === 'connecting' || state === 'closed' ? state : 'catching_up'),
      onError: this.#refused,
    });
  }

  async #load(latest: Position): Promise<void> {
    this.#subscription?.close();
    try {
      const seq = (await this.#options.load(latest)) ?? latest.seq;
      if (!Number.isSafeInteger(seq) || seq < 0) throw new TypeError(`${seq} is not a seq`);
      if (this.#closed) return;
      this.#readAfter(seq, latest);
    } catch (cause) {
      if (this.#closed) return;
      this.#startOver();
      this.#report(new LanternError('no_snapshot', `${this.topic}: load failed: ${cause}`));
    }
  }

  #readAfter(snapshotSeq: number, latest: Position): void {
    const cursorAt = (seq: number) => latest.cursor.replace(/\d+$/, `${seq}`);
    const loadedAtMs = steadyMs();
    this.#cursor = cursorAt(snapshotSeq);
    this.#subscription = this.#subscribe({
      // A snapshot may hold events that are still in an outbox. A cursor for those would be reset,
      // so they are read and skipped.
      cursor: cursorAt(Math.min(snapshotSeq, latest.seq)),
      onEvent: (event) => {
        if (event.seq <= snapshotSeq) return;
        this.#cursor = event.cursor;
        this.#options.onEvent(event);
      },
      onCaughtUp: this.#options.onCaughtUp,
      onState: (state) => this.#enter(state),
      onReset: (reset) => {
        if (steadyMs() - loadedAtMs >= STABLE_MS) this.#failures = 0;
        this.#startOver();
        this.#enter('catching_up');
        if (!this.#closed) this.#options.onReset?.(reset);
      },
      onError: this.#refused,
    });
  }

  /** A reset can reach a whole region at once, and the wait spares the snapshot's server. */
  #startOver(): void {
    this.#subscription?.close();
    this.#timer = setTimeout(() => this.#findLatest(), reconnectMs(this.#failures++));
  }

  #enter(state: TopicState): void {
    if (state === this.#state) return;
    this.#state = state;
    notify(this.#options.onState, state);
  }

  readonly #refused = (error: LanternError): void => {
    this.end();
    (this.#options.onError ?? this.#report)(error);
  };
}
