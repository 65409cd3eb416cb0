import { type Connection, type Frame, homeOf } from '../record.ts';
import { type Check, seconds, TRANSIT_MS } from './check.ts';
import { type Ledger, within } from './ledger.ts';
import { nameOf, type Places, walk } from './walk.ts';

type Status = Extract<Frame, { type: 'status' }>;

export const LIVE_MS = 1000;
const REPEAT_MS = 2000;
/** No promise names a time for delivery, so this only tells "flows" from "waits for the repair". */
export const FLOWING_MS = 3000;

export const promptReaders = ({ run }: Ledger) => run.connections.filter(({ slow }) => !slow);
const statuses = ({ frames }: Connection, home: string) =>
  frames.filter((frame): frame is Status => frame.type === 'status' && frame.home === home);
const homesOf = ({ asks }: Connection) => new Set(asks.map(({ topic }) => homeOf(topic)));
const describe = (connection: Connection, frame?: Frame) =>
  `${nameOf(connection)} got ${JSON.stringify(frame)}`;

/** When the oldest event that a connection lacks was acknowledged, a replay under way aside. */
function lackingSince(ledger: Ledger, places: Places, home: string): number {
  const live = [...places].filter(
    ([topic, { seq, head }]) => homeOf(topic) === home && seq >= head,
  );
  return Math.min(...live.map(([topic, { seq }]) => ledger.ackedAt(topic, seq + 1)));
}

/** Each acknowledged event that was due on a connection after its subscription, and its arrival. */
export function deliveries(ledger: Ledger, connection: Connection) {
  const found: { topic: string; seq: number; at: number; until: number }[] = [];
  const add = (topic: string, seq: number, since: number, until: number) => {
    const at = ledger.ackedAt(topic, seq);
    if (since < at && at < connection.until) found.push({ topic, seq, at, until });
  };
  const last = walk(connection, (frame, places) => {
    if (frame.type === 'event')
      add(frame.topic, frame.seq, places.get(frame.topic)?.since ?? Infinity, frame.at);
  });
  for (const [topic, { seq, since }] of last) add(topic, seq + 1, since, connection.until);
  return found;
}

