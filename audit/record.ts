/**
 * All that the judge knows of a run. `at` and `until` are milliseconds on the machine's monotonic
 * clock. A digest stands for the exact bytes of an event's data, which no two attempts share.
 */
export interface Run {
  settings: Settings;
  publishes: Publish[];
  connections: Connection[];
  reads: Read[];
  censuses: Census[];
  probes: Probe[];
  faults: Fault[];
  spans: Span[];
  stalls: Stall[];
  feeds: FeedLog[];
}

/** What one reader of a home's feed got, in order. The feed was on before any event was stored. */
export interface FeedLog {
  reader: string;
  home: string;
  items: { topic: string; seq: number; digest?: string; reset?: true }[];
  /** Its parts' resets, and refusals with `no_feed`. */
  gaps: string[];
}

export interface Settings {
  part: string;
  seed: number;
  retentionMs: number;
  maxHoldMs: number;
  drainMs: number;
  regions: Record<string, string[]>;
  /** By region. The record names a gateway wherever it would name a replica. */
  gateways?: Record<string, string[]>;
  /** A home that is restored from copies. It has clients of its own, which use no other home. */
  restoredHome?: string;
}

export interface Period {
  at: number;
  until: number;
}

export interface Attempt {
  topic: string;
  digest: string;
  key?: string;
  seq?: number;
  /** A requested reset. It has no data, so its digest is only a name. */
  reset?: true;
}

export interface Answer {
  topic?: string;
  seq?: number;
  cursor?: string;
  duplicate?: boolean;
  error?: string;
  head?: number;
}

export interface Publish extends Period {
  replica: string;
  attempts: Attempt[];
  /** 0 if no answer came. */
  status: number;
  body?: Answer | Answer[];
  retryAfter?: string;
}

export type Frame = { at: number; id?: string } & (
  | { type: 'subscribed'; topic: string; epoch: string; seq: number; head: number }
  | { type: 'event'; topic: string; seq: number; digest: string }
  | { type: 'reset'; topic: string; epoch: string; seq: number; reason: string }
  | { type: 'status'; home: string; state: string; lag_ms: number | null }
  | { type: 'error'; error: string; topic?: string }
  | { type: 'unsubscribed'; topic: string }
  | { type: 'authed' | 'ping' }
);

/** The `error` that is recorded in place of a garbled frame. */
export const NOT_JSON = 'not JSON';

export interface Connection extends Period {
  client: string;
  replica: string;
  transport: 'ws' | 'sse';
  /** It stops reading at times, so its frames' times say nothing of the replica. */
  slow: boolean;
  /** It hangs up once its replay has ended, and does not come back. */
  isBrief?: true;
  asks: { topic: string; cursor?: string }[];
  /** When its asks were written to the socket. */
  askedAt?: number;
  frames: Frame[];
  /** Set if the other end closed it: the WebSocket close code, or 0. */
  closedWith?: number;
}

export interface Read extends Period {
  replica: string;
  topic: string;
  cursor?: string;
  limit: number;
  /** Made after every fault had healed and every publisher had stopped. */
  final: boolean;
  status: number;
  error?: string;
  page?: Page;
}

export interface Page {
  events: { seq: number; digest: string }[];
  cursor: string;
  head: number;
  lag_ms: number | null;
}

/** The scene before the first census. No client has published by then, so it is not judged. */
export const FORMING = 'forming';

/** A region's relay counters for one home, read while nothing was published or in flight. */
export interface Census {
  at: number;
  region: string;
  home: string;
  /** The sum of the last numbers of the home's topics. */
  stored: number;
  received: number;
  admitted: number;
  receivedBytes: number;
  repeatedBytes: number;
  routeChanges: number;
  /** The scene since the census before, and whether a path fell silent in it. */
  after: string;
  hasFallenSilent: boolean;
  /** Set if packets were lost inside regions since the census before. */
  loss?: {
    /** What the region logged meanwhile, of this home's lanes being taken from a silent puller. */
    takeovers: string[];
  };
}

export const PROBED = [
  'input',
  'protocol',
  'access',
  'operation',
  'recovery',
  'addresses',
  'voters',
  'rotation',
  'new-epoch',
  'cluster-name',
  'small-packets',
  'revoked',
  'rosters',
  'values',
  'staging',
] as const;
export type ProbedPromise = (typeof PROBED)[number];

/** A question with one right answer. */
export interface Probe {
  at: number;
  promise: ProbedPromise;
  question: string;
  expected: string;
  got: string;
}

export interface Fault {
  at: number;
  kind: string;
  target: string;
}

export type Span = Period &
  (
    | { what: 'away'; replicas: string[] } // Stopping, dead, paused or starting.
    | { what: 'served'; replicas: string[]; homes: string[] } // A majority, and a path to it.
    | { what: 'unreachable'; replicas: string[]; homes: string[] } // No majority, or no path.
    | { what: 'unfed'; replicas: string[]; homes: string[] } // The small side of a split region.
    | { what: 'stranded'; replicas: string[]; homes: string[] } // Gateways that reach no replica.
    | { what: 'restored'; replicas: string[]; copiedAt: number } // Dead, and put back to then.
    | { what: 'isolated' } // One region has no link to any other.
    | { what: 'healthy' }
    | { what: 'full'; replicas: string[] } // Their disks have no room.
    | { what: 'released'; region: string } // It has been cut off for max_hold, and all else is well.
    | { what: 'storm'; cohort: string } // These subscribers all came back as it began.
    | { what: 'pressed'; by: string; bystanders: string[] } // Topics whose clients do no wrong.
    | { what: 'settled'; after: string } // The links have long had room for every backlog.
    | { what: 'catching-up'; who: string; bystanders: string[]; homes: string[] } // Nodes that are level.
    | { what: 'flood'; topic: string }
    | { what: 'drain'; replica: string } // From SIGTERM to its exit.
    | { what: 'deadline'; task: string; limitMs: number } // How long something took.
  );

/** The machine kept `who` from running for `lostMs` of this period. */
export interface Stall extends Period {
  who: string;
  lostMs: number;
}

export function emptyRun(settings: Settings): Run {
  return {
    settings,
    publishes: [],
    connections: [],
    reads: [],
    censuses: [],
    probes: [],
    faults: [],
    spans: [],
    stalls: [],
    feeds: [],
  };
}

/** Each replica and gateway, with its region. */
export function nodesOf({ regions, gateways = {} }: Settings): { id: string; region: string }[] {
  return [regions, gateways]
    .flatMap((nodes) => Object.entries(nodes))
    .flatMap(([region, ids]) => ids.map((id) => ({ id, region })));
}

export const now = () => Number(process.hrtime.bigint() / 10_000n) / 100;
export const homeOf = (topic: string) => topic.slice(0, topic.indexOf('/'));
export const seqOf = (cursor: string) => Number(cursor.slice(cursor.lastIndexOf('-') + 1));
export const epochOf = (cursor: string) => cursor.slice(0, Math.max(0, cursor.lastIndexOf('-')));

/** The answer to one event of a request, which may have been refused whole. */
export function answerTo(publish: Publish, index: number): Answer | undefined {
  return Array.isArray(publish.body) ? publish.body[index] : publish.body;
}

export function note(
  run: Run,
  promise: ProbedPromise,
  question: string,
  expected: unknown,
  got: unknown,
): void {
  run.probes.push({ at: now(), promise, question, expected: `${expected}`, got: `${got}` });
}
