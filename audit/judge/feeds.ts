import { homeOf } from '../record.ts';
import type { Check } from './check.ts';

export const FEED_CHECKS: Check[] = [
  {
    name: 'feeds',
    promise: "a feed gives every event under it once, in its topic's order",
    answers(ledger, expect) {
      for (const { reader, home, items, gaps } of ledger.run.feeds) {
        expect(gaps.length === 0, () => `${reader} was told of a gap: ${gaps[0]}`);
        const heads = new Map<string, number>();
        for (const { topic, seq, digest, reset } of items) {
          const before = heads.get(topic) ?? 0;
          heads.set(topic, seq);
          expect(
            reset ? seq > before : seq === before + 1,
            () => `${reader} got ${seq} of ${topic} after ${before}`,
          );
          const sent = ledger.origin(topic, seq)?.attempt;
          expect(
            !sent || (sent.reset ? reset === true : digest === sent.digest),
            () => `${reader} got another event than was stored as ${seq} of ${topic}`,
          );
        }
        for (const topic of ledger.topics.filter((one) => homeOf(one) === home)) {
          const [got, stored] = [heads.get(topic) ?? 0, ledger.head(topic)];
          expect(got >= stored, () => `${reader} got ${got} of the ${stored} events of ${topic}`);
        }
      }
    },
  },
];
