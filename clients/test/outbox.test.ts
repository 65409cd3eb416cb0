// `lantern outbox` at its daily work. Restores are in restores.test.ts.

import { deepEqual, equal, match, ok, rejects } from 'node:assert/strict';
import { writeFileSync } from 'node:fs';
import { join } from 'node:path';
import { after, before, type TestContext, test } from 'node:test';
import pg from 'pg';
import { range } from '../typescript/test/fakes.ts';
import { answers, end, freePort, LAUNCHER, until } from './cluster.ts';
import { Rig } from './outbox-rig.ts';
import { tokenOf } from './people.ts';
import { output } from './programs.ts';

let rig: Rig;
let db: pg.Pool;

before(async () => {
  rig = await Rig.start();
  db = rig.postgres.pool;
});
after(() => rig.stop());

/** A transaction that stays open until the test ends. */
async function begin(t: TestContext, how = '') {
  const client = await db.connect();
  t.after(() => client.release(true));
  await client.query(`begin ${how}`);
  return client;
}

/** How many entries of the outbox's indexes have been read. A session reports them as it ends. */
async function entriesRead() {
  await until("the relays' sessions have ended", async () => {
    const sql = `select from pg_stat_activity where application_name = 'lantern outbox'`;
    return (await db.query(sql)).rowCount === 0;
  });
  const sql = `select sum(idx_tup_read) from pg_stat_user_indexes where relname = 'outbox'`;
  return Number((await db.query(sql)).rows[0].sum);
}

test("reads each row of one board's backlog only a few times", async (t) => {
  const ROWS = 120_000;
  await db.query(`insert into outbox
    select 'lisbon/long/board', n, to_json(repeat('x', 400)) from generate_series(1, ${ROWS}) n`);
  const before = await entriesRead();
  const relay = rig.startRelay(t);
  await until(
    'it is drained',
    async () => !(await db.query('select from outbox limit 1')).rowCount,
  );
  await end(relay, 'SIGKILL');
  const read = (await entriesRead()) - before;
  ok(read > ROWS && read < 6 * ROWS, `it read ${read} index entries`);
});

test('a stalled relay shows on its pages and its admin port, until its token is renewed', async (t) => {
  const topic = 'lisbon/stalled/board';
  const renew = (seconds: number) =>
    writeFileSync(join(rig.cluster.folder, 'brief'), rig.cluster.token(seconds));
  const admin = `127.0.0.1:${await freePort()}`;
  const get = async (path: string) => (await fetch(`http://${admin}${path}`)).text();
  renew(3_600);
  rig.startRelay(t, { tokenFile: 'brief', flags: ['--admin', admin] });
  const pages = await rig.open(t, 'sydney', [topic]);
  await until('it is ready', () => answers(`http://${admin}/readyz`));

  renew(-3_600);
  await rig.edit(topic);
  await until('the page says so', () => pages[0]?.state === 'lagging');
  await until('it names the board', async () => (await get('/readyz')).includes(topic));
  match(await get('/readyz'), /unauthorized/);
  const metrics = await get('/metrics');
  match(metrics, /^lantern_outbox_ready 0/m);
  ok(Number(/^lantern_outbox_oldest_row_seconds{home="lisbon"} (.*)/m.exec(metrics)?.[1]) > 15);

  renew(3_600);
  await rig.agree(pages);
  await until('it is ready again', () => answers(`http://${admin}/readyz`));
});

test('a board that is locked holds up no other, and only its pages say that they lag', async (t) => {
  const [held, other] = ['lisbon/locked/held', 'lisbon/locked/other'];
  const first = rig.startRelay(t);
  const pages = await rig.open(t, 'sydney', [held, other]);
  await rig.heartbeat();
  await end(first, 'SIGKILL');
  for (const topic of [held, other]) await rig.docs.moveCard(db, topic, 'a', 'x'.repeat(300_000));
  const holder = await begin(t);
  await rig.edit(held, 1, holder);
  await until('both lag', () => pages.every(({ state }) => state === 'lagging'));
  const lives = pages[0]?.lives;
  rig.startRelay(t);
  await rig.drained(other);
  await rig.heartbeat();
  await until('the two differ', () => pages.map(({ state }) => state).join() === 'lagging,live');
  equal(pages[0]?.lives, lives, 'not even the first heartbeat of the new relay made it live');
  await holder.query('commit');
  await rig.agree(pages);
});

