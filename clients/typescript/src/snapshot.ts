import { LanternError } from './error.ts';
import { type Generation, parseGeneration } from './heartbeat.ts';
import type { Position } from './subscription.ts';
import type { Surface } from './surface.ts';

/** Where a snapshot stands. */
export interface Snapshot {
  /** The last event that it holds. */
  readonly seq: number;
  /** That event's cursor. It spares a second load if the snapshot is ahead of the replica. */
  readonly cursor?: string;
  /** From the outbox's `lantern_generation`, which gives `null` until a relay has run. */
  readonly generation?: string | null;
  /** The topic that its `seq` counts. A `generation` already names it. */
  readonly ofTopic?: string;
  /** The board's checksum, for a follower with `checksumOf`; `null` if there is no board yet. */
  readonly checksum?: string | null;
}

// biome-ignore lint/suspicious/noConfusingVoidType: a function with no `return` is a valid loader.
export type Loaded = Snapshot | number | void;
export type Load = (latest: Position, signal: AbortSignal) => Loaded | Promise<Loaded>;

export interface Checked {
  readonly seq: number;
  readonly cursor?: string;
  readonly generation?: Generation;
  /** Its backend gave a number, and nothing that tells of which epoch. */
  readonly isBare?: boolean;
  readonly checksum?: string | null;
}

const FIRST_TIMEOUT_MS = 10_000;
const LONGEST_TIMEOUT_MS = 160_000;

export const noSnapshot = (topic: string, cause: unknown) =>
  new LanternError('no_snapshot', `${topic}: load failed: ${cause}`);

/** Calls the application's `load`, after its earlier calls and handlers, and checks the result. */
export class Loader {
  readonly #load: Load;
  readonly #surface: Surface;
  #queue: Promise<unknown> = Promise.resolve();
  #running: AbortController | undefined;
  #timeoutMs = FIRST_TIMEOUT_MS;
  #returnsSeq = false;
  #closed = false;

  constructor(load: Load, surface: Surface) {
    this.#load = load;
    this.#surface = surface;
  }

  load(latest: Position, isStillWanted: () => boolean): Promise<Checked> {
    const result = this.#queue.then(() => {
      if (!isStillWanted()) throw new Error('a later load has taken its place');
      return this.#call(latest);
    });
    this.#queue = result.catch(() => {});
    return result;
  }

  close(): void {
    this.#closed = true;
    this.abort();
  }

  abort(): void {
    this.#running?.abort();
  }

  async #call(latest: Position): Promise<Checked> {
    if (this.#closed) throw new Error('the subscription is closed');
    const running = new AbortController();
    const { signal } = running;
    this.#running = running;
    if (this.#surface.hasHandlers) await this.#surface.settle();
    if (signal.aborted) throw new Error('the board is closed or forbidden');
    const endedLate = this.#surface.beginCall();
    let reason: Error | undefined; // In older releases of React Native, a signal keeps none.
    const timer = setTimeout(() => {
      reason = new Error(`it took over ${this.#timeoutMs / 1000} s`);
      running.abort(reason);
      this.#timeoutMs = Math.min(2 * this.#timeoutMs, LONGEST_TIMEOUT_MS);
    }, this.#timeoutMs);
    try {
      const loaded = await new Promise<Loaded>((resolve, reject) => {
        signal.addEventListener('abort', () => reject(reason ?? signal.reason));
        Promise.resolve(this.#load(latest, signal)).then((value) => {
          if (signal.aborted) endedLate();
          else this.#surface.noteSnapshot();
          resolve(value);
        }, reject);
      });
      // A loader that has named a number before has now read an error's body for a snapshot.
      if (loaded == null && !this.#returnsSeq) return { seq: latest.seq };
      this.#returnsSeq = true;
      checkTopic(loaded, latest.topic);
      return check(loaded);
    } finally {
      clearTimeout(timer);
      this.#running = undefined;
    }
  }
}

/** Throws unless this is a snapshot or its number. */
export function check(loaded: Loaded): Checked {
  const { seq, cursor, generation, checksum } = (
    typeof loaded === 'number' ? { seq: loaded } : { ...loaded }
  ) as Snapshot;
  if (!Number.isSafeInteger(seq) || seq < 0) {
    throw new TypeError(`its seq must be a whole number, not ${JSON.stringify(seq)}`);
  }
  return generation === undefined
    ? { seq, cursor, checksum, isBare: !cursor }
    : { seq, checksum, generation: parseGeneration(generation) };
}

/** Throws if the snapshot says that it is of another topic, whose edits would never reach the page. */
export function checkTopic(loaded: Loaded, followed: string): void {
  const { ofTopic, generation } = { ...(loaded as Snapshot) };
  const topic = (generation && parseGeneration(generation).board) || ofTopic || followed;
  if (topic !== followed) {
    throw new Error(
      `it is a snapshot of ${topic}. If the board has moved there, follow that topic`,
    );
  }
}
