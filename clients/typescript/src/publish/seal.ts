/** A replica has a new seal about this often, so most requests go without the header. */
const SHOW_EVERY_MS = 1_000;
/** A misspelt topic can start with anything, and a header cannot hold that. */
const HOME = /^[\w.-]{1,63}$/;

/**
 * A home's signed word of how far its history had come. The publisher shows it to the home, which
 * then notices if it has been rolled back since.
 */
export class HeldSeal {
  /** The home's name alone asks for a first seal. */
  #held: string;
  #showAtMs: number;

  constructor(readonly home: string) {
    this.#held = home;
    this.#showAtMs = HOME.test(home) ? Number.NEGATIVE_INFINITY : Number.POSITIVE_INFINITY;
  }

  /** The `Lantern-Seal` of a request that leaves now, if one is due. */
  toShow(nowMs: number): string | undefined {
    return nowMs >= this.#showAtMs ? this.#held : undefined;
  }

  /** A new seal stands only for the one that was shown, so it replaces no other. */
  answered(shown: string, given: string | null, nowMs: number): void {
    this.#showAtMs = nowMs + SHOW_EVERY_MS;
    if (shown === this.#held && given?.startsWith(`${this.home}:`)) this.#held = given;
  }
}