test('finds the rows of a transaction that commits after later ones', async (t) => {
  const [slow, quick] = ['lisbon/order/slow', 'lisbon/order/quick'];
  rig.startRelay(t);
  const pages = await rig.open(t, 'sydney', [slow, quick]);
  const holder = await begin(t);
  await rig.edit(slow, 2, holder);
  await rig.edit(quick, 2);
  await rig.drained(quick);
  await holder.query('commit');
  await rig.agree(pages);
});

test('does not walk through the deleted rows that an old snapshot keeps', async (t) => {
  const topic = 'lisbon/snapshot/board';
  const DEAD_ROWS = 50_000;
  await (await begin(t, 'isolation level repeatable read')).query('select from pg_class');
  await db.query(`
    insert into boards values ('${topic}', 0, '{}');
    insert into outbox select '${topic}', -n, 'null' from generate_series(1, ${DEAD_ROWS}) n;
    set local lantern.relay = 'on'; delete from outbox where topic = '${topic}'`);
  const before = await entriesRead();
  const relay = rig.startRelay(t);
  const pages = await rig.open(t, 'sydney', [topic]);
  for (const _ of range(20)) await rig.edit(topic).then(() => rig.agree(pages));
  await end(relay, 'SIGKILL');
  const read = (await entriesRead()) - before;
  ok(read > 0 && read < 3 * DEAD_ROWS, `it read ${read} index entries`);
});

test('drains rows that together are many times its heap', async (t) => {
  await db.query(`
    insert into boards select 'lisbon/heavy/' || n, 1, '{}' from generate_series(1, 300) n;
    insert into outbox select topic, 1, to_json(repeat('x', 900000)) from boards
    where topic like 'lisbon/heavy/%'`);
  rig.startRelay(t, { heap: '96m' });
  await rig.drained();
});

test("works through PgBouncer, and leaves the application's sessions as they were", async (t) => {
  const { postgres } = rig;
  const port = await freePort();
  writeFileSync(join(postgres.folder, 'users'), '"app" ""\n');
  writeFileSync(
    join(postgres.folder, 'pool.ini'),
    `[databases]\npostgres = host=127.0.0.1 port=${postgres.port}\n[pgbouncer]
listen_addr = 127.0.0.1\nlisten_port = ${port}\nunix_socket_dir =\nauth_type = trust
auth_file = users\npool_mode = transaction\ndefault_pool_size = 1\n`,
  );
  const pooler = postgres.spawn('pgbouncer', 'pool.ini');
  const url = `postgres://app@127.0.0.1:${port}/postgres`;
  const app = new pg.Pool({ connectionString: url, application_name: 'app' }).on('error', () => {});
  t.after(() => app.end().then(() => end(pooler, 'SIGKILL')));
  await until('PgBouncer answers', () => app.query('select').catch(() => false));
  const session = async () => {
    const sql = `select name, setting from pg_settings
      union all select name, statement from pg_prepared_statements`;
    return (await app.query(sql)).rows;
  };
  await app.query('do $$ begin end $$'); // As any edit would, this adds PL/pgSQL's own settings.
  const before = await session();
  rig.startRelay(t, { url });
  const pages = await rig.open(t, 'sydney', ['lisbon/pooled/board']);
  for (const _ of range(10))
    await rig.edit('lisbon/pooled/board', 1, app).then(() => rig.agree(pages));
  deepEqual(await session(), before);
});

