import { answerTo, seqOf } from '../record.ts';
import { type AnswerCheck, seconds } from './check.ts';
import type { Ledger } from './ledger.ts';
import { nameOf, walk } from './walk.ts';

/** Whether a reset that was sent before `time` may have a number in (`after`, `through`]. */
export function wasRequested(
  ledger: Ledger,
  topic: string,
  after: number,
  through: number | undefined,
  time: number,
): boolean {
  const last = through ?? ledger.head(topic);
  return (ledger.resets.get(topic) ?? []).some(({ attempt, publish }) => {
    if (publish.at > time) return false;
    const stored = ledger.stored(attempt.digest)?.seq;
    if (stored) return after < stored && stored <= last;
    const answer = answerTo(publish, 0);
    if (answer && answer.error !== 'outcome_unknown') return false;
    // It may have taken any number that no known event has.
    const least = Math.max(after, ledger.ackedBefore(topic, publish.at)) + 1;
    for (let seq = least; seq <= last; seq++) if (!ledger.event(topic, seq)) return true;
    return false;
  });
}

export const RESET_CHECKS: AnswerCheck[] = [
  {
    name: 'requested',
    promise: 'a replica that has a requested reset gives it in place of the earlier events',
    answers(ledger, expect) {
      const skipped = (topic: string, after: number, head: number) =>
        ledger.resets
          .get(topic)
          ?.map(({ attempt }) => ledger.stored(attempt.digest)?.seq ?? 0)
          .find((seq) => after < seq && seq <= head);
      for (const { page, cursor, topic, replica, at } of ledger.run.reads) {
        if (!page || !cursor || !ledger.resets.has(topic)) continue;
        const reset = skipped(topic, seqOf(cursor), page.head);
        expect(
          !reset,
          () =>
            `${replica} at ${seconds(at)} read ${topic} from ${cursor}, despite reset #${reset}`,
        );
      }
      for (const connection of ledger.run.connections) {
        walk(connection, (frame, places) => {
          if (frame.type !== 'event' || !ledger.resets.has(frame.topic)) return;
          const head = Math.max(frame.seq, places.get(frame.topic)?.head ?? 0);
          const reset = skipped(frame.topic, frame.seq - 1, head);
          expect(
            !reset,
            () => `${nameOf(connection)} got ${JSON.stringify(frame)}, despite reset #${reset}`,
          );
        });
      }
    },
  },
];
