// `./lantern outbox` between a real PostgreSQL and a real cluster, with the docs' tables and code.

import { deepEqual, equal, match, rejects } from 'node:assert/strict';
import { type ChildProcess, spawn } from 'node:child_process';
import { writeFileSync } from 'node:fs';
import { join } from 'node:path';
import { after, before, type TestContext, test } from 'node:test';
import { pathToFileURL } from 'node:url';
import { isDeepStrictEqual } from 'node:util';
import { Lantern } from 'lantern-client';
import WebSocket from 'ws';
import { range } from '../typescript/test/fakes.ts';
import { Cluster, end, LAUNCHER, until } from './cluster.ts';
import { Postgres } from './postgres.ts';
import { output } from './programs.ts';

let cluster: Cluster;
let postgres: Postgres;
// biome-ignore lint/suspicious/noExplicitAny: the docs' examples are plain JavaScript.
let docs: any;
let edits = 0;

before(async () => {
  [cluster, postgres] = await Promise.all([
    Cluster.start('--regions', 'lisbon,sydney', '--replicas', '1', '--auth'),
    Postgres.create(),
  ]);
  await cluster.control('delay', 'lisbon', 'sydney', '20');
  await postgres.pool.query(cluster.example('outbox.md', 'outbox.sql'));
  const file = join(cluster.folder, 'docs.mjs');
  writeFileSync(
    file,
    cluster.example('outbox.md', 'outbox.mjs') + cluster.example('client.md', 'follow.mjs'),
  );
  docs = await import(pathToFileURL(file).href);
  writeFileSync(join(cluster.folder, 'token'), `${cluster.token(3_600)}\r\n`);
});
after(() => Promise.all([cluster.stop(), postgres.remove()]));

function startRelay(t: TestContext): ChildProcess {
  const urls = cluster.replicas.map(({ client }) => client).join();
  const relay = spawn(LAUNCHER, ['outbox', '--url', urls, '--token-file', 'token'], {
    cwd: cluster.folder,
    env: { ...process.env, DATABASE_URL: postgres.url, JAVA_OPTS: '-XX:TieredStopAtLevel=1' },
    stdio: ['ignore', 'ignore', 'pipe'],
  });
  relay.stderr.on('data', (text) => t.diagnostic(`${text}`.trim()));
  t.after(() => end(relay, 'SIGKILL'));
  return relay;
}

/** Each edit is to a card of its own, so a page that misses or invents one stays wrong. */
async function edit(topic: string, count: number) {
  for (const _ of range(count)) await docs.moveCard(postgres.pool, topic, `${++edits}`, 'done');
}

const waiting = async (topics = '%') =>
  Number(
    (await postgres.pool.query('select count(*) from outbox where topic like $1', [topics])).rows[0]
      .count,
  );
const drained = (topics?: string) =>
  until('the outbox is empty', async () => !(await waiting(topics)));

function connect(t: TestContext, region: string) {
  const addresses = cluster.addresses(region);
  const lantern = new Lantern({ addresses, token: cluster.token(3_600), WebSocket, onError() {} });
  t.after(() => lantern.close());
  return lantern;
}

/** Opens a page on each topic. The result waits until they all show what the database holds. */
async function openPages(t: TestContext, region: string, topics: string[]) {
  const lantern = connect(t, region);
  const fetchBoard = (topic: string) => docs.fetchBoard(postgres.pool, topic);
  const shown = new Map<string, object>();
  for (const topic of topics) {
    docs.openBoard(lantern, topic, fetchBoard, (cards: object) => shown.set(topic, cards));
  }
  const agree = async () => {
    for (const topic of topics) {
      await until(`${topic} equals the database`, async () =>
        isDeepStrictEqual(shown.get(topic), (await fetchBoard(topic)).cards),
      );
    }
  };
  await agree();
  return agree;
}

test('two relays store each edit once and in order, though one freezes and both are killed', async (t) => {
  const topics = range(4).map((i) => `${i % 2 ? 'lisbon' : 'sydney'}/race/${i}`);
  const lantern = connect(t, 'sydney');
  const seen = topics.map((topic) => {
    const log: unknown[] = [];
    const onReset = () => log.push('reset');
    lantern.subscribe(topic, { cursor: '0', onEvent: ({ data }) => log.push(data), onReset });
    return log;
  });
  let editing = true;
  const made = topics.map(async (topic) => {
    const log = [];
    while (editing) {
      log.push({ card: `${log.length % 7}`, column: `${log.length}` });
      await docs.moveCard(postgres.pool, topic, log.at(-1)?.card, log.at(-1)?.column);
      await new Promise((resolve) => setTimeout(resolve, 5));
    }
    return log;
  });
  const flows = () => {
    const counts = seen.map(({ length }) => length);
    return until('edits flow', () =>
      seen.every(({ length }, i) => length > Number(counts[i]) + 200),
    );
  };
  try {
    const [one, two] = [startRelay(t), startRelay(t)];
    await flows();
    one.kill('SIGSTOP');
    await flows();
    one.kill('SIGCONT');
    await end(two, 'SIGKILL');
    await flows();
    await end(one, 'SIGKILL');
    startRelay(t);
  } finally {
    editing = false;
  }
  const expected = await Promise.all(made);
  await drained();
  await until('all arrive', () =>
    seen.every(({ length }, i) => length >= Number(expected[i]?.length)),
  );
  deepEqual(seen, expected);
});

