// What a busy widget of 19 kB costs a viewer, and whether a board on the same link stays live.
//   npx tsx clients/bench/widget.ts

import { setTimeout as sleep } from 'node:timers/promises';
import { Lantern, Publisher } from 'lantern-client';
import WebSocket from 'ws';
import { Cluster, until } from '../test/cluster.ts';
import { startLink } from '../test/link.ts';
import { Queues } from '../test/queues.ts';
import { hideNode } from '../typescript/test/fakes.ts';

hideNode();

const [WIDGET, BOARD] = ['lisbon/acme/queues', 'lisbon/acme/board'];
const SECONDS = 30;
const CHANGES_A_SECOND = 50;
const THIN_BYTES_A_SECOND = 400_000 / 8;

const socketWith = (deflate: boolean, deltas: boolean) =>
  class extends WebSocket {
    constructor(url: string) {
      super(url, { perMessageDeflate: deflate });
    }

    override send(text: string) {
      super.send(deltas ? text : text.replace(',"delta":true', ''));
    }
  };

const cluster = await Cluster.start('--regions', 'lisbon', '--replicas', '1');
const addresses = cluster.addresses('lisbon');
const endings: (() => void)[] = [];

async function openPage(name: string, deflate: boolean, deltas: boolean, isThin: boolean) {
  const link = await startLink({ after: (end) => endings.push(end) }, addresses[0] as string);
  if (isThin) link.bytesPerSecond = THIN_BYTES_A_SECOND;
  const lantern = new Lantern({
    addresses: [link.address],
    WebSocket: socketWith(deflate, deltas),
  });
  endings.unshift(() => lantern.close());
  const page = { name, isThin, link, values: 0, state: '', samplesNotLive: 0 };
  lantern.watch(WIDGET, { everyMs: 250, onValue: () => page.values++, onNoValue() {} });
  lantern.subscribe(BOARD, {
    onEvent() {},
    onReset() {},
    onState: (state) => Object.assign(page, { state }),
  });
  await until('the board is live', () => page.state === 'live');
  return page;
}

const pages = await Promise.all(
  [false, true].flatMap((isThin) => [
    openPage('plain', false, false, isThin),
    openPage('deflate', true, false, isThin),
    openPage('deflate and deltas', true, true, isThin),
  ]),
);
const [publisher, queues, startMs] = [new Publisher({ addresses }), new Queues(), Date.now()];
const changes = SECONDS * CHANGES_A_SECOND;
for (let change = 1; change <= changes; change++) {
  void publisher.publishJson(WIDGET, queues.next());
  if (change % CHANGES_A_SECOND === 0) void publisher.publish(BOARD, change);
  for (const page of pages) if (page.state !== 'live') page.samplesNotLive++;
  await sleep(startMs + (1000 * change) / CHANGES_A_SECOND - Date.now());
}
console.table(
  pages.map(({ name, isThin, link, values, samplesNotLive }) => ({
    viewer: name,
    link: isThin ? '400 kbit/s' : 'loopback',
    'bytes a second': Math.round(link.bytes / SECONDS),
    values,
    'board not live, %': Math.round((100 * samplesNotLive) / changes),
  })),
);
await publisher.flush();
for (const end of endings) end();
await cluster.stop();
