import { ageMs, type Moment, now, plus } from './clock.ts';
import type { LanternError } from './error.ts';
import type { LanternEvent, Subscribe, Subscription, TopicState } from './subscription.ts';
import { awaitSuccessor } from './successor.ts';

/** What the database knew of its outbox relays when a snapshot was read. */
export interface Generation {
  /** Where their heartbeats go. */
  readonly topic: string;
  /** The topic of the board that was read. The outbox of 0.5.0 leaves it out. */
  readonly board?: string;
  /** Changes when the database may have lost history. Its own events are numbered above this. */
  readonly number: number;
  /** Changes when the database restarts, or the heartbeats pause; `null` if no relay reads these tables. */
  readonly run: string | null;
  /** A standby's `run`. Its clock may be wrong, so only `beat` shows whether heartbeats reach it. */
  readonly runIfRecent?: string | null;
  /** The last heartbeat written. */
  readonly beat: number;
  /** Since a heartbeat of this run last reached Lantern; `null` if none has. */
  readonly ageMs: number | null;
}

interface Beat {
  readonly generation: number;
  readonly run: string;
  /** How long the oldest late row has waited: 0 if none is late, `null` if unknown. */
  readonly lag_ms: number | null;
  /** The hashes of the topics that have late rows. Left out when they are too many to list. */
  readonly late?: number[];
  /** Nobody has edited any board of the database for 30 s. */
  readonly quiet?: boolean;
}

interface Source {
  readonly subscribe: Subscribe;
  delayMs(topic: string): number | null;
  reading(topic: string): { readonly lastEvent: LanternEvent | undefined } | undefined;
}

interface Listener {
  /** `state` or `lagMs` may have changed. */
  changed(): void;
  /** The snapshot may hold edits that the database has lost. */
  doubted(newGeneration: boolean): void;
  /** Nothing shows that the application still uses the relays' database. Comes with each such heartbeat. */
  quiet(): void;
  refused(error: LanternError): void;
}

const BEAT_EVERY_MS = 5_000;
/** One heartbeat may be missed. */
const SILENCE_MS = 12_000;
/** A backend that is just back from an outage is left alone for this many. */
const CALM_BEATS = 6;

export function parseGeneration(text: string | null): Generation {
  if (text === null)
    throw new Error('its generation is null: no outbox relay serves that home yet');
  const generation = typeof text === 'string' && text.startsWith('{') && JSON.parse(text);
  if (typeof generation.topic === 'string') return generation;
  throw new TypeError('its generation is not the text that lantern_generation returns');
}

/** Follows the outbox's heartbeats, to tell whether one snapshot and its events can be trusted. */
export class Heartbeats {
  /** How far the board is behind the database: 0 while rows are on time, `null` if unknown. */
  lagMs: number | null = 0;
  readonly #boardHash: number;
  readonly #snapshot: Generation;
  readonly #askedAt: Moment;
  readonly #source: Source;
  readonly #listener: Listener;
  readonly #subscription: Subscription;
  #state: TopicState = 'catching_up';
  #heardAt: Moment | undefined;
  #timer: ReturnType<typeof setTimeout> | undefined;
  #silenceTimer: ReturnType<typeof setTimeout> | undefined;
  #successor: Subscription | undefined;
  /** A later heartbeat of the snapshot's run has come. Losing the snapshot would lose that too. */
  #confirmed = false;
  /** It has caught up with the heartbeats, and has taken the word of the latest. */
  #hasBegun = false;
  #beatsOnTime = 0;

  constructor(
    board: string,
    snapshot: Generation,
    askedAt: Moment,
    source: Source,
    listener: Listener,
  ) {
    this.#boardHash = hash(board);
    this.#snapshot = snapshot;
    this.#askedAt = askedAt;
    this.#source = source;
    this.#listener = listener;
    if (snapshot.ageMs === null || snapshot.run === null) this.lagMs = null;
    else this.#heard(plus(askedAt, -snapshot.ageMs));
    const snapshotsWord = this.#heardAt;
    this.#subscription = source.subscribe(snapshot.topic, {
      // Going back in a stream that other boards share would interrupt them.
      last: source.reading(snapshot.topic) ? 0 : 1,
      onCaughtUp: ({ cursor }) => this.#begin(cursor),
      onEvent: (event) => this.#receive(event as LanternEvent<Beat>),
      onReset() {}, // The next heartbeat says all that the missed ones did.
      onState: (state) => {
        this.#state = state;
        if (this.#heardAt === snapshotsWord && this.#missedBeats()) this.#awaitBeat();
        if (this.#heardAt) this.#heard(this.#heardAt); // The timer stands still in a sleeping machine.
        listener.changed();
      },
      onError: listener.refused,
    });
    this.#awaitSilence();
  }

