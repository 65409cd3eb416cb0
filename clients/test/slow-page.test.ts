// A page whose drawing, or whose link, is too slow for its widgets.

import { equal, ok } from 'node:assert/strict';
import { spawnSync } from 'node:child_process';
import { randomBytes } from 'node:crypto';
import { test } from 'node:test';
import { setTimeout as sleep } from 'node:timers/promises';
import { Cluster, ROOT } from './cluster.ts';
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

test(
  'busy widgets keep no board from opening on event streams',
  knownBug('busy-widgets-keep-a-board-from-opening'),
  (t) => {
    if (process.getuid?.() !== 0) return t.skip('it needs root, for a network of its own');
    const words = '--net node --import tsx clients/test/thin-link-scene.ts'.split(' ');
    const env = { ...process.env, NODE_TEST_CONTEXT: undefined, NODE_TLS_REJECT_UNAUTHORIZED: '0' };

    const { status, stdout } = spawnSync('unshare', words, { cwd: ROOT, env, encoding: 'utf8' });

    equal(status, 0, stdout);
  },
);
