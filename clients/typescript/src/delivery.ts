import type { Checksums } from './checksum.ts';
import { notify } from './error.ts';
import type { LanternEvent } from './subscription.ts';
import type { Surface } from './surface.ts';

/** How long overlapping handlers may put off a comparison. */
const UNCHECKED_MS = 1_000;
/** A page that holds events back for longer is not `live`. */
const HOLD_MS = 2_000;
const MAX_HELD_CHARS = 8 << 20;
/** What an event takes beside its data. */
const EVENT_CHARS = 200;

interface Listener {
  /** Calls the application's handler. */
  handle(event: LanternEvent): unknown;
  /** The board does not match this event's checksum. */
  differs(event: LanternEvent): void;
  /** A handler has failed, or too much is held. */
  lost(): void;
  /** `isBehind` has changed. */
  changed(): void;
}

/**
 * Hands the events after one snapshot to the application, and compares the board with their
 * checksums. A handler that awaits may apply its event at any point, so a difference counts only
 * while none is running. Where that would not happen by itself, the next events are held back.
 */
export class Delivery {
  isBehind = false;
  readonly #surface: Surface;
  readonly #checksums: Checksums;
  readonly #listener: Listener;
  #last: LanternEvent | undefined;
  /** Set while the board differs from the last checksum, and a handler may yet explain that. */
  #checkTimer: ReturnType<typeof setTimeout> | undefined;
  #behindTimer: ReturnType<typeof setTimeout> | undefined;
  #hold: { events: LanternEvent[]; chars: number } | undefined;
  #afterHeld: (() => void) | undefined;
  #closed = false;

  constructor(surface: Surface, checksums: Checksums, listener: Listener) {
    this.#surface = surface;
    this.#checksums = checksums;
    this.#listener = listener;
  }

  push(event: LanternEvent): void {
    if (this.#closed) return;
    // An event with a null checksum would leave nothing to compare with.
    if (this.#checkTimer && !this.#checksums.judges(event.data)) void this.#holdBack();
    const hold = this.#hold;
    if (hold) {
      this.#behindTimer ??= setTimeout(() => this.#setBehind(true), HOLD_MS);
      hold.events.push(event);
      hold.chars += event.json.length + EVENT_CHARS;
      if (hold.chars > MAX_HELD_CHARS) this.#listener.lost();
    } else this.#handle(event);
  }

  /** Calls back once every event so far has been handed over. */
  afterHeld(callback: () => void): void {
    this.#afterHeld = this.#hold && callback;
    if (!this.#hold) callback();
  }

  close(): void {
    this.#closed = true;
    clearTimeout(this.#checkTimer);
  }

  async #holdBack(): Promise<void> {
    if (this.#hold) return;
    const events: LanternEvent[] = [];
    this.#hold = { events, chars: 0 };
    await this.#surface.settle();
    clearTimeout(this.#behindTimer);
    this.#hold = this.#behindTimer = undefined;
    this.#guard(() => this.#compare());
    // The newest checksum speaks for those before it, so a busy board falls no further behind.
    const newest = events.map(({ data }) => this.#checksums.judges(data)).lastIndexOf(true);
    for (const [index, event] of events.entries()) {
      if (index <= newest) this.#handle(event);
      else this.push(event);
    }
    if (!this.#hold) this.#setBehind(false);
    if (this.#afterHeld && !this.#closed) this.afterHeld(this.#afterHeld);
  }

  #handle(event: LanternEvent): void {
    this.#guard(() => {
      this.#last = event;
      this.#surface
        .handle(() => this.#listener.handle(event))
        ?.then(() => this.#surface.hasHandlers || this.#compare())
        .catch(this.#failed);
      this.#compare();
    });
  }

  #compare(): void {
    const last = this.#last;
    if (this.#closed || !last) return;
    if (this.#checksums.acceptsEvent(last.data)) {
      clearTimeout(this.#checkTimer);
      this.#checkTimer = undefined;
    } else if (this.#surface.hasHandlers) {
      this.#checkTimer ??= setTimeout(() => this.#holdBack(), UNCHECKED_MS);
    } else this.#listener.differs(last);
  }

  /** What the application throws still surfaces, as from any callback. */
  #guard(call: () => void): void {
    try {
      if (!this.#closed) call();
    } catch (error) {
      notify(this.#failed, error);
    }
  }

  readonly #failed = (error: unknown): never => {
    if (!this.#closed) this.#listener.lost();
    throw error;
  };

  #setBehind(isBehind: boolean): void {
    if (this.#closed || isBehind === this.isBehind) return;
    this.isBehind = isBehind;
    this.#listener.changed();
  }
}
