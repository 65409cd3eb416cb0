import assert from 'node:assert/strict';
import { test } from 'node:test';
import { digestsIn, makeData } from '../clients/data.ts';
import { CHECKS, judge } from '../judge/judge.ts';
import { exitCode } from '../judge/report.ts';
import { FORMING, NOT_JSON, note, type ProbedPromise } from '../record.ts';
import { crowded } from './crowded.ts';
import { event, honest, status, subscribed, TOPIC } from './honest.ts';
import { reloaded } from './reloaded.ts';

type Doctor = (
  record: ReturnType<typeof honest>,
  crowd: ReturnType<typeof crowded>,
  resets: ReturnType<typeof reloaded>,
) => unknown;

const set = <T extends object>(target: T | undefined, change: Partial<T>) =>
  Object.assign(target ?? assert.fail(), change);
const reset = (at: number, seq: number, reason: string) => ({
  at,
  type: 'reset' as const,
  topic: TOPIC,
  epoch: 'e',
  seq,
  reason,
});
const unknown = { status: 504, body: { error: 'outcome_unknown' } };
const wrongProbe = (promise: ProbedPromise): Record<string, Doctor> => ({
  'a wrong answer': ({ run }) => note(run, promise, 'a question', 'yes', 'no'),
});

/** Adds a census after loss on every link. */
const afterLoss =
  (takeovers: number, again: number): Doctor =>
  ({ run, census }) =>
    run.censuses.push({
      ...census,
      stored: census.stored + 800,
      admitted: census.stored + 800 + again,
      hasFallenSilent: true,
      loss: { takeovers: Array(takeovers).fill('a takeover') },
    });

