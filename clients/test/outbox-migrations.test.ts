// Changes to the database that fire no trigger, and copies of it that no relay reads.

import { deepEqual, equal, match, notEqual, ok } from 'node:assert/strict';
import { after, before, beforeEach, type TestContext, test } from 'node:test';
import { end, until } from './cluster.ts';
import { Gate, READ } from './outbox-gate.ts';
import { Rig, soon } from './outbox-rig.ts';

const BOARDS = 'create table boards (topic text primary key, seq bigint not null, cards jsonb)';
const OUTBOX = 'create table outbox (topic text, seq bigint, data json, primary key (topic, seq))';

let rig: Rig;
let count = 0;
const query = (sql: string) => rig.postgres.pool.query(sql);
const generationIn = async (db: object, topic: string) =>
  JSON.parse((await rig.docs.fetchBoard(db, topic)).generation);

before(async () => {
  rig = await Rig.start();
});
after(() => rig.stop());
beforeEach(() =>
  query(`drop schema if exists public, public_lantern cascade; create schema public;
    ${BOARDS}; ${OUTBOX}`),
);

async function openEdited(t: TestContext) {
  const topic = `lisbon/migrations/${++count}`;
  await rig.heartbeat();
  await rig.edit(topic, 2);
  await rig.drained();
  return { topic, pages: await rig.open(t, 'sydney', [topic]) };
}

test('pages reload when a column is swapped for another, or made again', async (t) => {
  await query(`alter table boards add next jsonb default '{"converted": "todo"}'`);
  rig.startRelay(t);
  const { pages } = await openEdited(t);
  for (const change of [
    `alter table boards rename cards to was; alter table boards rename next to cards`,
    `alter table boards drop cards, add cards jsonb default '{}'`,
  ]) {
    await query(change);
    await rig.agree(pages);
  }
});

test('a relay replaces the functions of one that watched no columns', async (t) => {
  const first = rig.startRelay(t);
  const { topic } = await openEdited(t);
  await end(first);
  await query(`create or replace function lantern_tables(
      out part oid, out watcher text, out events text, out version text)
    returns setof record language sql as $$ select 0::oid, '', '', 'always the same' $$`);
  rig.startRelay(t);
  await rig.heartbeat();
  const generation = async () => (await generationIn(rig.postgres.pool, topic)).number;
  const before = await generation();
  await query(`alter table boards drop cards, add cards jsonb default '{}'`);
  await until('a generation starts', async () => (await generation()) > before);
});

test("a relay that meets 0.4.0's tables during a dump goes on, and adds no table", async (t) => {
  const first = rig.startRelay(t);
  await rig.heartbeat();
  await end(first);
  await query(`alter table public_lantern.lantern_generations rename to former;
    create table public_lantern.lantern_generations (
      home text primary key, topic text not null, generation bigint not null,
      identity text not null, stamp text not null, run text not null,
      beat bigint not null, key text, written_at timestamptz not null, stored_at timestamptz);
    insert into public_lantern.lantern_generations
    select home, topic, generation, identity, stamp, run, beat, key, written_at, stored_at
    from public_lantern.former where home in ('lisbon', 'sydney');
    drop table public_lantern.former`);
  const tables = 'public_lantern.lantern_generations, public_lantern.lantern_incarnation';
  const dump = await rig.postgres.pool.connect();
  try {
    await dump.query(`begin; lock table boards, outbox, ${tables} in access share mode`);
    rig.startRelay(t);
    await openEdited(t);
  } finally {
    dump.release(true);
  }
  // As `pg_restore --clean` of that dump begins.
  await query(`drop table ${tables}; drop schema public_lantern`);
});

test("a new schema with the name of the relay's role changes nothing", async (t) => {
  rig.startRelay(t);
  const { topic, pages } = await openEdited(t);
  t.after(() => query('drop schema if exists app, app_lantern cascade'));
  await query('create schema app');
  await rig.heartbeat();
  await rig.edit(topic);
  await rig.agree(pages);
  equal((await query(`select to_regnamespace('app_lantern') id`)).rows[0].id, null);
});

