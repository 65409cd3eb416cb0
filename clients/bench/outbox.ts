// Times `lantern outbox` on a real PostgreSQL: a backlog, then single edits, also while another home
// is frozen with a backlog of its own. Run it with `npx tsx clients/bench/outbox.ts`.

import { spawn } from 'node:child_process';
import { setTimeout as sleep } from 'node:timers/promises';
import { Lantern } from 'lantern-client';
import WebSocket from 'ws';
import { Cluster, end, LAUNCHER } from '../test/cluster.ts';
import { Postgres } from '../test/postgres.ts';

const BACKLOG_ROWS = 200_000;
const EDITS = 300;

const cluster = await Cluster.start('--regions', 'lisbon,sydney', '--replicas', '1', '--for-load');
const postgres = await Postgres.create();
const db = postgres.pool;
await db.query(cluster.example('outbox.md', 'outbox.sql'));
const addresses = cluster.addresses('lisbon');
const lantern = new Lantern({ addresses, WebSocket });
const flags = ['--url', addresses.join(), '--database', postgres.url, '--no-pulse'];
const relay = spawn(LAUNCHER, ['outbox', ...flags], {
  cwd: cluster.folder,
  stdio: 'ignore',
});

const addBacklog = (prefix: string, boards: number) =>
  db.query(
    `with rows as (
       insert into outbox select $1 || board, seq, to_json(repeat(md5(random()::text), 12))
       from generate_series(1, $2::int) board, generate_series(1, $3::int) seq)
     insert into boards select $1 || board, $3, '{}' from generate_series(1, $2) board`,
    [prefix, boards, BACKLOG_ROWS / boards],
  );

async function timeBacklog(boards: number) {
  await addBacklog(`lisbon/backlog-${boards}/`, boards);
  const startMs = performance.now();
  while ((await db.query('select from outbox limit 1')).rowCount) await sleep(100);
  const rate = (BACKLOG_ROWS * 1000) / (performance.now() - startMs);
  console.log(`a backlog on ${boards} boards: ${rate.toFixed(0)} rows/s`);
}

async function timeEdits(name: string) {
  const topic = `lisbon/edits/${name}`;
  const tookMs: number[] = [];
  let arrived = () => {};
  lantern.subscribe(topic, { cursor: '0', onEvent: () => arrived(), onReset() {} });
  for (let seq = 1; seq <= EDITS; seq++) {
    await sleep(Math.random() * 40);
    const startMs = performance.now();
    await Promise.all([
      new Promise<void>((resolve) => {
        arrived = resolve;
      }),
      db.query(`insert into outbox values ($1, $2, 'null')`, [topic, seq]),
    ]);
    tookMs.push(performance.now() - startMs);
  }
  const at = (part: number) =>
    tookMs.sort((a, b) => a - b)[Math.floor(part * (EDITS - 1))]?.toFixed(0);
  console.log(`commit to page, ${name}: p50 ${at(0.5)} ms, p99 ${at(0.99)} ms, worst ${at(1)} ms`);
}

try {
  for (const boards of [1_000, 20_000, 1]) await timeBacklog(boards);
  await timeEdits('calm');
  await cluster.control('pause', 'sydney');
  await addBacklog('sydney/backlog/', 20_000);
  await timeEdits('another home frozen');
} finally {
  lantern.close();
  await end(relay);
  await Promise.all([cluster.stop(), postgres.remove()]);
}
