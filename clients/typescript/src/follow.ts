import { backoffMs, CROWD_MS, reconnectMs, STABLE_MS } from './backoff.ts';
import { Checksums } from './checksum.ts';
import { type Moment, now, steadyMs } from './clock.ts';
import type { Connection } from './connection.ts';
import { CutOffLooks } from './cut-off.ts';
import { Delivery } from './delivery.ts';
import { LanternError, notify } from './error.ts';
import { type Generation, Heartbeats } from './heartbeat.ts';
import { Landmark } from './landmark.ts';
import { Looks } from './looks.ts';
import { type Checked, checkTopic, type Loaded, Loader, noSnapshot } from './snapshot.ts';
import type {
  LanternEvent,
  Position,
  Reset,
  Subscribe,
  SubscribeOptions,
  Subscription,
  TopicState,
} from './subscription.ts';
import { Surface } from './surface.ts';

export interface FollowOptions<T = unknown>
  extends Pick<SubscribeOptions<T>, 'onCaughtUp' | 'onState'> {
  /**
   * Fetches and shows a snapshot: at the start, whenever the board is in doubt, and again if it
   * throws or hangs. Return the snapshot, or the `seq` of the last event that it holds, and events
   * go on from exactly there. If you return nothing, the snapshot must be at least as new as
   * `latest`, and events that it already holds may follow. Show nothing once `signal` is aborted.
   */
  load(latest: Position, signal: AbortSignal): Loaded | Promise<Loaded>;
  /**
   * Fetches a snapshot and shows nothing. While the board is `cut_off`, this is called now and then
   * to learn whether it has moved to another topic. Without it, `load` is.
   */
  peek?(latest: Position, signal: AbortSignal): Loaded | Promise<Loaded>;
  /** Each event after the snapshot. If it throws or rejects, the board is loaded again. */
  onEvent(event: LanternEvent<T>): unknown;
  /**
   * Gives what the page shows. If the snapshot has a `checksum`, this is compared with it, and after
   * each event with `data.checksum`. When they differ, the board is loaded again.
   */
  checksumOf?(): unknown;
  /** Events were missed for good, and `load` is about to be called again. */
  onReset?(reset: Reset): void;
  /** How far the outbox has fallen behind the database: 0 once it is on time, `null` if unknown. */
  onLag?(lagMs: number | null): void;
  /** The topic was refused. It is asked for again, unless the state is now `closed`. */
  onError?(error: LanternError): void;
  /** `load` failed, and will be tried again. The client's `onError` hears of it too. */
  onLoadError?(error: LanternError): void;
}

/** What a follower needs of its client. */
export interface FollowerHost {
  readonly connection: Connection;
  readonly subscribe: Subscribe;
  /** The most that a frame of this topic's home can have been on its way; `null` if unknown. */
  delayMs(topic: string): number | null;
  /** An earlier epoch, after which a topic that is being read is known to have had no event. */
  quietSince(topic: string): string | undefined;
  /** See `Channel.ownedAfter`. */
  ownedAfter(topic: string): number | null | undefined;
  /** A topic that is being read, with the last event that its stream has brought. */
  reading(topic: string): { readonly lastEvent: LanternEvent | undefined } | undefined;
  /** When any of the client's boards last saw a new epoch begin, on the steady clock. */
  newEpochAtMs: number;
  report(error: LanternError): void;
  /** Tells it of each new token or replica, and of the client's end, until it is forgotten. */
  keep(follower: Kept): void;
  forget(follower: Kept): void;
}

export interface Kept {
  retry?(): void;
  end(): void;
}

/** The client's method that gives a topic's host. It is no part of the API. */
export const HOST_OF = Symbol.for('lantern.hostOf');

/** How long a blank page waits for Lantern before it shows a snapshot that nothing follows. */
const PREVIEW_AFTER_MS = 1_000;
/** A backend may store an event's number a moment after the event has gone out. */
const RECHECK_AFTER_MS = 1_000;
/** A load takes events that are in doubt off the page, so a standby is given time to get them. */
const RECHECK_NEW_BOARD_AFTER_MS = 5_000;
/** How long after a new epoch a cache may still serve snapshots of the old one. */
const CACHE_MS = 3_600_000;
const LONGEST_REFUSED_MS = 60_000;
/** A misspelt home is unknown everywhere, and each move interrupts the connection's other topics. */
const MAX_MOVES = 3;

