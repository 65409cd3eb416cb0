import { answerTo, homeOf, type Publish, seqOf } from '../record.ts';
import { type Check, SILENCE_MS, seconds, TRANSIT_MS } from './check.ts';
import { type Ledger, push, type Sent, within } from './ledger.ts';

const STATUSES: Record<string, number> = {
  wrong_seq: 409,
  overloaded: 429,
  home_unreachable: 503,
  not_ready: 503,
  outcome_unknown: 504,
};

export const describe = ({ replica, at, until, status, body }: Publish) =>
  `a publish on ${replica} at ${seconds(at)} got ${status} after ${seconds(until - at)}: ${JSON.stringify(body)}`;

const KEY_MS = 300_000;

const isFor = ({ attempts }: Publish, homes: string[]) =>
  attempts.every(({ topic }) => homes.includes(homeOf(topic)));

const keyOf = ({ attempt }: Sent) => `${attempt.topic} ${attempt.key}`;

function* answered(ledger: Ledger) {
  for (const publish of ledger.run.publishes) {
    for (const [index, attempt] of publish.attempts.entries()) {
      const answer = answerTo(publish, index);
      if (answer) yield { publish, attempt, answer };
    }
  }
}

/** The attempts that were stored, by topic and key. */
function storedByKey(ledger: Ledger): Map<string, Sent[]> {
  const stored = new Map<string, Sent[]>();
  for (const sent of ledger.sent.values()) {
    if (sent.attempt.key && ledger.stored(sent.attempt.digest)) push(stored, keyOf(sent), sent);
  }
  return stored;
}

/** Whether every number near these is accounted for, so that an event not seen is not there. */
function isFullyKnown(ledger: Ledger, topic: string, seqs: number[], margin: number): boolean {
  const last = Math.min(ledger.head(topic), Math.max(...seqs) + margin);
  for (let seq = Math.max(1, Math.min(...seqs) - margin); seq <= last; seq++) {
    if (!ledger.event(topic, seq)) return false;
  }
  return true;
}

