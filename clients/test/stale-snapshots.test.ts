// A home goes back to a backup, while a cache still serves snapshots from before.

import { deepEqual, equal } from 'node:assert/strict';
import { cpSync, renameSync, rmSync } from 'node:fs';
import { join } from 'node:path';
import { type TestContext, test } from 'node:test';
import { Lantern, Publisher, type Snapshot } from 'lantern-client';
import WebSocket from 'ws';
import { Cluster, until } from './cluster.ts';
import { knownBug } from './marks.ts';

async function startHome(t: TestContext) {
  const cluster = await Cluster.start('--regions', 'lisbon', '--replicas', '1', '--gateways', '1');
  t.after(() => cluster.stop());
  const [replica] = cluster.addresses('lisbon') as [string];
  const [folder, backup] = [
    join(cluster.folder, 'dev/data/lisbon-1'),
    join(cluster.folder, 'backup'),
  ];
  const backUp = () => cpSync(folder, backup, { recursive: true });
  function restore() {
    rmSync(folder, { recursive: true });
    renameSync(backup, folder);
  }
  const publish = (topic: string) => new Publisher({ addresses: [replica] }).publish(topic, 1);
  async function whileStopped(work: () => void) {
    await cluster.control('kill', 'lisbon-1');
    work();
    await cluster.restart('lisbon-1');
  }
  return { cluster, replica, backUp, restore, publish, whileStopped };
}

/** One board is edited after the first restore. Any later restore loses nothing. */
async function checkOldSnapshots(t: TestContext, restores: number) {
  const { cluster, replica, backUp, restore, publish, whileStopped } = await startHome(t);
  const quiet = await publish('lisbon/quiet');
  await publish('lisbon/edited');
  await whileStopped(backUp);
  const lost = await publish('lisbon/edited');
  await whileStopped(restore);
  const fresh = await publish('lisbon/edited');
  equal(fresh.seq, lost.seq);
  for (let done = 1; done < restores; done++) {
    await whileStopped(() => {
      backUp();
      restore();
    });
  }
  const headOn = async (address: string) =>
    (await (await fetch(`${address}/v1/history?topic=lisbon/edited`)).json()).cursor;
  const head = await headOn(replica);
  equal(head === fresh.cursor, restores === 1);

  for (const address of cluster.addresses('lisbon')) {
    await until('it has the new event', async () => (await headOn(address)) === head);
    const lantern = new Lantern({ addresses: [address], WebSocket });
    t.after(() => lantern.close());
    function open(topic: string, cached: Snapshot) {
      const page = { cached, loads: 0, wasLive: false };
      lantern.follow(topic, {
        load() {
          page.loads++;
          return page.cached;
        },
        onEvent() {},
        onState: (state) => (page.wasLive ||= state === 'live'),
      });
      return page;
    }
    const [right, stale] = [open('lisbon/quiet', quiet), open('lisbon/edited', lost)];

    await until('both are judged', () => right.wasLive && (stale.wasLive || stale.loads > 2));
    deepEqual([right.loads, stale.wasLive], [1, false], address);
    stale.cached = fresh;
    await until('the fresh snapshot is followed', () => stale.wasLive);
    lantern.close();
  }
}

test('a new page believes an old snapshot only of a board that has not been edited since', (t) =>
  checkOldSnapshots(t, 1));

test('also once the epoch has changed again', (t) => checkOldSnapshots(t, 2));

test('a quiet board is live after a second restore has lost its edits since the first', {
  ...knownBug('quiet-board-stays-catching-up'),
}, async (t) => {
  const { replica, backUp, restore, publish, whileStopped } = await startHome(t);
  const topic = 'lisbon/quiet';
  await publish(topic);
  await whileStopped(() => {
    backUp();
    restore();
  });
  await publish('lisbon/other');
  await whileStopped(backUp);
  const current = await publish(topic);
  await whileStopped(restore);

  const lantern = new Lantern({ addresses: [replica], WebSocket });
  t.after(() => lantern.close());
  const load = t.mock.fn(() => current);
  const page = { state: '' };
  lantern.follow(topic, { load, onEvent() {}, onState: (state) => Object.assign(page, { state }) });
  await until('it is judged', () => page.state === 'live' || load.mock.callCount() > 4);
  equal(page.state, 'live');
});
