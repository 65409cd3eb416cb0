import {
  type Answer,
  type Connection,
  emptyRun,
  type Frame,
  type Publish,
  type Read,
} from '../record.ts';
import { event, status, subscribed, TOPIC } from './honest.ts';

const FLOODED = 'home/flooded';
const DRAINED = 400;

/**
 * An honest record of many clients. A topic is flooded from 1 s to 9 s, a storm comes at 10 s, the
 * replica drains at 30 s, and a key is repeated at 290 s.
 */
export function crowded() {
  const regions = { home: ['h'] };
  const run = emptyRun({
    part: 'crowded',
    seed: 0,
    retentionMs: 600_000,
    maxHoldMs: 1,
    drainMs: 2000,
    regions,
  });

  const ack = (topic: string, duplicate = false): Answer => ({
    topic,
    seq: 1,
    cursor: 'e-1',
    duplicate,
  });
  const publish = (at: number, topic: string, digest: string, status: number, body: Answer) => {
    const attempts = [{ topic, digest, key: topic === TOPIC ? 'k' : undefined }];
    const made: Publish = {
      replica: 'h',
      at,
      until: at + 10,
      attempts,
      status,
      body,
      retryAfter: '1',
    };
    run.publishes.push(made);
    return made;
  };
  const connect = (client: string, at: number, head: number, eventAt: number) => {
    const frames: Frame[] = [
      subscribed(at + 5, 0, head),
      status(at + 5, 'live', 20),
      event(eventAt, 1),
    ];
    const asks = [{ topic: TOPIC, cursor: '0' }];
    const made: Connection = {
      client,
      replica: 'h',
      transport: 'ws',
      slow: false,
      asks,
      frames,
      at,
      until: 29_000,
    };
    run.connections.push(made);
    return made;
  };
  const page = { events: [], cursor: 'e-1', head: 1, lag_ms: 20 };
  const read: Read = {
    replica: 'h',
    topic: TOPIC,
    limit: 1,
    final: false,
    at: 5000,
    until: 5005,
    status: 200,
    page,
  };

  run.reads.push(read);
  run.spans.push(
    { what: 'flood', topic: FLOODED, at: 1000, until: 9000 },
    { what: 'pressed', by: 'a flood', bystanders: [TOPIC], at: 1000, until: 9000 },
    { what: 'catching-up', who: 'g', bystanders: ['h'], homes: ['home'], at: 3500, until: 9000 },
    { what: 'storm', cohort: 'young', at: 10_000, until: 10_000 },
    { what: 'drain', replica: 'h', at: 30_000, until: 33_000 },
    { what: 'away', replicas: ['h'], at: 30_000, until: 35_000 },
  );
  return {
    run,
    read,
    flooded: publish(1500, FLOODED, 'flooded', 200, ack(FLOODED)),
    shed: publish(1600, FLOODED, 'shed', 429, { error: 'overloaded' }),
    neighbour: publish(4000, TOPIC, 'd1', 200, ack(TOPIC)),
    lateRepeat: publish(290_000, TOPIC, 'repeat', 200, ack(TOPIC, true)),
    bystander: connect('bystander', 2000, 0, 4020),
    regular: connect('regular', 100, 0, 4020),
    returner: connect('young/0', 10_100, 1, 10_200),
    drained: Array.from({ length: DRAINED }, (_, n) =>
      Object.assign(connect(`staying/${n}`, 20_000, 1, 20_010), {
        until: 30_100 + 2 * n,
        closedWith: 1012,
      }),
    ),
  };
}