/** For each check, ways to doctor an honest record that it must catch. */
const VIOLATIONS: Record<string, Record<string, Doctor>> = {
  durable: {
    'a replica that ends short': (r) =>
      set(r.finals[1].page, { head: 4, events: [], cursor: 'e-4' }),
    'an acknowledged event that nobody has': (r) =>
      set(r.refused, { status: 200, body: { seq: 6 } }),
    'events missing with no reset': (r) =>
      set(r.run, { reads: r.run.reads.filter((read) => !read.error) }),
  },
  delivered: { 'a subscriber left behind': (r) => r.browser.frames.pop() },
  'one-history': {
    'a number given out again': (r) => set(r.held, { body: { seq: 4 } }),
    'regions that disagree': (r) => set(r.fresh.page.events[3], { digest: 'late' }),
    'one attempt stored twice': (r) => r.watcher.frames.push({ ...event(26_200, 6), digest: 'd5' }),
  },
  intact: {
    'changed bytes': (r) => r.watcher.frames.push({ ...event(26_200, 6), digest: 'junk' }),
    'a garbled frame': (r) => r.watcher.frames.push({ at: 26_200, type: 'error', error: NOT_JSON }),
  },
  ordered: {
    'a gap': (r) => r.watcher.frames.splice(3, 1),
    'a repeat': (r) => r.watcher.frames.splice(3, 0, event(2050, 2)),
    'a swap': (r) => r.watcher.frames.splice(3, 2, event(2050, 3), event(2050, 2)),
    'a resume that skips': (r) => set(r.browser.asks[0], { cursor: 'e-3' }),
    'a start with no cursor before the latest event': (r) =>
      set(r.browser.asks[0], { cursor: undefined }),
    'an event before subscribed': (r) => r.browser.frames.shift(),
    'a requested reset skipped': (_, __, s) => s.viewer.frames.splice(2, 1),
    'a reset that goes back': (r) => r.watcher.frames.push(reset(26_200, 3, 'expired')),
  },
  numbered: {
    'a number below an earlier acknowledgement': (r) => set(r.keyed, { at: 2500, until: 2510 }),
  },
  'one-epoch': { 'a new epoch': (r) => set(r.fresh.page, { cursor: 'other-4' }) },
  history: {
    'a gap': (r) => r.fresh.page.events.splice(1, 1),
    'a wrong next cursor': (r) => set(r.fresh.page, { cursor: 'e-3' }),
    'a page over its limit': (r) => set(r.fresh, { limit: 3 }),
    'a head that never was': (r) => set(r.fresh.page, { head: 6 }),
  },
  'event-ids': {
    'an id that runs ahead': (r) => set(r.browser.frames[1], { id: 'e-5' }),
    'no first id': (r) => set(r.browser.frames[0], { id: undefined }),
  },
  'not-dropped': { 'a dropped reader': (r) => set(r.watcher, { slow: true, closedWith: 1006 }) },
  replies: {
    'a short array': (r) => set(r.array, { body: [] }),
    'a status that hides an error': (r) => set(r.refused, { status: 200 }),
    'a 429 with no Retry-After': (r) =>
      set(r.refused, { status: 429, body: { error: 'overloaded' } }),
  },
  refused: {
    'a queued publish': (r) => r.watcher.frames.push({ ...event(26_200, 6), digest: 'refused' }),
  },
  keys: {
    'a key stored twice': (r) => set(r.numbered.attempts[0], { key: 'k' }),
    "another event's number": (r) => set(r.repeat, { body: { seq: 2, duplicate: true } }),
  },
  'keys-last': {
    'a key forgotten early': (_, c) => set(c.lateRepeat, { body: { seq: 2, duplicate: false } }),
    'a late repeat with another number': (_, c) =>
      set(c.lateRepeat, { body: { seq: 2, duplicate: true } }),
  },
  seq: {
    'another number than the one asked': (r) => set(r.numbered.attempts[0], { seq: 3 }),
    'a stale head': (r) => set(r.outOfTurn, { body: { error: 'wrong_seq', head: 2 } }),
    'a head from the future': (r) => set(r.outOfTurn, { body: { error: 'wrong_seq', head: 5 } }),
  },
  arrays: {
    'half a request': (r) => set(r.array, unknown).attempts.push({ topic: TOPIC, digest: 'lost' }),
    'a request out of order': (r) => set(r.array, unknown).attempts.reverse(),
  },
  answered: {
    'a late answer': (r) => set(r.held, { until: 26_001 }),
    'no answer': (r) => set(r.held, { status: 0, body: undefined }),
  },
  'refused-at-once': {
    'a slow refusal': (r) => set(r.refused, { until: 24_000 }),
    'no refusal': (r) => set(r.refused, unknown),
  },
  available: { 'a failure in calm': (r) => set(r.keyed, unknown) },
  resumable: {
    'a young cursor reset': (r) => r.expire(r.read('h', 6900, 0, [], 4, 20)),
    'a quiet topic reset': (r) => r.expire(r.read('h', 90_000, 5, [], 5, 20)),
    'a hold that ends just before max_hold': (r) => {
      r.run.settings.maxHoldMs = 10_000;
      r.expire(r.read('f', 29_500, 4, [], 5, 20));
    },
    'a cursor that aged while a region was cut off': (r) =>
      r.expire(r.read('f', 31_000, 4, [], 5, 20)),
    'a reset that nobody requested': (r) => r.watcher.frames.push(reset(26_200, 5, 'requested')),
    'a reset whose request was refused': (_, __, s) =>
      set(s.request, { status: 409, body: { error: 'wrong_seq', head: 5 } }),
    'a reset of a cursor that is past it': (_, __, s) => set(s.early, { cursor: 'e-5' }),
    'a true cursor called unknown': (r) =>
      r.watcher.frames.push(reset(26_200, 5, 'unknown_cursor')),
  },
  'replay-ends': {
    'a replay cut short': (r) => r.browser.frames.splice(2, 1, reset(26_600, 5, 'expired')),
    "a prompt reader's replay cut short, however late": (r) =>
      r.browser.frames.splice(2, 1, reset(50_000, 5, 'expired')),
  },
  'on-arrival': {
    'a page that expired while it waited': (r) => set(r.expire(r.lastMoment), { until: 9000 }),
    'a subscription that expired while it waited': (r) =>
      set(r.browser, { askedAt: 26_500, frames: [reset(40_000, 5, 'expired')] }),
  },
  expires: { 'an old cursor accepted': (r) => r.read('h', 15_500, 0, [1], 4, 20) },
  'hold-ends': { 'a hold that goes on': (r) => r.read('h', 15_500, 0, [1], 4, 20) },
  requested: {
    'a page from before a reset': (_, __, s) =>
      set(s.early, { page: { events: [], cursor: 'e-0', head: 6, lag_ms: 0 } }),
    'a replay from before a reset': (_, __, s) => set(s.viewer.frames[0], { head: 6 }),
  },
  'restored-epoch': {
    'an acknowledgement in the old epoch': (_, __, s) =>
      set(s.fresh, { body: { seq: 3, cursor: 'e-3' } }),
    'a page in the old epoch': (_, __, s) => set(s.whole.page, { cursor: 'e-2' }),
    'a new epoch with no restore': (_, __, s) => s.run.spans.pop(),
  },
  'restored-cursor': {
    'a number given out again': (_, __, s) => set(s.fresh, { body: { seq: 2, cursor: 'e-2' } }),
    'a subscriber carried over with no reset': (_, __, s) => s.witness.frames.splice(3, 1),
    'an old cursor accepted': (_, __, s) => set(s.witness.asks[0], { cursor: 'd-0' }),
    'an old cursor read from': (_, __, s) => set(s.whole, { cursor: 'e-0' }),
  },
  'restored-kept': {
    'a copied event dropped': (_, __, s) => s.whole.page?.events.shift(),
    'a subscriber left in the old epoch': (_, __, s) => s.witness.frames.splice(3),
  },
  'lag-bound': {
    'a page that hides its lag': (r) => set(r.cutOff.page, { lag_ms: 3000 }),
    'live with a long lag': (r) => r.watcher.frames.push(status(26_200, 'live', 1500)),
    'lagging from a short lag': (r) => r.watcher.frames.push(status(26_200, 'lagging', 900)),
    'live on arrival in a cut-off region': (r) =>
      set(r.browser, {
        at: 25_000,
        frames: [subscribed(25_001, 4, 4), status(25_001, 'live', 20)],
      }),
  },
  'lag-told': {
    'silence while behind': (r) => r.watcher.frames.splice(6, 4),
    'a lag that stands still': (r) =>
      r.watcher.frames.splice(9, 1, status(26_000, 'cut_off', 4020)),
  },
  'status-beat': {
    'no first status': (r) => r.watcher.frames.splice(1, 1),
    'a missed repeat': (r) => r.watcher.frames.splice(8, 1),
  },
  'cut-off': {
    'only lagging': (r) => r.watcher.frames.splice(8, 1, status(24_000, 'lagging', 4020)),
    'a refused read': (r) => set(r.cutOff, { status: 503 }),
  },
  reached: { 'a feed that waits': (r) => set(r.watcher.frames[5], { at: 8000 }) },
  'backlog-ends': {
    'a late event': (r) => set(r.watcher.frames[5], { at: 6100 }),
    'a region that is stuck from before': (r) => r.watcher.frames.splice(2),
  },
  'not-held-back': { 'a bystander that lags': (_, c) => set(c.regular.frames[2], { at: 5300 }) },
  'storm-ends': {
    'a slow replay': (_, c) => set(c.returner.frames[2], { at: 25_001 }),
    'a replay that never ends': (_, c) => c.returner.frames.pop(),
    'a subscriber that is never let in': (_, c) =>
      set(c.returner, { frames: [], closedWith: 1013 }),
  },
  undisturbed: {
    "a neighbour's publish refused": (_, c) =>
      set(c.neighbour, { status: 429, body: { error: 'overloaded' } }),
    "a neighbour's publish delayed": (_, c) => set(c.neighbour, { at: 2500 }),
    'a refused read': (_, c) => set(c.read, { status: 429, page: undefined }),
    'a delayed event': (_, c) => set(c.bystander.frames[2], { at: 5300 }),
    'a newcomer kept waiting': (_, c) => set(c.bystander.frames[0], { at: 3300 }),
    'a newcomer turned away': (_, c) =>
      set(c.bystander, { frames: [], until: 2010, closedWith: 1013 }),
  },
  'flood-refused': {
    'a flood with no limit': (_, c) => set(c.shed, { at: 0 }),
    'a topic shut altogether': (_, c) =>
      set(c.flooded, { status: 429, body: { error: 'overloaded' } }),
    'a flood that times out': (_, c) => set(c.shed, unknown),
  },
  'drain-spread': {
    'closes all at once': (_, c) => c.drained.map((one) => set(one, { until: 30_100 })),
    'one burst between two stragglers': (_, c) =>
      c.drained.slice(1, -1).map((one) => set(one, { until: 30_500 })),
    'a close after drain': (_, c) => set(c.drained[0], { until: 32_001 }),
    'another close code': (_, c) => set(c.drained[0], { closedWith: 1006 }),
  },
  'enters-once': {
    'an event admitted twice': (r) => set(r.census, { admitted: 5 }),
    'a second copy after loss, with no takeover': afterLoss(0, 1),
    'an event admitted twice, beside a takeover': afterLoss(2, 1),
    'an event never admitted, beside a takeover': afterLoss(1, -1),
  },
  'no-second-copy': {
    'a second copy': (r) => set(r.census, { received: 5 }),
    'a piece that arrived twice': (r) => set(r.census, { repeatedBytes: 1 }),
  },
  'only-in-flight': {
    'more than the path held': (r) => set(r.afterCut, { repeatedBytes: 1301 }),
  },
  deadlines: { 'a late end': (r) => set(r.deadline, { until: 1001 }) },
  input: wrongProbe('input'),
  protocol: wrongProbe('protocol'),
  access: wrongProbe('access'),
  operation: wrongProbe('operation'),
  recovery: wrongProbe('recovery'),
  addresses: wrongProbe('addresses'),
  voters: wrongProbe('voters'),
  rotation: wrongProbe('rotation'),
  'new-epoch': wrongProbe('new-epoch'),
  'cluster-name': wrongProbe('cluster-name'),
  'small-packets': wrongProbe('small-packets'),
  revoked: wrongProbe('revoked'),
  rosters: wrongProbe('rosters'),
  values: wrongProbe('values'),
  staging: wrongProbe('staging'),
  feeds: {
    'a missing event': ({ run }) => run.feeds[0]?.items.splice(2, 1),
    'a missing last event': ({ run }) => run.feeds[0]?.items.pop(),
    'a repeat': ({ run }) => run.feeds[0]?.items.push({ topic: TOPIC, seq: 5, digest: 'd5' }),
    'other data': ({ run }) => set(run.feeds[0]?.items[1], { digest: 'd9' }),
    'a reset that was not owed': ({ run }) => run.feeds[0]?.gaps.push('reset'),
  },
};

