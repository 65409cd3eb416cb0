// The guide's sink, as a process, between a real outbox and a second database.

import { deepEqual } from 'node:assert/strict';
import { type ChildProcess, spawn } from 'node:child_process';
import { writeFileSync } from 'node:fs';
import { join } from 'node:path';
import { after, before, type TestContext, test } from 'node:test';
import { isDeepStrictEqual } from 'node:util';
import { range } from '../typescript/test/fakes.ts';
import { docsExample, end, ROOT, until } from './cluster.ts';
import { turnFeed } from './feeds.ts';
import { Rig } from './outbox-rig.ts';

const PAGE = 'guides/change-log.md';
let rig: Rig;

before(async () => {
  rig = await Rig.start();
  await rig.postgres.pool.query(docsExample('outbox.md', 'checksum.sql'));
  writeFileSync(join(rig.cluster.folder, 'sink.mjs'), docsExample(PAGE, 'sink.mjs'));
});
after(() => rig.stop());

/** A project with a feed, and a warehouse for it. */
async function project(t: TestContext, name: string) {
  const { cluster, postgres } = rig;
  const [feed, url] = [`lisbon/${name}/*`, postgres.url.replace(/postgres$/, name)];
  await postgres.pool.query(`create database ${name}`);
  const warehouse = postgres.connect(url);
  t.after(() => warehouse.end());
  await warehouse.query(docsExample(PAGE, 'warehouse.sql'));
  await turnFeed(cluster.addresses('lisbon'), feed, true, cluster.token(3_600));
  const settings = { addresses: cluster.addresses('sydney'), token: cluster.token(3_600) };
  const program = `
    import { Lantern } from 'lantern-client';
    import pg from 'pg';
    import WebSocket from 'ws';
    import { keepInStep } from ${JSON.stringify(join(cluster.folder, 'sink.mjs'))};
    const clients = ${JSON.stringify([postgres.url, url])}.map((url) => new pg.Client(url));
    for (const client of clients) await client.connect();
    const lantern = new Lantern({ ...${JSON.stringify(settings)}, WebSocket, onError() {} });
    await keepInStep(lantern, '${feed}', ...clients);`;
  const rows = async (pool: typeof warehouse, sql: string) => (await pool.query(sql)).rows;
  const boardsIn = (table: string) =>
    `select topic, seq, cards from ${table} where topic like 'lisbon/${name}/%' order by 1`;
  return {
    topics: (from: number, count: number) => range(count).map((n) => `lisbon/${name}/${from + n}`),
    startSink(): ChildProcess {
      const words = ['--import', 'tsx', '--input-type=module', '-e', program];
      const sink = spawn('node', words, { cwd: ROOT, stdio: ['ignore', 'inherit', 'inherit'] });
      t.after(() => end(sink, 'SIGKILL'));
      return sink;
    },
    started: () => until('a cursor', async () => (await rows(warehouse, 'table cursors')).length),
    loggedCards: async () =>
      (await rows(warehouse, `select (data->>'card')::int from edits order by 1`)).map(
        ({ int4 }) => int4,
      ),
    inStep: () =>
      until('the copies equal the boards', async () =>
        isDeepStrictEqual(
          await rows(warehouse, boardsIn('copies')),
          await rows(postgres.pool, boardsIn('boards')),
        ),
      ),
  };
}

/** Gives each edit a card of its own, so that the log shows any that is missed or repeated. */
function editor() {
  const cards: number[] = [];
  const edit = async (topics: string[]) => {
    for (const topic of topics) {
      await rig.recipe.moveCard(
        rig.postgres.pool,
        topic,
        `${cards.push(cards.length + 1)}`,
        'done',
      );
    }
  };
  return { cards, edit };
}

async function requireLogged(loggedCards: () => Promise<number[]>, cards: number[]) {
  await until('all are logged', async () => (await loggedCards()).length >= cards.length);
  deepEqual(await loggedCards(), cards);
}

test('the sink gets every edit once through kills, a schema change and deletions', async (t) => {
  const { topics, startSink, started, inStep, loggedCards } = await project(t, 'acme');
  const { cards, edit } = editor();
  const { pool } = rig.postgres;
  let relay = rig.startRelay(t);
  await rig.heartbeat();
  await rig.recipe.moveCard(pool, 'lisbon/acme/older', 'a', 'done');
  await rig.drained();
  await until('Sydney has that edit', async () => {
    const url = `${rig.cluster.addresses('sydney')[0]}/v1/history?topic=lisbon/acme/older`;
    const headers = { authorization: `Bearer ${rig.cluster.token(60)}` };
    return (await (await fetch(url, { headers })).json()).head > 0;
  });
  let sink = startSink();
  await started();
  await inStep();

  for (const victim of ['sink', 'relay', 'lisbon-1', 'sink', 'sydney-1']) {
    const edits = edit(range(3).flatMap(() => topics(0, 40)));
    const half = cards.length + 60;
    await until('half are made', () => cards.length >= half);
    if (victim === 'sink') sink = await end(sink, 'SIGKILL').then(startSink);
    else if (victim === 'relay') relay = await end(relay, 'SIGKILL').then(() => rig.startRelay(t));
    else await rig.cluster.control('kill', victim).then(() => rig.cluster.restart(victim));
    await edits;
    await inStep();
  }
  await requireLogged(loggedCards, cards);

  await rig.drained();
  await pool.query('alter table boards add column owner text');
  await edit([...topics(0, 40), ...topics(40, 30), ...topics(0, 40)]);
  await inStep();
  await requireLogged(loggedCards, cards);

  await end(sink, 'SIGKILL');
  const doomed = [...topics(0, 10), ...topics(100, 10)];
  await edit(doomed);
  await rig.drained();
  await pool.query('delete from boards where topic = any ($1)', [doomed]);
  await pool.query(`update boards set cards = '{}' where topic = $1`, topics(20, 1));
  startSink();
  await inStep();
  await requireLogged(loggedCards, cards);
});

test('the edits that wait beside a bad one, or a change with no event, follow the reset', async (t) => {
  const { topics, startSink, started, inStep, loggedCards } = await project(t, 'globex');
  const { cards, edit } = editor();
  const { pool } = rig.postgres;
  const relay = rig.startRelay(t);
  await rig.heartbeat();
  startSink();
  await started();
  const [large, silent] = topics(0, 2) as [string, string];
  await edit([large, silent]);
  await rig.drained();
  await end(relay, 'SIGKILL');

  await edit([large, silent]);
  await rig.recipe.moveCard(pool, large, 'large', 'x'.repeat(300_000));
  await pool.query(`update boards set cards = '{}' where topic = $1`, [silent]);
  await edit([large, silent, large, silent]);
  rig.startRelay(t);

  await inStep();
  await requireLogged(loggedCards, cards);
});
