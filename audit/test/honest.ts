import {
  type Answer,
  type Connection,
  emptyRun,
  type Frame,
  note,
  PROBED,
  type Publish,
  type Read,
} from '../record.ts';

export const TOPIC = 'home/t';

const ack = (seq: number, duplicate = false): Answer => ({
  topic: TOPIC,
  seq,
  cursor: `e-${seq}`,
  duplicate,
});

export const event = (at: number, seq: number) => ({
  at,
  type: 'event' as const,
  topic: TOPIC,
  seq,
  digest: `d${seq}`,
});

export const status = (at: number, state: string, lagMs: number) => ({
  at,
  type: 'status' as const,
  home: 'home',
  state,
  lag_ms: lagMs,
});

export const subscribed = (at: number, seq: number, head: number) => ({
  at,
  type: 'subscribed' as const,
  topic: TOPIC,
  epoch: 'e',
  seq,
  head,
});

/**
 * A small record that keeps every promise and gives every check a case. Events 1 to 4 are stored in
 * calm, and 5 while the far region is cut off, from 20 s to 26 s. Retention is 6 s.
 */
export function honest() {
  const regions = { home: ['h'], far: ['f'] };
  const run = emptyRun({
    part: 'test',
    seed: 0,
    retentionMs: 6000,
    maxHoldMs: 20_000,
    drainMs: 1,
    regions,
  });

  const items = [1, 2, 3, 4, 5].map((seq) => ({ topic: TOPIC, seq, digest: `d${seq}` }));
  run.feeds = [{ reader: 'indexer', home: 'home', items, gaps: [] }];

  const publish = (
    at: number,
    attempts: object[],
    status: number,
    body: Answer | Answer[],
    replica = 'h',
  ) => {
    const full = attempts.map((attempt) => ({ topic: TOPIC, digest: '', ...attempt }));
    const made: Publish = { replica, at, until: at + 10, attempts: full, status, body };
    run.publishes.push(made);
    return made;
  };
  const connect = (client: string, cursor: string, frames: Frame[], until = 27_000) => {
    const at = (frames[0]?.at ?? 0) - 5;
    const asks = [{ topic: TOPIC, cursor }];
    const made: Connection = {
      client,
      replica: 'f',
      transport: 'ws',
      slow: false,
      asks,
      frames,
      at,
      until,
    };
    run.connections.push(made);
    return made;
  };
  const read = (
    replica: string,
    at: number,
    from: number,
    seqs: number[],
    head: number,
    lagMs: number,
  ) => {
    const events = seqs.map((seq) => ({ seq, digest: `d${seq}` }));
    const page = { events, cursor: `e-${from + seqs.length}`, head, lag_ms: lagMs };
    const query = { topic: TOPIC, cursor: `e-${from}`, limit: 9, final: false };
    const made: Read = { ...query, replica, at, until: at + 5, status: 200, page };
    run.reads.push(made);
    return Object.assign(made, { page });
  };
  const expire = (made: Read) =>
    Object.assign(made, { status: 410, error: 'expired', page: undefined });
  const finalRead = (replica: string) => {
    expire(read(replica, 27_000, 0, [], 5, 0)).final = true;
    return Object.assign(read(replica, 27_000, 4, [5], 5, 20), { final: true });
  };

  const parts = {
    keyed: publish(1000, [{ digest: 'd1', key: 'k' }], 200, ack(1)),
    repeat: publish(1500, [{ digest: 'repeat', key: 'k' }], 200, ack(1, true)),
    array: publish(2000, [{ digest: 'd2' }, { digest: 'd3' }], 200, [ack(2), ack(3)]),
    numbered: publish(3000, [{ digest: 'd4', seq: 4 }], 200, ack(4)),
    outOfTurn: publish(3500, [{ digest: 'late', seq: 4 }], 409, { error: 'wrong_seq', head: 4 }),
    held: publish(21_000, [{ digest: 'd5' }], 200, ack(5)),
    refused: publish(23_000, [{ digest: 'refused' }], 503, { error: 'home_unreachable' }, 'f'),
    watcher: connect('watcher', '0', [
      subscribed(500, 0, 0),
      status(500, 'live', 20),
      event(1050, 1),
      event(2050, 2),
      event(2050, 3),
      event(3050, 4),
      status(21_000, 'lagging', 1020),
      status(22_000, 'cut_off', 2020),
      status(24_000, 'cut_off', 4020),
      status(26_000, 'cut_off', 6020),
      event(26_100, 5),
      status(26_100, 'live', 20),
    ]),
    browser: connect('browser', 'e-4', [
      { ...subscribed(26_500, 4, 5), id: 'e-4' },
      { ...status(26_500, 'live', 20), id: 'e-4' },
      { ...event(26_500, 5), id: 'e-5' },
    ]),
    fresh: read('h', 4000, 0, [1, 2, 3, 4], 4, 20),
    lastMoment: read('h', 6500, 0, [1, 2, 3, 4], 4, 20),
    stale: expire(read('h', 16_000, 0, [], 4, 20)),
    cutOff: read('f', 25_000, 4, [], 4, 5020),
    finals: [finalRead('h'), finalRead('f')] as const,
    census: {
      at: 9000,
      region: 'far',
      home: 'home',
      stored: 4,
      received: 4,
      admitted: 4,
      routeChanges: 0,
      receivedBytes: 400,
      repeatedBytes: 0,
      after: 'calm',
      hasFallenSilent: false,
    },
    deadline: {
      what: 'deadline' as const,
      task: 'delivery after exp',
      at: 0,
      until: 900,
      limitMs: 1000,
    },
  };
  parts.browser.transport = 'sse';
  const afterCut = { ...parts.census, at: 27_000, receivedBytes: 18_400, hasFallenSilent: true };
  run.censuses.push(parts.census, afterCut);
  run.faults.push({ at: 20_000, kind: 'region cut off', target: 'far' });
  run.spans.push(
    parts.deadline,
    { what: 'healthy', at: 0, until: 19_000 },
    { what: 'settled', after: 'a cut', at: 2500, until: 9000 },
    { what: 'served', replicas: ['h', 'f'], homes: ['home'], at: 0, until: 19_000 },
    { what: 'released', region: 'far', at: 0, until: 19_000 },
    { what: 'isolated', at: 20_000, until: 26_000 },
    { what: 'unreachable', replicas: ['f'], homes: ['home'], at: 20_000, until: 26_000 },
  );
  for (const promise of PROBED) {
    note(run, promise, 'a question', 'yes', 'yes');
  }
  return { run, read, expire, afterCut, ...parts };
}