test('nor does one that is there before the first relay', async (t) => {
  await query('create schema app');
  const relay = rig.startRelay(t);
  t.after(() => query('drop schema if exists app, app_lantern cascade'));
  await until('it is set up', () => /watching/.test(relay.log));
  await query(`select public.lantern_generation('lisbon/board')`);
});

test("pages reload while a partition's detaching waits for an older transaction", async (t) => {
  await query(`drop table boards; ${BOARDS} partition by hash (topic);
    create table part partition of boards for values with (modulus 1, remainder 0)`);
  rig.startRelay(t);
  const { topic, pages } = await openEdited(t);
  const report = await rig.postgres.pool.connect();
  await report.query('begin; select from boards');
  const detached = query('alter table boards detach partition part concurrently');
  t.after(() => {
    report.release(true);
    return detached;
  });
  await until('the board has gone', async () => (await rig.fetchBoard(topic)).seq === 0);
  await until('the page is empty', () => Object.keys({ ...pages[0]?.cards }).length === 0);
});

test('vouches for no snapshot of a copy made from a template', async (t) => {
  const urlOf = (name: string) => rig.postgres.url.replace(/postgres$/, name);
  const topic = 'lisbon/template/board';
  const runIn = async (name: string) => {
    const db = rig.postgres.connect(urlOf(name));
    return (await generationIn(db, topic).finally(() => db.end())).run;
  };
  await query('create database original');
  rig.postgres.run('psql', urlOf('original'), '-c', `${BOARDS}; ${OUTBOX}`);
  const relay = rig.startRelay(t, { url: urlOf('original') });
  await until('it is vouched for', () => runIn('original').catch(() => false));
  await end(relay);

  await query('create database copy template original');

  ok(await runIn('original'));
  equal(await runIn('copy'), null);
});

test("refuses to use another outbox's functions, and works once they are off its path", async (t) => {
  rig.startRelay(t);
  await rig.heartbeat();
  // The trigger is as an earlier relay would have left it.
  await query(`create role second login superuser; create schema second; set local role second;
    ${BOARDS}; ${OUTBOX};
    do $$ begin execute format('create trigger board_deleted_%s after delete on boards
      for each row execute function board_deleted()', 'boards'::regclass::oid); end $$`);
  const url = rig.postgres.url.replace('app@', 'second@');
  const options = { url, flags: ['--name', 'second'] };

  const refused = rig.startRelay(t, options);
  await until('it gives up', () => refused.exitCode === 1 && refused.stderr?.closed);
  match(refused.log, /take public off/);

  await query('alter role second set search_path = second');
  rig.startRelay(t, options);
  const db = rig.postgres.connect(url);
  t.after(() => db.end());
  await until('it is vouched for', () =>
    generationIn(db, 'lisbon/second/board').then(
      (generation) => generation?.run,
      () => false,
    ),
  );
  const { rows } = await query(`select distinct pronamespace::regnamespace::text as schema
    from pg_trigger join pg_proc on pg_proc.oid = tgfoid where tgrelid = 'second.boards'::regclass`);
  deepEqual(rows, [{ schema: 'second' }]);
});

test("mends the docs' functions if they were made in another schema than they name", async (t) => {
  const { postgres } = rig;
  await query(`create role shop login superuser; create schema shop authorization shop;
    alter role shop set search_path = shop`);
  const url = postgres.url.replace('app@', 'shop@');
  const original = postgres.pool;
  const shop = postgres.connect(url);
  postgres.pool = shop;
  t.after(() => {
    postgres.pool = original;
    return shop.end();
  });
  await query(rig.cluster.example('outbox.md', 'outbox.sql'));
  rig.startRelay(t, { url, flags: ['--name', 'shop'] });
  const topic = 'lisbon/shop/board';
  await until('it has started', () => generationIn(shop, topic).catch(() => false));
  await rig.edit(topic);
  await rig.drained();
  const pages = await rig.open(t, 'sydney', [topic]);
  await query(`update boards set cards = '{"by hand": "done"}'`);
  await rig.agree(pages);

  // The change is made while the function ignores it.
  await query(`alter function board_changed set search_path = public;
    update boards set cards = '{"unseen": "done"}'`);
  await rig.agree(pages);
});

