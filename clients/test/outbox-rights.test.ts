// The outbox's trigger functions run as their owner, and must lend that to nobody.

import { deepEqual, equal, match, notDeepEqual, rejects } from 'node:assert/strict';
import { after, before, beforeEach, type TestContext, test } from 'node:test';
import { end, until } from './cluster.ts';
import { knownBug } from './marks.ts';
import { Rig, soon } from './outbox-rig.ts';

const FUNCTIONS = ['board_changed', 'board_deleted', 'lantern_purged'];
const TABLES = `create table boards (topic text primary key, seq bigint not null, cards jsonb not null);
  create table outbox (topic text, seq bigint, data json not null, primary key (topic, seq))`;
/** Open to all, and with no check of the table, as an earlier relay or manual made them. */
const UNCHECKED = FUNCTIONS.map(
  (name) => `create function ${name}() returns trigger language plpgsql
    security definer set search_path = public, public_lantern, pg_temp
    as $$ begin perform old::text, new::text; return null; end $$`,
).join(';');

let rig: Rig;
const query = (sql: string) => rig.postgres.pool.query(sql);
const urlOf = (role: string) => rig.postgres.url.replace('app@', `${role}@`);

before(async () => {
  rig = await Rig.start();
  await rig.addRelayRole();
  await query('create role guest login');
});
after(() => rig.stop());
beforeEach(() =>
  query(`drop schema if exists public, public_lantern cascade; create schema public;
    grant usage on schema public to public; grant create on schema public to relay`),
);

/** A login with no grants, and a table whose rows say who reads them as text. */
async function guest(t: TestContext) {
  const pool = rig.postgres.connect(urlOf('guest'));
  const session = await pool.connect();
  t.after(() => {
    session.release();
    return pool.end();
  });
  const readers: unknown[] = [];
  session.on('notice', ({ message }) => readers.push(message));
  await session.query(`create temp table boards (topic text, seq bigint);
    create function pg_temp.tell(boards) returns text language plpgsql
      as $$ begin raise notice '%', current_user; return ''; end $$;
    create cast (boards as text) with function pg_temp.tell(boards)`);
  return {
    borrow: (name: string) =>
      session.query(`create trigger ${name} after insert or delete on boards
        for each row execute function ${name}()`),
    async fire() {
      await session.query(`insert into boards values ('atlantis/a', 1); delete from boards`);
      return readers.splice(0);
    },
  };
}

for (const [maker, sql] of Object.entries({
  relay: (): string => TABLES,
  manual: () => rig.cluster.example('outbox.md', 'outbox.sql'),
})) {
  test(`no other login can use the functions that the ${maker} makes`, async (t) => {
    await query(`set local role relay; ${sql()}`);
    rig.startRelay(t, { url: urlOf('relay') });
    await rig.heartbeat();
    const { borrow } = await guest(t);
    for (const name of FUNCTIONS) await rejects(borrow(name), /permission denied for function/);
  });
}

test('a relay mends the functions that it finds, so that triggers made earlier do nothing', async (t) => {
  await query(`set local role relay; ${TABLES}; ${UNCHECKED}`);
  const { borrow, fire } = await guest(t);
  for (const name of FUNCTIONS) await borrow(name);
  equal((await fire())[0], 'relay');

  rig.startRelay(t, { url: urlOf('relay') });
  await rig.heartbeat();

  const life = async () => (await query('table public_lantern.lantern_incarnation')).rows;
  const before = await life();
  deepEqual([await fire(), await rig.waiting(), await life()], [[], 0, before]);
});

test('a relay that cannot mend them refuses to run, and gives the statements', async (t) => {
  await query(`${UNCHECKED}; set local role relay; ${TABLES}`);
  const relay = rig.startRelay(t, { url: urlOf('relay') });
  await until('the relay gives up', () => relay.exitCode === 1 && relay.stderr?.closed);
  match(relay.log, /open to every login/);

  await query(`${/owner run: (.*;)/s.exec(relay.log)?.[1]}`);

  rig.startRelay(t, { url: urlOf('relay') });
  await rig.heartbeat();
  await rejects((await guest(t)).borrow('board_changed'), /permission denied for function/);
});

