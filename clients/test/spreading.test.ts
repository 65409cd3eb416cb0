import { deepEqual, ok } from 'node:assert/strict';
import { test } from 'node:test';
import { Lantern, Publisher } from 'lantern-client';
import WebSocket from 'ws';
import { Cluster, until } from './cluster.ts';

test('a replica that returns gets some of the viewers, who lose nothing', async (t) => {
  const cluster = await Cluster.start('--regions', 'lisbon', '--replicas', '3');
  t.after(() => cluster.stop());
  const addresses = cluster.addresses('lisbon');
  await cluster.control('kill', 'lisbon-3');
  const pages = Array.from({ length: 300 }, () => {
    const page = { url: '', state: '', seen: [] as unknown[] };
    class Noted extends WebSocket {
      constructor(url: string) {
        super(url);
        page.url = url;
      }
    }
    const lantern = new Lantern({ addresses, WebSocket: Noted, onError() {} });
    t.after(() => lantern.close());
    lantern.subscribe('lisbon/board', {
      cursor: '0',
      onEvent: ({ seq }) => page.seen.push(seq),
      onReset: ({ reason }) => page.seen.push(reason),
      onState: (state) => Object.assign(page, { state }),
    });
    return page;
  });
  await until('all are live', () => pages.every(({ state }) => state === 'live'));

  await cluster.restart('lisbon-3');
  const { port } = new URL(addresses[2] as string);
  const moved = () => pages.filter(({ url }) => new URL(url).port === port).length;
  await until('some have moved', () => moved() >= 10);
  await new Publisher({ addresses }).publish('lisbon/board', 1);
  await until('all have the event', () => pages.every(({ seen }) => seen.length > 0));
  for (const { seen } of pages) deepEqual(seen, [1]);
  ok(moved() <= 100);
});
