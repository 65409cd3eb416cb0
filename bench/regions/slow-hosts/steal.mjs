// Stops some replicas again and again during the phase `noise`, as a busy hypervisor would.
// A LOSS of `rivals` runs three busy loops on that replica's core instead.
// Leaves hosts.json in the folder: what each replica lost, and what it used and counted in each phase.
//   node bench/regions/slow-hosts/steal.mjs FOLDER LOSS,LOSS,... MOVES_EVERY_S PID... ADMIN_ADDRESS...
import { spawn } from 'node:child_process';
import { existsSync, readFileSync, writeFileSync } from 'node:fs';
import { setTimeout } from 'node:timers/promises';

const SHORTEST_STOP_MS = 10;
const LONGEST_STOP_MS = 100;
const TICKS_PER_SECOND = 100;
const AFTERMATH_MS = 10_000;
const MIDST_MS = 5000;
const RIVALS = 3;
const TRIES = 3;

const [folder, losses, movesEverySeconds, ...rest] = process.argv.slice(2);
const hosts = rest.slice(0, rest.length / 2).map((pid, i) => ({
  id: `large-${i}`,
  pid: Number(pid),
  admin: rest[rest.length / 2 + i],
  stoppedSeconds: 0,
  hasRivals: false,
}));

const hasBegun = (phase) => existsSync(`${folder}/${phase}.begun`);

async function untilBegun(...phases) {
  while (!phases.some(hasBegun)) await setTimeout(20);
}

async function metricsOf(admin, triesLeft = TRIES) {
  try {
    const answer = await fetch(`http://${admin}/metrics`, { headers: { connection: 'close' } });
    return await answer.text();
  } catch (failure) {
    if (triesLeft === 1) throw failure;
    console.error(`asking ${admin} again, after ${failure.cause ?? failure}`);
    return metricsOf(admin, triesLeft - 1);
  }
}

async function sample({ pid, admin }) {
  const [user, system] = readFileSync(`/proc/${pid}/stat`, 'utf8').split(' ').slice(13, 15);
  const used = {
    atSeconds: performance.now() / 1000,
    busySeconds: (+user + +system) / TICKS_PER_SECOND,
  };
  const text = await metricsOf(admin);
  const series = [...text.matchAll(/^lantern_(\S+) (\S+)$/gm)];
  return { ...used, metrics: Object.fromEntries(series.map(([, name, value]) => [name, +value])) };
}

const sampleAll = () => Promise.all(hosts.map(sample));

/** Leaders and followers in turn, so that no run is easy because it missed every leader. */
function inOrderOfVictims(samples) {
  const leaders = hosts.filter((_, i) => samples[i].metrics.lanes_led > 0);
  const followers = hosts.filter((host) => !leaders.includes(host));
  return hosts.flatMap((_, i) => [leaders[i], followers[i]]).filter(Boolean);
}

/** Every run draws the same stops. */
function randomStops(seed) {
  let state = seed;
  return () => {
    state = (state * 48_271) % 2_147_483_647;
    return SHORTEST_STOP_MS + ((LONGEST_STOP_MS - SHORTEST_STOP_MS) * state) / 2_147_483_647;
  };
}

async function steal(share, victimAt, nextStopMs) {
  const beganMs = performance.now();
  while (!hasBegun('after')) {
    const stoppedMs = performance.now();
    const victim = victimAt((stoppedMs - beganMs) / 1000);
    process.kill(victim.pid, 'SIGSTOP');
    await setTimeout(nextStopMs());
    process.kill(victim.pid, 'SIGCONT');
    victim.stoppedSeconds += (performance.now() - stoppedMs) / 1000;
    await setTimeout((nextStopMs() * (1 - share)) / share);
  }
}

async function rival(victim) {
  const [, core] = /Cpus_allowed_list:\s*(\S+)/.exec(readFileSync(`/proc/${victim.pid}/status`));
  // Each loop ends by itself if this process is killed.
  const loop = `while kill -0 ${process.pid}; do :; done`;
  const loops = Array.from({ length: RIVALS }, () =>
    spawn('taskset', ['-c', core, 'sh', '-c', loop], { stdio: 'ignore' }),
  );
  victim.hasRivals = true;
  await untilBegun('after');
  for (const one of loops) one.kill();
}

const samples = {};
await untilBegun('calm', 'noise');
if (hasBegun('calm')) samples.calm = await sampleAll();
await untilBegun('noise');
samples.noise = await sampleAll();

const order = inOrderOfVictims(samples.noise);
const shares = losses.split(',');
const beganAtMs = Date.now();
const midst = setTimeout(MIDST_MS).then(sampleAll);
const moves = (seconds) => (+movesEverySeconds ? Math.floor(seconds / movesEverySeconds) : 0);
await Promise.all(
  shares.map((share, i) => {
    const victimAt = (seconds) => order[(i + shares.length * moves(seconds)) % order.length];
    if (share === 'rivals') return rival(victimAt(0));
    return steal(+share, victimAt, randomStops(1_000_003 * (i + 1)));
  }),
);
samples.midst = await midst;
samples.after = await sampleAll();
await setTimeout(AFTERMATH_MS);
samples.end = await sampleAll();
writeFileSync(`${folder}/hosts.json`, JSON.stringify({ hosts, samples, beganAtMs }));
