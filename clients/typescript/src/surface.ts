/** How long a load waits for earlier events' handlers. */
const HANDLERS_WAIT_MS = 10_000;

/** Of every client, since the next user's board has a client of its own. */
const open = new Set<Surface>();
let opened = 0;

/**
 * Wherever the application shows one followed board. Its `load` and `onEvent` draw there by
 * themselves, and cannot be stopped. So a call that ends late may have drawn over a newer snapshot.
 * Once the board is closed, that goes for any board that was opened after it.
 */
export class Surface {
  readonly #number = ++opened;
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
    this.#isBlank = false;
    return () => {
      const hit = open.has(this) ? [this] : [...open].filter((one) => one.#number > this.#number);
      // A callback may close any board.
      for (const one of hit) if (open.has(one) && !one.#isBlank) one.#overdrawn();
    };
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