function verdictsAfter(doctor: Doctor) {
  const records = [honest(), crowded(), reloaded()] as const;
  doctor(...records);
  return judge(records.map(({ run }) => run));
}

test('an honest record passes, and gives every check a case', () => {
  const verdicts = verdictsAfter(() => {});
  assert.deepEqual(
    verdicts.filter((v) => v.broken.length || v.unsure.length || !v.cases),
    [],
  );
  assert.equal(exitCode(verdicts, true), 0);
});

test('every check has a violation to catch', () => {
  assert.deepEqual(
    Object.keys(VIOLATIONS),
    CHECKS.map(({ name }) => name),
  );
});

for (const [name, doctors] of Object.entries(VIOLATIONS)) {
  for (const [violation, doctor] of Object.entries(doctors)) {
    test(`${name} catches ${violation}`, () => {
      const verdicts = verdictsAfter(doctor);
      assert.ok(verdicts.find(({ check }) => check.name === name)?.broken.length);
      assert.equal(exitCode(verdicts, true), 1);
    });
  }
}

test('a takeover alone breaks nothing', () => {
  assert.equal(exitCode(verdictsAfter(afterLoss(0, 0)), true), 0);
  assert.equal(exitCode(verdictsAfter(afterLoss(2, 0)), true), 0);
});

