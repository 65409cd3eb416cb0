import { steadyMs } from '../clock.ts';

const ASKS_THE_TIME = '0-0';
/** How far a replica's clock may be behind the one that a window was set by. */
const SKEW_MS = 2_000;
/** A home writes a publish within 3 s of its arrival, or never. The rest is slack. */
const WRITE_MS = 4_000;
/** A failure cannot wait for a clock that is further behind than this. */
const LONGEST_SKEW_MS = 60_000;

/** From the steady clock to an address's. A load balancer's has several. */
interface Offsets {
  readonly lastMs: number;
  readonly slowestMs: number;
}

/**
 * Says when each request may arrive, on the replicas' clock. A network or a proxy can hold a
 * request long after its sender has left, and only the replica can then keep it from being stored.
 */
export class ArrivalWindows {
  /** Any wall clock may be wrong, and this one may step. */
  readonly #offsets = new Map<string, Offsets>();

  /** The `Lantern-Window` of a request that leaves now. Its start catches a guess that is fast. */
  header(url: string, forMs: number): string {
    const offsetMs = this.#offsets.get(url)?.lastMs;
    if (offsetMs === undefined) return ASKS_THE_TIME;
    const nowMs = Math.max(SKEW_MS, Math.floor(steadyMs() + offsetMs));
    return `${nowMs - SKEW_MS}-${nowMs + forMs}`;
  }

  /** A replica that refuses a window says what time it is. */
  correct(url: string, replicaClockMs: number): void {
    const lastMs = replicaClockMs - steadyMs();
    const known = Object.values(this.#offsets.get(url) ?? {}) as number[];
    const slowestMs = Math.min(lastMs, ...known.filter((ms) => ms >= lastMs - LONGEST_SKEW_MS));
    this.#offsets.set(url, { lastMs, slowestMs });
  }

  /** How long after it left a request with such a window may still take a place in its topic. */
  landsWithinMs(url: string, forMs: number): number {
    const { lastMs = 0, slowestMs = 0 } = this.#offsets.get(url) ?? {};
    return forMs + (lastMs - slowestMs) + SKEW_MS + WRITE_MS;
  }
}
