import { homeOf, nodesOf, type Period, seqOf } from '../record.ts';
import { type Check, seconds, type TimeCheck, TRANSIT_MS } from './check.ts';
import { type Ledger, within } from './ledger.ts';
import { wasRequested } from './resets.ts';
import { asked, nameOf, walk } from './walk.ts';

/** A cursor that was presented or held, and whether it got a reset. */
interface Resume extends Period {
  who: string;
  replica: string;
  topic: string;
  seq: number;
  reset?: string;
  /** The number that a reset moved it to, if it said. */
  to?: number;
  /** When it was sent, if this is its first answer. A slow reader may be reset once it expires. */
  askedAt?: number;
}

/** The least that a slow reader's accepted replay is given. */
const REPLAY_MS = 15_000;
/** A cursor that is accepted with more time left than this shows nothing, and is not counted. */
const NEAR_MS = 2000;

function resumes({ run }: Ledger): Resume[] {
  const found: Resume[] = [];
  for (const connection of run.connections) {
    walk(connection, (frame, places) => {
      if (frame.type !== 'subscribed' && frame.type !== 'reset') return;
      const { topic } = frame;
      const seq = (places.get(topic) ?? asked(connection, topic))?.seq;
      const reset = frame.type === 'reset' ? frame.reason : undefined;
      if (seq === undefined && !reset) return;
      const who = nameOf(connection);
      found.push({
        who,
        replica: connection.replica,
        topic,
        seq: seq ?? Infinity,
        reset,
        to: frame.seq,
        askedAt: places.has(topic) || connection.slow ? undefined : connection.askedAt,
        at: connection.at,
        until: frame.at,
      });
    });
  }
  for (const { replica, topic, cursor, status, error, at, until } of run.reads) {
    if (!cursor || (status !== 200 && status !== 410)) continue;
    found.push({
      who: `history on ${replica}`,
      replica,
      topic,
      seq: seqOf(cursor),
      reset: error,
      askedAt: at,
      at,
      until,
    });
  }
  return found;
}

/** The earliest that an event may expire. It cannot reach a region that is cut off before that heals. */
function earliestExpiry(ledger: Ledger, topic: string, seq: number): number {
  if (seq > ledger.head(topic)) return Infinity;
  const { retentionMs, maxHoldMs } = ledger.run.settings;
  let known = seq;
  while (known > 1 && !ledger.origin(topic, known)) known--;
  const sentAt = ledger.origin(topic, known)?.publish.at ?? 0;
  const cut = ledger.spans('isolated').find((span) => span.at < sentAt && sentAt < span.until);
  const heldUntil = cut ? Math.min(cut.until + retentionMs, cut.at + maxHoldMs) : 0;
  return Math.max(sentAt + retentionMs, heldUntil);
}

/** Gives a time by which an event had surely reached each of the regions. */
function arrivals(ledger: Ledger, regions: string[]): (topic: string, seq: number) => number {
  const regionOf = new Map(nodesOf(ledger.run.settings).map(({ id, region }) => [id, region]));
  const firstSeen = new Map<string, number[]>();
  const see = (replica: string, topic: string, seq: number, at: number) => {
    const key = `${regionOf.get(replica)} ${topic}`;
    const times = firstSeen.get(key) ?? [];
    firstSeen.set(key, times);
    for (let n = seq; n > 0 && at < (times[n] ?? Infinity); n--) times[n] = at;
  };
  for (const { replica, frames } of ledger.run.connections) {
    for (const frame of frames)
      if (frame.type === 'event') see(replica, frame.topic, frame.seq, frame.at);
  }
  for (const { replica, topic, page, until } of ledger.run.reads)
    see(replica, topic, page?.head ?? 0, until);
  return (topic, seq) =>
    Math.max(...regions.map((region) => firstSeen.get(`${region} ${topic}`)?.[seq] ?? Infinity));
}

/** The share of `retention` that a reset may come later, for clocks that drift. */
const DRIFT = 0.0005;