test("the application's columns may have the names that the relay's queries use", async (t) => {
  await query(`alter table boards add head text;
    alter table outbox add writer text, add from_seq text`);
  rig.startRelay(t);
  const { pages } = await openEdited(t);
  await query(`update boards set cards = '{"imported": "todo"}'`);
  await rig.agree(pages);
  notEqual(pages[0]?.loads, 1);
});

test('a generation starts when a value of an enum is renamed', async (t) => {
  await query(`create type stage as enum ('draft'); create type tag as enum ('draft');
    alter table boards add stage stage, add tags tag[]`);
  rig.startRelay(t);
  const { topic } = await openEdited(t);
  const generation = async () => (await generationIn(rig.postgres.pool, topic)).number;
  for (const type of ['stage', 'tag']) {
    await rig.heartbeat();
    const before = await generation();
    await query(`alter type ${type} rename value 'draft' to 'review'`);
    await until('it has', async () => (await generation()) > before);
  }
});

test('a generation starts when part of a composite type changes, at any depth', async (t) => {
  await query(`create type mood as enum ('calm'); create type person as (name text, mood mood);
    create domain owner as person; create type team as (owners owner[]);
    alter table boards add team team`);
  rig.startRelay(t);
  const { topic } = await openEdited(t);
  const generation = async () => (await generationIn(rig.postgres.pool, topic)).number;
  for (const change of [
    'team rename attribute owners to members',
    'person rename attribute name to title',
    `mood rename value 'calm' to 'idle'`,
  ]) {
    await rig.heartbeat();
    const before = await generation();
    await query(`alter type ${change}`);
    await until(`it has, after ${change}`, async () => (await generation()) > before);
  }
});

test('an edit that comes after a generation is not sent under the one before', async (t) => {
  const gate = await Gate.before(t, rig.postgres.url);
  rig.startRelay(t, { url: gate.url, pulseUrl: rig.postgres.url });
  const { topic } = await openEdited(t);
  const generation = () => generationIn(rig.postgres.pool, topic);
  const before = (await generation()).number;
  gate.hold(READ);
  await rig.edit(topic);
  await until('the read is held', () => gate.isHolding);
  await query('alter table boards add note text');
  await until('a generation starts', async () => (await generation()).number > before);
  await rig.edit(topic);
  gate.release(READ);
  await rig.drained();
  ok((await rig.fetchBoard(topic)).seq > (await generation()).number, 'it was sent as a reset');
});

test("a board that is made again during its deletion's reset still gets one", async (t) => {
  const gate = await Gate.before(t, rig.postgres.url);
  rig.startRelay(t, { url: gate.url, pulseUrl: rig.postgres.url, flags: ['--name', 'remade'] });
  await rig.heartbeat();
  const topic = 'lisbon/remade/board';
  const LAST_STEP = 'select topic, 0, format';
  gate.hold(LAST_STEP);
  await query(`insert into boards values ('${topic}', 3, '{}'); delete from boards`);
  await until('the reset is held', () => gate.isHolding);
  await rig.edit(topic);
  gate.release(LAST_STEP);
  await rig.drained();
  ok((await rig.fetchBoard(topic)).seq > 3, 'it has passed the number that a snapshot may have');
});

test('a board with no topic can be deleted', async (t) => {
  await query(`drop table boards; ${BOARDS.replace('primary key', 'unique')}`);
  rig.startRelay(t);
  await rig.heartbeat();
  await query(`insert into boards values (null, 0, '{}')`);
  equal((await query('delete from boards')).rowCount, 1);
});

