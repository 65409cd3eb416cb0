// Pages and `lantern outbox` while PostgreSQL is restarted and restored.

import { equal, ok } from 'node:assert/strict';
import { writeFileSync } from 'node:fs';
import { join } from 'node:path';
import { after, before, test } from 'node:test';
import { isDeepStrictEqual } from 'node:util';
import { BACKUPS } from './backups.ts';
import { end, until } from './cluster.ts';
import { Rig } from './outbox-rig.ts';

let rig: Rig;

before(async () => {
  rig = await Rig.start();
});
after(() => rig.stop());

test('a clean restart makes no page reload, and a crash makes all', async (t) => {
  const topic = 'lisbon/restart/board';
  rig.startRelay(t);
  await rig.edit(topic);
  await rig.drained();
  await rig.heartbeat();
  const pages = await rig.open(t, 'sydney', [topic]);
  await rig.heartbeat();
  const loads = pages[0]?.loads ?? 0;
  await rig.postgres.stop();
  await rig.postgres.start();
  await rig.heartbeat();
  await rig.edit(topic);
  await rig.agree(pages);
  equal(pages[0]?.loads, loads);

  await rig.postgres.stop('SIGQUIT');
  await rig.postgres.start();
  await until('the page reloads', () => Number(pages[0]?.loads) > loads);
  await rig.agree(pages);
});

for (const [index, [kind, backUp]] of Object.entries(BACKUPS).entries()) {
  test(`every page ends equal to a database restored from ${kind}`, async (t) => {
    const topic = (name: string) => `lisbon/restore-${index}/${name}`;
    // Lantern has 3 edits that the restore loses. These many are made before a relay is back.
    const newEdits = { quiet: 0, behind: 1, level: 3, past: 5 };
    const sent = Object.keys(newEdits).map(topic);
    const relay = rig.startRelay(t);
    for (const each of [...sent, topic('unsent')]) await rig.edit(each, 2);
    await rig.drained();
    const restore = await backUp(rig.postgres);
    for (const each of [...sent, topic('born later')]) await rig.edit(each, 3);
    await rig.postgres.pool.query(`insert into boards values ($1, 0, '{"seed": "todo"}')`, [
      topic('born at 0'),
    ]);
    await rig.drained();
    const all = [...sent, topic('born later'), topic('born at 0')];
    const pages = await rig.open(t, 'sydney', all);
    await end(relay, 'SIGKILL');
    // This page's snapshot holds edits that Lantern never gets, so all the numbers will look right.
    await rig.edit(topic('unsent'), 2);
    pages.push(...(await rig.open(t, 'sydney', [topic('unsent')])));

    await restore();
    for (const [name, count] of Object.entries(newEdits)) await rig.edit(topic(name), count);
    await rig.edit(topic('unsent'), 2);
    rig.startRelay(t);
    rig.startRelay(t);
    await rig.agree(pages);
    for (const page of pages) await rig.edit(page.topic, 2);
    await rig.agree(pages);
    await rig.drained();
  });
}

test('a snapshot is found lost though no relay ran between the backup and the restore', async (t) => {
  const topic = 'lisbon/unseen/board';
  const relay = rig.startRelay(t);
  await rig.edit(topic);
  await rig.drained();
  await rig.heartbeat();
  await end(relay, 'SIGKILL');
  const restore = await BACKUPS['files that were copied while it was shut down'](rig.postgres);
  await rig.edit(topic);
  const pages = await rig.open(t, 'sydney', [topic], 'lagging');
  await restore();
  await rig.edit(topic);
  rig.startRelay(t);
  await rig.agree(pages);
});

test('a relay that runs through a restore neither spoils it nor misses it', async (t) => {
  const topic = 'lisbon/running/board';
  rig.startRelay(t);
  await rig.edit(topic, 2);
  await rig.drained();
  const restore = await BACKUPS['a dump, with no restart'](rig.postgres);
  await rig.edit(topic, 2);
  const pages = await rig.open(t, 'sydney', [topic]);
  await rig.drained();
  await restore();
  await rig.agree(pages);
  await rig.drained();
});

test('boards whose rows were put back in place are found too', async (t) => {
  const topics = ['quiet', 'level', 'replaced', 'gone'].map((name) => `lisbon/in-place/${name}`);
  const [quiet, level, replaced, gone] = topics;
  rig.startRelay(t);
  for (const topic of topics) await rig.edit(topic, 3);
  await rig.drained();
  const pages = await rig.open(t, 'sydney', topics);
  await rig.heartbeat();
  await rig.postgres.pool.query(`
    update boards set seq = 0, cards = '{}' where topic = '${quiet}';
    update boards set seq = 3, cards = '{"new": "done"}' where topic = '${level}';
    delete from boards where topic in ('${replaced}', '${gone}');
    delete from outbox;
    insert into boards values ('${replaced}', 1, '{"old": "todo"}');
    insert into outbox select '${level}', n, '{"card": "new", "column": "done"}' from generate_series(1, 3) n`);
  await rig.agree(pages.slice(0, -1));
  await until('the deleted board is empty', () => isDeepStrictEqual(pages.at(-1)?.cards, {}));
  await rig.edit(gone as string);
  await rig.agree(pages);
  ok((await rig.fetchBoard(gone as string)).seq > 3);
});

test("a home's new epoch starts one generation, though it lost no heartbeat", async (t) => {
  const generation = async () =>
    JSON.parse((await rig.fetchBoard('lisbon/epoch/board')).generation).number;
  const first = rig.startRelay(t);
  await rig.heartbeat();
  await rig.heartbeat();
  await end(first);
  const old = await generation();
  await rig.cluster.control('kill', 'lisbon-1');
  writeFileSync(join(rig.cluster.folder, 'dev/data/lisbon-1/lanes/restored'), '');
  await rig.cluster.restart('lisbon-1');

  rig.startRelay(t);
  await rig.heartbeat();

  const next = await generation();
  ok(next > old);
  await rig.heartbeat();
  equal(await generation(), next);
});
