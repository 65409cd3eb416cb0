import { steadyMs } from '../clock.ts';

export const ASKS_THE_TIME = '0-0';
/** How far a server's clock may be behind the guess at it. */
const SKEW_MS = 2_000;
/** A home writes a publish within 3 s of its arrival, or never. The rest is slack. */
const WRITE_MS = 4_000;
/** Clocks whose rates differ by 0.05% stay within the skew for this long. */
const TRUSTED_MS = 3_600_000;
/** Proxies take a header of 8 KiB. */
const MAX_CLOCKS = 100;

interface Known {
  readonly clock: string;
  readonly clockMs: number;
  /** When it said so, on the steady clock. */
  readonly atMs: number;
}

/** How long after it left a request with such a window may still take a place in its topic. */
export const landsWithinMs = (forMs: number) => forMs + SKEW_MS + WRITE_MS;

/**
 * Says when each request may arrive, on the clock of each server that has been met at its address.
 * A network or a proxy can hold a request long after its sender has left, and only the server can
 * then keep it from being stored. One that the window does not name refuses it.
 */
export class ArrivalWindows {
  readonly #clocks = new Map<string, Known[]>();

  /** The `Lantern-Window` of a request that leaves now. Its start catches a guess that is fast. */
  header(url: string, forMs: number): string {
    const windows = this.#trustedAt(url).map(({ clock, clockMs, atMs }) => {
      const nowMs = Math.floor(clockMs + steadyMs() - atMs);
      return `${clock}:${Math.max(0, nowMs - SKEW_MS)}-${nowMs + forMs}`;
    });
    return windows.join() || ASKS_THE_TIME;
  }

  /** A server that refuses a window names its clock, and says what time it is. */
  correct(url: string, clock: string, clockMs: number): void {
    const others = this.#trustedAt(url).filter((known) => known.clock !== clock);
    // In a round robin, the oldest is the one that is needed next.
    if (others.length === MAX_CLOCKS) others.splice(Math.floor(Math.random() * MAX_CLOCKS), 1);
    this.#clocks.set(url, [...others, { clock, clockMs, atMs: steadyMs() }]);
  }

  knows(url: string, clock: string): boolean {
    return this.#trustedAt(url).some((known) => known.clock === clock);
  }

  hasMetSeveral(url: string): boolean {
    return this.#trustedAt(url).length > 1;
  }

  #trustedAt(url: string): Known[] {
    return (this.#clocks.get(url) ?? []).filter(({ atMs }) => steadyMs() - atMs <= TRUSTED_MS);
  }
}