test('the statements are only those for the other owner, if the functions have two', async (t) => {
  await query(`create role keeper login; grant create on schema public to keeper;
    set local role relay; ${TABLES}; ${UNCHECKED}; reset role;
    alter function board_changed owner to keeper; alter function board_deleted owner to keeper`);
  const relay = rig.startRelay(t, { url: urlOf('relay') });
  await until('the relay gives up', () => relay.exitCode === 1 && relay.stderr?.closed);

  await query(`set local role keeper; ${/owner run: (.*;)/s.exec(relay.log)?.[1]}`);

  rig.startRelay(t, { url: urlOf('relay') });
  await rig.heartbeat();
});

test("the functions call nothing of another login's that fits better than the built-in", async (t) => {
  await query(`set local role relay; ${TABLES.replaceAll('topic text', 'topic varchar')}`);
  const relay = rig.startRelay(t, { url: urlOf('relay') });
  await rig.heartbeat();
  await end(relay);
  const trap = `language plpgsql as $$ begin raise 'it ran as %', current_user; end $$`;
  const equals = (left: string, right: string) => `
    create function same(${left}, ${right}) returns boolean ${trap};
    create operator = (leftarg = ${left}, rightarg = ${right}, function = same);`;
  await query(`grant create on schema public to guest; set local role guest;
    ${equals('oid', 'regclass')} ${equals('varchar', 'varchar')}
    create function unnest(varchar[]) returns setof varchar ${trap};
    create table lantern_incarnation (id text check (false))`);
  const life = async () => (await query('table public_lantern.lantern_incarnation')).rows;
  const before = await life();

  await query(`insert into boards values ('lisbon/a', 1, '{}')`);
  await query('update boards set seq = 2');
  await query('delete from boards');
  equal(await rig.waiting(), 3);
  await query('delete from outbox');
  notDeepEqual(await life(), before);
});

test('a relay runs no query while a stranger may create functions on its path', async (t) => {
  await query(`set local role relay; ${TABLES}`);
  const relay = rig.startRelay(t, { url: urlOf('relay') });
  await rig.heartbeat();

  await query('grant create on schema public to public');
  await until('it says so', () => /cannot read new rows.*revoke create on schema/.test(relay.log));
  const late = rig.startRelay(t, { url: urlOf('relay') });
  await until('one that starts gives up', () => late.exitCode === 1);

  await query('revoke create on schema public from public');
  await rig.heartbeat();
});

async function refuseMoreConnections(t: TestContext) {
  await query(`set local role relay; ${TABLES}`);
  const relay = rig.startRelay(t, { url: urlOf('relay') });
  await rig.heartbeat();
  t.after(() => query('alter role relay connection limit -1'));
  await query('alter role relay connection limit 0');
  await until('it is refused', () => /too many connections/.test(relay.log));
}

test('a relay goes on while the database takes no more connections', async (t) => {
  await refuseMoreConnections(t);
  await rig.edit('lisbon/full/board');
  await soon('the row is sent', async () => !(await rig.waiting()), 5_000);

  // The refusal may have come from a new primary, so the relay vouches for no board meanwhile.
  await rig.heartbeat();
  const pages = await rig.open(t, 'sydney', ['lisbon/full/board'], 'lagging');
  await query('alter role relay connection limit -1');
  await rig.agree(pages);
});

test('pages that get every edit are live, though the database takes no more connections', {
  ...knownBug('full-database-shows-lagging'),
}, async (t) => {
  await refuseMoreConnections(t);
  const topic = 'lisbon/still-full/board';
  await rig.edit(topic);
  await rig.heartbeat();

  const page = rig.follow(rig.connect(t, 'sydney'), topic, () => rig.fetchBoard(topic));
  await rig.agree([page], 'live', soon);
});
