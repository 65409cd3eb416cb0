import { Addresses, type Homes } from '../addresses.ts';
import { bind } from '../bind.ts';
import { now, plus, steadyMs } from '../clock.ts';
import { LanternError } from '../error.ts';
import type { Token } from '../tokens.ts';
import { BATCH_MAX_BYTES, type Receipt } from './backlog.ts';
import { encode } from './body.ts';
import { Dispatcher } from './dispatcher.ts';
import { type Revoked, revoke } from './revoker.ts';
import { Sender } from './sender.ts';
import { hasRequestScopes, Turns } from './turns.ts';

export interface PublisherOptions {
  /** Replicas or their load balancers, in any region. All count as equal. */
  addresses: readonly string[];
  /** These homes' events go only to these addresses. */
  homes?: Homes;
  /** Leave it out if the cluster runs with `auth: none`. */
  token?: Token;
  /** How long an event is retried: 60 s by default, 4 minutes at most, and below `retention`. */
  timeoutMs?: number;
  /** The most unacknowledged data to hold, 32 MiB by default. Past it, `publish` throws. */
  maxPendingBytes?: number;
}

export interface PublishOptions {
  /** Makes a repeat harmless for 5 minutes, even from another process. By default one is drawn. */
  key?: string;
  /** Store the event only as this number, or fail with `wrong_seq`. */
  seq?: number;
  /**
   * Owns the topic from now on, so that others' events are `forbidden`. A reset takes the topic from
   * its owner, and one by `'*'` leaves it with none.
   */
  writer?: string;
  /** Watchers get this event for so long, such as `'7d'`. At most 30 days, and 4 KiB of data. */
  keep?: string;
}

/** Keys last 5 minutes, and the last attempt needs time to arrive. */
const LONGEST_TIMEOUT_MS = 240_000;
/** What an event costs beyond its text, so that the limit also holds for tiny ones. */
const EVENT_OVERHEAD_BYTES = 256;
const RESET = '"reset":true';

/**
 * Publishes in batches, in each topic's order, and retries without storing anything twice. Homes
 * never share a request, so one that is far away or down delays no other.
 */
export class Publisher {
  /**
   * Ends a user's or a token's access. It resolves once every home has stored that, and rejects after
   * `timeoutMs` if one has not. The publisher's token needs the `revoke` grant.
   */
  readonly revoke: (whom: Revoked) => Promise<void>;
  readonly #outlet: Dispatcher | Turns;
  readonly #timeoutMs: number;
  readonly #maxPendingBytes: number;
  #pendingBytes = 0;
  #flushes: (() => void)[] = [];

  constructor({
    addresses,
    homes,
    token,
    timeoutMs = 60_000,
    maxPendingBytes = 32 << 20,
  }: PublisherOptions) {
    if (!(timeoutMs > 0 && timeoutMs <= LONGEST_TIMEOUT_MS)) {
      throw new RangeError(`timeoutMs must be from 1 to ${LONGEST_TIMEOUT_MS}: keys expire`);
    }
    const usual = Addresses.of(addresses, 'http', '/v1/publish');
    const listed = Addresses.byHome(homes, 'http', '/v1/publish');
    const sender = new Sender((home) => (listed.get(home) ?? usual).copy(), token);
    this.#outlet = hasRequestScopes()
      ? new Turns(() => new Dispatcher(sender.withOwnTokens()))
      : new Dispatcher(sender);
    this.#timeoutMs = timeoutMs;
    this.revoke = (whom) => revoke(whom, addresses, token, timeoutMs);
    this.#maxPendingBytes = maxPendingBytes;
    bind(this, 'publish', 'publishJson', 'reset', 'flush');
  }

  /**
   * Resolves once the event is durable. It rejects with a `LanternError`, and the event is then not
   * stored, unless the code is `outcome_unknown`.
   *
   * An event that cannot even be queued throws at once, so that a loop stops before the next one.
   */
  publish(topic: string, data: unknown, options?: PublishOptions): Promise<Receipt> {
    const json = JSON.stringify(data);
    if (json === undefined) throw new TypeError('data must be a JSON value; null is one');
    return this.#enqueue(topic, `"data":${json}`, options);
  }

