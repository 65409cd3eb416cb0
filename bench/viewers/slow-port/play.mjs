// Causes each phase's trouble for bench/viewers/slow-port/run, and leaves what the port used in threads.json.
//   node bench/viewers/slow-port/play.mjs FOLDER PID 'HOME_PID...' PHASE...
import { existsSync, readdirSync, readFileSync, writeFileSync } from 'node:fs';
import { setTimeout } from 'node:timers/promises';

const [folder, pid, homes, ...phases] = process.argv.slice(2);
const hasBegun = (phase) => existsSync(`${folder}/${phase}.begun`);
const signal = (pids, name) => {
  for (const one of pids.split(' ')) process.kill(Number(one), name);
};

/** Milliseconds on a processor, by kind of thread. */
function sample() {
  const used = {};
  for (const task of readdirSync(`/proc/${pid}/task`)) {
    const read = (name) => readFileSync(`/proc/${pid}/task/${task}/${name}`, 'utf8');
    try {
      const kind = read('comm').replace(/[\s#\d-]/g, '');
      used[kind] = (used[kind] ?? 0) + Number(read('schedstat').split(' ')[0]) / 1e6;
    } catch (error) {
      if (error.code !== 'ENOENT' && error.code !== 'ESRCH') throw error; // The thread has ended.
    }
  }
  return used;
}

/** Stops last from 10 to 100 ms, in an order that every run repeats. */
async function steal(share, until) {
  for (let i = 0; !hasBegun(until); i++) {
    const stopMs = 10 + ((i * 37) % 91);
    signal(pid, 'SIGSTOP');
    await setTimeout(stopMs);
    signal(pid, 'SIGCONT');
    await setTimeout((stopMs * (1 - share)) / share);
  }
}

const samples = [];
for (const [i, phase] of phases.entries()) {
  while (!hasBegun(phase)) await setTimeout(20);
  samples.push(sample());
  if (phase.startsWith('lose-')) await steal(phase.slice(5) / 100, phases[i + 1]);
  if (phase === 'silence') signal(homes, 'SIGSTOP');
  if (phase === 'end') signal(homes, 'SIGCONT');
}
writeFileSync(`${folder}/threads.json`, JSON.stringify(samples));
