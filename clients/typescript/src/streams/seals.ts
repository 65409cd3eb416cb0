import type { Reading } from './reading.ts';

/** Proxies take a request line of 8 KiB. */
const MAX_CHARS_WITH_SEALS = 7_800;

/** The seals that a page's streams share, by home. */
export class StreamSeals {
  readonly #held = new Map<string, string>();

  /** Takes seals that are joined by commas. */
  hold(list: string): void {
    for (const seal of list.split(',')) {
      if (seal) this.#held.set(seal.slice(0, seal.indexOf(':')), seal);
    }
  }

  /** Adds the seals of a stream's homes to its query, as far as they fit. */
  show(query: string, readings: readonly Reading[]) {
    const shown = new Map<string, string>();
    let chars = query.length;
    for (const [home, seal] of this.#held) {
      if (!readings.some((one) => one.isOf(home))) continue;
      chars += seal.length + 1;
      if (chars <= MAX_CHARS_WITH_SEALS) shown.set(home, seal);
    }
    return {
      query: `${query}&seal=${[...shown.values()].join()}`,
      /** A new seal stands only for the one that its stream showed, so it replaces no other. */
      tryTake: (home: string, seal: string): boolean => {
        if (shown.get(home) !== this.#held.get(home)) return false;
        for (const seals of [shown, this.#held]) seals.set(home, seal);
        return true;
      },
    };
  }
}