/** Cursors age from the start of the span at the earliest, in every region but the one it names. */
function expectExpiry(
  ledger: Ledger,
  span: Period & { region?: string },
  expect: Parameters<TimeCheck['times']>[1],
): void {
  const { settings } = ledger.run;
  const counted = Object.keys(settings.regions).filter((region) => region !== span.region);
  const away = nodesOf(settings).filter(({ region }) => region === span.region);
  const reachedAllBy = arrivals(ledger, counted);
  for (const resume of resumes(ledger).filter((period) => within(period, span))) {
    const { who, replica, topic, seq, reset, at } = resume;
    if (homeOf(topic) === span.region || away.some(({ id }) => id === replica)) continue;
    const since = Math.max(span.at, reachedAllBy(topic, seq + 1));
    const overMs = at - since - settings.retentionMs * (1 + DRIFT) - 5000;
    if (overMs <= 0) continue;
    expect(
      reset ? 0 : overMs,
      { at: since, until: at },
      () => `${who} took ${topic} #${seq} at ${seconds(at)}, ${seconds(at - since)} old`,
    );
  }
}

export const RETENTION_CHECKS: Check[] = [
  {
    name: 'resumable',
    promise:
      'a cursor younger than retention is never reset unasked, and a cut-off region holds its age at 0',
    answers(ledger, expect) {
      for (const { who, topic, seq, reset, to, until } of resumes(ledger)) {
        const earlyMs = reset ? earliestExpiry(ledger, topic, seq + 1) - until : 0;
        const holds =
          reset === 'requested'
            ? wasRequested(ledger, topic, seq, to, until)
            : !reset || (reset === 'expired' && earlyMs <= 0);
        expect(
          holds,
          () =>
            `${who} got ${reset} for ${topic} #${seq} at ${seconds(until)}, ${seconds(earlyMs)} too soon`,
        );
      }
    },
  },
  {
    name: 'replay-ends',
    promise:
      "a replay that was accepted is allowed to finish, and a slow reader's has at least 15 s",
    answers(ledger, expect) {
      for (const connection of ledger.run.connections) {
        const mayRunOut = connection.slow || ledger.isAway(connection.replica, connection);
        walk(connection, (frame, places) => {
          const place = 'seq' in frame && places.get(frame.topic);
          if (!place || place.seq >= place.head) return;
          const holds =
            frame.type !== 'reset' ||
            frame.reason === 'requested' ||
            (mayRunOut && frame.at >= connection.at + REPLAY_MS);
          expect(
            holds,
            () =>
              `${nameOf(connection)} came at ${seconds(connection.at)}, and at #${place.seq} of ${place.head} got ${JSON.stringify(frame)}`,
          );
        });
      }
    },
  },
  {
    name: 'on-arrival',
    promise: 'a cursor is judged as it arrives, however long its answer takes, on a gateway too',
    times(ledger, expect) {
      for (const { who, replica, topic, seq, reset, askedAt, until } of resumes(ledger)) {
        if (!askedAt || ledger.isAway(replica, { at: askedAt, until })) continue;
        const leftMs = earliestExpiry(ledger, topic, seq + 1) - askedAt;
        if (leftMs < 0 || (leftMs > NEAR_MS && reset !== 'expired')) continue;
        expect(
          reset === 'expired' ? leftMs - TRANSIT_MS : 0,
          { at: askedAt, until: Math.min(until, askedAt + leftMs) },
          () =>
            `${who} sent ${topic} #${seq} at ${seconds(askedAt)} with ${seconds(leftMs)} left, and got expired after ${seconds(until - askedAt)}`,
        );
      }
    },
  },
  {
    name: 'expires',
    promise: 'with all regions healthy, a cursor older than retention + 5 s + 0.05% is reset',
    times(ledger, expect) {
      for (const span of ledger.spans('healthy')) expectExpiry(ledger, span, expect);
    },
  },
  {
    name: 'hold-ends',
    promise: 'a region stops counting once it has been unreachable for max_hold, despite a restart',
    times(ledger, expect) {
      for (const span of ledger.spans('released')) expectExpiry(ledger, span, expect);
    },
  },
];
