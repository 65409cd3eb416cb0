// Sums up the run that bench/regions/slow-hosts/run left in a folder: a line for each host, and one for all.
//   node bench/regions/slow-hosts/report.mjs FOLDER SCENE
import { readFileSync } from 'node:fs';

const LATE_MS = 1000;
const STEP_SECONDS = 3;

const [folder, scene] = process.argv.slice(2);
const read = (name) => readFileSync(`${folder}/${name}`, 'utf8');
const result = JSON.parse(read('result.json'));
const { hosts, samples, beganAtMs } = JSON.parse(read('hosts.json'));
const [calm, noise, after] = ['calm', 'noise', 'after'].map((name) =>
  result.phases.find((phase) => phase.name === name),
);

const sum = (numbers) => numbers.reduce((total, number) => total + number, 0);
const median = (numbers) => numbers.toSorted((a, b) => a - b)[numbers.length >> 1];
const inSeconds = (ms) => `${(ms / 1000).toFixed(2)} s`;
const counted = (...names) =>
  sum([noise, after].flatMap((phase) => names.map((name) => phase.counts[name] ?? 0)));

function cores(i, from, to) {
  const [first, last] = [samples[from][i], samples[to][i]];
  return (last.busySeconds - first.busySeconds) / (last.atSeconds - first.atSeconds);
}

function rise(i, pattern) {
  const total = ({ metrics }) =>
    sum(Object.entries(metrics).map(([name, value]) => (pattern.test(name) ? value : 0)));
  return total(samples.end[i]) - total(samples.noise[i]);
}

/** The seconds, from the start of the noise, at which a replica logged that. */
function loggedAt(id, text) {
  const lines = read(`${id}.log`).split('\n');
  return lines
    .filter((line) => line.includes(text))
    .map((line) => ((Date.parse(line.split(' ')[0]) - beganAtMs) / 1000).toFixed(1));
}

const rows = hosts.map(({ id, stoppedSeconds, hasRivals }, i) => ({
  id,
  isSlow: hasRivals || stoppedSeconds > 0,
  withheld: samples.midst[i].metrics.processor_withheld_ratio,
  cores: cores(i, 'noise', 'after'),
  seen: noise.replicas[`large/${id}`] ?? { worstFiveSecondsP99Ms: 0, ackP99Ms: 0, viewers: 0 },
  leads: ['noise', 'after'].map((phase) => samples[phase][i].metrics.lanes_led),
  sentAway: rise(i, /^refusals_total.limit="(behind|uneven)/),
  elections: rise(i, /^elections_total/),
  sickAt: loggedAt(id, 'health: sick'),
  unreadyAt: loggedAt(id, 'not ready: it cannot'),
}));

const percent = (share) => (share === undefined ? '-' : Math.round(100 * share));
const tenths = (ms) => (ms / 1000).toFixed(1);
console.log('host, % withheld, % used, worst 5 s, ack p99, viewers, leads, Sick at, Unready at');
for (const [i, { seen, ...row }] of rows.entries()) {
  const events = [...row.sickAt.map((at) => `S${at}`), ...row.unreadyAt.map((at) => `U${at}`)];
  console.log(
    `${i}${row.isSlow ? '*' : ''} ${percent(row.withheld)} ${percent(row.cores)}`,
    `${tenths(seen.worstFiveSecondsP99Ms)} ${tenths(seen.ackP99Ms)} ${seen.viewers}`,
    `${row.leads.join('>')} ${events.slice(0, 3).join(' ')}`,
  );
}

const noiseFrom = sum(result.phases.slice(0, -2).map((it) => it.seconds));
for (const figure of ['worstP99Ms', 'ackMaxMs']) {
  const steps = Array.from({ length: noise.seconds / STEP_SECONDS }, (_, step) => {
    const from = noiseFrom + step * STEP_SECONDS;
    return Math.max(...result.timeline.slice(from, from + STEP_SECONDS).map((it) => it[figure]));
  });
  console.log(`${figure} in s, every ${STEP_SECONDS} s: ${steps.map(tenths).join(' ')}`);
}

const well = rows.filter((row) => !row.isSlow);
const slow = rows.filter((row) => row.isSlow);

/** Each kind of failure that the replicas counted, on slow hosts and on well ones. */
const kinds = new Set(samples.end.flatMap(({ metrics }) => Object.keys(metrics)));
for (const kind of kinds) {
  if (!/^(publishes_total(?!.*(stored|duplicate))|project_refusals|column_moves)/.test(kind))
    continue;
  const count = (some) =>
    sum(some.map((row) => rise(rows.indexOf(row), { test: (name) => name === kind })));
  if (count(rows) > 0)
    console.log(`${kind.replace(/_total.*="|"}/g, ' ')}${count(slow)} slow, ${count(well)} well`);
}

const sick = (some) => `${some.filter((row) => row.sickAt.length > 0).length} of ${some.length}`;
const aftermath = result.timeline.slice(sum(result.phases.slice(0, -1).map((it) => it.seconds)));
const lateSeconds =
  aftermath.slice(0, after.seconds).findLastIndex((it) => it.worstP99Ms > LATE_MS) + 1;
const calmCores = () => median(hosts.map((_, i) => cores(i, 'calm', 'noise'))).toFixed(2);
const figures = [
  `worst 5 s ${inSeconds(noise.worstFiveSecondsP99Ms)}`,
  well.length > 0 &&
    `on a well host ${inSeconds(Math.max(...well.map(({ seen }) => seen.worstFiveSecondsP99Ms)))}`,
  `ack p99 ${inSeconds(noise.times.ACK.p99Ms)}`,
  `${counted('REFUSED', 'UNSENT')} refused`,
  `${counted('DROPPED')} dropped`,
  `${sum(rows.map((row) => row.sentAway))} sent away, ${sum(well.map((row) => row.sentAway))} by well hosts`,
  `sick: ${sick(slow)} slow, ${sick(well)} well`,
  `${sum(rows.map((row) => row.elections))} elections`,
  lateSeconds < after.seconds ? `recovered in ${lateSeconds} s` : 'did not recover',
  calm && `calm ${inSeconds(calm.worstP99Ms)} at ${calmCores()} core`,
  `generator's p99 ${inSeconds(noise.own.deliveryP99Ms)}${noise.generatorBound ? ', SPOILED' : ''}`,
  `${result.violations} violations`,
];
console.log(`${scene}: ${figures.filter(Boolean).join('; ')}`);
