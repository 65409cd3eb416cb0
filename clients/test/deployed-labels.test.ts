// What the chart and the proxies' files tell an operator about where something comes from.

import { equal, ok } from 'node:assert/strict';
import { once } from 'node:events';
import { mkdtempSync, rmSync } from 'node:fs';
import { createServer } from 'node:http';
import type { AddressInfo } from 'node:net';
import { tmpdir } from 'node:os';
import { join } from 'node:path';
import { after, test } from 'node:test';
import { fires } from './alerts.ts';
import { LAUNCHER, ROOT } from './cluster.ts';
import { find, type Manifest, render } from './pods.ts';
import { output } from './programs.ts';
import { PROXIES, startProxy } from './proxies.ts';

const folder = mkdtempSync(join(tmpdir(), 'lantern-deploy-bugs-'));
after(() => rmSync(folder, { recursive: true }));

test("one release's stalled outbox pages, though another release's is well", async () => {
  const keys = join(folder, 'cluster');
  const domain = 'lantern.svc.cluster.local';
  const pods = ['lisbon', 'sydney'].map((region) => `--pods=${region}=3,${domain}`);
  await output(ROOT, LAUNCHER, ['init', keys, ...pods]);
  async function relayOf(release: string, ready: number) {
    const manifests = await render(
      release,
      '--namespace=lantern',
      '--set=image=lantern:test,outbox.enabled=true,monitoring.enabled=true',
      `--set-file=config=${join(keys, 'lantern.yaml')}`,
    );
    const [endpoint] = find(manifests, 'PodMonitor', '-outbox').spec.podMetricsEndpoints;
    const labels = endpoint.relabelings.map(
      ({ targetLabel, replacement }: Manifest) => `${targetLabel}="${replacement}"`,
    );
    return { series: `lantern_outbox_ready{${labels.join()}}`, values: `${ready}x10` };
  }

  const relays = [await relayOf('lisbon', 0), await relayOf('sydney', 1)];
  ok(fires('LanternOutboxStalled', relays), "Lisbon's only relay has stalled, and nothing pages");
});

for (const program of PROXIES) {
  test(`${program} tells the server a client's real address, whichever it claims`, async (t) => {
    const server = createServer(({ headers }, reply) => reply.end(headers['x-forwarded-for']));
    await once(server.listen(0, '127.0.0.1'), 'listening');
    t.after(() => server.close().closeAllConnections());
    const standIn = `http://127.0.0.1:${(server.address() as AddressInfo).port}`;
    const url = await startProxy(t, program, folder, [{ client: standIn, admin: standIn }]);

    const reply = await fetch(`${url}/v1/events`, {
      headers: { 'x-forwarded-for': '203.0.113.7' },
      signal: AbortSignal.timeout(30_000),
    });

    equal((await reply.text()).split(/, */).at(-1), '127.0.0.1');
  });
}