/** Each takes a backup, and returns what restores it. */
const BACKUPS: Record<string, () => Promise<() => Promise<unknown>>> = {
  'a copy of its files, on the same timeline': async () => {
    postgres.run(
      'pg_basebackup',
      '-d',
      postgres.url,
      '-D',
      'copy',
      '--checkpoint=fast',
      '--no-sync',
    );
    return async () => {
      await postgres.stop();
      await postgres.start('copy');
    };
  },
  'a dump, with no restart': async () => {
    postgres.run('pg_dump', '--format=custom', '--file=dump', postgres.url);
    return async () =>
      postgres.run('pg_restore', '--clean', '--exit-on-error', '-d', postgres.url, 'dump');
  },
};

for (const [index, [kind, backUp]] of Object.entries(BACKUPS).entries()) {
  test(`every page ends equal to a database restored from ${kind}`, async (t) => {
    const topic = (name: string) => `lisbon/restore-${index}/${name}`;
    // Lantern has 3 edits that the restore loses. These many are made before a relay is back.
    const newEdits = { quiet: 0, behind: 1, level: 3, past: 5 };
    const sent = Object.keys(newEdits).map(topic);
    const relay = startRelay(t);
    for (const each of [...sent, topic('unsent')]) await edit(each, 2);
    await drained();
    const restore = await backUp();
    for (const each of [...sent, topic('born later')]) await edit(each, 3);
    await drained();
    await end(relay, 'SIGKILL');
    // This page's snapshot holds edits that Lantern never gets, so all the numbers will look right.
    await edit(topic('unsent'), 2);
    const all = [...sent, topic('born later'), topic('unsent')];
    const agree = await openPages(t, 'sydney', all);

    await restore();
    for (const [name, count] of Object.entries(newEdits)) await edit(topic(name), count);
    await edit(topic('unsent'), 2);
    startRelay(t);
    startRelay(t);
    await agree();
    for (const each of all) await edit(each, 2);
    await agree();
    await drained();
  });
}

test('a relay that runs through a restore neither spoils it nor misses it', async (t) => {
  const topic = 'lisbon/running/board';
  startRelay(t);
  await edit(topic, 2);
  await drained();
  const restore = await BACKUPS['a dump, with no restart']?.();
  await edit(topic, 2);
  const agree = await openPages(t, 'sydney', [topic]);
  await drained();
  await restore?.();
  await agree();
  await drained();
});

test('boards whose rows were put back in place are found too', async (t) => {
  const [quiet, level] = ['lisbon/in-place/quiet', 'lisbon/in-place/level'];
  startRelay(t);
  for (const topic of [quiet, level]) await edit(topic, 3);
  const agree = await openPages(t, 'sydney', [quiet, level]);
  await drained();
  await postgres.pool.query(`
    update boards set seq = 0, cards = '{}' where topic like 'lisbon/in-place/%';
    update boards set seq = 3, cards = '{"new": "done"}' where topic = '${level}';
    insert into outbox select '${level}', n, '{"card": "new", "column": "done"}' from generate_series(1, 3) n`);
  await agree();
});

test('an edit that is too large becomes a reset, and a bad topic holds up no other', async (t) => {
  const topic = 'lisbon/large/board';
  const agree = await openPages(t, 'sydney', [topic]);
  t.after(() => postgres.pool.query('delete from outbox'));
  for (const bad of ['atlantis/board', 'lisbon//board']) await edit(bad, 1);
  startRelay(t);
  for (const size of [300_000, 2_000_000]) {
    await docs.moveCard(postgres.pool, topic, 'large', 'x'.repeat(size));
    await edit(topic, 1);
    await agree();
  }
  await drained(topic);
  equal(await waiting(), 2);
});

test('a frozen home delays no other, and a rebuilt one freezes no page', async (t) => {
  const [near, far] = ['lisbon/homes/board', 'sydney/homes/board'];
  startRelay(t);
  for (const topic of [near, far]) await edit(topic, 3);
  const nearAgrees = await openPages(t, 'lisbon', [near]);
  const farAgrees = await openPages(t, 'lisbon', [far]);
  await drained();

  await cluster.control('pause', 'sydney');
  await postgres.pool.query(
    `insert into outbox select 'sydney/backlog/' || n, 1, 'null' from generate_series(1, 2000) n`,
  );
  await edit(far, 2);
  // A relay that waited for Sydney between rounds would need several minutes.
  let rounds = 0;
  await until('thirty rounds are done', async () => {
    if (await waiting(near)) return false;
    await edit(near, 1);
    return ++rounds > 30;
  });
  await nearAgrees();

  await cluster.control('wipe', 'sydney');
  await cluster.restart('sydney-1');
  await drained();
  await edit(far, 2);
  await farAgrees();
});

test('drains a backlog in a table that the planner takes for empty', async (t) => {
  await postgres.pool.query('vacuum analyze outbox');
  startRelay(t);
  for (const _ of range(8)) await edit('lisbon/backlog/0', 1).then(() => drained());
  await postgres.pool.query(
    `insert into outbox select 'lisbon/backlog/' || board, seq, 'null'
     from generate_series(1, 500) board, generate_series(1, 80) seq`,
  );
  await drained();
});

test('says what is wrong with the database', async () => {
  const run = (url: string) => output(cluster.folder, LAUNCHER, ['outbox', '--database', url]);
  await rejects(run(postgres.url.replace(/postgres$/, 'template1')), /"boards" does not exist/);
  match(
    await run('mysql://app:secret@host').catch(({ stderr }) => stderr),
    /^lantern: --database: expected/,
  );
});
