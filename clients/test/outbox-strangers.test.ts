// Numbers on a board's topic that did not come from its database, and topics that are refused.

import { deepEqual, equal, ok } from 'node:assert/strict';
import { writeFileSync } from 'node:fs';
import { join } from 'node:path';
import { after, before, type TestContext, test } from 'node:test';
import { Publisher } from 'lantern-client';
import { end, until } from './cluster.ts';
import { FULL_SCAN, Gate } from './outbox-gate.ts';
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
    if (flaw === 'malformed') await until('it is set aside', () => relay.log.includes(refused));
    else await until('it is tried', () => gate.isHolding);
    await rig.edit(topic);
    await until('the edit arrives', () => Object.keys({ ...pages[0]?.cards }).length === 2);
    if (flaw === 'malformed') ok(!gate.isHolding, 'it was never sent');
    else ok(!/rows wait/.test(relay.log), 'the relay had not yet given up on the answer');
  });
}

test('a refused board is tried again with no edit and no scan of the whole outbox', async (t) => {
  grant();
  const gate = await Gate.before(t, rig.postgres.url);
  const { relay } = await openEdited(t, {
    url: gate.url,
    pulseUrl: rig.postgres.url,
    tokenFile: 'narrow',
  });
  gate.hold(FULL_SCAN);
  await until('a scan is held', () => gate.isHolding);
  await rig.edit('lisbon/later/board');
  await until('it is refused', () => /rows wait/.test(relay.log));
  grant('lisbon/later/*');
  await rig.drained();
});

test('a database that still holds a board leaves it to the one that edits it', async (t) => {
  const topic = 'lisbon/moved/board';
  const { url, pool: former } = await rig.addDatabase(t, 'former');
  const first = rig.startRelay(t, { url });
  await rig.edit(topic, 1, former);
  await until('it is sent', async () => !(await former.query('select from outbox')).rowCount);

  rig.startRelay(t);
  await rig.heartbeat();
  await rig.edit(topic);
  await rig.drained(topic);
  const pages = await rig.open(t, 'sydney', [topic]);
  const seqIn = async (db: object) => (await rig.docs.fetchBoard(db, topic)).seq;
  const expected = [1, (await seqIn(rig.postgres.pool)) + 1];
  await end(first);
  const restarted = rig.startRelay(t, { url });
  await until('it has looked', () => /boards of lisbon, but for 1 that/.test(restarted.log));
  await rig.edit(topic);
  await rig.heartbeat();
  await rig.agree(pages);
  deepEqual([await seqIn(former), await seqIn(rig.postgres.pool)], expected);
});

test('a copy of a board in a second database delays its pages, and shows on none', async (t) => {
  const topic = 'lisbon/strangers/copied';
  const { pages, second } = await rig.openCopied(t, topic);
  await rig.agree(pages, 'catching_up');
  await rig.heartbeat();
  await rig.agree(pages);
  pages.push(...(await rig.open(t, 'sydney', [topic], 'catching_up')));
  await rig.agree(pages);

  await rig.edit(topic, 1, second);
  await rig.agree(pages, 'catching_up');
  await rig.edit(topic);
  await rig.agree(pages);
  const [later] = await rig.open(t, 'sydney', [topic]);
  ok(Number(later?.loads) <= 3, `one that opened after an edit loaded ${later?.loads} times`);
});
