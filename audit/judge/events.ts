import {
  answerTo,
  type Connection,
  epochOf,
  NOT_JSON,
  nodesOf,
  type Read,
  type Run,
  seqOf,
} from '../record.ts';
import { type AnswerCheck, seconds } from './check.ts';
import { push } from './ledger.ts';
import { asked, nameOf, walk } from './walk.ts';

/**
 * Whether a subscription with no cursor starts at its replica's latest event. An event stream fixes
 * every topic's start for its first id, so a head may have moved by the time that it is sent.
 */
function isLatest(
  run: Run,
  connection: Connection,
  start: { topic: string; seq: number; head: number },
): boolean {
  if (connection.transport === 'ws' || start.seq >= start.head) return start.seq === start.head;
  return !run.connections
    .filter(({ replica }) => replica === connection.replica)
    .flatMap(({ frames }) => frames)
    .some(
      (f) =>
        f.type === 'event' && f.topic === start.topic && f.seq > start.seq && f.at < connection.at,
    );
}

/** Nothing is lost, repeated, changed or put out of order. */
export const EVENT_CHECKS: AnswerCheck[] = [
  {
    name: 'durable',
    promise: 'every replica ends with every acknowledged event that has not expired',
    answers(ledger, expect) {
      const finals = new Map<string, Read[]>();
      for (const read of ledger.run.reads)
        if (read.final) push(finals, `${read.replica} ${read.topic}`, read);
      if (!finals.size) return; // The run broke off, which 'recovery' reports.
      for (const { id: replica } of nodesOf(ledger.run.settings)) {
        for (const topic of ledger.topics) {
          const reads = finals.get(`${replica} ${topic}`) ?? [];
          const wanted = ledger.head(topic);
          const head = reads.findLast((read) => read.page)?.page?.head;
          expect(head === wanted, () => `${replica} ends ${topic} at ${head}, not ${wanted}`);
          if (reads.some((read) => read.status === 410)) continue; // 'resumable' judges that.
          const count = reads.reduce((sum, read) => sum + (read.page?.events.length ?? 0), 0);
          expect(count === wanted, () => `${replica} gave back ${count} of ${wanted} in ${topic}`);
        }
      }
    },
  },
  {
    name: 'delivered',
    promise: 'every subscriber ends at the last event of each of its topics',
    answers(ledger, expect) {
      const byTime = ledger.run.connections.filter((c) => !c.isBrief).sort((a, b) => a.at - b.at);
      for (const connection of new Map(byTime.map((c) => [c.client, c])).values()) {
        const places = walk(connection);
        for (const { topic } of connection.asks) {
          const seq = (places.get(topic) ?? asked(connection, topic))?.seq;
          const head = ledger.head(topic);
          expect(seq === head, () => `${nameOf(connection)} ends ${topic} at ${seq}, not ${head}`);
        }
      }
    },
  },
  {
    name: 'one-history',
    promise: 'a number means one event everywhere and for ever, and an attempt has one number',
    answers(ledger, expect) {
      for (const { topic, seq, digest, replica, at } of ledger.sightings) {
        const [holder, home] = [ledger.event(topic, seq), ledger.stored(digest)];
        expect(
          holder?.digest === digest && home?.seq === seq,
          () =>
            `${replica} gave ${digest} as ${topic} #${seq} at ${seconds(at)}; that number was ` +
            `first ${holder?.digest}, on ${holder?.replica}, and that data first #${home?.seq}`,
        );
      }
    },
  },
  {
    name: 'intact',
    promise: 'each event was published to that topic, and arrives byte for byte',
    answers(ledger, expect) {
      for (const { topic, seq, digest, replica } of ledger.sightings) {
        const isSent = ledger.sent.get(digest)?.attempt.topic === topic;
        expect(isSent, () => `${replica} gave data that nobody sent as ${topic} #${seq}`);
      }
      for (const connection of ledger.run.connections) {
        const isGarbled = connection.frames.some((f) => f.type === 'error' && f.error === NOT_JSON);
        expect(!isGarbled, () => `${nameOf(connection)} got a frame that is not JSON`);
      }
    },
  },
  {
    name: 'ordered',
    promise: 'a subscription starts at its cursor, and goes on with no gap and no repeat',
    answers({ run }, expect) {
      for (const connection of run.connections) {
        walk(connection, (frame, places) => {
          if (frame.type !== 'subscribed' && frame.type !== 'event' && frame.type !== 'reset')
            return;
          const place = places.get(frame.topic);
          const cursor = asked(connection, frame.topic);
          const had = (place ?? cursor)?.seq;
          const holds =
            frame.type === 'subscribed'
              ? !place && (cursor ? frame.seq === cursor.seq : isLatest(run, connection, frame))
              : frame.type === 'event'
                ? !!place && frame.seq === place.seq + 1
                : frame.seq >= (had ?? 0);
          expect(
            holds,
            () => `${nameOf(connection)} had #${had}, then got ${JSON.stringify(frame)}`,
          );
        });
      }
    },
  },
  {
    name: 'numbered',
    promise: 'an event is numbered after all that were acknowledged before it was sent',
    answers(ledger, expect) {
      for (const { attempt, publish } of ledger.sent.values()) {
        const seq = ledger.stored(attempt.digest)?.seq;
        if (seq === undefined) continue;
        const earlier = ledger.ackedBefore(attempt.topic, publish.at);
        expect(
          seq > earlier,
          () => `${attempt.topic} #${seq} was sent after #${earlier} was acknowledged`,
        );
      }
    },
  },
  {
    name: 'one-epoch',
    promise: "a topic's epoch is the same in every region, and across every fault",
    answers({ run }, expect) {
      const epochs = new Map<string, string>();
      const see = (topic: string, epoch: string, replica: string, at: number) => {
        const first = epochs.get(topic) ?? epoch;
        epochs.set(topic, first);
        const holds = epoch === first && /^[a-z0-9]+$/i.test(epoch);
        expect(
          holds,
          () => `${replica} has ${topic} in epoch ${epoch}, not ${first}, at ${seconds(at)}`,
        );
      };
      for (const publish of run.publishes) {
        for (const [index, { topic }] of publish.attempts.entries()) {
          const cursor = answerTo(publish, index)?.cursor;
          if (cursor) see(topic, epochOf(cursor), publish.replica, publish.until);
        }
      }
      for (const { frames, replica } of run.connections) {
        for (const frame of frames)
          if ('epoch' in frame) see(frame.topic, frame.epoch, replica, frame.at);
      }
      for (const { page, topic, replica, at } of run.reads)
        if (page) see(topic, epochOf(page.cursor), replica, at);
    },
  },
  {
    name: 'history',
    promise: 'a page follows its cursor with no gap, keeps to its limit, and says where it ends',
    answers(ledger, expect) {
      for (const { page, cursor, limit, topic, replica, at } of ledger.run.reads) {
        if (!page) continue;
        const start = cursor ? seqOf(cursor) : page.head;
        const end = start + page.events.length;
        const holds =
          page.events.every(({ seq }, index) => seq === start + index + 1) &&
          page.events.length <= (cursor ? limit : 0) &&
          seqOf(page.cursor) === end &&
          (end === start || end <= page.head) &&
          page.head <= ledger.head(topic);
        expect(
          holds,
          () => `${replica} at ${seconds(at)}, ${topic} after ${cursor}: ${JSON.stringify(page)}`,
        );
      }
    },
  },
  {
    name: 'event-ids',
    promise: "a server-sent event's id is its topics' cursors, from the first frame on",
    answers({ run }, expect) {
      for (const connection of run.connections.filter(({ transport }) => transport === 'sse')) {
        walk(connection, (frame, places) => {
          if (frame.type === 'error') return;
          const parts = frame.id?.split(',') ?? [];
          const holds = connection.asks.every(({ topic, cursor }, index) => {
            const part = parts[index];
            const place = places.get(topic);
            if ('seq' in frame && frame.topic === topic) {
              return part === `${'epoch' in frame ? frame.epoch : place?.epoch}-${frame.seq}`;
            }
            if (place) return part === `${place.epoch}-${place.seq}`;
            // Its first frame is still to come, and the id must not skip anything before it.
            const first = connection.frames.find(
              (other) => 'epoch' in other && other.topic === topic,
            );
            if (!part || !first || !('epoch' in first)) return !!part;
            return seqOf(part) === (cursor ? seqOf(cursor) : first.seq);
          });
          expect(
            holds,
            () =>
              `${nameOf(connection)} asked ${JSON.stringify(connection.asks)}, got ${JSON.stringify(frame)}`,
          );
        });
      }
    },
  },
  {
    name: 'not-dropped',
    promise: 'a replica that stays up drops no reader, however slow',
    answers(ledger, expect) {
      for (const connection of ledger.run.connections.filter(({ frames }) => frames.length)) {
        const holds =
          connection.closedWith === undefined || ledger.isAway(connection.replica, connection);
        const { closedWith, until } = connection;
        expect(
          holds,
          () => `${nameOf(connection)} was closed with ${closedWith} at ${seconds(until)}`,
        );
      }
    },
  },
];
