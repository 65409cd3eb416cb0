// The test plays the gateways, so that one begins to stop at the very moment that the other is back.

import { equal } from 'node:assert/strict';
import { once } from 'node:events';
import { mkdtempSync, rmSync } from 'node:fs';
import { createServer } from 'node:http';
import type { AddressInfo } from 'node:net';
import { tmpdir } from 'node:os';
import { join } from 'node:path';
import { type TestContext, test } from 'node:test';
import { until } from './cluster.ts';
import { startProxy } from './proxies.ts';

async function playGateway(t: TestContext) {
  const state = { isReady: true, failedChecks: 0 };
  const server = createServer(({ url }, response) => {
    if (url === '/readyz' && !state.isReady) state.failedChecks++;
    response.writeHead(state.isReady ? 200 : 503).end();
  });
  await once(server.listen(0, '127.0.0.1'), 'listening');
  t.after(() => server.close().closeAllConnections());
  const url = `http://127.0.0.1:${(server.address() as AddressInfo).port}`;
  return Object.assign(state, { client: url, admin: url });
}

test('a viewer who arrives as a rollout moves on reaches the gateway that is ready', {
  todo: 'known bug rollout-gap-behind-haproxy',
}, async (t) => {
  const folder = mkdtempSync(join(tmpdir(), 'lantern-gap-'));
  t.after(() => rmSync(folder, { recursive: true }));
  let [restarted, next] = [await playGateway(t), await playGateway(t)];
  restarted.isReady = false;
  const url = await startProxy(t, 'haproxy', folder, [restarted, next]);

  for (let restarts = 0; restarts < 5; restarts++) {
    await until('HAProxy has marked it down', () => restarted.failedChecks > 2);
    restarted.failedChecks = 0;
    restarted.isReady = true;
    next.isReady = false;

    const response = await fetch(`${url}/v1/ws`, { signal: AbortSignal.timeout(20_000) });
    await response.text();

    equal(response.status, 200);
    [restarted, next] = [next, restarted];
  }
});
