import { answerTo, type Census, type Run } from '../record.ts';
import { seconds } from './check.ts';
import { increases } from './cluster.ts';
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
  const counted = increases(censuses);
  const relayed = [...new Set(counted.map(({ after }) => after))].map((scene) => {
    const sum = (count: (census: Census) => number) =>
      number(
        counted.reduce((all, census) => all + (census.after === scene ? count(census) : 0), 0),
      );
    return (
      `  relayed  ${scene}: ${sum((c) => c.stored)} events, ` +
      `${sum((c) => c.admitted - c.stored)} admitted and ${sum((c) => c.repeatedBytes)} bytes received twice, ` +
      `${sum((c) => c.routeChanges)} route changes, ${sum((c) => c.loss?.takeovers.length ?? 0)} takeovers`
    );
  });
  return [
    `Part ${settings.part}, seed ${settings.seed}, retention ${settings.retentionMs / 1000} s`,
    `  events   ${tally(outcomes)}`,
    `  clients  ${new Set(opened.map(({ client }) => client)).size} subscribers, on connections: ${tally(opened.map((c) => c.transport))}`,
    `  frames   ${tally(opened.flatMap(({ frames }) => frames.map((f) => (f.type === 'status' ? f.state : f.type))))}`,
    `  history  ${number(reads.length)} reads, ${number(readBack)} events`,
    ...relayed,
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
