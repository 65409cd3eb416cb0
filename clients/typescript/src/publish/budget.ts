/** A full request in each of a home's four slots, so that one failover never waits. */
const BURST_EVENTS = 4_000;
/** What is allowed while nothing gets through: a full request every 2 s. */
const FLOOR_EVENTS_PER_MS = 0.5;
const SHARE_OF_STORED = 0.1;

/**
 * How many events may be sent again to a home that is short of capacity. Waiting longer slows each
 * topic, but only a budget bounds them all together. A retry that succeeds is given back, so a
 * backlog drains at full speed once the trouble is over.
 */
export class RetryBudget {
  #events = BURST_EVENTS;
  #atMs = 0;

  stored(wasRetried: boolean): void {
    this.#events += SHARE_OF_STORED + (wasRetried ? 1 : 0);
  }

  tryTake(events: number, nowMs: number): boolean {
    const earned = (nowMs - this.#atMs) * FLOOR_EVENTS_PER_MS;
    this.#events = Math.min(BURST_EVENTS, this.#events + earned);
    this.#atMs = nowMs;
    if (events > this.#events) return false;
    this.#events -= events;
    return true;
  }
}
