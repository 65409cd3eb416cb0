import { type Connection, emptyRun, type Frame, type Publish, type Read } from '../record.ts';

const RESET_TOPIC = 'home/reloaded';
const RESTORED_TOPIC = 'restored/t';

/**
 * An honest record of resets. In one home, #2 to #5 are skipped by a requested reset at 2 s. The
 * other is copied at 2 s and restored at 4 s, which loses its #2.
 */
export function reloaded() {
  const run = emptyRun({
    part: 'reloaded',
    seed: 0,
    retentionMs: 600_000,
    maxHoldMs: 1,
    drainMs: 1,
    regions: { restored: ['r'] },
    restoredHome: 'restored',
  });
  const publish = (at: number, topic: string, digest: string, cursor: string, more = {}) => {
    const body = { topic, seq: Number(cursor.split('-')[1]), cursor, duplicate: false };
    const attempts = [{ topic, digest, ...more }];
    const made: Publish = { replica: 'r', at, until: at + 10, attempts, status: 200, body };
    run.publishes.push(made);
    return made;
  };
  const connect = (topic: string, frames: Frame[]) => {
    const made: Connection = {
      client: topic,
      replica: 'r',
      transport: 'ws',
      slow: true,
      asks: [{ topic, cursor: '0' }],
      frames: [{ at: 10, type: 'subscribed', topic, epoch: 'e', seq: 0, head: 0 }, ...frames],
      at: 0,
      until: 9000,
    };
    run.connections.push(made);
    return made;
  };
  const read = (at: number, topic: string, cursor: string | undefined, rest: Partial<Read>) => {
    const query = { topic, cursor, limit: 9, final: topic === RESTORED_TOPIC };
    const made: Read = { ...query, replica: 'r', at, until: at + 5, status: 200, ...rest };
    run.reads.push(made);
    return made;
  };
  const event = (at: number, topic: string, seq: number, digest: string): Frame => ({
    at,
    type: 'event',
    topic,
    seq,
    digest,
  });
  const reset = (at: number, topic: string, epoch: string, seq: number, reason: string): Frame => ({
    at,
    type: 'reset',
    topic,
    epoch,
    seq,
    reason,
  });

  publish(1000, RESET_TOPIC, 'before', 'e-1');
  publish(3000, RESET_TOPIC, 'after', 'e-6');
  publish(1000, RESTORED_TOPIC, 'copied', 'e-1');
  publish(3000, RESTORED_TOPIC, 'lost', 'e-2');
  const end = { cursor: 'f-2', head: 2, lag_ms: 0 };
  const kept = [
    { seq: 1, digest: 'copied' },
    { seq: 2, digest: 'fresh' },
  ];
  read(8000, RESTORED_TOPIC, undefined, { page: { ...end, events: [] } });
  run.spans.push({ what: 'restored', replicas: ['r'], copiedAt: 2000, at: 4000, until: 4500 });
  return {
    run,
    request: publish(2000, RESET_TOPIC, 'reset', 'e-5', { reset: true, seq: 5 }),
    viewer: connect(RESET_TOPIC, [
      event(1020, RESET_TOPIC, 1, 'before'),
      reset(2020, RESET_TOPIC, 'e', 5, 'requested'),
      event(3020, RESET_TOPIC, 6, 'after'),
    ]),
    early: read(4000, RESET_TOPIC, '0', { status: 410, error: 'requested' }),
    fresh: publish(6000, RESTORED_TOPIC, 'fresh', 'f-2'),
    witness: connect(RESTORED_TOPIC, [
      event(1020, RESTORED_TOPIC, 1, 'copied'),
      event(3020, RESTORED_TOPIC, 2, 'lost'),
      reset(5000, RESTORED_TOPIC, 'f', 1, 'unknown_cursor'),
      event(6020, RESTORED_TOPIC, 2, 'fresh'),
    ]),
    whole: read(8000, RESTORED_TOPIC, '0', { page: { ...end, events: kept } }),
  };
}
