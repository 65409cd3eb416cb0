// A line for each phase of the run that bench/viewers/slow-port/run left in a folder.
//   node bench/viewers/slow-port/report.mjs FOLDER
import { readFileSync } from 'node:fs';

const read = (name) => JSON.parse(readFileSync(`${process.argv[2]}/${name}`, 'utf8'));
const result = read('result.json');
const samples = read('threads.json');

for (const [i, phase] of result.phases.slice(0, -1).entries()) {
  if (['start', 'warm-up'].includes(phase.name)) continue;
  const each = (total) => Math.round(total / phase.seconds);
  const counted = (name) => phase.counts[name] ?? 0;
  const used = (kinds) =>
    Object.entries(samples[i + 1])
      .filter(([kind]) => kinds.test(kind))
      .reduce((sum, [kind, ms]) => sum + ms - (samples[i][kind] ?? 0), 0);
  const allMs = used(/^(?!CCompiler)/);
  const figures = [
    `p99 ${Math.round(phase.worstP99Ms)} ms`,
    `${each(counted('DELIVERED'))} deliveries/s`,
    `${(counted('DELIVERED') / allMs).toFixed(1)} for each ms of processor`,
    `ms/s: all ${each(allMs)}, port ${each(used(/^gateway$/))}, replay ${each(used(/^replay/))}, ` +
      `compiler ${each(used(/^CCompiler/))} more`,
    `${each(counted('NOT_LIVE'))} statuses/s`,
    `${counted('LAPSED')} lapsed`,
    `${counted('DROPPED')} dropped${phase.generatorBound ? '; SPOILED' : ''}`,
  ];
  console.log(`${phase.name.padEnd(8)} ${figures.join('; ')}`);
}
console.log(`${result.violations} violations`);