  get state(): TopicState {
    if (this.#state !== 'live') return this.#state;
    if (!this.#hasBegun) return 'catching_up';
    return this.lagMs === 0 ? 'live' : 'lagging';
  }

  close(): void {
    clearTimeout(this.#timer);
    clearTimeout(this.#silenceTimer);
    this.#subscription.close();
    this.#successor?.close();
  }

  /** Silence from a home that is `live` may mean that the heartbeats go elsewhere now. */
  #awaitSilence(): void {
    clearTimeout(this.#silenceTimer);
    this.#successor?.close();
    this.#successor = undefined;
    this.#silenceTimer = setTimeout(() => {
      if (this.#state !== 'live') return this.#awaitSilence();
      const heartbeats = { ...this.#snapshot, everyMs: BEAT_EVERY_MS };
      this.#successor = awaitSuccessor(this.#source.subscribe, heartbeats, this.#askedAt, () =>
        this.#listener.doubted(false),
      );
    }, SILENCE_MS);
  }

  /**
   * A snapshot from a cache tells its age as it was long ago, and one whose relay publishes to another
   * cluster tells of heartbeats that never came here. One heartbeat may pass during a load.
   */
  #missedBeats(): boolean {
    return Math.abs(Number(this.#subscription.cursor?.split('-')[1]) - this.#snapshot.beat) > 1;
  }

  #awaitBeat(): void {
    clearTimeout(this.#timer);
    this.#heardAt = undefined;
    this.lagMs = null;
  }

  /**
   * A snapshot tells how old the latest heartbeat is, but only that heartbeat tells whether the
   * board's rows are late. It may be older than the snapshot, so it casts no doubt on that.
   */
  #begin(cursor: string): void {
    if (this.#hasBegun) return;
    this.#hasBegun = true;
    const { topic, run } = this.#snapshot;
    const latest = this.#source.reading(topic)?.lastEvent as LanternEvent<Beat> | undefined;
    const speaks = latest?.cursor === cursor && latest.data?.run === run;
    if (this.lagMs === 0) this.lagMs = speaks ? this.#lagIn(latest.data) : null;
    this.#listener.changed();
  }

  #lagIn({ late, lag_ms }: Beat): number | null {
    return (late?.includes(this.#boardHash) ?? true) ? lag_ms : 0;
  }

  #receive({ seq, data }: LanternEvent<Beat>): void {
    if (!this.#hasBegun) return;
    this.#awaitSilence();
    const newGeneration = data.generation !== this.#snapshot.number;
    const { run, runIfRecent, beat } = this.#snapshot;
    const decides = !this.#confirmed && (run === null || seq > beat);
    const isRecent = this.#state === 'live' && (seq === beat + 1 || seq === beat + 2);
    if (newGeneration || (decides && data.run !== (isRecent ? (run ?? runIfRecent) : run))) {
      this.#listener.doubted(newGeneration);
      return;
    }
    this.#confirmed ||= decides;
    // A replayed heartbeat may be of any age, and one that waited behind a cut is as old as that.
    const delayMs = this.#source.delayMs(this.#snapshot.topic);
    if (this.#state === 'catching_up' || delayMs === null) {
      // Its bad news holds all the same, until a fresh one says otherwise.
      if (this.#lagIn(data) === 0 || this.lagMs !== 0) return;
      this.lagMs = this.#lagIn(data);
      this.#listener.changed();
      return;
    }
    this.#beatsOnTime = this.lagMs === 0 ? this.#beatsOnTime + 1 : 0;
    this.lagMs = this.#lagIn(data);
    this.#heard(plus(now(), -delayMs));
    if (data.quiet && this.state === 'live' && this.#beatsOnTime >= CALM_BEATS)
      this.#listener.quiet();
    this.#listener.changed();
  }

  #heard(at: Moment): void {
    const silentMs = Math.round(ageMs(at));
    this.#heardAt = at;
    if (silentMs >= SILENCE_MS) this.lagMs = silentMs;
    clearTimeout(this.#timer);
    this.#timer = setTimeout(
      () => {
        this.#heard(at);
        this.#listener.changed();
      },
      silentMs < SILENCE_MS ? SILENCE_MS - silentMs : BEAT_EVERY_MS,
    );
  }
}

/** Java's `String.hashCode`. Every viewer gets the heartbeat, so it holds no topic's name. */
const hash = (topic: string) =>
  topic.split('').reduce((sum, char) => (Math.imul(sum, 31) + char.charCodeAt(0)) | 0, 0);
