import { answerTo, epochOf, type Run, seqOf } from '../record.ts';
import { type AnswerCheck, seconds } from './check.ts';
import { push } from './ledger.ts';
import { asked, nameOf, walk } from './walk.ts';

/** An answer that names an epoch, and perhaps says which event has a number in it. */
interface Claim {
  replica: string;
  topic: string;
  epoch: string;
  seq: number;
  digest?: string;
  askedAt: number;
  at: number;
  isAck?: boolean;
}

function claims({ publishes, connections, reads }: Run): Claim[] {
  const found: Claim[] = [];
  for (const publish of publishes) {
    const { replica, at: askedAt, until: at } = publish;
    for (const [index, { topic, digest }] of publish.attempts.entries()) {
      const { cursor, duplicate } = answerTo(publish, index) ?? {};
      if (!cursor) continue;
      const place = { topic, epoch: epochOf(cursor), seq: seqOf(cursor) };
      found.push({ ...place, replica, askedAt, at, isAck: true, ...(!duplicate && { digest }) });
    }
  }
  for (const connection of connections) {
    walk(connection, (frame, places) => {
      if (!('seq' in frame)) return;
      const epoch = places.get(frame.topic)?.epoch ?? '';
      found.push({ epoch, ...frame, replica: connection.replica, askedAt: connection.at });
    });
  }
  for (const { page, topic, replica, at: askedAt, until: at } of reads) {
    if (!page) continue;
    const read = { replica, topic, epoch: epochOf(page.cursor), askedAt, at };
    found.push({ ...read, seq: page.head }, ...page.events.map((event) => ({ ...read, ...event })));
  }
  return found.sort((a, b) => a.at - b.at);
}

const describe = ({ replica, topic, epoch, seq, at }: Claim) =>
  `${replica} gave ${topic} ${epoch}-${seq} at ${seconds(at)}`;

/** A restored home may give a number out again, so these checks stand in for the others there. */
export const RESTORE_CHECKS: AnswerCheck[] = [
  {
    name: 'restored-epoch',
    promise: 'a restored home changes its epoch before it acknowledges or serves, and only then',
    answers(ledger, expect) {
      const all = claims(ledger.restored);
      const restores = ledger.spans('restored');
      const { regions, restoredHome = '' } = ledger.run.settings;
      const replicas = regions[restoredHome] ?? [];
      for (const { at, until } of restores) {
        const old = new Set(all.filter((claim) => claim.at < at).map(({ epoch }) => epoch));
        const later = all.filter(
          (claim) => claim.askedAt > until && (claim.isAck || replicas.includes(claim.replica)),
        );
        for (const claim of later) {
          expect(!old.has(claim.epoch), () => `${describe(claim)}, restored at ${seconds(until)}`);
        }
      }
      const epochs = new Map<string, string>();
      for (const claim of all.filter(({ isAck }) => isAck)) {
        if (restores.some(({ until }) => claim.askedAt <= until && until <= claim.at)) continue;
        const era = `${claim.topic} ${restores.filter(({ until }) => until < claim.at).length}`;
        const first = epochs.get(era) ?? claim.epoch;
        epochs.set(era, first);
        expect(claim.epoch === first, () => `${describe(claim)}, with no restore since ${first}`);
      }
    },
  },
  {
    name: 'restored-cursor',
    promise: 'across restores a cursor means one event, and leaves its epoch only by a reset',
    answers({ restored }, expect) {
      const digests = new Map<string, string>();
      for (const claim of claims(restored)) {
        if (!claim.digest) continue;
        const cursor = `${claim.topic} ${claim.epoch}-${claim.seq}`;
        const first = digests.get(cursor) ?? claim.digest;
        digests.set(cursor, first);
        expect(claim.digest === first, () => `${describe(claim)} as ${claim.digest}, not ${first}`);
      }
      for (const connection of restored.connections) {
        walk(connection, (frame, places) => {
          if (!('seq' in frame)) return;
          const had = places.get(frame.topic) ?? asked(connection, frame.topic);
          const isForeign = 'epoch' in frame && !!had?.epoch && frame.epoch !== had.epoch;
          const holds =
            frame.type === 'event'
              ? places.has(frame.topic) && frame.seq - 1 === had?.seq
              : frame.type === 'subscribed'
                ? !isForeign && frame.seq === (had ?? frame).seq
                : frame.reason === (isForeign ? 'unknown_cursor' : 'requested');
          expect(
            holds,
            () =>
              `${nameOf(connection)} had ${had?.epoch}-${had?.seq}, then got ${JSON.stringify(frame)}`,
          );
        });
      }
      for (const { page, cursor = '', topic, replica, at } of restored.reads) {
        if (!page || !epochOf(cursor)) continue;
        expect(
          epochOf(page.cursor) === epochOf(cursor),
          () => `${replica} at ${seconds(at)} read ${topic} from ${cursor} to ${page.cursor}`,
        );
      }
    },
  },
  {
    name: 'restored-kept',
    promise: 'a restored home keeps all that its copies held, and every client ends at its head',
    answers(ledger, expect) {
      const { restored } = ledger;
      const finals = restored.reads.filter(({ final }) => final);
      const heads = new Map(finals.flatMap(({ topic, page }) => (page ? [[topic, page]] : [])));
      const restores = ledger.spans('restored');
      const kept = new Map<string, Claim[]>();
      for (const claim of claims(restored).filter(({ isAck, digest }) => isAck && digest)) {
        if (restores.some(({ copiedAt, until }) => copiedAt < claim.at && claim.askedAt < until))
          continue;
        push(kept, claim.topic, claim);
      }
      const reloaded = new Set(finals.filter((r) => r.error === 'requested').map((r) => r.topic));
      const held = new Set(
        finals.flatMap(
          ({ replica, page }) => page?.events.map((e) => `${replica} ${e.seq} ${e.digest}`) ?? [],
        ),
      );
      for (const { replica, topic } of finals.filter(({ cursor }) => !cursor)) {
        for (const claim of reloaded.has(topic) ? [] : (kept.get(topic) ?? [])) {
          const holds = held.has(`${replica} ${claim.seq} ${claim.digest}`);
          expect(holds, () => `${describe(claim)}, and ${replica} ends without it`);
        }
      }
      const byTime = restored.connections.toSorted((a, b) => a.at - b.at);
      for (const connection of new Map(byTime.map((c) => [c.client, c])).values()) {
        const places = walk(connection);
        for (const { topic } of connection.asks) {
          const place = places.get(topic) ?? asked(connection, topic);
          const last = heads.get(topic);
          const [cursor, head] = [
            `${place?.epoch}-${place?.seq}`,
            `${epochOf(last?.cursor ?? '')}-${last?.head}`,
          ];
          expect(
            cursor === head,
            () => `${nameOf(connection)} ends ${topic} at ${cursor}, not ${head}`,
          );
        }
      }
    },
  },
];
