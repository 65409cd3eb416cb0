import type { TopicState } from './subscription.ts';

/** Longer than the cuts that a page rides out with no load. */
const SOONEST_MS = 40_000;
/** Each wait adds a random part of this, which doubles after each look. */
const FIRST_SPREAD_MS = 60_000;
const WIDEST_SPREAD_MS = 240_000;

/**
 * Says when a page that is cut off should ask its backend again. The board may have been renamed to
 * another home, and the reset that tells of that would have to come from the home that is gone.
 * All of a home's pages are cut off at once, so 400,000 of them ask up to 7,500 times a second at
 * first, and 2,500 in the end.
 */
export class CutOffLooks {
  readonly #look: (signal: AbortSignal) => void;
  #isCutOff = false;
  #spreadMs = FIRST_SPREAD_MS;
  #timer: ReturnType<typeof setTimeout> | undefined;
  #running: AbortController | undefined;

  /** The signal is aborted when the next look is due, or none is needed any more. */
  constructor(look: (signal: AbortSignal) => void) {
    this.#look = look;
  }

  /** Only news from the home ends the wait, so that a page that often reconnects looks too. */
  note(state: TopicState): void {
    this.#isCutOff = state === 'cut_off';
    if (state === 'live' || state === 'lagging') this.stop();
    else if (this.#isCutOff) this.#wait();
  }

  stop(): void {
    clearTimeout(this.#timer);
    this.#timer = undefined;
    this.#spreadMs = FIRST_SPREAD_MS;
    this.#running?.abort();
  }

  #wait(): void {
    this.#timer ??= setTimeout(() => this.#due(), SOONEST_MS + Math.random() * this.#spreadMs);
  }

  #due(): void {
    this.#timer = undefined;
    this.#running?.abort();
    if (!this.#isCutOff) return;
    this.#spreadMs = Math.min(2 * this.#spreadMs, WIDEST_SPREAD_MS);
    this.#wait();
    this.#running = new AbortController();
    this.#look(this.#running.signal);
  }
}
