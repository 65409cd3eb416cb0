/** A replica lets a user be this far ahead of its token's limits. */
const BURST_MS = 1_000;
/** The last request may have been slower on its way than the next. */
const MARGIN_MS = 50;
const PACED_FOR_MS = 60_000;

/**
 * Spaces requests out by a token's limits, at an address that has lately refused one for them.
 * Refusals and their waits would leave much of the limit unused. Other addresses are not paced,
 * since each process behind one counts for itself.
 */
export class Pace {
  readonly #byUrl = new Map<string, { paidAtMs: number; untilMs: number }>();

  refused(url: string, nowMs: number): void {
    const paidAtMs = Math.max(this.#byUrl.get(url)?.paidAtMs ?? 0, nowMs + BURST_MS);
    this.#byUrl.set(url, { paidAtMs, untilMs: nowMs + PACED_FOR_MS });
  }

  /** Books a request that takes `costMs` of the limits, and says how long it must wait. */
  waitMs(url: string, costMs: number, nowMs: number): number {
    const account = this.#byUrl.get(url);
    if (!account || nowMs > account.untilMs) return 0;
    const startMs = Math.max(nowMs, account.paidAtMs + costMs - BURST_MS + MARGIN_MS);
    account.paidAtMs = Math.max(account.paidAtMs, startMs) + costMs;
    return startMs - nowMs;
  }
}

export const neverFits = (costMs: number) => costMs > BURST_MS;
