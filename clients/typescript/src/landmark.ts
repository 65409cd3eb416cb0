import type { Generation } from './heartbeat.ts';
import type { Position, Subscribe, Subscription } from './subscription.ts';

/**
 * The next heartbeat may have been written already, and the one after it may follow at once. The
 * third is written 5 s later still, which covers the lag of a replica that is `live`.
 */
const BEATS_LATER = 3;

/**
 * A place in a board's topic that its snapshot has not reached. Either the snapshot is old, or those
 * numbers are not its database's. A snapshot that holds a heartbeat written after this place was
 * seen cannot be too old, so it tells which.
 */
export class Landmark {
  readonly position: Position;
  readonly #first: Generation;
  readonly #heartbeats: Subscription;
  #laterBeat = Number.POSITIVE_INFINITY;
  #isRefused = false;

  /** Calls `passed` once, when the database has that later heartbeat. */
  constructor(position: Position, snapshot: Generation, subscribe: Subscribe, passed: () => void) {
    this.position = position;
    this.#first = snapshot;
    this.#heartbeats = subscribe(snapshot.topic, {
      onState: (state) => {
        if (state !== 'live') return;
        const head = Number(this.#heartbeats.cursor?.split('-')[1]);
        this.#laterBeat = Math.min(this.#laterBeat, head + BEATS_LATER);
      },
      onEvent: ({ seq }) => {
        if (seq < this.#laterBeat) return;
        this.close();
        passed();
      },
      onReset() {},
      onError: () => {
        this.#isRefused = true;
      },
    });
  }

  /** The snapshot holds every edit that was sent up to this number, whatever its own is. */
  coveredBy(snapshot: Generation, latest: Position): number {
    const isLater = this.#isComparable(snapshot) && snapshot.beat >= this.#laterBeat;
    const isSameEpoch = this.position.cursor.split('-')[0] === latest.cursor.split('-')[0];
    return isLater && isSameEpoch ? this.position.seq : 0;
  }

  /** Whether a newer snapshot than this one may yet pass it. */
  isAheadOf(snapshot: Generation): boolean {
    return !this.#isRefused && this.#isComparable(snapshot) && snapshot.beat < this.#laterBeat;
  }

  close(): void {
    this.#heartbeats.close();
  }

  #isComparable({ topic, number }: Generation): boolean {
    return topic === this.#first.topic && number === this.#first.number;
  }
}
