import { type Census, FORMING, type ProbedPromise } from '../record.ts';
import { type AnswerCheck, type Check, seconds } from './check.ts';

/** What each census added to the one before it, of the same region and home. */
export function increases(censuses: Census[]): (Census & { since: number })[] {
  return censuses.flatMap((census, index) => {
    if (census.after === FORMING) return [];
    const before = censuses
      .slice(0, index)
      .findLast(({ region, home }) => region === census.region && home === census.home);
    const increase = { ...census, since: before?.at ?? 0 };
    for (const count of [
      'stored',
      'received',
      'admitted',
      'receivedBytes',
      'repeatedBytes',
      'routeChanges',
    ] as const)
      increase[count] -= before?.[count] ?? 0;
    return increase;
  });
}

const describe = ({ region, home, after, stored, received, admitted, repeatedBytes }: Census) =>
  `in ${after}, ${home} stored ${stored} events; ${region} received ${received}, ` +
  `admitted ${admitted}, and got ${repeatedBytes} bytes twice`;

/** A sender stops a second after it last heard its puller, and the slowest trip takes 150 ms each way. */
const IN_FLIGHT_MS = 1300;

function probed(name: ProbedPromise, promise: string): AnswerCheck {
  return {
    name,
    promise,
    answers({ run }, expect) {
      for (const { question, expected, got, at } of run.probes.filter((p) => p.promise === name)) {
        expect(got === expected, () => `${question}, at ${seconds(at)}: ${got}, not ${expected}`);
      }
    },
  };
}

export const CLUSTER_CHECKS: Check[] = [
  {
    name: 'enters-once',
    promise: 'each event is admitted to each region once, whoever pulls it',
    answers({ run }, expect) {
      for (const census of increases(run.censuses)) {
        expect(census.admitted === census.stored, () => describe(census));
      }
    },
  },
  {
    name: 'no-second-copy',
    promise:
      'while no path falls silent, no piece enters a region twice, despite loss and reroutes',
    answers({ run }, expect) {
      for (const census of increases(run.censuses).filter((c) => !c.hasFallenSilent)) {
        expect(census.received === census.stored && !census.repeatedBytes, () => describe(census));
      }
    },
  },
  {
    name: 'only-in-flight',
    promise: 'after a path fell silent, no more arrives twice than can have been in flight on it',
    answers({ run }, expect) {
      for (const census of increases(run.censuses).filter((c) => c.hasFallenSilent && !c.loss)) {
        const { since, at, receivedBytes, repeatedBytes } = census;
        const silences = run.faults.filter(
          (fault) => since < fault.at && fault.at < at && fault.kind !== 'clock jump',
        );
        const most = Math.floor((silences.length * IN_FLIGHT_MS * receivedBytes) / (at - since));
        expect(repeatedBytes <= most, () => `${describe(census)}; ${most} were in flight`);
      }
    },
  },
  {
    name: 'deadlines',
    promise: 'exp, pings, drains, repairs and publishes on new connections keep their times',
    times(ledger, expect) {
      for (const span of ledger.spans('deadline')) {
        const tookMs = span.until - span.at;
        expect(tookMs - span.limitMs, span, () => `${span.task} took ${seconds(tookMs)}`);
      }
    },
  },
  probed('input', 'bad input gets its documented error, and stores nothing'),
  probed('protocol', 'requests are answered once each and in order, and foreign cursors are reset'),
  probed('access', 'a token allows what it names, until it expires, and nothing else'),
  probed('operation', 'a replica starts, fills up, is cut off and stops as documented'),
  probed('recovery', 'no replica ends by itself, and all recover from each fault with no operator'),
  probed('addresses', 'names are resolved again on each reconnect, and --bind replaces the hosts'),
  probed('voters', 'voters are removed and added, and an operator vouches, as documented'),
  probed('rotation', 'new keys and certificates are in use within 10 s'),
  probed('new-epoch', 'a home that loses its history changes epoch, and every region resets'),
  probed('cluster-name', 'a process refuses a peer of another cluster, and both say so'),
  probed('small-packets', 'feeds stay on UDP where packets are of 1,280 bytes at most'),
  probed('revoked', 'a revoked user is out everywhere within 1 s plus the lag, and stays out'),
  probed('rosters', 'rosters are right within 10 s of a change, and keep a lost tab for 30 s'),
  probed('values', 'a watcher ends with the newest or the kept value, and its numbers only rise'),
  probed('staging', 'the audit put on the load and the faults that it meant to'),
];