const epochOf = ({ cursor }: Position) => cursor.replace(/-\d+$/, '');

const startOf = (topic: string): Position => ({ topic, seq: 0, cursor: '0' });

const isOfOtherEpoch = ({ seq, cursor }: Checked, latest: Position) =>
  cursor !== `${epochOf(latest)}-${seq}` && `${cursor}`.endsWith(`-${seq}`);

/** A number of another epoch does not say which events a snapshot lacks, so it must lack none. */
function mayBeOfLostHistory(snapshot: Checked, latest: Position, quietSince?: string): boolean {
  if (!isOfOtherEpoch(snapshot, latest) || latest.seq === 0) return false;
  return snapshot.seq < latest.seq || snapshot.cursor !== `${quietSince}-${snapshot.seq}`;
}

/**
 * The snapshot-then-subscribe recipe. Whatever it cannot vouch for, it loads again, and it is not
 * `live` meanwhile. It is unsubscribed while a snapshot loads, so that events wait in the replica's
 * log and not in a buffer here.
 */
export class Follower {
  cursor: string | undefined;
  readonly #topic: string;
  readonly #options: FollowOptions;
  readonly #host: FollowerHost;
  readonly #surface: Surface;
  readonly #loader: Loader;
  readonly #checksums: Checksums;
  readonly #cutOffLooks = new CutOffLooks((signal) => this.#lookWhileCutOff(signal));
  readonly #looks = new Looks(() => this.#startOver(0));
  #subscription: Subscription | undefined;
  #delivery: Delivery | undefined;
  #heartbeats: Heartbeats | undefined;
  #landmark: Landmark | undefined;
  #timer: ReturnType<typeof setTimeout> | undefined;
  /** Counts the steps that were left, so that what one of them was waiting for is ignored. */
  #step = 0;
  #state: TopicState = 'connecting';
  #lagMs: number | null = 0;
  #loadedAtMs = Number.POSITIVE_INFINITY;
  /** The last snapshot that was ahead of the replica, with the epoch that the topic then had. */
  #ahead: { readonly epoch: string; readonly seq: number } | undefined;
  /** The last snapshot's generation, while none has had the board since its topic was empty. */
  #lastEmpty: Generation | undefined;
  /** How far the replica is known to have got, unless that is being asked anew. */
  #latest: Position | undefined;
  /** It has unsubscribed only to load while it is cut off, and goes on saying `cut_off`. */
  #staysCutOff = false;
  #failures = 0;
  #refusals = 0;
  #isRefused = false;
  #isForbidden = false;
  #wantsPreview = true;
  #closed = false;

