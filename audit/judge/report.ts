import { answerTo, type Run } from '../record.ts';
import { seconds } from './check.ts';
import type { Verdict } from './judge.ts';

const EXAMPLES = 4;
const EXAMPLE_CHARS = 420;

const number = (value: number) => value.toLocaleString('en-US');

function tally(names: string[]): string {
  const counts = new Map<string, number>();
  for (const name of names) counts.set(name, (counts.get(name) ?? 0) + 1);
  const sorted = [...counts].sort(([, a], [, b]) => b - a);
  return sorted.map(([name, count]) => `${number(count)} ${name}`).join(', ') || 'none';
}

function counts({
  settings,
  publishes,
  connections,
  reads,
  faults,
  stalls,
  censuses,
}: Run): string[] {
  const outcomes = publishes.flatMap((publish) =>
    publish.attempts.map((_, index) => {
      const answer = answerTo(publish, index);
      return answer
        ? (answer.error ?? (answer.duplicate ? 'duplicate' : 'acknowledged'))
        : 'unanswered';
    }),
  );
  const opened = connections.filter(({ frames }) => frames.length);
  const readBack = reads.reduce((sum, { page }) => sum + (page?.events.length ?? 0), 0);
  const longestMs = stalls.reduce((most, { lostMs }) => Math.max(most, lostMs), 0);
  const beforeLoss = censuses.filter(({ loss }) => !loss);
  const afterLoss = censuses.flatMap(({ region, home, stored, admitted, loss }) =>
    loss ? [`${home} to ${region} ${number(admitted - stored)} (${loss.takeovers.length})`] : [],
  );
  const relayed = (field: 'received' | 'admitted' | 'routeChanges') =>
    number(
      [...new Map(beforeLoss.map((c) => [c.region + c.home, c[field]])).values()].reduce(
        (a, b) => a + b,
        0,
      ),
    );
  return [
    `Part ${settings.part}, seed ${settings.seed}, retention ${settings.retentionMs / 1000} s`,
    `  events   ${tally(outcomes)}`,
    `  clients  ${new Set(opened.map(({ client }) => client)).size} subscribers, on connections: ${tally(opened.map((c) => c.transport))}`,
    `  frames   ${tally(opened.flatMap(({ frames }) => frames.map((f) => (f.type === 'status' ? f.state : f.type))))}`,
    `  history  ${number(reads.length)} reads, ${number(readBack)} events`,
    ...(censuses.length
      ? [
          `  relayed  ${relayed('received')} received, ${relayed('admitted')} admitted, ${relayed('routeChanges')} route changes, before any replica failed`,
        ]
      : []),
    ...(afterLoss.length
      ? [`  again    admitted twice (takeovers) after loss on every link: ${afterLoss.join(', ')}`]
      : []),
    `  faults   ${tally(faults.map(({ kind }) => kind))}`,
    `  stalls   ${number(stalls.length)} of the machine's, the longest ${seconds(longestMs)}`,
    '',
  ];
}

function lines({ check, cases, broken, unsure }: Verdict): string[] {
  const word = broken.length ? 'BROKEN' : unsure.length ? 'UNSURE' : cases ? 'held' : 'untried';
  const examples = (label: string, all: string[]) =>
    all
      .slice(0, EXAMPLES)
      .map(
        (text, n) => `      ${label} ${n + 1} of ${all.length}, ${text.slice(0, EXAMPLE_CHARS)}`,
      );
  return [
    `  ${word.padEnd(8)}${check.name.padEnd(16)}${number(cases).padStart(10)}  ${check.promise}`,
    ...examples('broken', broken),
    ...examples('unsure', unsure),
  ];
}

export function report(runs: Run[], verdicts: Verdict[]): string {
  return [
    '',
    ...runs.flatMap(counts),
    'Right answers',
    ...verdicts.filter(({ check }) => 'answers' in check).flatMap(lines),
    'Times',
    ...verdicts.filter(({ check }) => 'times' in check).flatMap(lines),
    '',
  ].join('\n');
}

/** 1 if a promise was broken. 2 if a stall hid the truth, or a whole audit left one untried. */
export function exitCode(verdicts: Verdict[], isWhole: boolean): number {
  if (verdicts.some(({ broken }) => broken.length)) return 1;
  return verdicts.some(({ unsure, cases }) => unsure.length || (isWhole && !cases)) ? 2 : 0;
}
