/** A replica lets a user be this far ahead of its token's limits. */
const BURST_MS = 1_000;
/** The last request may have been slower on its way than the next. */
const MARGIN_MS = 50;
const PACED_FOR_MS = 60_000;

/**
 * Spaces one home's requests out by a token's limits, for a while after one was refused for them.
 * Refusals and their waits would leave much of the limit unused. It is of no use behind a balancer,
 * where each server counts for itself.
 */
export class Pace {
  #paidAtMs = Number.NEGATIVE_INFINITY;
  #untilMs = Number.NEGATIVE_INFINITY;

  refused(nowMs: number): void {
    this.#paidAtMs = Math.max(this.#paidAtMs, nowMs + BURST_MS);
    this.#untilMs = nowMs + PACED_FOR_MS;
  }

  /** Books a request that takes `costMs` of the limits, and says how long it must wait. */
  waitMs(costMs: number, nowMs: number): number {
    if (nowMs > this.#untilMs) return 0;
    const startMs = Math.max(nowMs, this.#paidAtMs + costMs - BURST_MS + MARGIN_MS);
    this.#paidAtMs = Math.max(this.#paidAtMs, startMs) + costMs;
    return startMs - nowMs;
  }
}

export const neverFits = (costMs: number) => costMs > BURST_MS;
