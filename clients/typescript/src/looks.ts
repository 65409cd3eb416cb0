import { steadyMs } from './clock.ts';

/** How old a snapshot that nothing vouches for gets before it is loaded again: at first, and in the end. */
const FIRST_LOOK_MS = 30_000;
const RAREST_LOOK_MS = 480_000;

/** Only a later snapshot can show that this one was stale, or that its database has been left. */
export class Looks {
  readonly #load: () => void;
  #timer: ReturnType<typeof setTimeout> | undefined;
  #afterMs = FIRST_LOOK_MS;

  constructor(load: () => void) {
    this.#load = load;
  }

  /** Loads again once a snapshot that is new has become old. */
  later(): void {
    this.#lookAfter(this.#afterMs);
  }

  ifOld(loadedAtMs: number): void {
    if (steadyMs() - loadedAtMs >= this.#afterMs) this.#lookAfter(0);
  }

  /** Goes back to the first pace. */
  hurry(): void {
    this.#afterMs = FIRST_LOOK_MS;
  }

  stop(): void {
    clearTimeout(this.#timer);
    this.#timer = undefined;
  }

  #lookAfter(soonestMs: number): void {
    const look = () => {
      this.#afterMs = Math.min(4 * this.#afterMs, RAREST_LOOK_MS);
      this.#load();
    };
    this.#timer ??= setTimeout(look, soonestMs + (Math.random() * this.#afterMs) / 3);
  }
}
