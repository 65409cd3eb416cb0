import { type Connection, homeOf } from '../record.ts';
import { type Check, seconds, TRANSIT_MS } from './check.ts';
import { deliveries, FLOWING_MS, LIVE_MS, promptReaders } from './lag.ts';
import { overlap, within } from './ledger.ts';
import { nameOf } from './walk.ts';

/** A connection that came this shortly before a span may still have its own replay to read. */
const SETTLING_MS = 3000;

const describe = (connection: Connection, late: ReturnType<typeof deliveries>[number]) =>
  `${nameOf(connection)} lacked ${late.topic} #${late.seq} for ${seconds(late.until - late.at)} from ${seconds(late.at)}`;

/** Trouble ends with its cause. */
export const BACKLOG_CHECKS: Check[] = [
  {
    name: 'backlog-ends',
    promise: 'where some trees of links have room for the feeds, every region catches up',
    times(ledger, expect) {
      for (const span of ledger.spans('settled')) {
        for (const connection of promptReaders(ledger).filter((c) => overlap(c, span))) {
          // One that is far behind gets no event of this span, and lacks an earlier one throughout.
          for (const delivery of deliveries(ledger, connection).filter((d) => overlap(d, span))) {
            expect(
              delivery.until - delivery.at - FLOWING_MS,
              delivery,
              () => `after ${span.after}, ${describe(connection, delivery)}`,
            );
          }
        }
      }
    },
  },
  {
    name: 'not-held-back',
    promise: "no region, gateway or client is kept behind by another's catching up",
    times(ledger, expect) {
      for (const span of ledger.spans('catching-up')) {
        const bystanders = promptReaders(ledger).filter(
          ({ replica, at }) => span.bystanders.includes(replica) && at < span.at - SETTLING_MS,
        );
        for (const connection of bystanders) {
          for (const delivery of deliveries(ledger, connection)) {
            const { topic, at, until } = delivery;
            if (!within({ at, until: at }, span) || !span.homes.includes(homeOf(topic))) continue;
            expect(
              until - at - LIVE_MS - TRANSIT_MS,
              delivery,
              () => `while ${span.who} caught up, ${describe(connection, delivery)}`,
            );
          }
        }
      }
    },
  },
];
