import { CROWD_MS, reconnectMs, STABLE_MS } from './backoff.ts';
import { now, steadyMs } from './clock.ts';
import type { LanternError } from './error.ts';
import type { FeedEvent } from './feed.ts';
import { type FollowerHost, HOST_OF } from './follow.ts';
import { type Generation, Heartbeats } from './heartbeat.ts';
import type { Lantern } from './lantern.ts';
import { Looks } from './looks.ts';
import { Loader, noSnapshot } from './snapshot.ts';
import type { Reset, Subscription, TopicState } from './subscription.ts';
import { Surface } from './surface.ts';

export interface OverviewOptions<Overview, Edit> {
  /** What `load` and `apply` depend on. When its JSON changes, they start afresh. */
  key?: unknown;
  /** Fetches the state of all the feed's topics. It must hold every edit made before the call. */
  load(signal: AbortSignal): Promise<Overview>;
  /**
   * Returns the overview after an event, and leaves the old one as it was. The first events may be
   * in the snapshot already, so compare their `seq`. A throw reloads it.
   */
  apply(overview: Overview, event: FeedEvent<Edit>): Overview;
  /** With the outbox: what `lantern_generation` gave for the feed's name, as `load` read it. */
  generationOf?(loaded: Overview): string | null;
}

export interface OverviewView<Overview> {
  /** Undefined until the first snapshot, and once the feed is refused or `closed`. */
  readonly overview?: Overview;
  readonly status: TopicState;
  /** Why the feed is refused or does not load. It is tried again, unless `status` is `closed`. */
  readonly error?: LanternError;
}

/** What it holds during a load. Later events wait in the replica's log. */
const HELD_BYTES = 1 << 20;
const EVENT_OVERHEAD_BYTES = 256;

/** One snapshot, with the events around it. */
interface Round<Edit> {
  /** Until the snapshot has come. */
  held: FeedEvent<Edit>[] | undefined;
  heldBytes: number;
  state: TopicState;
  generation?: Generation;
  heartbeats?: Heartbeats;
  /** A board has been reset, so another snapshot is due. */
  isOutdated?: true;
}

/** Takes a feed's place, loads, and applies what follows. Whatever it cannot vouch for, it loads again. */
export class OverviewFollower<Overview, Edit> {
  readonly #lantern: Lantern;
  readonly #feed: string;
  readonly #options: { readonly current: OverviewOptions<Overview, Edit> };
  readonly #show: (view: OverviewView<Overview>) => void;
  readonly #host: FollowerHost;
  /** A late load draws nothing here. */
  readonly #surface = new Surface(() => {});
  readonly #loader = new Loader((_, signal) => this.#fetch(signal), this.#surface);
  readonly #looks = new Looks(() => this.#startOver({}, 0));
  #view: OverviewView<Overview> = { status: 'connecting' };
  #loaded: Overview | undefined;
  #round: Round<Edit> | undefined;
  #reading: Subscription | undefined;
  #timer: ReturnType<typeof setTimeout> | undefined;
  #loadedAtMs = Number.POSITIVE_INFINITY;
  #failures = 0;

  constructor(
    lantern: Lantern,
    feed: string,
    options: { readonly current: OverviewOptions<Overview, Edit> },
    show: (view: OverviewView<Overview>) => void,
  ) {
    this.#lantern = lantern;
    this.#feed = feed;
    this.#options = options;
    this.#show = show;
    this.#host = lantern[HOST_OF](feed);
    this.#host.keep(this);
    this.#start();
  }

  close(): void {
    this.#leave();
    this.#surface.close();
    this.#host.forget(this);
  }

  end(error = this.#lantern.error): void {
    this.close();
    this.#change({ status: 'closed', overview: undefined, error });
  }

