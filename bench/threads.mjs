// Watches some processes for 8 s, and appends to a file what each kind of thread took in the median one.
//   PHASE=NAME node bench/threads.mjs FILE PID...
import { appendFileSync, readdirSync, readFileSync } from 'node:fs';
import { setTimeout } from 'node:timers/promises';

const SECONDS = 8;
const [file, ...pids] = process.argv.slice(2);

function sample(pid) {
  const kinds = new Map();
  for (const task of readdirSync(`/proc/${pid}/task`)) {
    const read = (name) => readFileSync(`/proc/${pid}/task/${task}/${name}`, 'utf8');
    const name = read('comm').replace(/[\s#\d-]/g, '');
    const [nanos, , runs] = read('schedstat').split(' ').map(Number);
    for (const kind of [name, 'all']) {
      const sum = kinds.get(kind) ?? { cores: 0, runs: 0 };
      kinds.set(kind, { cores: sum.cores + nanos / 1e9, runs: sum.runs + runs });
    }
  }
  return kinds;
}

const before = pids.map(sample);
await setTimeout(SECONDS * 1000);
const after = pids.map(sample);

const rates = (kind, figure) =>
  after
    .map(
      (kinds, i) =>
        ((kinds.get(kind)?.[figure] ?? 0) - (before[i].get(kind)?.[figure] ?? 0)) / SECONDS,
    )
    .sort((a, b) => a - b);

for (const kind of after[0].keys()) {
  const cores = rates(kind, 'cores');
  const middle = pids.length >> 1;
  if (cores[middle] < 0.004) continue;
  const figures = `${cores[middle].toFixed(3)} cores (most ${cores.at(-1).toFixed(3)})`;
  const wakeUps = Math.round(rates(kind, 'runs')[middle]);
  appendFileSync(file, `${process.env.PHASE} ${kind}: ${figures}, ${wakeUps} wake-ups\n`);
}
