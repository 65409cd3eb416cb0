// A page that takes longer to draw a value than the next takes to come.

import { ok } from 'node:assert/strict';
import { randomBytes } from 'node:crypto';
import { test } from 'node:test';
import { setTimeout as sleep } from 'node:timers/promises';
import { Cluster } from './cluster.ts';
import { newPage } from './console.ts';
import { jsonCall } from './json-call.ts';
import { knownBug } from './marks.ts';

const TOPIC = 'lisbon/acme/queues';
const VALUES = 400;

test(
  'it skips to the newest value, with deltas too',
  knownBug('deltas-keep-a-slow-page-from-skipping'),
  async (t) => {
    const cluster = await Cluster.start('--regions', 'lisbon', '--replicas', '1');
    t.after(() => cluster.stop());
    const [address] = cluster.addresses('lisbon');
    const page = await newPage(t);
    await page.goto(`${address}/v1/client.js`);
    await page.evaluate(`import('/v1/client.js').then(({ Lantern }) => new Promise((isLive) => {
    globalThis.drawn = [];
    new Lantern({ addresses: [location.origin] }).watch('${TOPIC}', {
      onState: (state) => state === 'live' && isLive(),
      onNoValue() {},
      onValue({ data }) {
        for (const end = performance.now() + 100; performance.now() < end; );
        drawn.push(data.number);
      },
    });
  }))`);

    const rows = randomBytes(9500).toString('hex');
    for (let number = 1; number <= VALUES; number++) {
      await jsonCall(`${address}/v1/publish`, '', { topic: TOPIC, data: { number, rows } });
      await sleep(10);
    }
    await page.waitForFunction(`drawn.at(-1) === ${VALUES}`, null, { timeout: 180_000 });

    const count = await page.evaluate<number>('drawn.length');
    ok(count < VALUES / 2, `it drew ${count} of ${VALUES} values`);
  },
);
