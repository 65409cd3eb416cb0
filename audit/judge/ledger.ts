import {
  type Attempt,
  answerTo,
  type Period,
  type Publish,
  type Run,
  type Span,
} from '../record.ts';

/** A claim, by some replica, that an event has a number. */
export interface Sighting {
  topic: string;
  seq: number;
  digest: string;
  at: number;
  replica: string;
}

export interface Sent {
  attempt: Attempt;
  publish: Publish;
}

export const overlap = (a: Period, b: Period) => a.at <= b.until && b.at <= a.until;
export const within = (inner: Period, outer: Period) =>
  outer.at <= inner.at && inner.until <= outer.until;

export function push<K, V>(map: Map<K, V[]>, key: K, value: V): void {
  const values = map.get(key);
  if (values) values.push(value);
  else map.set(key, [value]);
}

/** What each topic holds, pieced together from every answer that any client got. */
export class Ledger {
  /** In order of time. */
  readonly sightings: Sighting[] = [];
  readonly sent = new Map<string, Sent>();
  /** Each topic's attempts to request a reset. */
  readonly resets = new Map<string, Sent[]>();
  readonly #firstByDigest = new Map<string, Sighting>();
  readonly #firstByNumber = new Map<string, Sighting[]>();
  /** For each topic, the moments at which its highest acknowledged number rose. */
  readonly #acks = new Map<string, { at: number; seq: number }[]>();

  /** `restored` is what the clients of a restored home saw. Its numbers may mean several events. */
  constructor(
    readonly run: Run,
    readonly restored: Run,
  ) {
    for (const publish of [...run.publishes].sort((a, b) => a.until - b.until)) this.#add(publish);
    for (const { frames, replica } of run.connections) {
      for (const frame of frames) {
        if (frame.type !== 'event') continue;
        const { topic, seq, digest, at } = frame;
        this.sightings.push({ topic, seq, digest, at, replica });
      }
    }
    for (const { page, topic, until: at, replica } of run.reads) {
      for (const { seq, digest } of page?.events ?? [])
        this.sightings.push({ topic, seq, digest, at, replica });
    }
    for (const sighting of this.sightings.sort((a, b) => a.at - b.at)) {
      if (!this.#firstByDigest.has(sighting.digest))
        this.#firstByDigest.set(sighting.digest, sighting);
      const log = this.#firstByNumber.get(sighting.topic) ?? [];
      this.#firstByNumber.set(sighting.topic, log);
      log[sighting.seq] ??= sighting;
    }
  }

  #add(publish: Publish): void {
    for (const [index, attempt] of publish.attempts.entries()) {
      const { topic, digest } = attempt;
      this.sent.set(digest, { attempt, publish });
      if (attempt.reset) push(this.resets, topic, { attempt, publish });
      const { seq, duplicate } = answerTo(publish, index) ?? {};
      if (seq === undefined) continue;
      const at = publish.until;
      if (!duplicate) this.sightings.push({ topic, seq, digest, at, replica: publish.replica });
      if (seq > this.ackedBefore(topic, Infinity)) push(this.#acks, topic, { at, seq });
    }
  }

  get topics(): string[] {
    return [...this.#firstByNumber.keys()];
  }

  /** The first sighting of this attempt, if it was stored. */
  stored(digest: string): Sighting | undefined {
    return this.#firstByDigest.get(digest);
  }

  event(topic: string, seq: number): Sighting | undefined {
    return this.#firstByNumber.get(topic)?.[seq];
  }

  origin(topic: string, seq: number): Sent | undefined {
    return this.sent.get(this.event(topic, seq)?.digest ?? '');
  }

  /** The highest number that anyone saw, or was told. */
  head(topic: string): number {
    const seen = (this.#firstByNumber.get(topic)?.length ?? 1) - 1;
    return Math.max(seen, this.ackedBefore(topic, Infinity));
  }

  ackedBefore(topic: string, time: number): number {
    const acks = this.#acks.get(topic) ?? [];
    return acks[firstIndex(acks, ({ at }) => at >= time) - 1]?.seq ?? 0;
  }

  /** When this number, or a later one, was first acknowledged. */
  ackedAt(topic: string, seq: number): number {
    const acks = this.#acks.get(topic) ?? [];
    return acks[firstIndex(acks, (ack) => ack.seq >= seq)]?.at ?? Infinity;
  }

  spans<W extends Span['what']>(what: W): Extract<Span, { what: W }>[] {
    return this.run.spans.filter((span): span is Extract<Span, { what: W }> => span.what === what);
  }

  isAway(replica: string, period: Period): boolean {
    return this.run.spans.some(
      (span) => span.what === 'away' && overlap(span, period) && span.replicas.includes(replica),
    );
  }
}

/** Binary search, in a list where the test is false and then true. */
function firstIndex<T>(items: T[], test: (item: T) => boolean): number {
  let [low, high] = [0, items.length];
  while (low < high) {
    const middle = (low + high) >> 1;
    if (test(items[middle] as T)) high = middle;
    else low = middle + 1;
  }
  return low;
}