export const PUBLISH_CHECKS: Check[] = [
  {
    name: 'replies',
    promise: "a reply's status, shape, order and error codes are the documented ones",
    answers({ run }, expect) {
      for (const publish of run.publishes.filter(({ status }) => status)) {
        const { attempts, body, status } = publish;
        const eachFits = attempts.every(({ topic }, index) => {
          const answer = answerTo(publish, index) ?? {};
          if (answer.error) return answer.error in STATUSES;
          const { cursor = '', seq, duplicate } = answer;
          return answer.topic === topic && seqOf(cursor) === seq && typeof duplicate === 'boolean';
        });
        const statusFits = Array.isArray(body)
          ? body.length === attempts.length && status === (body.some((a) => a.error) ? 424 : 200)
          : status === (body?.error ? STATUSES[body.error] : attempts.length === 1 && 200);
        expect(eachFits && statusFits && (status !== 429 || !!publish.retryAfter), () =>
          describe(publish),
        );
      }
    },
  },
  {
    name: 'refused',
    promise: 'an attempt that was refused is never stored',
    answers(ledger, expect) {
      for (const { publish, attempt, answer } of answered(ledger)) {
        if (!answer.error || answer.error === 'outcome_unknown') continue;
        const seq = ledger.stored(attempt.digest)?.seq;
        expect(
          seq === undefined,
          () => `${attempt.topic} #${seq} is stored, though ${describe(publish)}`,
        );
      }
    },
  },
  {
    name: 'keys',
    promise: "a repeated key stores nothing, and gets the first one's number",
    answers(ledger, expect) {
      const windowMs = Math.min(KEY_MS, ledger.run.settings.retentionMs);
      for (const [key, sents] of storedByKey(ledger)) {
        const seenAt = sents.map(({ attempt }) => ledger.stored(attempt.digest)?.at ?? 0);
        const apartMs = Math.max(...seenAt) - Math.min(...sents.map(({ publish }) => publish.at));
        const holds = apartMs >= windowMs * (sents.length - 1);
        expect(holds, () => `${key} was stored ${sents.length} times within ${seconds(apartMs)}`);
      }
      for (const { publish, attempt, answer } of answered(ledger)) {
        const original = answer.duplicate && ledger.origin(attempt.topic, answer.seq ?? 0);
        if (!original) continue;
        const own = ledger.stored(attempt.digest)?.seq ?? answer.seq;
        const holds = !!attempt.key && original.attempt.key === attempt.key && own === answer.seq;
        expect(holds, () => `key ${attempt.key} is no duplicate, though ${describe(publish)}`);
      }
    },
  },
  {
    name: 'keys-last',
    promise: 'a key is still known in the last of its 5 minutes',
    answers(ledger, expect) {
      if (ledger.run.settings.retentionMs < KEY_MS) return;
      const stored = storedByKey(ledger);
      for (const { publish, attempt, answer } of answered(ledger)) {
        const [first] = (stored.get(keyOf({ attempt, publish })) ?? []).toSorted(
          (a, b) => a.publish.at - b.publish.at,
        );
        if (!first || answer.error) continue;
        const { at } = first.publish;
        if (!within(publish, { at: at + KEY_MS - 60_000, until: at + KEY_MS })) continue;
        const holds = !!answer.duplicate && answer.seq === ledger.stored(first.attempt.digest)?.seq;
        expect(
          holds,
          () => `key ${attempt.key} was ${seconds(publish.at - at)} old, and ${describe(publish)}`,
        );
      }
    },
  },
  {
    name: 'seq',
    promise: 'an event with a seq is stored only as that number, and wrong_seq tells the true head',
    answers(ledger, expect) {
      for (const { attempt } of ledger.sent.values()) {
        const seq = attempt.seq && ledger.stored(attempt.digest)?.seq;
        if (seq)
          expect(
            seq === attempt.seq,
            () => `${attempt.topic} #${attempt.seq} was stored as #${seq}`,
          );
      }
      for (const { publish, attempt, answer } of answered(ledger)) {
        if (answer.error !== 'wrong_seq') continue;
        const { head = -1 } = answer;
        const holds =
          (attempt.reset ? head >= (attempt.seq ?? Infinity) : head + 1 !== attempt.seq) &&
          head >= ledger.ackedBefore(attempt.topic, publish.at) &&
          head <= ledger.head(attempt.topic) &&
          (ledger.origin(attempt.topic, head)?.publish.at ?? 0) < publish.until;
        expect(holds, () => `for ${attempt.topic} #${attempt.seq}, ${describe(publish)}`);
      }
    },
  },
  {
    name: 'arrays',
    promise: "a request's new events for one topic are stored in order, all or none",
    answers(ledger, expect) {
      const keys = storedByKey(ledger);
      for (const publish of ledger.run.publishes.filter(({ attempts }) => attempts.length > 1)) {
        for (const topic of new Set(publish.attempts.map((attempt) => attempt.topic))) {
          const fresh = publish.attempts
            .filter((attempt) => attempt.topic === topic)
            .filter(
              (attempt) => ledger.stored(attempt.digest) || !keys.has(keyOf({ attempt, publish })),
            );
          const seqs = fresh.flatMap(({ digest }) => ledger.stored(digest)?.seq ?? []);
          const isInOrder = seqs.every((seq, index) => seq > (seqs[index - 1] ?? 0));
          const isPartial =
            seqs.length > 0 &&
            seqs.length < fresh.length &&
            isFullyKnown(ledger, topic, seqs, fresh.length);
          expect(
            isInOrder && !isPartial,
            () => `${fresh.length} events became ${topic} #${seqs}: ${describe(publish)}`,
          );
        }
      }
    },
  },
  {
    name: 'answered',
    promise: 'every publish is answered within 5 s',
    times(ledger, expect) {
      for (const publish of ledger.run.publishes) {
        if (ledger.isAway(publish.replica, publish)) continue;
        const overMs = publish.until - publish.at - 5000;
        const isHungUp = !publish.status && overMs <= 0;
        expect(isHungUp ? Infinity : overMs, publish, () => describe(publish));
      }
    },
  },
  {
    name: 'refused-at-once',
    promise: 'from 2 s after a home loses its majority or every path, publishes get 503 at once',
    times(ledger, expect) {
      for (const span of [...ledger.spans('unreachable'), ...ledger.spans('stranded')]) {
        const period = { at: span.at + 2000, until: span.until - TRANSIT_MS };
        for (const publish of ledger.run.publishes) {
          if (!within({ at: publish.at, until: publish.at }, period)) continue;
          if (!span.replicas.includes(publish.replica)) continue;
          if (!isFor(publish, span.homes)) continue;
          const isRefused = publish.attempts.every(
            (_, i) => STATUSES[answerTo(publish, i)?.error ?? ''] === 503,
          );
          const lateMs = Math.max(1, publish.at - period.at);
          const overMs = isRefused ? publish.until - publish.at - TRANSIT_MS : lateMs;
          const stretch = { at: isRefused ? publish.at : span.at, until: publish.until };
          expect(
            overMs,
            stretch,
            () => `${seconds(publish.at - span.at)} after the loss, ${describe(publish)}`,
          );
        }
      }
    },
  },
  {
    name: 'available',
    promise: 'no publish fails while its home has a majority and a path, or in a rolling restart',
    times(ledger, expect) {
      for (const span of ledger.spans('served')) {
        for (const publish of ledger.run.publishes) {
          if (!within(publish, span) || !span.replicas.includes(publish.replica)) continue;
          if (!isFor(publish, span.homes)) continue;
          const overMs = publish.status === 200 || publish.status === 409 ? 0 : SILENCE_MS;
          expect(overMs, { at: publish.at - 2000, until: publish.until }, () => describe(publish));
        }
      }
    },
  },
];