  #start(): void {
    this.#leave();
    this.#round = { held: [], heldBytes: 0, state: 'connecting' };
    try {
      this.#read(this.#round);
    } catch (refusal) {
      this.end(refusal as LanternError); // In an effect, a throw would take the whole page down.
    }
  }

  #read(round: Round<Edit>, cursor?: string): void {
    this.#reading = this.#lantern.feed<Edit>(this.#feed, {
      cursor,
      onStart: (start) => void this.#load(round, start),
      onEvent: (event) => (round.held ? this.#hold(round, event) : this.#apply(round, event)),
      onReset: (reset) => this.#reset(round, reset),
      onState: (state) => {
        round.state = state;
        this.#showState(round);
      },
      onError: this.#refused,
    });
  }

  async #fetch(signal: AbortSignal) {
    const overview = await this.#options.current.load(signal);
    if (signal.aborted) throw signal.reason;
    this.#loaded = overview;
    const { generationOf } = this.#options.current;
    return { seq: 0, generation: generationOf && (generationOf(overview) ?? null) };
  }

  async #load(round: Round<Edit>, cursor: string): Promise<void> {
    const [topic, askedAt, isWanted] = [this.#feed, now(), () => round === this.#round];
    try {
      round.generation = (await this.#loader.load({ topic, seq: 0, cursor }, isWanted)).generation;
    } catch (cause) {
      if (isWanted()) this.#startOver({ error: noSnapshot(topic, cause) });
      return;
    }
    if (!isWanted()) return;
    this.#loadedAtMs = steadyMs();
    round.heartbeats =
      round.generation &&
      new Heartbeats(topic, round.generation, askedAt, this.#host, {
        changed: () => this.#showState(round),
        doubted: () => this.#startOver({}, Math.random() * CROWD_MS),
        quiet: () => this.#looks.ifOld(this.#loadedAtMs),
        refused: this.#refused,
      });
    this.#change({ overview: this.#loaded, error: undefined });
    const held = round.held ?? [];
    round.held = undefined;
    this.#loadAgainIfDue(round);
    for (const event of held) if (isWanted()) this.#apply(round, event);
    if (isWanted() && round.heldBytes > HELD_BYTES) this.#read(round, this.#reading?.cursor);
    this.#showState(round);
  }

  #hold(round: Round<Edit>, event: FeedEvent<Edit>): void {
    round.held?.push(event);
    round.heldBytes += event.json.length + EVENT_OVERHEAD_BYTES;
    if (round.heldBytes <= HELD_BYTES) return;
    this.#reading?.close();
    round.state = 'catching_up';
  }

  #apply({ generation }: Round<Edit>, event: FeedEvent<Edit>): void {
    if (generation && event.topic.split('/')[1] === '_outbox') return;
    try {
      const overview = this.#options.current.apply(this.#view.overview as Overview, event);
      if (overview === this.#view.overview) return;
      // Such a number is of a history that the database may have lost.
      if (generation && event.seq <= generation.number) this.#startOver();
      else this.#change({ overview });
    } catch (cause) {
      this.#startOver({ error: noSnapshot(this.#feed, cause) });
    }
  }

  /** A board's reset reaches all the feed's viewers, and does not say how many they are. */
  #reset(round: Round<Edit>, { topic, waitMs = 0 }: Reset): void {
    if (topic === this.#feed) {
      this.#startOver({}, reconnectMs(this.#failures++) + waitMs);
      return;
    }
    round.isOutdated = true;
    this.#loadAgainIfDue(round);
    this.#showState(round);
  }

  /** A load under way is left to end, or frequent resets would let none. */
  #loadAgainIfDue({ held, isOutdated }: Round<Edit>): void {
    if (held || !isOutdated) return;
    this.#timer ??= setTimeout(() => this.#startOver({}, 0), Math.random() * CROWD_MS);
  }

  readonly #refused = (error: LanternError): void =>
    this.#startOver({ status: 'connecting', overview: undefined, error });

  #startOver(part: Partial<OverviewView<Overview>> = {}, waitMs?: number): void {
    this.#leave();
    this.#timer = setTimeout(() => this.#start(), waitMs ?? reconnectMs(this.#failures++));
    this.#change({ status: 'catching_up', ...part });
  }

  #leave(): void {
    if (steadyMs() - this.#loadedAtMs >= STABLE_MS) this.#failures = 0;
    this.#loadedAtMs = Number.POSITIVE_INFINITY;
    clearTimeout(this.#timer);
    this.#looks.stop();
    this.#loader.abort();
    this.#reading?.close();
    this.#round?.heartbeats?.close();
    this.#round = this.#timer = undefined;
  }

  #showState(round: Round<Edit>): void {
    const { state, held, isOutdated, heartbeats } = round;
    if (round !== this.#round || state === 'closed') return;
    const isDue = held || isOutdated;
    if (isDue && (state === 'live' || state === 'lagging')) this.#change({ status: 'catching_up' });
    else this.#change({ status: state === 'live' ? (heartbeats?.state ?? state) : state });
  }

  #change(part: Partial<OverviewView<Overview>>): void {
    this.#view = { ...this.#view, ...part };
    this.#show(this.#view);
  }
}
