// A deleted board leaves its pages, however old their snapshots are and however late a relay is.

import { deepEqual, equal, notEqual, ok } from 'node:assert/strict';
import { after, before, type TestContext, test } from 'node:test';
import { end, until } from './cluster.ts';
import { Rig } from './outbox-rig.ts';

let rig: Rig;
const query = (sql: string) => rig.postgres.pool.query(sql);

before(async () => {
  rig = await Rig.start();
  // Older than the outbox, so the first relay starts a generation that they have no edit in.
  await query(`insert into boards values
    ('lisbon/old/deleted', 7, '{"a": "todo"}'), ('lisbon/old/renamed', 7, '{"a": "todo"}')`);
  await query('delete from outbox');
});
after(() => rig.stop());

/** A page that goes on getting the snapshot that it got first, as from a standby, until `catchUp`. */
async function stalePage(t: TestContext, topic: string) {
  let old: object | undefined = await rig.fetchBoard(topic);
  const catchUp = () => {
    old = undefined;
  };
  const page = { cards: {}, state: '', loads: 0, catchUp };
  const load = async () => {
    page.loads++;
    return old ?? rig.fetchBoard(topic);
  };
  rig.docs.openBoard(
    rig.connect(t, 'sydney'),
    topic,
    load,
    (cards: object) => Object.assign(page, { cards }),
    (state: string) => Object.assign(page, { state }),
  );
  await until('the page is live', () => page.state === 'live');
  return page;
}

for (const [name, change] of Object.entries({
  deleted: 'delete from boards',
  renamed: `update boards set topic = 'lisbon/old/elsewhere'`,
})) {
  test(`a page does not settle on an old snapshot of a board that was ${name}`, async (t) => {
    const topic = `lisbon/old/${name}`;
    rig.startRelay(t);
    await rig.heartbeat();
    await rig.heartbeat();
    const page = await stalePage(t, topic);
    const { loads } = page;

    await query(`${change} where topic = '${topic}'`);
    await until('it has tried twice', () => page.loads >= loads + 2);
    notEqual(page.state, 'live');

    page.catchUp();
    await until('it is empty', () => Object.keys(page.cards).length === 0);
  });
}

test("a board that is made again moves past the number of its deletion's reset", async (t) => {
  const topic = 'lisbon/again/board';
  const first = rig.startRelay(t);
  await rig.heartbeat();
  await end(first);
  const gone = JSON.parse((await rig.fetchBoard(topic)).generation).number + 50;
  // As a relay leaves it, which may yet send it.
  await query(`insert into outbox values ('${topic}', 0, '{"lantern_gone": ${gone}}');
    insert into boards values ('${topic}', 0, '{"new": "todo"}')`);

  rig.startRelay(t);
  await rig.drained(topic);

  equal((await rig.fetchBoard(topic)).seq, gone + 1);
  const [page] = await rig.open(t, 'sydney', [topic]);
  deepEqual(page?.cards, { new: 'todo' });
});

for (const [name, change] of Object.entries({
  deleted: 'delete from boards',
  renamed: `update boards set topic = topic || '/elsewhere'`,
  'numbered-back': `update boards set seq = 1, cards = '{}'`,
})) {
  test(`the reset of a board that was ${name} passes numbers that no event had`, async (t) => {
    const topic = `lisbon/ahead/${name}`;
    const first = rig.startRelay(t);
    await rig.heartbeat();
    await rig.edit(topic);
    await rig.drained();
    await end(first);
    await query(`update boards set seq = seq + 5 where topic = '${topic}'`);
    const { seq } = await rig.fetchBoard(topic);
    await query(`${change} where topic = '${topic}'`);

    rig.startRelay(t);
    await rig.drained();

    const head = await new Promise<number>((resolve) => {
      const onCaughtUp = (latest: { seq: number }) => resolve(latest.seq);
      rig.connect(t, 'lisbon').subscribe(topic, { onCaughtUp, onEvent() {}, onReset() {} });
    });
    ok(head > seq, `the reset is ${head}, and a snapshot may have ${seq}`);
  });
}

for (const [name, change] of Object.entries({
  deleted: 'delete from boards',
  renamed: `update boards set topic = topic || '/elsewhere'`,
  'numbered-back': `update boards set seq = 0, cards = '{}'`,
})) {
  test(`a board that was ${name} can be edited while its old rows wait`, async (t) => {
    const topic = `lisbon/remade/${name}`;
    const life = async () => (await query('table public_lantern.lantern_incarnation')).rows;
    const before = await life();
    await rig.edit(topic, 2);
    await query(`${change} where topic = '${topic}'`);
    await rig.edit(topic, 3);

    deepEqual(await life(), before, 'that is no loss of history');
    rig.startRelay(t);
    await rig.open(t, 'sydney', [topic]);
    await rig.drained();
  });
}

test('a deletion commits though a relay has taken a row that it still sees', async (t) => {
  const topic = 'lisbon/remade/repeatable';
  await rig.edit(topic);
  const session = await rig.postgres.pool.connect();
  t.after(() => session.release());
  await session.query(`begin isolation level repeatable read;
    delete from boards where topic = '${topic}'`);
  await query(`set local lantern.relay = 'on'; delete from outbox where topic = '${topic}'`);

  await session.query('set constraints all immediate');

  const { rows } = await session.query(`select current_setting('lantern.relay', true) as flag`);
  notEqual(rows[0].flag, 'on');
  await session.query('commit');
  equal(await rig.waiting(topic), 1);
});

test("a deletion keeps its reset, though its transaction also clears the board's rows", async () => {
  const where = `where topic = 'lisbon/erased/board'`;
  await rig.edit('lisbon/erased/board');
  await query(`delete from boards ${where}; delete from outbox ${where}`);
  equal(await rig.waiting('lisbon/erased/board'), 1);
});

test('a deletion does not wait for a relay that holds its rows', async (t) => {
  const topic = 'lisbon/remade/held';
  await rig.edit(topic);
  const relay = await rig.postgres.pool.connect();
  t.after(() => relay.query('rollback').then(() => relay.release()));
  await relay.query(`begin; select from outbox where topic = '${topic}' for update`);

  await query(`set local statement_timeout = '20s'; delete from boards where topic = '${topic}';
    set constraints all immediate`);
});

test("the triggers use the outbox's key, whatever the collation of boards", async (t) => {
  const session = await rig.postgres.pool.connect();
  t.after(() => session.query('rollback').then(() => session.release()));
  const pagesRead = async () => {
    const sql = `select sum(pg_stat_get_xact_blocks_fetched(indexrelid))::int as pages
      from pg_index where indrelid = 'outbox'::regclass`;
    return (await session.query(sql)).rows[0].pages;
  };
  await session.query(`begin; alter table boards alter topic type text collate "POSIX";
    insert into outbox select 'lisbon/bulk/' || n, 1, '1' from generate_series(1, 50000) n;
    set constraints all immediate`);
  const before = await pagesRead();

  await rig.edit('lisbon/collated', 2, session);
  await session.query(`update boards set seq = 0 where topic = 'lisbon/collated';
    delete from boards where topic = 'lisbon/collated'`);

  const pages = (await pagesRead()) - before;
  ok(pages < 150, `they read ${pages} pages`);
});
