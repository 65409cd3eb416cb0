// Nothing that a board or a backlog does stops the relay for good.

import { equal, match } from 'node:assert/strict';
import { after, before, beforeEach, test } from 'node:test';
import { range } from '../typescript/test/fakes.ts';
import { end, until } from './cluster.ts';
import { Rig } from './outbox-rig.ts';

let rig: Rig;
const query = (sql: string) => rig.postgres.pool.query(sql);

before(async () => {
  rig = await Rig.start();
});
after(() => rig.stop());
beforeEach(() =>
  query(`drop schema if exists public, public_lantern cascade; create schema public;
    create table boards (topic varchar primary key, seq bigint not null, cards jsonb not null);
    create table outbox (topic varchar, seq bigint, data json, primary key (topic, seq))`),
);

test("boards that refuse their reset hold up no other's, and go on once they allow it", async (t) => {
  const topics = range(8).map((i) => `lisbon/archive/${i}`);
  const first = rig.startRelay(t);
  await rig.heartbeat();
  for (const topic of topics) await rig.edit(topic);
  await rig.drained();
  await end(first);
  await query(`update boards set cards = '{"imported": "todo"}'`);
  await query(`alter table boards add constraint archived check (topic ~ '3$') not valid`);

  const relay = rig.startRelay(t);
  await rig.drained('lisbon/archive/3');
  await until('it says why', () => /cannot reset lisbon\/archive.*"archived"/.test(relay.log));
  equal(await rig.waiting(), 7);

  await query('alter table boards drop constraint archived');
  await rig.drained();
});

test('names a trigger that keeps seq from moving, and goes on once it is exempt', async (t) => {
  const topic = 'lisbon/numbered/board';
  const trigger = (when: string) => `create trigger next_number before update on boards
    for each row ${when} execute function next_number()`;
  await query(`create function next_number() returns trigger language plpgsql
    as $$ begin new.seq := old.seq + 1; return new; end $$; ${trigger('')};
    insert into boards values ('${topic}', 5, '{}')`);
  const relay = rig.startRelay(t);
  await rig.heartbeat();
  await rig.edit(topic);
  await until('it gives up', () => /cannot reset/.test(relay.log));
  match(relay.log, /numbered\/board: a trigger keeps its seq from moving/);
  equal((await rig.fetchBoard(topic)).seq, 6);

  await query(`drop trigger next_number on boards;
    ${trigger(`when (current_setting('lantern.relay', true) is distinct from 'on')`)}`);
  await rig.drained();
  await rig.open(t, 'sydney', [topic]);
});

test('sends a backlog that takes longer to scan than any other statement may', async (t) => {
  // It fits the relay's query better than the built-in, and stands for a slow disk.
  await query(`create function "left"(varchar, int) returns text language sql as $$
    select $1::text from pg_sleep(case current_setting('enable_indexscan') when 'off' then 21 else 0 end) $$`);
  await rig.edit('lisbon/slow/board');
  const relay = rig.startRelay(t);
  await until('its first scan is cut short', () => /statement timeout/.test(relay.log));
  await until('it has scanned', () => /can read the outbox again/.test(relay.log));
  await query('alter function "left"(varchar, int) rename to unused');
  await rig.drained();
});
