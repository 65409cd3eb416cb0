import type { Census, ProbedPromise } from '../record.ts';
import { type AnswerCheck, type Check, SILENCE_MS, seconds } from './check.ts';

const describe = ({ region, home, stored, received, admitted }: Census) =>
  `${home} stored ${stored} events; ${region} received ${received} and admitted ${admitted}`;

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
    promise: 'while no replica fails, each event is admitted to each region exactly once',
    answers({ run }, expect) {
      for (const census of run.censuses)
        expect(census.admitted === census.stored, () => describe(census));
    },
  },
  {
    // A promise about time, since a link that the machine silences has failed.
    name: 'no-second-copy',
    promise: 'while no link fails, nothing is sent to a region twice, reroutes included',
    times({ run }, expect) {
      const at = run.publishes[0]?.at ?? 0;
      for (const census of run.censuses.filter(({ hasLinkFailed }) => !hasLinkFailed)) {
        const overMs = census.received === census.stored ? 0 : SILENCE_MS;
        expect(overMs, { at, until: census.at }, () => describe(census));
      }
    },
  },
  {
    name: 'deadlines',
    promise: 'exp, pings, drains and publishes on new connections keep their times',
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
  probed('staging', 'the audit put on the load and the faults that it meant to'),
];
