// Numbers on a board's topic that did not come from its database, and topics that are refused.

import { deepEqual, equal, ok } from 'node:assert/strict';
import { writeFileSync } from 'node:fs';
import { join } from 'node:path';
import { after, before, type TestContext, test } from 'node:test';
import { Publisher } from 'lantern-client';
import { until } from './cluster.ts';
import { ASK_FOR_RESETS, FULL_SCAN, Gate } from './outbox-gate.ts';
import { type RelayOptions, Rig, soon } from './outbox-rig.ts';

let rig: Rig;
let count = 0;
const query = (sql: string) => rig.postgres.pool.query(sql);
const foreigner = () =>
  new Publisher({ addresses: rig.cluster.addresses('lisbon'), token: rig.cluster.token(600) });
const grant = (...topics: string[]) =>
  writeFileSync(
    join(rig.cluster.folder, 'narrow'),
    rig.cluster.token(3_600, ['lisbon/_outbox/*', 'lisbon/strangers/*', ...topics]),
  );

before(async () => {
  rig = await Rig.start();
});
after(() => rig.stop());

async function openEdited(t: TestContext, options?: RelayOptions) {
  const topic = `lisbon/strangers/${++count}`;
  const relay = rig.startRelay(t, options);
  await rig.heartbeat();
  await rig.edit(topic);
  await rig.drained(topic);
  return { topic, relay, pages: await rig.open(t, 'sydney', [topic]) };
}

test("a new board's first edit shows while its snapshots are behind", async (t) => {
  await openEdited(t);
  const topic = 'lisbon/strangers/new';
  const snapshot = await rig.fetchBoard(topic);
  equal(JSON.parse(snapshot.generation).number, 0, 'in a later one, a first edit is a reset');
  const page = { state: '', events: 0 };
  rig.connect(t, 'lisbon').follow(topic, {
    load: async () => snapshot,
    onEvent: () => page.events++,
    onState: (state) => Object.assign(page, { state }),
  });
  await until('it is live', () => page.state === 'live');
  await rig.edit(topic);
  await soon('the edit shows', () => page.events > 0);
});

test('a page loses an event that something else published, and other boards are left alone', async (t) => {
  const { topic, pages } = await openEdited(t);
  // It takes the relay more than one step to reach the page's board.
  await query(`with made as (
      insert into boards select 'lisbon/early/' || n, 1, '{}' from generate_series(1, 1500) n returning topic)
    insert into outbox select topic, 1, '1' from made`);
  await rig.drained();
  const loads = pages[0]?.loads;
  await foreigner().publish(topic, { card: 'foreign', column: 'done' });
  await rig.heartbeat();
  await soon('it has reloaded', () => pages[0]?.loads !== loads && pages[0]?.state === 'live');
  await rig.agree(pages, 'live', soon);
  equal((await query(`select from boards where topic like '%/early/%' and seq > 1`)).rowCount, 0);
});

test('a page whose board does not exist shows no event that something else published', async (t) => {
  const topic = 'lisbon/strangers/absent';
  rig.startRelay(t);
  await rig.heartbeat();
  const pages = await rig.open(t, 'sydney', [topic]);
  const loads = pages[0]?.loads;
  await foreigner().publish(topic, { card: 'foreign', column: 'done' });
  await soon('the page reloads', () => pages[0]?.loads !== loads);
  await rig.agree(pages, 'catching_up');
  await rig.edit(topic);
  await rig.agree(pages);
});

test('two relays that find the same event reset its board once', async (t) => {
  const gate = await Gate.before(t, rig.postgres.url);
  const { topic, relay } = await openEdited(t, { url: gate.url });
  const seq = async () => (await rig.fetchBoard(topic)).seq;
  const before = await seq();
  gate.hold(ASK_FOR_RESETS);
  await foreigner().publish(topic, { card: 'foreign', column: 'done' });
  await until('the first is held', () => gate.isHolding);
  rig.startRelay(t);
  await until('the second has reset it', async () => (await seq()) > before);
  const once = await seq();
  gate.release(ASK_FOR_RESETS);
  await until('the first goes on', () => /did not come from|cannot compare/.test(relay.log));
  await rig.drained(topic);
  equal(await seq(), once);
});

for (const seq of [undefined, 70_000, 2 ** 47 + 5]) {
  test(`a page goes live again after a reset that something else sent, as ${seq ?? 'the next number'}`, async (t) => {
    const { topic, pages } = await openEdited(t);
    const loads = pages[0]?.loads;
    await foreigner().reset(topic, { seq });
    await rig.heartbeat();
    await soon('it has reloaded', () => pages[0]?.loads !== loads && pages[0]?.state === 'live');
    await rig.agree(pages, 'live', soon);
  });
}

for (const [flaw, refused] of [
  ['malformed', 'lisbon/strangers//refused'],
  ['forbidden', 'lisbon/others/refused'],
] as const) {
  test(`a board's edits do not wait for the answer about a ${flaw} one`, async (t) => {
    grant();
    const gate = await Gate.before(t, `${rig.cluster.addresses('lisbon')[0]}`);
    const { topic, relay, pages } = await openEdited(t, {
      replicas: gate.url,
      tokenFile: 'narrow',
    });
    t.after(() => query('delete from outbox'));
    gate.hold(refused);
    await rig.edit(refused);
    await until('it is tried', () => gate.isHolding);
    await rig.edit(topic);
    await until('the edit arrives', () => Object.keys({ ...pages[0]?.cards }).length === 2);
    ok(!/rows wait/.test(relay.log), 'the relay had not yet given up on the answer');
  });
}

test('a refused board is tried again with no edit and no scan of the whole outbox', async (t) => {
  grant();
  const gate = await Gate.before(t, rig.postgres.url);
  const { relay } = await openEdited(t, { url: gate.url, tokenFile: 'narrow' });
  gate.hold(FULL_SCAN);
  await until('a scan is held', () => gate.isHolding);
  await rig.edit('lisbon/later/board');
  await until('it is refused', () => /rows wait/.test(relay.log));
  grant('lisbon/later/*');
  await rig.drained();
});

test('a database that still holds a board gives way to the one that edits it', async (t) => {
  const { postgres } = rig;
  const topic = 'lisbon/moved/board';
  const { url, pool: former } = await rig.addDatabase(t, 'former');
  rig.startRelay(t, { url });
  await rig.edit(topic, 1, former);
  await until('it is sent', async () => !(await former.query('select from outbox')).rowCount);

  rig.startRelay(t);
  await rig.heartbeat();
  await rig.edit(topic);
  const seqIn = async (db: object) => (await rig.docs.fetchBoard(db, topic)).seq;
  await until('the former has reset it', async () => (await seqIn(former)) > 10_000);
  await until('that is answered', async () => (await seqIn(postgres.pool)) > (await seqIn(former)));
  const pages = await rig.open(t, 'sydney', [topic]);
  const expected = [await seqIn(former), (await seqIn(postgres.pool)) + 1];
  await rig.edit(topic);
  for (let beats = 0; beats < 4; beats++) await rig.heartbeat();
  await rig.agree(pages);
  deepEqual([await seqIn(former), await seqIn(postgres.pool)], expected);
});

test('a page is live again after its board is copied into a second database', async (t) => {
  const topic = 'lisbon/strangers/copied';
  const pages = await rig.openCopied(t, topic);
  await rig.agree(pages, 'catching_up');
  await rig.heartbeat();
  await rig.agree(pages);
  await rig.edit(topic);
  await rig.agree(pages);
});
