import { reconnectMs } from './backoff.ts';
import { steadyMs } from './clock.ts';
import { LanternError } from './error.ts';

/** A JWT, or a function that fetches a fresh one. It is called again before each one expires. */
export type Token = string | (() => string | Promise<string>);

type Fetch = () => string | null | Promise<string | null>;

export type Limits = { events_per_s?: number; bytes_per_s?: number };
type Claims = { sub?: string; exp: number; iat: number; lantern?: { limits?: Limits } };

const FETCH_TIMEOUT_MS = 10_000;
const PROMPT_FETCH_MS = 400;
const SHORTEST_USE_MS = 1_000;
const UNKNOWN_LIFE_MS = 60_000;

/** Holds the current token, and knows when to ask the application for the next. */
export class Tokens {
  readonly #source: string | Fetch | undefined;
  readonly #signedOut: ((error: LanternError) => void) | undefined;
  #token: Promise<string> | undefined;
  #overdue: Promise<void> | undefined;
  #renewAtMs = 0;
  /** The last token fetched, which serves on while its renewal keeps failing. */
  #last: { token: string; lifeMs: number; expiresAtMs: number } | undefined;
  #failures = 0;
  #failure: LanternError | undefined;

  constructor(source: string | Fetch | undefined, signedOut?: (error: LanternError) => void) {
    this.#signedOut = signedOut;
    this.#source = source;
  }

  get renewable(): boolean {
    return typeof this.#source === 'function';
  }

  get due(): boolean {
    return this.renewable && steadyMs() >= this.#renewAtMs;
  }

  /** How often `due` must be looked at, for the next token to come in time. */
  get checkEveryMs(): number {
    return (this.#last?.lifeMs ?? Number.POSITIVE_INFINITY) / 4;
  }

  /** The replica has said how long the token has left, which no clock here can get wrong. */
  accepted(token: string, leftMs: number): void {
    if (token === this.#last?.token && this.#renewAtMs < Infinity && this.#failures === 0) {
      this.#use(token, leftMs);
    }
  }

  /** A token that is still good serves if the next is slow to come. */
  async get(): Promise<string | undefined> {
    const newest = this.newest();
    await Promise.race([newest, this.#overdue]);
    if (!this.#last || steadyMs() + SHORTEST_USE_MS > this.#last.expiresAtMs) return newest;
    return this.#last.token;
  }

  /** Rejects with `no_token` if the application's function fails or hangs, and no token is left. */
  async newest(): Promise<string | undefined> {
    if (typeof this.#source !== 'function') return this.#source;
    if (this.due || !this.#token) this.#token = this.#fetch(this.#source);
    return this.#token;
  }

  /** Waits for a fetch that is under way, which may be older than the reason to want another. */
  async settled(): Promise<void> {
    await this.#token?.catch(() => {});
  }

  /** Fetches a token before it is due. The last one is no answer to this, though it serves on. */
  async renew(): Promise<string | undefined> {
    if (typeof this.#source !== 'function') return undefined;
    if (Number.isFinite(this.#renewAtMs)) this.#renewAtMs = 0;
    const token = await this.newest();
    if (this.#failure) throw this.#failure;
    return token;
  }

  /** The server refused the token, whatever this machine's clock says of it. */
  refused(): void {
    if (this.#last && Number.isFinite(this.#renewAtMs)) this.#renewAtMs = 0;
    this.#last = undefined;
  }

  #use(token: string, leftMs: number): void {
    const lifeMs = Math.max(2 * SHORTEST_USE_MS, leftMs);
    this.#renewAtMs = steadyMs() + lifeMs * (0.5 + Math.random() / 6);
    this.#last = { token, lifeMs, expiresAtMs: steadyMs() + lifeMs };
  }

  async #fetch(source: Fetch): Promise<string> {
    this.#renewAtMs = Number.POSITIVE_INFINITY;
    let timer: ReturnType<typeof setTimeout> | undefined;
    const timeout = new Promise<never>((_, reject) => {
      timer = setTimeout(reject, FETCH_TIMEOUT_MS, 'it took too long');
    });
    let prompt: typeof timer;
    this.#overdue = new Promise((resolve) => {
      prompt = setTimeout(resolve, PROMPT_FETCH_MS);
    });
    try {
      const token = await Promise.race([source(), timeout]);
      if (token === null) {
        this.#signedOut?.(new LanternError('signed_out', 'the user is signed out'));
        throw new TypeError('it returned null');
      }
      this.#use(token, likelyLifeMs(token));
      this.#failures = 0;
      this.#failure = undefined;
      return token;
    } catch (cause) {
      this.#renewAtMs = steadyMs() + SHORTEST_USE_MS + reconnectMs(this.#failures++);
      this.#failure = new LanternError('no_token', `the token function failed: ${cause}`);
      if (this.#last && steadyMs() < this.#last.expiresAtMs) return this.#last.token;
      throw this.#failure;
    } finally {
      clearTimeout(timer);
      clearTimeout(prompt);
    }
  }
}

/** Undefined also for text that is no JWT, and for a number that may have been rounded. */
export function subOf(token: string): string | undefined {
  try {
    const { sub } = claimsOf(token);
    return typeof sub === 'string' || Number.isSafeInteger(sub) ? `${sub}` : undefined;
  } catch {
    return undefined;
  }
}

/** None also for text that is no JWT. */
export function limitsOf(token: string): Limits {
  try {
    return claimsOf(token).lantern?.limits ?? {};
  } catch {
    return {};
  }
}

function claimsOf(token: string): Claims {
  const payload = token.split('.')[1];
  if (!payload) throw new TypeError('it did not return a JWT');
  return JSON.parse(fromUtf8(atob(payload.replaceAll('-', '+').replaceAll('_', '/'))));
}

/** Some runtimes have no `TextDecoder`. Bytes that are not UTF-8 are for the replica to judge. */
function fromUtf8(bytes: string): string {
  try {
    return decodeURIComponent(
      bytes.replace(/[%\x80-\xff]/g, (byte) => `%${byte.charCodeAt(0).toString(16)}`),
    );
  } catch {
    return bytes;
  }
}

/** This device's clock is believed only where it falls within the token's life. */
function likelyLifeMs(token: string): number {
  const { exp, iat } = claimsOf(token);
  const leftMs = exp * 1000 - Date.now();
  const wholeMs = (exp - iat) * 1000;
  if (leftMs > 0 && !(leftMs > wholeMs)) return leftMs;
  return wholeMs > 0 ? wholeMs : UNKNOWN_LIFE_MS;
}
