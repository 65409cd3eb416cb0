import { ageMs, type Moment, now, plus } from './clock.ts';

/** The longest wait between round trips. Each wait is up to a tenth shorter, to spread a crowd. */
const VISIBLE_RENEWAL_MS = 5_000;
const HIDDEN_RENEWAL_MS = 25_000;
/** A slower answer shows that the page is behind, so it renews nothing. */
export const PROMPT_MS = 2_000;
/** No event tells a page that its machine has slept, so a visible one looks at the clock this often. */
const LOOK_EVERY_MS = 1_000;
/**
 * A replica that was blocked on a full socket answers first, and says `lagging` later in the same
 * write. Only a second round trip is sure to come after that.
 */
const ANSWERS_AFTER_LAPSE = 2;
/** Clocks drift, so the replica's is believed for only this long after a round trip has set it. */
const CLOCK_HOLDS_MS = 60_000;
/** The replica's clock may run this much faster than the page's. */
export const DRIFT = 0.001;

interface Listener {
  /** Sends a request whose answer comes behind all the events that were sent before it. */
  ask(): void;
  /** It has run out, is still out, or has been renewed after running out. */
  changed(): void;
}

/**
 * A connection's right to say `live`. A replica cannot see frames that wait in a network, a proxy or
 * a slow page. An answer waits behind them too, so it proves that the page has handled all that was
 * sent before the request. The lease runs out unless such answers keep coming, and promptly.
 *
 * A ping that tells the replica's time is as good, once a request has tied that clock to the page's.
 */
export class Lease {
  readonly #listener: Listener;
  /** The page has handled all that was sent before this. Undefined while there is no connection. */
  #provenAt: Moment | undefined;
  #askedAt: Moment | undefined;
  /** Whatever is handled from now on was sent after this request. */
  #lastAnswered = now();
  /** The replica's time in the first ping since then. */
  #firstPingMs: number | undefined;
  #toldAt = now();
  #answersOwed = 0;
  #share = 1;
  /** A crowd that connected together does not set its clocks together. */
  readonly #clockShare = 0.5 + Math.random() / 2;
  #timer: ReturnType<typeof setTimeout> | undefined;

  constructor(listener: Listener) {
    this.#listener = listener;
  }

  get isHeld(): boolean {
    return this.#answersOwed === 0;
  }

  /** The most that the page can be behind its replica. */
  get lagMs(): number {
    return this.#provenAt ? Math.round(ageMs(this.#provenAt)) : 0;
  }

  /**
   * Nothing can be waiting on a new connection, so a reconnect storm costs no round trip.
   * `askedAt` is no later than any frame that is yet to be handled was sent.
   */
  start(askedAt: Moment): void {
    this.stop();
    this.#setClock(askedAt);
    this.#provenAt = now();
    this.#share = 0.5 + Math.random() / 2;
    this.review();
  }

  stop(): void {
    clearTimeout(this.#timer);
    this.#provenAt = this.#askedAt = undefined;
    this.#answersOwed = 0;
  }

  answered(): void {
    const askedAt = this.#askedAt;
    if (!askedAt) return;
    const wasHeld = this.isHeld;
    this.#askedAt = undefined;
    this.#provenAt = askedAt;
    this.#setClock(askedAt);
    this.#share = 1 - Math.random() / 10;
    if (ageMs(askedAt) > PROMPT_MS) this.#answersOwed = ANSWERS_AFTER_LAPSE;
    else if (!wasHeld) this.#answersOwed--;
    if (this.isHeld !== wasHeld) this.#tell();
    this.review();
  }

  /** A ping only prolongs it. One that has run out needs round trips. */
  pinged(atMs: number): void {
    if (!globalThis.document?.hidden) this.#share = 1;
    this.#firstPingMs ??= atMs;
    const sinceMs = (atMs - this.#firstPingMs) * (1 - DRIFT);
    const sentAt = plus(this.#lastAnswered, sinceMs);
    const age = ageMs(sentAt);
    // A ping from the future shows that a clock has leapt.
    if (age < 0) this.#firstPingMs = Number.NEGATIVE_INFINITY;
    else if (age <= PROMPT_MS && sinceMs <= CLOCK_HOLDS_MS * this.#clockShare) this.prolong(sentAt);
  }

  /** The page has promptly handled all that was sent before this. */
  prolong(sentAt: Moment): void {
    if (!globalThis.document?.hidden) this.#share = 1;
    if (this.#provenAt && this.isHeld && ageMs(sentAt) < ageMs(this.#provenAt))
      this.#provenAt = sentAt;
  }

  /** Ends it now, for a page that is about to stop running. */
  revoke(): void {
    if (!this.#provenAt) return;
    this.#answersOwed = ANSWERS_AFTER_LAPSE;
    this.#tell();
  }

  /** To be called before each frame is handled, since a busy or hidden page's timers run late. */
  check(): void {
    if (!this.#provenAt) return;
    const age = ageMs(this.#provenAt);
    const isDue = !this.isHeld || age >= renewalMs() * this.#share;
    if (isDue && !this.#askedAt) {
      this.#askedAt = now();
      this.#listener.ask();
    }
    if (!this.isHeld) {
      if (ageMs(this.#toldAt) >= PROMPT_MS) this.#tell();
    } else if (age >= renewalMs() + PROMPT_MS) this.revoke();
  }

  /** Checks, and sets the timer. The term changes when the page is shown or hidden. */
  review(): void {
    this.check();
    clearTimeout(this.#timer);
    if (!this.#provenAt) return;
    const nextMs = this.#askedAt ? renewalMs() + PROMPT_MS : renewalMs() * this.#share;
    const leftMs = this.isHeld ? nextMs - ageMs(this.#provenAt) : PROMPT_MS;
    const waitMs = globalThis.document?.hidden ? leftMs : Math.min(leftMs, LOOK_EVERY_MS);
    this.#timer = setTimeout(() => this.review(), Math.ceil(waitMs));
  }

  #setClock(askedAt: Moment): void {
    this.#lastAnswered = askedAt;
    this.#firstPingMs = undefined;
  }

  #tell(): void {
    this.#toldAt = now();
    this.#listener.changed();
  }
}

const renewalMs = () => (globalThis.document?.hidden ? HIDDEN_RENEWAL_MS : VISIBLE_RENEWAL_MS);
