import { answerTo, type Connection, type Period } from '../record.ts';
import { type Check, seconds, TRANSIT_MS } from './check.ts';
import { deliveries, LIVE_MS } from './lag.ts';
import { push, within } from './ledger.ts';
import { describe } from './publishes.ts';
import { nameOf, walk } from './walk.ts';

/** No promise names a time. This is the least that an accepted replay is given to finish. */
const CATCH_UP_MS = 15_000;
/** A bystander that waits longer than a `live` connection may lag has been disturbed. */
const NOTICED_MS = LIVE_MS + TRANSIT_MS;
/** The documented pace of a drain, unless that would take more than nine tenths of `drain`. */
const CLOSE_EVERY_MS = 2;
const MANY_CLOSES = 200;

/** When a connection had been answered for every topic, and had ended every replay. */
function caughtUpAt(connection: Connection): number {
  const ends = new Map<string, number>();
  walk(connection, (frame, places) => {
    if (!('seq' in frame) || ends.has(frame.topic)) return;
    const head = frame.type === 'subscribed' ? frame.head : (places.get(frame.topic)?.head ?? 0);
    if (frame.type === 'reset' || frame.seq >= head) ends.set(frame.topic, frame.at);
  });
  return Math.max(...connection.asks.map(({ topic }) => ends.get(topic) ?? Infinity));
}

const begins = ({ at }: Period, period: Period) => within({ at, until: at }, period);

/** What many clients at once may do to a replica, and to each other. */
export const CROWD_CHECKS: Check[] = [
  {
    name: 'storm-ends',
    promise: 'subscribers that come back all at once are caught up within 15 s',
    times(ledger, expect) {
      const visits = new Map<string, Connection[]>();
      for (const connection of ledger.run.connections) push(visits, connection.client, connection);
      for (const { cohort, at } of ledger.spans('storm')) {
        for (const [client, all] of visits) {
          if (!client.startsWith(`${cohort}/`)) continue;
          const since = all.filter((connection) => connection.until > at);
          const until = Math.min(...since.map(caughtUpAt));
          const period = { at, until: Math.min(until, at + CATCH_UP_MS) };
          const tried = since.filter(
            (connection) => connection.at < period.until && connection.frames.length,
          );
          if (tried.some(({ replica }) => ledger.isAway(replica, period))) continue;
          expect(
            until - at - CATCH_UP_MS,
            { at, until },
            () => `${client} came back at ${seconds(at)}, and took ${seconds(until - at)}`,
          );
        }
      }
    },
  },
  {
    name: 'undisturbed',
    promise: 'stalled readers, half-sent requests and a flood fail or delay no other client',
    times(ledger, expect) {
      const { publishes, connections, reads } = ledger.run;
      for (const span of ledger.spans('pressed')) {
        const isBystander = ({ topic }: { topic: string }) => span.bystanders.includes(topic);
        const served = (isRight: boolean, period: Period, what: () => string) =>
          expect(
            isRight ? period.until - period.at - NOTICED_MS : Infinity,
            period,
            () => `beside ${span.by}, ${what()}`,
          );
        for (const publish of publishes.filter(
          (p) => begins(p, span) && p.attempts.every(isBystander),
        )) {
          served(publish.status === 200 || publish.status === 409, publish, () =>
            describe(publish),
          );
        }
        for (const read of reads.filter((r) => begins(r, span))) {
          const { replica, at, until, status, error } = read;
          served(
            status === 200 || error === 'requested',
            read,
            () =>
              `history on ${replica} at ${seconds(at)} got ${status} ${error} after ${seconds(until - at)}`,
          );
        }
        for (const connection of connections.filter((c) => !c.slow && c.asks.every(isBystander))) {
          if (begins(connection, span)) {
            const first = connection.frames.find((frame) => frame.type !== 'authed');
            const isTurnedAway = first
              ? first.type === 'error'
              : connection.closedWith !== undefined;
            const period = { at: connection.at, until: first?.at ?? connection.until };
            served(
              !isTurnedAway,
              period,
              () =>
                `${nameOf(connection)} came at ${seconds(period.at)}, and got ${JSON.stringify(first ?? connection.closedWith)} after ${seconds(period.until - period.at)}`,
            );
          }
          for (const delivery of deliveries(ledger, connection).filter((d) => begins(d, span))) {
            const { topic, seq, at, until } = delivery;
            served(
              true,
              delivery,
              () =>
                `${nameOf(connection)} lacked ${topic} #${seq} for ${seconds(until - at)} from ${seconds(at)}`,
            );
          }
        }
      }
    },
  },
  {
    name: 'flood-refused',
    promise: 'a publisher that floods one topic gets 429, and still stores some events',
    answers(ledger, expect) {
      for (const span of ledger.spans('flood')) {
        const outcomes = new Set(
          ledger.run.publishes
            .filter((publish) => begins(publish, span) && publish.attempts[0]?.topic === span.topic)
            .map((publish) =>
              publish.status ? (answerTo(publish, 0)?.error ?? 'stored') : 'unanswered',
            ),
        );
        const got = [...outcomes].sort().join();
        expect(got === 'overloaded,stored', () => `the flood of ${span.topic} got: ${got}`);
      }
    },
  },
  {
    name: 'drain-spread',
    promise: 'a stopping replica spreads its closes evenly, as 1012, over at most drain',
    times(ledger, expect) {
      const { connections, settings } = ledger.run;
      for (const span of ledger.spans('drain')) {
        const closed = connections
          .filter((c) => c.replica === span.replica && c.at < span.at && c.until > span.at)
          .filter((c) => !c.slow && c.frames.length && c.closedWith !== undefined)
          .sort((a, b) => a.until - b.until);
        if (closed.length < MANY_CLOSES) continue;
        for (const connection of closed) {
          const { transport, closedWith, until } = connection;
          const overMs =
            transport === 'ws' && closedWith !== 1012
              ? Infinity
              : until - span.at - settings.drainMs;
          expect(
            overMs,
            { at: span.at, until },
            () =>
              `${nameOf(connection)} was closed with ${closedWith}, ${seconds(until - span.at)} after SIGTERM at ${seconds(span.at)}`,
          );
        }
        // An even pace gives the middle half of the closes half of the time. Half of that passes.
        const evenMs = Math.min(closed.length * CLOSE_EVERY_MS, 0.9 * settings.drainMs);
        const [at = 0, until = 0] = [1, 3].map(
          (quarter) => closed[(closed.length * quarter) >> 2]?.until,
        );
        expect(
          evenMs / 4 - (until - at),
          span,
          () =>
            `${span.replica} closed the middle half of ${closed.length} subscribers in ${seconds(until - at)}`,
        );
      }
    },
  },
];
