// A page says `live` only if a relay vouches for its board, whatever was done to the database.

import { deepEqual, equal, match, notEqual, ok } from 'node:assert/strict';
import { writeFileSync } from 'node:fs';
import { createServer } from 'node:http';
import { join } from 'node:path';
import { text } from 'node:stream/consumers';
import { after, before, beforeEach, type TestContext, test } from 'node:test';
import { Publisher } from 'lantern-client';
import { end, freePort, until } from './cluster.ts';
import { BLINDNESS, UNANNOUNCED } from './outbox-faults.ts';
import { type RelayOptions, Rig } from './outbox-rig.ts';

let rig: Rig;
let count = 0;
const query = (sql: string) => rig.postgres.pool.query(sql);
const docsSql = () => rig.cluster.example('outbox.md', 'outbox.sql');
const newTopic = () => `lisbon/mistakes/${++count}`;

before(async () => {
  rig = await Rig.start();
  await rig.addRelayRole();
});
after(() => rig.stop());

/** Starts again from the two tables alone, as an ORM would make them. */
beforeEach(() =>
  query(`
    drop schema if exists public, public_lantern, other cascade; create schema public;
    grant all on schema public to public; set local role relay;
    create table boards (topic text primary key, seq bigint not null, cards jsonb not null);
    create table outbox (topic text, seq bigint, data json not null, primary key (topic, seq))`),
);

const startRelay = (t: TestContext, options: RelayOptions = {}) =>
  rig.startRelay(t, { url: rig.postgres.url.replace('app@', 'relay@'), ...options });

async function openEdited(t: TestContext, topic = newTopic()) {
  await rig.heartbeat();
  await rig.edit(topic, 2);
  await rig.drained();
  return { topic, pages: await rig.open(t, 'sydney', [topic]) };
}

async function refusal(t: TestContext, options?: RelayOptions) {
  const relay = startRelay(t, options);
  await until('the relay gives up', () => relay.exitCode !== null && relay.stderr?.closed);
  notEqual(relay.exitCode, 0);
  return relay.log;
}

test('a change that comes with no event reloads its pages', async (t) => {
  startRelay(t);
  await rig.heartbeat();
  // The changes that reload every page go last, so that they hide no other's failure.
  for (const [name, change] of Object.entries(UNANNOUNCED)) {
    const topic = newTopic();
    await rig.edit(topic, 2);
    await rig.drained();
    const pages = await rig.open(t, 'sydney', [topic]);
    const loads = Number(pages[0]?.loads);
    await query(change(topic, 'by hand'));
    await until(`the page reloads after ${name}`, () => Number(pages[0]?.loads) > loads);
    await rig.honest(pages);
    await rig.edit(topic);
    await rig.agree(pages);
  }
});

test('a page that waits for a board sees it made, or moved there', async (t) => {
  startRelay(t);
  const { topic } = await openEdited(t);
  const [made, moved] = [newTopic(), newTopic()];
  const pages = await rig.open(t, 'sydney', [made, moved]);
  await query(`insert into boards values ('${made}', 0, '{"seed": "todo"}');
    update boards set topic = '${moved}' where topic = '${topic}'`);
  await rig.agree(pages);
});

test('an event whose change was never made is not shown', async (t) => {
  startRelay(t);
  const { topic, pages } = await openEdited(t);
  await query(`insert into outbox select topic, seq + 1, '{"card": "phantom", "column": "done"}'
    from boards where topic = '${topic}'`);
  await rig.drained();
  await rig.heartbeat();
  await rig.agree(pages);
});

for (const isOld of [true, false]) {
  test(`shows no event that a topic had before the outbox, its board being ${isOld ? 'there' : 'absent'}`, async (t) => {
    const topic = newTopic();
    const publisher = new Publisher({
      addresses: rig.cluster.addresses('lisbon'),
      token: rig.cluster.token(600),
    });
    for (const card of ['one', 'two', 'three'])
      await publisher.publish(topic, { card, column: 'done' });
    if (isOld) await query(`insert into boards values ('${topic}', 1, '{"own": "todo"}')`);
    startRelay(t, { flags: ['--name', `new-${count}`] });
    await rig.heartbeat();
    const pages = await rig.open(t, 'sydney', [topic], isOld ? 'live' : 'catching_up');
    await rig.heartbeat();
    deepEqual(pages[0]?.cards, isOld ? { own: 'todo' } : {});
    await rig.agree(pages);
    await rig.edit(topic);
    await rig.agree(pages);
  });
}

