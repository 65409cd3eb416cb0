import { homeOf, type Period, type Run } from '../record.ts';
import { BACKLOG_CHECKS } from './backlogs.ts';
import { type Check, seconds } from './check.ts';
import { CLUSTER_CHECKS } from './cluster.ts';
import { CROWD_CHECKS } from './crowd.ts';
import { EVENT_CHECKS } from './events.ts';
import { FEED_CHECKS } from './feeds.ts';
import { LAG_CHECKS } from './lag.ts';
import { Ledger, overlap } from './ledger.ts';
import { PUBLISH_CHECKS } from './publishes.ts';
import { RESET_CHECKS } from './resets.ts';
import { RESTORE_CHECKS } from './restore.ts';
import { RETENTION_CHECKS } from './retention.ts';

export const CHECKS: Check[] = [
  ...EVENT_CHECKS,
  ...PUBLISH_CHECKS,
  ...RETENTION_CHECKS,
  ...RESET_CHECKS,
  ...RESTORE_CHECKS,
  ...LAG_CHECKS,
  ...BACKLOG_CHECKS,
  ...CROWD_CHECKS,
  ...CLUSTER_CHECKS,
  ...FEED_CHECKS,
];

export interface Verdict {
  check: Check;
  cases: number;
  broken: string[];
  /** Times that were missed while the machine stalled for at least as long. They are no pass. */
  unsure: string[];
}

/** The most time that any one process lost to the machine in this period. */
function stalledMs({ stalls }: Run, period: Period): number {
  const lost = new Map<string, number>();
  for (const stall of stalls.filter((other) => overlap(other, period))) {
    const sharedMs = Math.min(stall.until, period.until) - Math.max(stall.at, period.at);
    lost.set(stall.who, (lost.get(stall.who) ?? 0) + Math.min(stall.lostMs, sharedMs));
  }
  return Math.max(0, ...lost.values());
}

function apply(ledger: Ledger, verdict: Verdict): void {
  const { check } = verdict;
  const { part } = ledger.run.settings;
  if ('answers' in check) {
    check.answers(ledger, (holds, otherwise) => {
      verdict.cases++;
      if (!holds) verdict.broken.push(`${part}: ${otherwise()}`);
    });
    return;
  }
  check.times(ledger, (overMs, period, otherwise) => {
    verdict.cases++;
    if (overMs <= 0) return;
    const lostMs = stalledMs(ledger.run, period);
    const list = lostMs >= overMs ? verdict.unsure : verdict.broken;
    list.push(`${part}, stalled ${seconds(lostMs)}: ${otherwise()}`);
  });
}

/** The part of a record that concerns its restored home, or else the rest. */
function portion(run: Run, isRestored: boolean): Run {
  const belongs = ({ topic }: { topic: string }) =>
    (homeOf(topic) === run.settings.restoredHome) === isRestored;
  return {
    ...run,
    publishes: run.publishes.filter(({ attempts }) => attempts.some(belongs)),
    connections: run.connections.filter(({ asks }) => asks.some(belongs)),
    reads: run.reads.filter(belongs),
  };
}

export function judge(runs: Run[]): Verdict[] {
  const verdicts = CHECKS.map((check): Verdict => ({ check, cases: 0, broken: [], unsure: [] }));
  for (const run of runs) {
    const ledger = new Ledger(portion(run, false), portion(run, true));
    for (const verdict of verdicts) apply(ledger, verdict);
  }
  return verdicts;
}