test("rows can be deleted while the relay's tables are missing, which then stay so until the commit", async (t) => {
  const first = rig.startRelay(t);
  const { topic, pages } = await openEdited(t);
  await end(first);
  await query('drop schema public_lantern cascade');
  const purge = await rig.postgres.pool.connect();
  t.after(() => purge.release(true));
  await purge.query('begin');
  await rig.edit(topic, 1, purge);
  await purge.query('set constraints all immediate; delete from outbox');
  const relay = rig.startRelay(t);
  await until('it waits', () => /vouch for the tables.*lock timeout/.test(relay.log));
  await purge.query('commit');
  await rig.heartbeat();
  await rig.agree(pages);
});

test('adds the index on txid again if only that is dropped', async (t) => {
  rig.startRelay(t);
  await rig.heartbeat();
  await query('drop index outbox_txid_idx; create table outbox_txid_idx ()');
  const sql = `select from pg_indexes where tablename = 'outbox' and indexdef like '%(txid)'`;
  await until('it is back', async () => (await query(sql)).rowCount);
});

test("an idle relay fires none of the application's statement triggers", async (t) => {
  await query(`create table fired (name text);
    create function note() returns trigger language plpgsql
      as $$ begin insert into fired values (tg_table_name); return null; end $$;
    create trigger note after update on boards execute function note();
    create trigger note after insert or delete on outbox execute function note()`);
  const first = rig.startRelay(t); // It deals with whatever earlier tests have left.
  await openEdited(t);
  await end(first);
  const firesNone = async () => {
    for (let beats = 0; beats < 3; beats++) await rig.heartbeat();
    deepEqual((await query('select name from fired')).rows, []);
  };
  await query('delete from fired');
  rig.startRelay(t);
  await firesNone();
  await openEdited(t);
  await query('delete from fired');
  await firesNone();
});

test("pages reload after the application's schema is restored under another name", async (t) => {
  const { postgres } = rig;
  const relay = rig.startRelay(t);
  const { topic, pages } = await openEdited(t);
  pages.push(...(await openEdited(t)).pages); // This board loses nothing.
  postgres.run('pg_dump', '-n', 'public', '-f', 'public.sql', postgres.url);
  await rig.edit(topic);
  await rig.agree(pages);
  await end(relay);
  const loads = pages.map((page) => page.loads);

  await query('create database restored');
  const url = postgres.url.replace(/postgres$/, 'restored');
  postgres.run('psql', '-f', 'public.sql', url);
  const original = postgres.pool;
  const restored = postgres.connect(url);
  postgres.pool = restored;
  t.after(() => {
    postgres.pool = original;
    return restored.end();
  });
  rig.startRelay(t, { url });
  await rig.heartbeat();
  // They wait out 12 s of silence, 5 s for the new name, and up to 10 s at random.
  const haveReloaded = () => pages.every((page, i) => page.loads !== loads[i]);
  await soon('both have reloaded', haveReloaded, 27_000);
  await rig.agree(pages);
});

test("a database made from another's schema sends heartbeats under its own name", async (t) => {
  const { postgres } = rig;
  rig.startRelay(t);
  await rig.heartbeat();
  await rig.heartbeat();
  await query('create database shard');
  const url = postgres.url.replace(/postgres$/, 'shard');
  postgres.run('pg_dump', '--schema-only', '-f', 'schema.sql', postgres.url);
  postgres.run('psql', '-f', 'schema.sql', url);
  const db = postgres.connect(url);
  t.after(() => db.end());
  rig.startRelay(t, { url });
  await until('it has sent one', () => generationIn(db, 'lisbon/shard/board'));
  equal((await generationIn(db, 'lisbon/shard/board')).topic, 'lisbon/_outbox/shard');
});