  /** As `publish`, for data that is already JSON text. Big numbers arrive digit for digit. */
  publishJson(topic: string, json: string, options?: PublishOptions): Promise<Receipt> {
    // Text such as `1,"topic":"x"` must not be able to reach outside its own event.
    JSON.parse(json);
    return this.#enqueue(topic, `"data":${escapeHalfPairs(json)}`, options);
  }

  /** Tells a topic's viewers to reload. It takes the next number, or any `seq` above the last. */
  reset(topic: string, options?: PublishOptions): Promise<Receipt> {
    return this.#enqueue(topic, RESET, options);
  }

  /** Resolves when no event is pending: each has been acknowledged or has failed. */
  async flush(): Promise<void> {
    if (this.#outlet instanceof Turns) return this.#outlet.flush();
    if (this.#pendingBytes > 0) await new Promise<void>((resolve) => this.#flushes.push(resolve));
  }

  #inCaller<T>(answer: (value: T) => void, topic: string): (value: T) => void {
    return this.#outlet instanceof Turns ? this.#outlet.inCaller(answer, topic) : answer;
  }

  #enqueue(topic: string, member: string, options: PublishOptions = {}): Promise<Receipt> {
    const { key, seq, writer, keep } = options;
    if (typeof topic !== 'string') throw new TypeError('the topic must be a string');
    if (seq !== undefined && !Number.isSafeInteger(seq)) throw new TypeError(`${seq} is not a seq`);
    const name = JSON.stringify(key ?? drawKey());
    const number = seq === undefined ? '' : `"seq":${seq},`;
    const owner = writer === undefined ? '' : `"writer":${JSON.stringify(writer)},`;
    const kept = keep === undefined ? '' : `"keep":${JSON.stringify(keep)},`;
    const text = `{"topic":${JSON.stringify(topic)},"key":${name},${number}${owner}${kept}${member}},`;
    // The length alone may show that it is too large, which spares encoding it.
    const encoded = text.length > BATCH_MAX_BYTES ? undefined : encode(text);
    if (!encoded || encoded.bytes > BATCH_MAX_BYTES) {
      throw new LanternError('too_large', `${topic}: data is over 256 KiB`);
    }
    const { content, bytes } = encoded;
    const cost = bytes + EVENT_OVERHEAD_BYTES;
    if (this.#pendingBytes + cost > this.#maxPendingBytes) {
      throw new LanternError(
        'queue_full',
        'too much is unacknowledged: await flush(), and try again',
      );
    }
    this.#pendingBytes += cost;
    return new Promise((resolve, reject) => {
      const answer = this.#inCaller((outcome: Receipt | LanternError) => {
        if (outcome instanceof LanternError) reject(outcome);
        else resolve(outcome);
      }, topic);
      this.#outlet.add(topic, {
        content,
        bytes,
        seq,
        hasOnePlace: seq !== undefined && member !== RESET,
        deadline: plus(now(), this.#timeoutMs),
        inDoubt: false,
        landsByMs: 0,
        settle: (outcome) => {
          answer(outcome);
          this.#pendingBytes -= cost;
          if (this.#pendingBytes === 0) for (const flushed of this.#flushes.splice(0)) flushed();
        },
      });
    });
  }
}

/**
 * A process may be copied with its memory at any moment, so no part of a key is drawn ahead. The
 * times tell apart copies of a machine whose random source has not yet noticed the copying.
 */
function drawKey(): string {
  if (!globalThis.crypto?.getRandomValues) {
    throw new TypeError(
      'this runtime has no crypto.getRandomValues: give each event a key, or in React Native import "react-native-get-random-values"',
    );
  }
  const random = btoa(String.fromCharCode(...crypto.getRandomValues(new Uint8Array(9))));
  const micros = Math.floor(steadyMs() * 1000) % 1000;
  return random + (Date.now() * 1000 + micros).toString(36);
}

/** UTF-8 has no form for half of a surrogate pair, and `fetch` would send U+FFFD in its place. */
function escapeHalfPairs(json: string): string {
  return `${json}`.replace(/\p{Cs}/gu, (half) => JSON.stringify(half).slice(1, -1));
}
