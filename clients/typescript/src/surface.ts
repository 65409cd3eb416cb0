/** How long a load waits for earlier events' handlers. */
const HANDLERS_WAIT_MS = 10_000;

/** Of every client, since the next user's board has a client of its own. */
const open = new Set<Surface>();
/** Puts the openings of boards, and their first snapshots, in order. */
let moment = 0;

/**
 * Wherever the application shows one followed board. Its `load` and `onEvent` draw there by
 * themselves, and cannot be stopped. So a call that ends late may have drawn over a newer snapshot.
 * Once the board is closed, that goes for any younger board that had no snapshot yet.
 */
export class Surface {
  readonly #openedAt = ++moment;
  #firstShownAt = Number.POSITIVE_INFINITY;
  readonly #overdrawn: () => void;
  /** The unfinished handlers that have not been given up. */
  readonly #handlers = new Set<Promise<unknown>>();
  #isBlank = true;

  constructor(overdrawn: () => void) {
    this.#overdrawn = overdrawn;
    open.add(this);
  }

  get hasHandlers(): boolean {
    return this.#handlers.size > 0;
  }

  /** Notes that a call begins. Call the result if that call has ended late. */
  beginCall(): () => void {
    const beganAt = moment;
    const mayReplace = (one: Surface) =>
      one.#openedAt > this.#openedAt && one.#firstShownAt > beganAt;
    this.#isBlank = false;
    return () => {
      const hit = open.has(this) ? [this] : [...open].filter(mayReplace);
      // A callback may close any board.
      for (const one of hit) if (open.has(one) && !one.#isBlank) one.#overdrawn();
    };
  }

  noteSnapshot(): void {
    this.#firstShownAt = Math.min(this.#firstShownAt, ++moment);
  }

  /** Calls an event's handler. Returns a promise only if the handler does. */
  handle(handler: () => unknown): Promise<unknown> | undefined {
    const endedLate = this.beginCall();
    const result = handler();
    if (typeof (result as PromiseLike<unknown> | undefined)?.then !== 'function') return undefined;
    const handled = Promise.resolve(result).finally(() => {
      if (!this.#handlers.delete(handled)) endedLate();
    });
    // The handler may have closed its own board.
    if (open.has(this)) this.#handlers.add(handled);
    return handled;
  }

  /** Waits for the handlers, and gives up those that hang. */
  async settle(): Promise<void> {
    let timer: ReturnType<typeof setTimeout> | undefined;
    await new Promise((done) => {
      timer = setTimeout(done, HANDLERS_WAIT_MS);
      Promise.allSettled(this.#handlers).then(done);
    });
    clearTimeout(timer);
    this.#handlers.clear();
  }

  close(): void {
    open.delete(this);
    this.#handlers.clear();
  }
}
