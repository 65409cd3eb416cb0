// Sums up the run that bench/slow-hosts/run left in a folder: a line for each host, and one for all.
//   node bench/slow-hosts/report.mjs FOLDER SCENE
import { readFileSync } from 'node:fs';

const LATE_MS = 1000;

const [folder, scene] = process.argv.slice(2);
const read = (name) => readFileSync(`${folder}/${name}`, 'utf8');
const result = JSON.parse(read('result.json'));
const { hosts, samples } = JSON.parse(read('hosts.json'));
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

const rows = hosts.map(({ id, stoppedSeconds }, i) => ({
  id,
  lost: stoppedSeconds / noise.seconds,
  cores: cores(i, 'noise', 'after'),
  p99Ms: noise.replicas[`large/${id}`]?.worstFiveSecondsP99Ms ?? 0,
  viewers: noise.replicas[`large/${id}`]?.viewers ?? 0,
  leads: ['noise', 'after'].map((phase) => samples[phase][i].metrics.lanes_led),
  sentAway: rise(i, /^refusals_total.limit="(behind|uneven)/),
  elections: rise(i, /^elections_total/),
  wasSick: read(`${id}.log`).includes('health: sick'),
}));
for (const row of rows) {
  console.log(
    `${row.id.padEnd(8)} lost ${row.lost.toFixed(2)}, used ${row.cores.toFixed(2)}, worst 5 s ${inSeconds(row.p99Ms)},`,
    `${row.viewers} viewers, leads ${row.leads.join('>')}${row.wasSick ? ', sick' : ''}`,
  );
}

const well = rows.filter((row) => row.lost === 0);
const slow = rows.filter((row) => row.lost > 0);
const sick = (some) => `${some.filter((row) => row.wasSick).length} of ${some.length}`;
const aftermath = result.timeline.slice(sum(result.phases.slice(0, -1).map((it) => it.seconds)));
const lateSeconds =
  aftermath.slice(0, after.seconds).findLastIndex((it) => it.worstP99Ms > LATE_MS) + 1;
const calmCores = () => median(hosts.map((_, i) => cores(i, 'calm', 'noise'))).toFixed(2);
const figures = [
  `worst 5 s ${inSeconds(noise.worstFiveSecondsP99Ms)}`,
  well.length > 0 && `on a well host ${inSeconds(Math.max(...well.map((row) => row.p99Ms)))}`,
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