function exitCodeWithStall(lostMs: number, doctor: Doctor): number {
  const verdicts = verdictsAfter((record, ...others) => {
    record.run.stalls.push({ who: 'h', at: 0, until: 30_000, lostMs });
    doctor(record, ...others);
  });
  return exitCode(verdicts, true);
}

test('a missed time is unsure if a stall was as long, and never a pass', () => {
  const late: Doctor = (r) => set(r.deadline, { until: 1400 });
  assert.equal(exitCodeWithStall(400, late), 2);
  assert.equal(exitCodeWithStall(399, late), 1);
});

test('no stall excuses a wrong answer', () => {
  assert.equal(
    exitCodeWithStall(30_000, (r) => r.watcher.frames.splice(3, 1)),
    1,
  );
});

test('what a new home writes for itself counts against no scene', () => {
  const marked: Doctor = ({ run, census }) => {
    run.censuses.unshift({
      ...census,
      after: FORMING,
      at: 0,
      stored: 0,
      received: 0,
      admitted: 0,
      receivedBytes: 0,
    });
    for (const it of run.censuses)
      set(it, { received: it.received + 11, admitted: it.admitted + 11 });
  };
  assert.equal(exitCode(verdictsAfter(marked), true), 0);
});

test('a check with no case fails a whole audit', () => {
  assert.equal(
    exitCode(
      verdictsAfter((r) => r.run.censuses.splice(0)),
      true,
    ),
    2,
  );
});

test('data that was parsed and printed again has another digest', () => {
  const { text, digest } = makeData(1, 'x');
  assert.deepEqual(digestsIn(text.replaceAll(' \n', '')), [digest]);
  assert.notDeepEqual(digestsIn(JSON.stringify(JSON.parse(text))), [digest]);
});
