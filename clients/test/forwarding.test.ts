// The manual's way to move a project that has no outbox, while it is edited and a replica dies.

import { deepEqual, equal, rejects } from 'node:assert/strict';
import { type TestContext, test } from 'node:test';
import { setTimeout as sleep } from 'node:timers/promises';
import { Lantern, type LanternEvent, Publisher } from 'lantern-client';
import WebSocket from 'ws';
import { range } from '../typescript/test/fakes.ts';
import { Cluster, docsExample, until } from './cluster.ts';

const source = encodeURIComponent(docsExample('guides/move-a-project.md', 'forward.mjs'));

async function move(t: TestContext, lateCode: string) {
  const { publishEdit, forward, subscribeAcrossMoves } = await import(
    `data:text/javascript,${source}//${lateCode}`
  );
  const cluster = await Cluster.start('--regions', 'lisbon,sydney', '--replicas', '3', '--auth');
  const [lisbon, sydney] = [cluster.addresses('lisbon'), cluster.addresses('sydney')];
  const both = ['lisbon/acme/*', 'sydney/acme/*'];
  const token = cluster.token(3_600, both, undefined, []);
  const publisher = new Publisher({ addresses: lisbon, token, timeoutMs: 120_000 });
  const mover = new Publisher({
    addresses: lisbon,
    token: cluster.token(3_600, both),
    timeoutMs: 120_000,
  });
  const clients = [lisbon, sydney].map(
    (addresses) => new Lantern({ addresses, token, WebSocket, onError() {} }),
  );
  t.after(() => {
    for (const client of clients) client.close();
    return cluster.stop();
  });
  const history = async (query: string) => {
    const headers = { authorization: `Bearer ${token}` };
    let page: { events: { data: unknown }[]; cursor: string } | undefined;
    await until(`${query} is read`, async () => {
      const response = await fetch(`${sydney[0]}/v1/history?${query}`, { headers });
      page = await response.json();
      return response.ok;
    });
    return page as NonNullable<typeof page>;
  };
  const openPage = (client: Lantern, topic: string) => {
    const seen: unknown[] = [];
    const onEvent = ({ data }: LanternEvent) => seen.push(data);
    subscribeAcrossMoves(client, topic, {
      cursor: '0',
      onEvent,
      onReset: () => seen.push('reset'),
    });
    return seen;
  };

  const boards = range(12).map((n) => {
    const names = [`lisbon/acme/${n}`, `sydney/acme/${n}`] as const;
    const pages = clients.map((client) => openPage(client, names[0]));
    return { names, pages, edits: 0, lastEdit: 999, record: {} };
  });
  const editing = Promise.all(
    boards.map(async (board) => {
      const edit = (n: number) => publishEdit(publisher, board.names, n, `edit ${n}`);
      while (board.edits < board.lastEdit) {
        // An earlier edit goes again in the same request, as if its answer had been lost.
        const again = board.edits > 3 && edit(board.edits - 3);
        await edit(board.edits + 1);
        if (again) equal((await again).duplicate, true);
        board.edits++;
        await sleep(100);
      }
    }),
  );
  await until('all are being edited', () => boards.every(({ edits }) => edits > 4));
  const moving = Promise.all(
    boards.map(async (board, index) => {
      const { cursor } = await history(`topic=${board.names[1]}`);
      await sleep(50 * index);
      await forward(mover, ...board.names, cursor);
      equal((await forward(mover, ...board.names, cursor)).duplicate, true);
      board.record = { moved_to: board.names[1], cursor };
      board.lastEdit = board.edits + 6;
    }),
  );
  await Promise.all([sleep(200).then(() => cluster.control('kill', 'lisbon-1')), moving, editing]);

  for (const { names, pages, edits, record } of boards) {
    pages.push(openPage(clients[1] as Lantern, names[0]));
    await until('the pages have all', () => pages.every((seen) => seen.length >= edits));
    for (const seen of pages) deepEqual(seen, range(edits));
    const [before = [], later = []] = await Promise.all(
      names.map(async (topic) => {
        const { events } = await history(`topic=${topic}&cursor=0&limit=1000`);
        return events.map(({ data }) => data);
      }),
    );
    deepEqual(before.pop(), record);
    deepEqual([...before, ...later], range(edits));
    await rejects(publishEdit(publisher, [names[0]], 0, 'late'), { code: lateCode });
  }
}

test('each edit is stored once, and every page gets it in order, across a move', (t) =>
  move(t, 'forbidden'));

test('also outside Node, where a refusal leaves doubt', { timeout: 300_000 }, (t) => {
  Object.assign(globalThis, { location: {} });
  t.after(() => Reflect.deleteProperty(globalThis, 'location'));
  return move(t, 'outcome_unknown');
});