test('two relays store each edit once and in order, though one freezes and both are killed', async (t) => {
  const topics = range(4).map((i) => `${i % 2 ? 'lisbon' : 'sydney'}/race/${i}`);
  const lantern = rig.connect(t, 'sydney');
  const seen = topics.map((topic) => {
    const log: unknown[] = [];
    const onReset = () => log.push('reset');
    const onEvent = ({ data }: { data: unknown }) => {
      const { card, column } = data as Record<string, string>;
      log.push({ card, column });
    };
    lantern.subscribe(topic, { cursor: '0', onEvent, onReset });
    return log;
  });
  let editing = true;
  const made = topics.map(async (topic) => {
    const log = [];
    while (editing) {
      log.push({ card: `${log.length % 7}`, column: `${log.length}` });
      await rig.docs.moveCard(db, topic, log.at(-1)?.card, log.at(-1)?.column);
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
    const [one, two] = [rig.startRelay(t), rig.startRelay(t)];
    await flows();
    one.kill('SIGSTOP');
    await flows();
    one.kill('SIGCONT');
    await end(two, 'SIGKILL');
    await flows();
    await end(one, 'SIGKILL');
    rig.startRelay(t);
  } finally {
    editing = false;
  }
  const expected = await Promise.all(made);
  await rig.drained();
  await until('all arrive', () =>
    seen.every(({ length }, i) => length >= Number(expected[i]?.length)),
  );
  deepEqual(seen, expected);
});

test('an edit that is too large becomes a reset, and a bad topic holds up no other', async (t) => {
  const topic = 'lisbon/large/board';
  rig.startRelay(t);
  const pages = await rig.open(t, 'sydney', [topic]);
  t.after(() => db.query('delete from outbox'));
  for (const bad of ['atlantis/board', 'lisbon//board']) await rig.edit(bad, 1);
  for (const size of [300_000, 2_000_000]) {
    await rig.docs.moveCard(db, topic, 'large', 'x'.repeat(size));
    await rig.edit(topic, 1);
    await rig.agree(pages);
  }
  await rig.drained(topic);
  equal(await rig.waiting(), 2);
});

test("an edit that is over the relay's `bytes_per_s` becomes a reset", async (t) => {
  const topic = 'lisbon/limited/board';
  const grant = { publish: ['*'], reset: ['*'], limits: { bytes_per_s: 20_000 } };
  writeFileSync(join(rig.cluster.folder, 'limited'), tokenOf(rig.cluster, grant, { sub: 'relay' }));
  const relay = rig.startRelay(t, { tokenFile: 'limited' });
  // A row from before a relay has settled its generation may be reset unread.
  await rig.heartbeat();
  await rig.edit(topic, 1);
  await rig.drained(topic);
  const pages = await rig.open(t, 'sydney', [topic]);
  await rig.docs.moveCard(db, topic, 'large', 'é'.repeat(15_000));
  await rig.edit(topic, 1);
  await rig.agree(pages);
  await rig.drained(topic);

  // This fits only without the spaces that PostgreSQL prints.
  await rig.docs.moveCard(db, topic, 'large', Array(8_000).fill(1));
  await rig.agree(pages);
  equal(relay.log.split('met data that is too large').length - 1, 1);
});

test('a frozen home delays no other, and a rebuilt one freezes no page', async (t) => {
  const [near, far] = ['lisbon/homes/board', 'sydney/homes/board'];
  rig.startRelay(t);
  for (const topic of [near, far]) await rig.edit(topic, 3);
  const nearPages = await rig.open(t, 'lisbon', [near]);
  const farPages = await rig.open(t, 'lisbon', [far]);
  await rig.drained();

  await rig.cluster.control('pause', 'sydney');
  await db.query(
    `insert into outbox select 'sydney/backlog/' || n, 1, 'null' from generate_series(1, 2000) n`,
  );
  await rig.edit(far, 2);
  // A relay that waited for Sydney between rounds would need several minutes.
  let rounds = 0;
  await until('thirty rounds are done', async () => {
    if (await rig.waiting(near)) return false;
    await rig.edit(near, 1);
    return ++rounds > 30;
  });
  await rig.agree(nearPages);

  await rig.cluster.control('wipe', 'sydney');
  await rig.cluster.restart('sydney-1');
  await rig.drained();
  await rig.edit(far, 2);
  await rig.agree(farPages);
});

test('drains a backlog in a table that the planner takes for empty', async (t) => {
  await db.query('vacuum analyze outbox');
  rig.startRelay(t);
  for (const _ of range(8)) await rig.edit('lisbon/backlog/0', 1).then(() => rig.drained());
  await db.query(
    `insert into outbox select 'lisbon/backlog/' || board, seq, 'null'
     from generate_series(1, 500) board, generate_series(1, 80) seq`,
  );
  await rig.drained();
});

test('says what is wrong with the database, and ignores no parameter of its URL', async (t) => {
  const { url } = rig.postgres;
  const run = (url: string) => output(rig.cluster.folder, LAUNCHER, ['outbox', '--database', url]);
  await rejects(run(url.replace(/postgres$/, 'template1')), /"boards" does not exist/);
  match(
    await run('mysql://app:secret@host').catch(({ stderr }) => stderr),
    /^lantern: --database: expected/,
  );
  await rejects(run(`${url}?sslcrl=revoked.pem`), /cannot honour sslcrl/);

  const relay = rig.startRelay(t, { url: `${url}?channel_binding=require` });
  await until('it refuses a server that cannot bind', () => /channel binding/i.test(relay.log));
});

test('takes DATABASE_URL as it is, with its dollar signs', async (t) => {
  const url = rig.postgres.url.split('app@').join('ca$$h@');
  const relay = rig.startRelay(t, { url });
  await until('it has tried to log in', () => relay.log.includes('does not exist'));
  ok(relay.log.includes('"ca$$h"'), relay.log);
});
