/** How far a replica's clock may be behind the one that a window was set by. */
const SKEW_MS = 2_000;
/** A home writes a publish within 3 s of its arrival, or never. The rest is slack. */
const WRITE_MS = 4_000;

/**
 * Says when each request may arrive, on the replicas' clock. A network or a proxy can hold a
 * request long after its sender has left, and only the replica can then keep it from being stored.
 */
export class ArrivalWindows {
  #clockAheadMs = 0;

  /** The `Lantern-Window` of a request that leaves now. Its start catches a clock that is fast. */
  header(forMs: number): string {
    const nowMs = Math.max(SKEW_MS, Date.now() + this.#clockAheadMs);
    return `${nowMs - SKEW_MS}-${nowMs + forMs}`;
  }

  /** A replica that refuses a window says what time it is. */
  correct(replicaClockMs: number): void {
    this.#clockAheadMs = replicaClockMs - Date.now();
  }
}

/** How long after it left a request with such a window may still take a place in its topic. */
export const landsWithinMs = (forMs: number) => forMs + SKEW_MS + WRITE_MS;
