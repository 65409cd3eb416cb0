import { steadyMs } from '../clock.ts';

const ASKS_THE_TIME = '0-0';
/** How far a replica's clock may be behind the one that a window was set by. */
const SKEW_MS = 2_000;
/** A home writes a publish within 3 s of its arrival, or never. The rest is slack. */
const WRITE_MS = 4_000;

/**
 * Says when each request may arrive, on the replicas' clock. A network or a proxy can hold a
 * request long after its sender has left, and only the replica can then keep it from being stored.
 */
export class ArrivalWindows {
  /** From the steady clock to each address's. Any wall clock may be wrong, and this one may step. */
  readonly #offsetsMs = new Map<string, number>();

  /** The `Lantern-Window` of a request that leaves now. Its start catches a guess that is fast. */
  header(url: string, forMs: number): string {
    const offsetMs = this.#offsetsMs.get(url);
    if (offsetMs === undefined) return ASKS_THE_TIME;
    const nowMs = Math.max(SKEW_MS, Math.floor(steadyMs() + offsetMs));
    return `${nowMs - SKEW_MS}-${nowMs + forMs}`;
  }

  /** A replica that refuses a window says what time it is. */
  correct(url: string, replicaClockMs: number): void {
    this.#offsetsMs.set(url, replicaClockMs - steadyMs());
  }
}

/** How long after it left a request with such a window may still take a place in its topic. */
export const landsWithinMs = (forMs: number) => forMs + SKEW_MS + WRITE_MS;