test('a change needs a reset unless it takes its board to the number of an event', async () => {
  await query(`drop table boards, outbox; ${docsSql()}`);
  const [cards, number, both] = [
    'update boards set cards = to_jsonb(random())',
    'update boards set seq = seq + 1',
    'update boards set cards = to_jsonb(random()), seq = seq + 1',
  ];
  const event = `insert into outbox select topic, seq, '1' from boards`;
  const resetsAfter = async (sql: string) => {
    await query(`delete from outbox; ${sql}`);
    return (await query('select from outbox where seq <= 0')).rowCount;
  };
  for (const described of [
    `insert into boards values ('lisbon/a', 1, '{}'); ${event}`,
    `${both}; ${event}`,
    `${number}; ${event}`,
    `${both}; ${event}; ${both}; ${event}`,
    `begin; savepoint inner_one; ${both}; release inner_one; ${event}; commit`,
    `delete from boards; set constraints all immediate; set constraints all deferred;
     delete from outbox; insert into boards values ('lisbon/b', 3, '{}');
     insert into outbox select 'lisbon/b', generate_series(1, 3), '1'`,
  ]) {
    equal(await resetsAfter(described), 0, described);
  }
  for (const silent of [
    cards,
    // It may stand for a change in another table.
    'update boards set seq = seq',
    `${cards}; ${both}; ${event}`,
    `${both}; ${event}; ${cards}`,
    `${both}; ${both}; ${event}`,
    // An import, and then an edit that happens to leave the cards as they are.
    `${cards}; ${number}; ${event}`,
  ]) {
    equal(await resetsAfter(silent), 1, silent);
  }
});

test("a trigger that writes to its board again does not make the relay's resets endless", async (t) => {
  await query(`alter table boards add touched bigint not null default 0;
    create function touch() returns trigger language plpgsql as $$ begin
      update boards set touched = touched + 1 where topic = new.topic; return null; end $$;
    create trigger touch after update of seq on boards for each row execute function touch()`);
  startRelay(t);
  const { pages } = await openEdited(t);
  await rig.agree(pages);
});

for (const [name, { cause, mend, named }] of Object.entries(BLINDNESS)) {
  test(`no page is live during ${name}, and the relay names the cause`, async (t) => {
    const admin = `127.0.0.1:${await freePort()}`;
    startRelay(t, { flags: ['--admin', admin] });
    const { topic, pages } = await openEdited(t);
    await query(cause);
    await query(`update boards set cards = '{"unseen": "done"}'`);
    await rig.edit(topic);
    await until('the page says so', () => pages[0]?.state !== 'live');
    match(await (await fetch(`http://${admin}/readyz`)).text(), named);
    match(await refusal(t), named);
    await query(mend);
    await rig.agree(pages);
  });
}

test('refuses tables that cannot work', async (t) => {
  await query(`
    alter table boards alter seq type integer; alter table outbox alter topic type char(80);
    alter table outbox add foreign key (topic) references boards`);
  const log = await refusal(t);
  for (const cause of [/boards.seq must be bigint/, /outbox.topic must be text/, /foreign key/]) {
    match(log, cause);
  }
  await query(`create database bytes encoding 'SQL_ASCII' template template0`);
  const url = rig.postgres.url.replace(/postgres$/, 'bytes');
  rig.postgres.run('psql', url, '-c', docsSql());
  match(await refusal(t, { url }), /encoding must be UTF8/);
});

