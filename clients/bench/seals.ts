// What seals cost a real replica: the CPU time of its client port's threads, with and without them.
// Run it with `npx tsx clients/bench/seals.ts`. There is no TLS, and no token without `--auth`.

import { equal, ok } from 'node:assert/strict';
import { once } from 'node:events';
import { readdirSync, readFileSync } from 'node:fs';
import WebSocket from 'ws';
import { Cluster, until } from '../test/cluster.ts';

const WARM_UP_ROUNDS = 30;
const ROUNDS = 60;
const PER_ROUND = 500;
const AT_ONCE = 50;
const TOPICS = ['a', 'b', 'c', 'd', 'e', 'f'].map((name) => `lisbon/boards/${name}`);

const flags = process.argv.slice(2);
const cluster = await Cluster.start('--regions=lisbon', '--replicas=1', '--for-load', ...flags);
const tokenOf = (user: string) => flags.includes('--auth') && cluster.token(3_600, ['*'], user);
const backend = { authorization: `Bearer ${tokenOf('backend')}` };
const [address] = cluster.addresses('lisbon') as [string];

function proc(path: string): string {
  try {
    return readFileSync(`/proc/${path}`, 'utf8');
  } catch {
    return ''; // It has ended, or is no process.
  }
}

const pid = readdirSync('/proc').find((name) => {
  const words = proc(`${name}/cmdline`);
  return words.includes(cluster.folder) && words.includes('\0serve\0');
});

const portMicros = () =>
  readdirSync(`/proc/${pid}/task`)
    .filter((id) => proc(`${pid}/task/${id}/comm`).startsWith('gateway-'))
    .reduce((sum, id) => sum + Number.parseInt(proc(`${pid}/task/${id}/schedstat`), 10) / 1e3, 0);

async function publish(seal?: string): Promise<string | null> {
  const response = await fetch(`${address}/v1/publish`, {
    method: 'POST',
    headers: seal ? { ...backend, 'lantern-seal': seal } : backend,
    body: JSON.stringify({ topic: 'lisbon/other/a', data: 'x'.repeat(400) }),
  });
  equal(response.status, 200, await response.text());
  return response.headers.get('lantern-seal');
}

async function reconnect(seal?: string): Promise<void> {
  const socket = new WebSocket(`${address.replace('http', 'ws')}/v1/ws?heartbeat=2`);
  const [[response]] = await Promise.all([once(socket, 'upgrade'), once(socket, 'open')]);
  // A replica in a storm is behind, and so reads a viewer's requests together.
  response.socket.cork();
  let awaited = TOPICS.length + (seal ? 1 : 0);
  const answered = new Promise<void>((resolve) =>
    socket.on('message', (frame) => {
      if (/"type":"(subscribed|seal)"/.test(`${frame}`) && --awaited === 0) resolve();
    }),
  );
  const token = tokenOf(`user-${Math.random()}`);
  if (token) socket.send(JSON.stringify({ type: 'auth', token }));
  if (seal) socket.send(JSON.stringify({ type: 'heartbeat', seconds: 2, seal }));
  for (const topic of TOPICS)
    socket.send(JSON.stringify({ type: 'subscribe', topic, cursor: '0' }));
  response.socket.uncork();
  await answered;
  socket.terminate();
}

async function microsEach(work: () => Promise<unknown>): Promise<number> {
  const before = portMicros();
  const worker = async () => {
    for (let i = 0; i < PER_ROUND / AT_ONCE; i++) await work();
  };
  await Promise.all(Array.from({ length: AT_ONCE }, worker));
  return (portMicros() - before) / PER_ROUND;
}

function quartiles(values: number[], digits: number): string {
  const sorted = values.toSorted((a, b) => a - b);
  const at = (share: number) => sorted[Math.floor(sorted.length * share)]?.toFixed(digits);
  return `${at(0.5)} (${at(0.25)} to ${at(0.75)})`;
}

await until('the home gives seals', () => publish('lisbon'));
for (const work of [reconnect, publish]) {
  const rounds: [number, number][] = [];
  for (let round = -WARM_UP_ROUNDS; round < ROUNDS; round++) {
    const seal = await publish('lisbon');
    ok(seal);
    const micros: [number, number] = [0, 0];
    for (const side of round % 2 ? [0, 1] : [1, 0]) {
      micros[side] = await microsEach(() => work(side ? seal : undefined));
    }
    if (round >= 0) rounds.push(micros);
  }
  const of = (figure: (pair: [number, number]) => number, digits = 1) =>
    quartiles(rounds.map(figure), digits);
  console.log(
    `${work.name}: ${of(([plain]) => plain)} µs with no seal, ${of(([, sealed]) => sealed)} µs with one;`,
    `ratio ${of(([plain, sealed]) => sealed / plain, 3)}`,
  );
}
await cluster.stop();
