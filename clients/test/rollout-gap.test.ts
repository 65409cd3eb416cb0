// A real gateway is told to stop at the very moment that another, which the test plays, is back.

import { equal, ok } from 'node:assert/strict';
import { once } from 'node:events';
import { createServer } from 'node:http';
import { createServer as createSecureServer, get } from 'node:https';
import type { AddressInfo, Server } from 'node:net';
import { type TestContext, test } from 'node:test';
import { answers, until } from './cluster.ts';
import { startProxy } from './proxies.ts';
import { folder, read, startGateway } from './rollout.ts';

/** HAProxy checks a server that is down every 20 ms. It may be twenty times slower than that. */
const SEEN_WITHIN_MS = 400;

async function playGateway(t: TestContext, pair: { cert: string; key: string }) {
  const state = { isReady: false, failedChecks: 0 };
  const admin = createServer((_, response) => {
    if (!state.isReady) state.failedChecks++;
    response.writeHead(state.isReady ? 200 : 503).end();
  });
  const client = createSecureServer(pair, (_, response) => response.end());
  const listen = async (server: Server) => {
    await once(server.listen(0, '127.0.0.1'), 'listening');
    return `127.0.0.1:${(server.address() as AddressInfo).port}`;
  };
  for (const server of [admin, client]) t.after(() => server.close().closeAllConnections());
  const urls = {
    client: `https://${await listen(client)}`,
    admin: `http://${await listen(admin)}`,
  };
  return Object.assign(state, urls);
}

/** With no handshake, the real gateway answers with a 4xx, and the played one with 200. */
const isRefused = (url: string) =>
  new Promise<boolean>((resolve, reject) => {
    get(`${url}/v1/ws`, { ca: read('ca.pem') }, (response) =>
      resolve((response.resume().statusCode ?? 500) >= 500),
    ).on('error', reject);
  });

test('a viewer who arrives as a rollout moves on reaches a gateway', async (t) => {
  const pair = { cert: read('gateway/client-cert.pem'), key: read('gateway/client-key.pem') };
  const [restarted, next] = await Promise.all([playGateway(t, pair), startGateway(t)]);
  const pems = { 'ca.pem': read('ca.pem'), 'site.pem': pair.cert + pair.key };
  const url = await startProxy(t, 'haproxy', folder, [restarted, next], pems);
  await until('HAProxy has marked it down', () => restarted.failedChecks > 2);

  const startMs = performance.now();
  restarted.isReady = true;
  const stopped = next.stop('SIGTERM');
  do equal(await isRefused(url), false);
  while (await answers(`${next.admin}/readyz`));
  const overlapMs = performance.now() - startMs;

  equal(await isRefused(url), false);
  ok(overlapMs >= SEEN_WITHIN_MS, `HAProxy had only ${overlapMs} ms to see the other gateway`);
  await stopped;
});
