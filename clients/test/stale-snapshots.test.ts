// A home goes back to a backup, while a cache still serves snapshots from before.

import { deepEqual, equal } from 'node:assert/strict';
import { cpSync, rmSync } from 'node:fs';
import { join } from 'node:path';
import { test } from 'node:test';
import { Lantern, Publisher, type Snapshot } from 'lantern-client';
import WebSocket from 'ws';
import { Cluster, until } from './cluster.ts';

test('a new page believes an old snapshot only of a board that has not been edited since', async (t) => {
  const cluster = await Cluster.start('--regions', 'lisbon', '--replicas', '1', '--gateways', '1');
  t.after(() => cluster.stop());
  const [replica] = cluster.addresses('lisbon') as [string];
  const [folder, backup] = [
    join(cluster.folder, 'dev/data/lisbon-1'),
    join(cluster.folder, 'backup'),
  ];
  const publish = (topic: string) => new Publisher({ addresses: [replica] }).publish(topic, 1);
  async function whileStopped(work: () => void) {
    await cluster.control('kill', 'lisbon-1');
    work();
    await cluster.restart('lisbon-1');
  }
  const quiet = await publish('lisbon/quiet');
  await publish('lisbon/edited');
  await whileStopped(() => cpSync(folder, backup, { recursive: true }));
  const lost = await publish('lisbon/edited');
  await whileStopped(() => {
    rmSync(folder, { recursive: true });
    cpSync(backup, folder, { recursive: true });
  });
  const fresh = await publish('lisbon/edited');
  equal(fresh.seq, lost.seq);

  for (const address of cluster.addresses('lisbon')) {
    await until('it has the new event', async () => {
      const history = await fetch(`${address}/v1/history?topic=lisbon/edited`);
      return (await history.json()).cursor === fresh.cursor;
    });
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
});