test('a relay that does not own the boards needs the triggers of the docs, which are its own', async (t) => {
  const bodies = async () => {
    const { rows } = await query(
      `select prosrc from pg_proc where proname like 'board%' order by proname`,
    );
    return rows.map(({ prosrc }) => prosrc.replace(/\s+/g, ' '));
  };
  const first = startRelay(t);
  await rig.heartbeat();
  await end(first);
  const own = await bodies();
  await query(`drop function board_deleted, board_changed cascade;
    alter table boards owner to app; grant select, update on boards to relay`);
  match(await refusal(t), /boards needs the trigger board_deleted/);
  await query(docsSql().replace(/^.*?^--/ms, '--'));
  deepEqual([own.length, await bodies()], [2, own]);
  startRelay(t);
  await openEdited(t);
});

test('pages reload when a partition is truncated or detached', async (t) => {
  await query(`set local role relay; drop table boards;
    create table boards (topic text primary key, seq bigint not null, cards jsonb not null)
      partition by hash (topic);
    create table part partition of boards for values with (modulus 1, remainder 0)`);
  startRelay(t);
  for (const change of ['truncate part', 'alter table boards detach partition part']) {
    const { pages } = await openEdited(t);
    await query(change);
    await rig.agree(pages);
  }
});

test('vouches for no snapshot of other tables with the same names', async (t) => {
  startRelay(t);
  const { topic } = await openEdited(t);
  await query('create schema other; create table other.boards (like boards)');
  const run = async (sql: string) => JSON.parse([await query(sql)].flat().at(-1)?.rows[0].g).run;
  const typed = (table: string) =>
    `select lantern_generation('${topic}', pg_typeof(b)) g from (select) one left join ${table} b on false`;
  const untyped = `select lantern_generation('${topic}') g`;
  ok((await run(typed('boards'))) && (await run(untyped)));
  equal(await run(typed('other.boards')), null);
  equal(await run(`set local search_path = other, public; ${untyped}`), null);
});

test('a schema push that drops what it does not know reloads no page', async (t) => {
  startRelay(t);
  const { topic, pages } = await openEdited(t);
  const { rows } = await query(
    `select tablename from pg_tables where schemaname = 'public' order by 1`,
  );
  deepEqual(rows, [{ tablename: 'boards' }, { tablename: 'outbox' }]);
  await rig.heartbeat();
  const loads = pages[0]?.loads;
  await query('alter table outbox drop txid');
  await rig.edit(topic);
  await rig.heartbeat();
  await rig.agree(pages);
  equal(pages[0]?.loads, loads);
});

test('refuses a second relay under another name', async (t) => {
  startRelay(t, { flags: ['--name', 'one'] });
  await rig.heartbeat();
  match(await refusal(t, { flags: ['--name', 'two'] }), /_outbox\/one.*share one --name/);
});

test('says that its token needs the reset grant, and the page lags until it has it', async (t) => {
  const grant = (topics: string[]) =>
    writeFileSync(
      join(rig.cluster.folder, 'narrow'),
      rig.cluster.token(3_600, ['*'], 'relay', topics),
    );
  grant([]);
  const relay = startRelay(t, { tokenFile: 'narrow' });
  await rig.heartbeat();
  const topic = newTopic();
  const pages = await rig.open(t, 'sydney', [topic]);
  await query(`insert into boards values ('${topic}', 50, '{"imported": "done"}')`);
  await until('it says so', () => /reset grant/.test(relay.log));
  await until('the page lags', () => pages[0]?.state === 'lagging');
  grant(['*']);
  await rig.agree(pages);
});

