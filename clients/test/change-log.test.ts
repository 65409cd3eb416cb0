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
import { render } from './react.ts';

const PAGE = 'guides/change-log.md';
let rig: Rig;

before(async () => {
  rig = await Rig.start();
  await rig.postgres.pool.query(docsExample('outbox.md', 'checksum.sql'));
  writeFileSync(join(rig.cluster.folder, 'sink.mjs'), docsExample(PAGE, 'sink.mjs'));
});
after(() => rig.stop());

/** A project with a feed, and a warehouse for it. */
async function project(t: TestContext, name: string, feed = `lisbon/${name}/*`) {
  const { cluster, postgres } = rig;
  const url = postgres.url.replace(/postgres$/, name);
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
    const source = new pg.Pool({ connectionString: '${postgres.url}', max: 1, maxLifetimeSeconds: 10 });
    const warehouse = new pg.Client('${url}');
    await warehouse.connect();
    const lantern = new Lantern({ ...${JSON.stringify(settings)}, WebSocket, onError() {} });
    await keepInStep(lantern, '${feed}', source, warehouse);`;
  const rows = async (pool: typeof warehouse, sql: string) => (await pool.query(sql)).rows;
  const boardsIn = (table: string) =>
    `select topic, seq, cards::text from ${table} where topic like '${feed.replace('*', '%')}' order by 1`;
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

test('text that PostgreSQL cannot unescape stops no sink', async (t) => {
  const { topics, startSink, started, inStep } = await project(t, 'hooli');
  rig.startRelay(t);
  await rig.heartbeat();
  startSink();
  await started();
  const response = await fetch(`${rig.cluster.addresses('lisbon')[0]}/v1/publish`, {
    method: 'POST',
    headers: { authorization: `Bearer ${rig.cluster.token(60)}` },
    body: JSON.stringify(
      ['\ud83d', '\ude00', '\0', '\\u0000'].map((data) => ({
        topic: 'lisbon/hooli/chat',
        data: { text: data },
      })),
    ),
  });
  deepEqual(response.status, 200);

  await editor().edit(topics(0, 40));

  await inStep();
});

test("a home's sink and an overview follow changes that only a generation tells of", async (t) => {
  const { topics, startSink, started, inStep } = await project(t, 'initech', 'lisbon/*');
  const [feed, { pool }] = ['lisbon/initech/*', rig.postgres];
  const relay = rig.startRelay(t);
  await rig.heartbeat();
  await turnFeed(rig.cluster.addresses('lisbon'), feed, true, rig.cluster.token(3_600));
  startSink();
  await started();
  const { shows } = await render(
    t,
    rig.cluster,
    `import { useFeed, useLantern } from 'lantern-client/react';
    function App() {
      const lantern = useLantern({ addresses, user: 'ann', token: '${rig.cluster.token(3_600, [feed, 'lisbon/_outbox/*'], 'ann')}' });
      const { overview, status } = useFeed(lantern, '${feed}', {
        load: () => get('/project'),
        apply: (loaded, { topic, seq }) =>
          loaded.seqs?.[topic] >= seq ? loaded : { ...loaded, seqs: { ...loaded.seqs, [topic]: seq } },
        generationOf: (loaded) => loaded.generation,
      });
      return <p>{status + ' with ' + Object.keys(overview?.seqs ?? {}).length}</p>;
    }`,
    {
      async '/project'() {
        const sql = `select json_object_agg(topic, seq) filter (where topic is not null) as seqs,
            min(lantern_generation($1, pg_typeof(boards))) as generation
          from (select) one left join boards on starts_with(topic, rtrim($1, '*'))`;
        return (await pool.query(sql, [feed])).rows[0];
      },
    },
  );
  await editor().edit(topics(0, 3));
  await shows('live with 3');
  await inStep();

  await pool.query(
    `begin; alter table boards disable trigger user;
     delete from boards where topic = '${topics(0, 1)}';
     update boards set cards = '{"owner": 1234567890123456789}' where topic = '${topics(1, 1)}';
     alter table boards enable trigger user; commit`,
  );
  await shows('live with 2');
  await inStep();

  await pool.query(
    `with board as (
       update boards set seq = seq + 1, cards = cards || '{"ticket": 9007199254740993}'
       where topic = $1 returning topic, seq)
     insert into outbox select topic, seq, '{"card": "ticket", "column": 9007199254740993}' from board`,
    topics(2, 1),
  );
  await inStep();
  await end(relay, 'SIGKILL');
  await shows('lagging with 2');
});
