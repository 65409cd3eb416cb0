import type { Frame, Request } from '../frames.ts';

export const TOPICS_PER_STREAM = 32;
/** Proxies take a request line of 8 KiB. */
const MAX_QUERY_CHARS = 7_000;
const CURSOR_CHARS = 50;
/** Stands for a watch that has no value yet. */
const UNPLACED = '0-0';

/** One subscription or watch, and where it stands. It outlives the streams that carry it. */
export class Reading {
  cursor: string | undefined;
  /** A replica has accepted it, so it will not get a stream of several topics refused. */
  isProven = false;
  /** A stream that it shared was refused, so it is tried alone. */
  isSuspect = false;
  /** The client has had the answer to its request. */
  isAnswered = false;
  /** Its current stream has answered for it, so it counts against the token's limit. */
  isAccepted = false;
  /** Its current stream has delivered all that the replica had as that began. */
  isCaughtUp = false;
  /** What a stream that carried it last said of its home. */
  status: Extract<Frame, { type: 'status' }> | undefined;
  /** Its current stream is older than the last round trip that was asked for. */
  predatesRoundTrip = false;
  #epoch = '';
  #head = 0;

  constructor(readonly request: Extract<Request, { type: 'subscribe' | 'watch' }>) {
    this.cursor = request.cursor;
  }

  /** Only readings that start alike can share a stream: it has cursors for all, or for none. */
  get start(): string {
    const { request, cursor } = this;
    return request.type === 'subscribe' && cursor === undefined ? `last=${request.last ?? 0}` : '';
  }

  isOf(home: string): boolean {
    return this.request.topic.startsWith(`${home}/`);
  }

  /** A new stream carries it. */
  begin(): void {
    this.isAccepted = this.isCaughtUp = this.predatesRoundTrip = false;
  }

  /** Follows a frame. Returns false if that only repeats an answer, on a new stream. */
  note(frame: Frame): boolean {
    const [wasAnswered, before] = [this.isAnswered, this.cursor];
    if ('epoch' in frame) {
      if ('head' in frame) this.#head = frame.head;
      else if (frame.type === 'reset' || frame.epoch !== this.#epoch) this.#head = frame.seq;
      this.#epoch = frame.epoch;
    }
    if ('seq' in frame) this.cursor = `${this.#epoch}-${frame.seq}`;
    const [epoch, seq] = `${this.cursor}`.split('-');
    this.isCaughtUp = epoch === this.#epoch && Number(seq) >= this.#head;
    this.isAnswered = this.isAccepted = this.isProven = true;
    this.isSuspect = false;
    return !(wasAnswered && 'head' in frame && before === this.cursor);
  }
}

/** Splits readings into as few streams as can hold them. */
export function grouped(readings: readonly Reading[]): Reading[][] {
  const groups: Reading[][] = [];
  let [group, chars]: [Reading[], number] = [[], MAX_QUERY_CHARS];
  for (const reading of readings) {
    const size = encodeURIComponent(reading.request.topic).length + CURSOR_CHARS;
    if (group.length === TOPICS_PER_STREAM || chars + size > MAX_QUERY_CHARS) {
      [group, chars] = [[], 0];
      groups.push(group);
    }
    group.push(reading);
    chars += size;
  }
  return groups;
}

/** A stream has one pace, so its watches share the quickest of theirs. */
export function queryOf(readings: readonly Reading[]): string {
  const watches = readings.filter(({ request }) => request.type === 'watch');
  const ordered = [...readings.filter((one) => !watches.includes(one)), ...watches];
  const names = ordered.map(
    ({ request: { type, topic } }) =>
      `${type === 'watch' ? 'watch' : 'topic'}=${encodeURIComponent(topic)}`,
  );
  // An empty cursor would count as none, and a socket refuses it.
  const cursors = ordered.map(({ cursor = UNPLACED }) => encodeURIComponent(cursor || '?'));
  const paces = readings.flatMap(({ request }) => ('every_ms' in request ? request.every_ms : []));
  const pace = paces.length > 0 ? [`every_ms=${Math.min(...paces)}`] : [];
  const owners = readings.some((one) => !one.isAnswered && 'owned_after' in one.request);
  const start = readings[0]?.start || `cursor=${cursors}`;
  return [...names, start, ...pace, ...(owners ? ['owned_after=1'] : [])].join('&');
}