test("verifies PostgreSQL's certificate whenever libpq would", async (t) => {
  const { folder, data, url } = rig.postgres;
  rig.postgres.run('mkdir', '.postgresql');
  for (const name of [`${data}/server`, '.postgresql/root']) {
    const files = ['-keyout', `${name}.key`, '-out', `${name}.crt`];
    rig.postgres.run('openssl', 'req', '-x509', '-nodes', '-subj', '/CN=db.example', ...files);
  }
  await query('alter system set ssl = on');
  await query('select pg_reload_conf()');
  const [right, wrong] = [`${folder}/${data}/server.crt`, `${folder}/.postgresql/root.crt`];
  for (const [options, cause] of [
    [{ url: `${url}?sslmode=require&sslrootcert=${wrong}` }, /SSL error/],
    [{ url: `${url}?sslrootcert=system` }, /SSL error/],
    [{ env: { PGSSLMODE: 'require', HOME: folder } }, /SSL error/],
    [
      { env: { PGSSLMODE: 'verify-full', PGSSLROOTCERT: right } },
      /hostname .* could not be verified/,
    ],
    [{ env: { PGSSLCRL: 'revoked.pem' } }, /cannot honour sslcrl/],
  ] as const) {
    const relay = startRelay(t, { ...options, pulseUrl: null });
    await until(`it refuses ${JSON.stringify(options)}`, () => cause.test(relay.log));
    await end(relay);
  }
  startRelay(t, {
    url: `${url}?sslmode=require`,
    pulseUrl: url,
    env: { PGSSLMODE: 'verify-full', PGSSLROOTCERT: right },
  });
  await rig.heartbeat();
});

test("vouches for a standby's snapshot only while heartbeats reach it", async (t) => {
  const { postgres } = rig;
  startRelay(t);
  const { topic } = await openEdited(t);
  const port = await freePort();
  postgres.run('pg_basebackup', '-d', postgres.url, '-D', 'standby', '-R', '-c', 'fast', '-N');
  const server = postgres.spawn(
    'postgres',
    '-D',
    'standby',
    '-p',
    `${port}`,
    '-h',
    '127.0.0.1',
    '-k',
    '',
  );
  const standby = postgres.connect(`postgres://app@127.0.0.1:${port}/postgres`);
  t.after(() => standby.end().then(() => end(server, 'SIGQUIT')));
  const run = async () => JSON.parse((await rig.docs.fetchBoard(standby, topic)).generation).run;
  await until('it is vouched for', () => run().catch(() => false));
  await standby.query('select pg_wal_replay_pause()');
  await until('it is not', async () => (await run()) === null);
  await standby.query('select pg_wal_replay_resume()');
  await until('it is again', run);
  postgres.run('pg_ctl', 'promote', '-D', 'standby');
  equal(await run(), null);
});

test('waits for Retry-After from an overloaded home, and then sends its rows', async (t) => {
  const WAIT_MS = 13_000; // Longer than the relay retries a row before it reads it again.
  const sentAtMs: number[] = [];
  const [replica] = rig.cluster.addresses('lisbon');
  const proxy = createServer(async (request, response) => {
    const body = await text(request);
    if (body.includes('/mistakes/') && sentAtMs.push(performance.now()) === 1) {
      response.writeHead(429, { 'retry-after': `${WAIT_MS / 1000}` });
      response.end('{"error": "overloaded", "message": "busy"}');
      return;
    }
    const headers = { authorization: `${request.headers.authorization}` };
    const init = { method: request.method, headers, body: body || undefined };
    const reply = await fetch(`${replica}${request.url}`, init);
    response.writeHead(reply.status).end(await reply.text());
  });
  const port = await freePort();
  t.after(() => proxy.close());
  proxy.listen(port, '127.0.0.1');
  const relay = startRelay(t, { replicas: `http://127.0.0.1:${port}` });
  await until('no claim can name the board', () => /claimed the boards of lisbon/.test(relay.log));
  await query(`insert into boards values ('${newTopic()}', 0, '{}')`);
  await rig.drained();
  const [refusedAtMs = 0, nextAtMs = 0] = sentAtMs;
  ok(nextAtMs - refusedAtMs > WAIT_MS - 10, `it waited ${nextAtMs - refusedAtMs} ms`);
});

test('can be removed as the docs say', async (t) => {
  const relay = startRelay(t);
  await rig.heartbeat();
  await end(relay);
  await query(`${rig.cluster.example('outbox.md', 'remove.sql')}; drop table outbox`);
  equal((await query(`insert into boards values ('lisbon/a', 0, '{}')`)).rowCount, 1);
});

test('follows a failover though the old primary still runs', async (t) => {
  startRelay(t, { url: await rig.postgres.namedUrl(t, 'relay') });
  const { topic, pages } = await openEdited(t);
  await rig.postgres.failOver();
  await rig.edit(topic);
  await rig.agree(pages);
});