  constructor(topic: string, options: FollowOptions, host: FollowerHost) {
    this.#topic = topic;
    this.#options = options;
    this.#host = host;
    this.#checksums = new Checksums(options.checksumOf?.bind(options));
    this.#surface = new Surface(() => {
      this.#wantsPreview = !this.#isForbidden;
      this.#startOver(reconnectMs(this.#failures));
    });
    this.#loader = new Loader((latest, signal) => options.load(latest, signal), this.#surface);
    this.#findLatest();
    host.keep(this);
  }

  close(): void {
    this.#closed = true;
    this.#leave();
    this.#cutOffLooks.stop();
    this.#landmark?.close();
    this.#loader.close();
    this.#surface.close();
    this.#host.forget(this);
  }

  /** Closes it for a reason that the application did not give. */
  end(): void {
    this.close();
    this.#enter('closed');
  }

  /** There is another token or another replica, which may serve what the last refused. */
  retry(): void {
    if (this.#isRefused) this.#findLatest();
  }

  #findLatest(): void {
    this.#leave();
    this.#latest = undefined;
    const load = (latest: Position) => this.#load(latest);
    this.#subscription = this.#host.subscribe(this.#topic, {
      onEvent: () => {},
      onReset: load,
      onCaughtUp: load,
      onState: (state) => {
        this.#note(state);
        this.#show(state === 'connecting' || state === 'closed' ? state : 'catching_up');
      },
      onError: this.#refused,
    });
    if (this.#wantsPreview) this.#timer = setTimeout(() => this.#preview(), PREVIEW_AFTER_MS);
  }

  async #preview(retries = true): Promise<void> {
    const step = this.#step;
    try {
      await this.#loader.load(startOf(this.#topic), () => step === this.#step);
      this.#wantsPreview = false;
    } catch (cause) {
      if (step !== this.#step) return;
      if (retries) this.#timer = setTimeout(() => this.#preview(), reconnectMs(this.#failures++));
      this.#loadFailed(cause);
    }
  }

  async #load(latest: Position): Promise<void> {
    const quietSince = this.#host.quietSince(this.#topic);
    const step = this.#leave();
    const askedAt = now();
    this.#noteEpoch(latest);
    this.#isForbidden = false;
    try {
      const snapshot = await this.#loader.load(latest, () => step === this.#step);
      this.#wantsPreview = false;
      if (step !== this.#step) return;
      if (!this.#checksums.acceptsSnapshot(snapshot.checksum)) {
        throw new Error('the board does not match its checksum. Read both in one statement');
      }
      if (mayBeOfLostHistory(snapshot, latest, quietSince)) this.#startOver();
      else this.#readAfter(snapshot, latest, askedAt);
    } catch (cause) {
      if (step !== this.#step) return;
      this.#startOver();
      this.#loadFailed(cause);
    }
  }

  #readAfter(snapshot: Checked, latest: Position, askedAt: Moment): void {
    const { seq, cursor, generation } = snapshot;
    const cursorAt = (seq: number) => latest.cursor.replace(/\d+$/, `${seq}`);
    // Events up to the generation's number are of a history that the database may have lost, and
    // those up to a landmark are in the snapshot or not its database's.
    const fence = generation
      ? Math.max(generation.number, this.#landmark?.coveredBy(generation, latest) ?? 0)
      : 0;
    // The next edit of a board below its fence comes as a reset, and no sweep visits one that the
    // database lacks. So only a snapshot can vouch for their events.
    const needsSnapshot = generation && seq < Math.max(fence, 1);
    const mayLag = this.#mayLackNewBoard(seq === 0 && fence === 0 ? generation : undefined, latest);
    if (needsSnapshot && latest.seq > fence) {
      this.#markUnreached(latest, generation);
      if (!mayLag) {
        this.#startOver();
        return;
      }
    }
    const isProven =
      generation ||
      cursor === cursorAt(seq) ||
      (!isOfOtherEpoch(snapshot, latest) && this.#hasGrown(seq, latest));
    let isInDoubt = false;
    const doubt = (forMs: number) => {
      if (isInDoubt) return;
      isInDoubt = true;
      this.#timer = setTimeout(() => this.#startOver(), forMs);
      changed();
    };
    let boardState: TopicState = 'catching_up';
    const changed = () => {
      const caughtUp =
        isInDoubt || delivery.isBehind ? 'catching_up' : (this.#heartbeats?.state ?? 'live');
      this.#show(boardState === 'live' ? caughtUp : boardState);
      if (this.#heartbeats) this.#showLag(this.#heartbeats.lagMs);
    };
    const delivery = this.#newDelivery(changed);
    this.#delivery = delivery;
    this.#loadedAtMs = steadyMs();
    this.cursor = cursorAt(seq);
    this.#latest = latest;
    this.#subscription = this.#host.subscribe(this.#topic, {
      // A snapshot may hold events that are still in an outbox. A cursor for those would be reset,
      // so they are read and skipped.
      cursor: cursorAt(latest.seq <= fence ? latest.seq : Math.min(seq, latest.seq)),
      needsOwner: Boolean(generation) && !needsSnapshot,
      onEvent: (event) => {
        if (event.seq > latest.seq) this.#latest = event;
        if (event.seq <= Math.max(seq, fence)) {
          if (!isProven) doubt(RECHECK_AFTER_MS);
          return;
        }
        if (mayLag) doubt(RECHECK_NEW_BOARD_AFTER_MS);
        else if (needsSnapshot) this.#startOver();
        else if (generation && this.#mayBeOfStranger(event)) {
          this.#markUnreached(event.seq > latest.seq ? event : latest, generation);
          this.#startOver();
        }
        delivery.push(event);
      },
      onCaughtUp: (position) =>
        delivery.afterHeld(() => notify(this.#options.onCaughtUp, position)),
      onState: (state) => {
        this.#note(state);
        boardState = state;
        changed();
      },
      onReset: (reset) => {
        this.#noteEpoch(reset);
        if (generation && reset.cursor === latest.cursor) this.#markUnreached(latest, generation);
        this.#reset(reset, reconnectMs(this.#failures++) + (reset.waitMs ?? 0));
      },
      onError: this.#refused,
    });
    if (snapshot.isBare && seq > 0 && steadyMs() - this.#host.newEpochAtMs < CACHE_MS) {
      this.#looks.later();
    }
    if (!generation) return;
    this.#heartbeats = new Heartbeats(this.#topic, generation, askedAt, this.#host, {
      changed,
      doubted: (newGeneration) => {
        const waitMs = Math.random() * CROWD_MS;
        if (newGeneration) this.#reset({ ...latest, reason: 'new_generation' }, waitMs);
        else this.#startOver(waitMs);
      },
      quiet: () => this.#looks.ifOld(this.#loadedAtMs),
      refused: this.#refused,
    });
  }

  /** Until a relay has claimed the topic, anyone may publish there, and only a snapshot can tell. */
  #mayBeOfStranger({ seq }: Position): boolean {
    const ownedAfter = this.#host.ownedAfter(this.#topic);
    return ownedAfter === null || seq <= (ownedAfter ?? 0);
  }

  #noteEpoch(position: Position): void {
    if (this.cursor === undefined || this.cursor.startsWith(`${epochOf(position)}-`)) return;
    this.#host.newEpochAtMs = steadyMs();
    this.#looks.hurry();
  }

  /** Takes each state of the topic's own subscription, whatever the page is told. */
  #note(state: TopicState): void {
    this.#cutOffLooks.note(state);
    if (state !== 'catching_up' && state !== 'closed') this.#staysCutOff = false;
  }

  #lookWhileCutOff(signal: AbortSignal): void {
    const { topic, seq, cursor } = this.#latest ?? startOf(this.#topic);
    if (this.#options.peek) void this.#peek({ topic, seq, cursor }, signal);
    else if (!this.#latest) void this.#preview(false);
    else {
      this.#staysCutOff = true;
      void this.#load({ topic, seq, cursor });
    }
  }

  /** The page is left as it is, so it needs no load when the cut ends, even if this fails. */
  async #peek(latest: Position, signal: AbortSignal): Promise<void> {
    let snapshot: Loaded;
    try {
      snapshot = await this.#options.peek?.(latest, signal);
    } catch (cause) {
      if (!signal.aborted) this.#host.report(noSnapshot(this.#topic, cause));
      return;
    }
    try {
      if (!signal.aborted) checkTopic(snapshot, this.#topic);
    } catch (cause) {
      this.#loadFailed(cause);
    }
  }

  /** A load that failed may have drawn. Retries at the usual pace would flood the backend. */
  #startOverAfterCut(): void {
    this.#subscription = this.#host.subscribe(this.#topic, {
      onEvent() {},
      onReset() {},
      onState: (state) => {
        this.#note(state);
        if (state === 'live' || state === 'lagging') this.#startOver(Math.random() * CROWD_MS);
        else this.#show(state);
      },
      onError: this.#refused,
    });
  }

  /** A standby or a cache is slow to get a new board, so its events are shown, but not as `live`. */
  #mayLackNewBoard(empty: Generation | undefined, latest: Position): boolean {
    const last = this.#lastEmpty;
    this.#lastEmpty = last || latest.seq === 0 ? empty : undefined;
    if (!this.#lastEmpty) return false;
    const { runIfRecent, beat, ageMs } = this.#lastEmpty;
    return Boolean(runIfRecent) || (ageMs !== null && ageMs === last?.ageMs && beat === last.beat);
  }

  #markUnreached(latest: Position, snapshot: Generation): void {
    if (this.#landmark?.position.cursor === latest.cursor && this.#landmark.isAheadOf(snapshot))
      return;
    this.#landmark?.close();
    this.#landmark = new Landmark(latest, snapshot, this.#host.subscribe, () => {
      if (this.#state === 'catching_up') this.#startOver(reconnectMs(0));
    });
  }

  /**
   * A number ahead of the replica may be from before a restore, and the events up to it are then new
   * ones that the snapshot lacks. It is of this epoch if it has grown since an earlier load in it.
   */
  #hasGrown(seq: number, latest: Position): boolean {
    if (seq <= latest.seq) return false;
    const earlier = this.#ahead;
    this.#ahead = { epoch: epochOf(latest), seq };
    return earlier?.epoch === this.#ahead.epoch && seq > earlier.seq;
  }

  #newDelivery(changed: () => void): Delivery {
    return new Delivery(this.#surface, this.#checksums, {
      handle: (event) => {
        this.cursor = event.cursor;
        return this.#options.onEvent(event);
      },
      differs: ({ seq }) => {
        this.#startOver();
        const message = `${this.#topic}: the board does not match the checksum of event ${seq}`;
        this.#host.report(new LanternError('bad_checksum', message));
      },
      lost: () => this.#startOver(),
      changed,
    });
  }

  #reset(reset: Reset, waitMs: number): void {
    this.#startOver(waitMs);
    if (!this.#closed) notify(this.#options.onReset, reset);
  }

  /** A reset can reach a whole region at once, and the wait spares the snapshot's server. */
  #startOver(waitMs?: number): void {
    this.#leave();
    if (this.#staysCutOff) {
      this.#startOverAfterCut();
      return;
    }
    this.#timer = setTimeout(() => this.#findLatest(), waitMs ?? reconnectMs(this.#failures++));
    this.#show('catching_up');
  }

  readonly #refused = (error: LanternError): void => {
    const { connection } = this.#host;
    if (error.code === 'forbidden' || error.code === 'unknown_home') {
      this.#leave();
      this.#isRefused = true;
      this.#staysCutOff = false;
      this.#cutOffLooks.stop();
      if (error.code === 'forbidden') {
        // No preview may bring back a board that this user must not see.
        this.#wantsPreview = false;
        this.#isForbidden = true;
        this.#loader.abort();
      }
      const refusals = this.#refusals++;
      const seekAnother = async () => {
        if (error.code === 'forbidden') await connection.renewToken().catch(this.#host.report);
        else if (refusals < MAX_MOVES) connection.drop();
        this.retry();
      };
      this.#timer = setTimeout(seekAnother, backoffMs(refusals, 500, LONGEST_REFUSED_MS));
      this.#show('connecting');
      if (this.#closed) return;
    } else this.end();
    (this.#options.onError ?? this.#host.report)(error);
  };

  /** Ends the current step, and returns the number of the next. */
  #leave(): number {
    if (steadyMs() - this.#loadedAtMs >= STABLE_MS) this.#failures = this.#refusals = 0;
    this.#loadedAtMs = Number.POSITIVE_INFINITY;
    this.#isRefused = false;
    clearTimeout(this.#timer);
    this.#looks.stop();
    this.#subscription?.close();
    this.#cutOffLooks.note('closed');
    this.#delivery?.close();
    this.#heartbeats?.close();
    this.#heartbeats = undefined;
    return ++this.#step;
  }

  #loadFailed(cause: unknown): void {
    const error = noSnapshot(this.#topic, cause);
    notify(this.#options.onLoadError, error);
    this.#host.report(error);
  }

  /** A subscription that is closed has not ended the board: only `end` does. */
  #show(state: TopicState): void {
    if (state !== 'closed' && !(state === 'catching_up' && this.#staysCutOff)) this.#enter(state);
  }

  #showLag(lagMs: number | null): void {
    if (lagMs === this.#lagMs) return;
    this.#lagMs = lagMs;
    notify(this.#options.onLag, lagMs);
  }

  #enter(state: TopicState): void {
    if (state === this.#state) return;
    this.#state = state;
    notify(this.#options.onState, state);
  }
}
