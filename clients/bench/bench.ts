// Times the libraries against one real replica, checking every receipt and event.
// Run it with `npm run bench`; `LIBRARY=go` times one beside TypeScript.
// CPU is the client's own process.

import { equal } from 'node:assert/strict';
import { once } from 'node:events';
import { Lantern, type LanternEvent, Publisher } from 'lantern-client';
import WebSocket from 'ws';
import { goProgram } from '../conformance/go-program.ts';
import { Cluster, ROOT } from '../test/cluster.ts';
import { java, output } from '../test/programs.ts';
import { Workload } from './workload.ts';

const SHAPES = [
  { bytes: 64, count: 50_000, window: 8_000 },
  { bytes: 400, count: 50_000, window: 8_000 },
  { bytes: 65_536, count: 1_000, window: 200 },
];
/** The first round warms up, and is not reported. */
const ROUNDS = 4;

const OTHER_LANGUAGES = {
  go: async (args: string[]) => output(ROOT, await goProgram('clients/bench/go_bench.go'), args),
  java: (args: string[]) => java('clients/bench/JavaBench.java', ...args),
  python: (args: string[]) =>
    output(ROOT, 'scripts/python', ['clients/bench/python_bench.py', ...args]),
};

type Heads = Map<string, number>;
type Data = { seq: number };

let addresses: string[];
const timings = new Map<string, { rate: number; cpuMicros: number }[]>();

function record(name: string, count: number, seconds: number, cpuSeconds: number) {
  const timing = { rate: count / seconds, cpuMicros: (cpuSeconds * 1e6) / count };
  timings.set(name, [...(timings.get(name) ?? []), timing]);
}

async function timed<T>(name: string, count: number, work: () => Promise<T>): Promise<T> {
  const [startMs, startCpu] = [performance.now(), process.cpuUsage()];
  const result = await work();
  const { user, system } = process.cpuUsage(startCpu);
  record(name, count, (performance.now() - startMs) / 1000, (user + system) / 1e6);
  return result;
}

async function publish(workload: Workload, count: number, window: number): Promise<Heads> {
  const publisher = new Publisher({ addresses });
  const heads: Heads = new Map();
  let sent = 0;
  const sender = async () => {
    while (sent < count) {
      const topic = workload.topic(sent++);
      const seq = (heads.get(topic) ?? 0) + 1;
      heads.set(topic, seq);
      equal((await publisher.publish(topic, workload.data(seq))).seq, seq);
    }
  };
  await Promise.all(Array.from({ length: window }, sender));
  return heads;
}

async function replay(heads: Heads, count: number, check: (event: LanternEvent<Data>) => void) {
  const lantern = new Lantern({ addresses, WebSocket });
  let left = count;
  await new Promise<void>((resolve, reject) => {
    const onEvent = (event: LanternEvent<Data>) => {
      check(event);
      if (--left === 0) resolve();
    };
    for (const topic of heads.keys()) {
      lantern.subscribe(topic, { cursor: '0', onEvent, onReset: reject, onError: reject });
    }
  });
  lantern.close();
}

/** The floor for a subscriber: the same socket class and `JSON.parse`, with no library. */
async function replayBare(heads: Heads, count: number) {
  const socket = new WebSocket(`${addresses[0]}/v1/ws`);
  await once(socket, 'open');
  let left = count;
  socket.on('message', (text) => {
    const frame = JSON.parse(String(text));
    if (frame.type !== 'event') return;
    equal(frame.data.seq, frame.seq);
    if (--left === 0) socket.close();
  });
  for (const topic of heads.keys())
    socket.send(JSON.stringify({ type: 'subscribe', topic, cursor: '0' }));
  await once(socket, 'close');
  equal(left, 0);
}

function summary(values: number[], digits: number): string {
  const sorted = values
    .slice(1)
    .sort((a, b) => a - b)
    .map((value) => value.toFixed(digits));
  return `${sorted[sorted.length >> 1]} (${sorted[0]}-${sorted.at(-1)})`;
}

for (const { bytes, count, window } of SHAPES) {
  // One replica has too little memory for the keys of all the shapes.
  const cluster = await Cluster.start('--regions', 'lisbon', '--replicas', '1');
  addresses = cluster.addresses('lisbon');
  try {
    for (let round = 0; round < ROUNDS; round++) {
      const workload = new Workload(`lisbon/node-${bytes}-${round}`, bytes);
      const heads = await timed(`${bytes} B, TypeScript publisher`, count, () =>
        publish(workload, count, window),
      );
      await timed(`${bytes} B, TypeScript bare socket`, count, () => replayBare(heads, count));
      await timed(`${bytes} B, TypeScript subscriber`, count, () =>
        replay(heads, count, ({ seq, json }) => equal(json.startsWith(`{"seq":${seq},`), true)),
      );
    }
    const data = JSON.stringify(new Workload('', bytes).data(1));
    for (const [name, run] of Object.entries(OTHER_LANGUAGES)) {
      if (!name.startsWith(process.env.LIBRARY ?? '')) continue;
      const args = [addresses[0], `lisbon/${name}-${bytes}`, count, window, ROUNDS, data];
      for (const line of (await run(args.map(String))).split('\n')) {
        const [what, seconds, cpuSeconds] = line.split(',');
        record(`${bytes} B, ${what}`, count, Number(seconds), Number(cpuSeconds));
      }
    }
  } finally {
    await cluster.stop();
  }
}
for (const [name, rounds] of timings) {
  const rate = summary(
    rounds.map(({ rate }) => rate),
    0,
  );
  const cpu = summary(
    rounds.map(({ cpuMicros }) => cpuMicros),
    1,
  );
  console.log(`${name.padEnd(36)} ${rate.padEnd(24)} events/s  ${cpu} µs of CPU each`);
}