export const LAG_CHECKS: Check[] = [
  {
    name: 'lag-bound',
    promise: 'lag_ms is never less than the truth, and the state agrees with it',
    answers(ledger, expect) {
      for (const { page, topic, replica, at } of ledger.run.reads) {
        if (!page || page.lag_ms === null) continue;
        const behindMs = at - ledger.ackedAt(topic, page.head + 1);
        expect(
          behindMs <= page.lag_ms + 1,
          () =>
            `${replica} at ${seconds(at)} was ${seconds(behindMs)} behind on ${topic}, and said ${page.lag_ms} ms`,
        );
      }
      for (const connection of ledger.run.connections) {
        let writtenAfter = connection.at; // No frame is written before an earlier one was published.
        const told = new Map<string, string>();
        walk(connection, (frame, places) => {
          if (frame.type === 'event')
            writtenAfter = Math.max(writtenAfter, ledger.sent.get(frame.digest)?.publish.at ?? 0);
          if (frame.type !== 'status') return;
          const lagMs = frame.lag_ms ?? Infinity;
          const behindMs = writtenAfter - lackingSince(ledger, places, frame.home);
          const mayLag =
            told.get(frame.home) === 'lagging' ? lagMs >= LIVE_MS / 2 : lagMs > LIVE_MS;
          const agrees =
            frame.state === 'cut_off' || (frame.state === 'live' ? lagMs <= LIVE_MS : mayLag);
          told.set(frame.home, frame.state);
          expect(
            agrees && behindMs <= lagMs + 1,
            () => `${describe(connection, frame)} while ${seconds(behindMs)} behind`,
          );
        });
      }
    },
  },
  {
    name: 'lag-told',
    promise: 'a connection over 1 s behind is told so, and how far',
    times(ledger, expect) {
      for (const connection of promptReaders(ledger)) {
        const isUp = (at: number, until: number) =>
          !ledger.isAway(connection.replica, { at, until });
        walk(connection, (frame, places) => {
          if (frame.type !== 'status') return;
          const since = lackingSince(ledger, places, frame.home);
          const overMs = frame.at - since - (frame.lag_ms ?? Infinity) - TRANSIT_MS;
          const period = { at: frame.at - overMs - TRANSIT_MS, until: frame.at };
          if (overMs > 0 && !isUp(period.at, period.until)) return;
          expect(
            overMs,
            period,
            () => `${describe(connection, frame)} while ${seconds(frame.at - since)} behind`,
          );
        });
        for (const { topic, seq, at, until } of deliveries(ledger, connection)) {
          const dueAt = at + LIVE_MS + TRANSIT_MS;
          if (until <= dueAt || !isUp(at, until)) continue;
          const told = statuses(connection, homeOf(topic));
          const inForce = told.findLastIndex((status) => status.at <= dueAt);
          const warning = told.slice(Math.max(0, inForce)).find(({ state }) => state !== 'live');
          const toldAt = Math.min(until, warning?.at ?? until);
          expect(
            toldAt - dueAt,
            { at, until: toldAt },
            () =>
              `${nameOf(connection)} was live ${seconds(toldAt - at)} after ${topic} #${seq} was acknowledged at ${seconds(at)}, without it`,
          );
        }
      }
    },
  },
  {
    name: 'status-beat',
    promise: 'a status comes with the first subscription to a home, and every 2 s while not live',
    times(ledger, expect) {
      for (const connection of promptReaders(ledger)) {
        const gap = (at: number, until: number, limitMs: number, after: Frame) => {
          if (ledger.isAway(connection.replica, { at, until })) return;
          expect(
            until - at - limitMs,
            { at, until },
            () => `${describe(connection, after)}, then no status for ${seconds(until - at)}`,
          );
        };
        for (const home of homesOf(connection)) {
          const told = statuses(connection, home);
          const first = connection.frames.find(
            (frame) => 'epoch' in frame && homeOf(frame.topic) === home,
          );
          if (first) gap(first.at, told[0]?.at ?? connection.until, TRANSIT_MS, first);
          for (const [index, status] of told.entries()) {
            const next = told[index + 1]?.at ?? connection.until;
            if (status.state !== 'live') gap(status.at, next, REPEAT_MS + TRANSIT_MS, status);
          }
        }
      }
    },
  },
  {
    name: 'cut-off',
    promise: 'a replica that cannot hear a home says cut_off, and goes on serving what it has',
    times(ledger, expect) {
      const kinds = ['unreachable', 'unfed', 'stranded'] as const;
      for (const span of kinds.flatMap((kind) => ledger.spans(kind))) {
        const period = { at: span.at + REPEAT_MS + TRANSIT_MS, until: span.until };
        for (const connection of promptReaders(ledger).filter((c) =>
          span.replicas.includes(c.replica),
        )) {
          for (const status of span.homes.flatMap((home) => statuses(connection, home))) {
            if (!within({ at: status.at, until: status.at }, period)) continue;
            const overMs = status.state === 'cut_off' ? 0 : status.at - period.at;
            expect(
              overMs,
              { at: span.at, until: status.at },
              () => `${describe(connection, status)}, cut off since ${seconds(span.at)}`,
            );
          }
        }
        if (span.what === 'stranded') continue; // A gateway keeps nothing to serve.
        for (const read of ledger.run.reads) {
          if (!within(read, span) || !span.replicas.includes(read.replica)) continue;
          const overMs = read.status === 200 || read.status === 410 ? 0 : Infinity;
          expect(
            overMs,
            read,
            () =>
              `history of ${read.topic} after ${read.cursor} on ${read.replica} got ${read.status} ${read.error} at ${seconds(read.at)}`,
          );
        }
      }
    },
  },
  {
    name: 'reached',
    promise: 'while a fault lasts, events still reach every subscriber that has a path to them',
    times(ledger, expect) {
      const served = ledger.spans('served');
      for (const connection of promptReaders(ledger)) {
        const spans = served.filter(({ replicas }) => replicas.includes(connection.replica));
        for (const { topic, seq, at, until } of deliveries(ledger, connection)) {
          const span = spans.find((period) => within({ at, until: at + FLOWING_MS }, period));
          if (!span?.homes.includes(homeOf(topic))) continue;
          expect(
            until - at - FLOWING_MS,
            { at, until },
            () =>
              `${nameOf(connection)} lacked ${topic} #${seq} for ${seconds(until - at)} from ${seconds(at)}`,
          );
        }
      }
    },
  },
];
