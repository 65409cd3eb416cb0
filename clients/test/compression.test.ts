// Deflate and deltas on real replicas: in browsers over TLS, and with another's delta library.

import { deepEqual, equal, ok } from 'node:assert/strict';
import { execFileSync } from 'node:child_process';
import { createHash, randomBytes } from 'node:crypto';
import { closeSync, openSync } from 'node:fs';
import { readFile } from 'node:fs/promises';
import { join } from 'node:path';
import { type TestContext, test } from 'node:test';
import { setTimeout as sleep } from 'node:timers/promises';
import { Lantern, Publisher } from 'lantern-client';
import WebSocket from 'ws';
import { bundle } from '../typescript/bundle.ts';
import { range } from '../typescript/test/fakes.ts';
import { Cluster, until } from './cluster.ts';
import { startLink } from './link.ts';
import { Machines } from './machines.ts';
import { runExample } from './people.ts';
import { Queues } from './queues.ts';
import { ID, startWithTls } from './tls-replica.ts';
import { launchChromium, openInFirefox, serveSite } from './web.ts';

const digest = (text: string) => createHash('sha256').update(text).digest('hex');

type Open = (url: string, server: string, fingerprint: string) => Promise<unknown>;

async function readInBrowser(t: TestContext, open: Open) {
  const { machines, address, store, fingerprint } = await startWithTls(t);
  const link = await startLink(t, address);
  let page = { state: '', events: [] as string[], value: '' };
  const site = await serveSite(t, {
    '/client.js': bundle,
    '/': () => `<script type="module">
      import { Lantern } from '/client.js';
      const lantern = new Lantern({ addresses: ['${link.address}'] });
      const digest = async (text) => {
        const bytes = await crypto.subtle.digest('SHA-256', new TextEncoder().encode(text));
        return [...new Uint8Array(bytes)].map((it) => it.toString(16).padStart(2, '0')).join('');
      };
      let [state, events, value] = ['', [], ''];
      lantern.subscribe('lisbon/board', {
        cursor: '0',
        onEvent: ({ json }) => events.push(digest(json)),
        onReset() {},
        onState: (next) => (state = next),
      });
      lantern.watch('lisbon/queues', { onValue: ({ json }) => (value = digest(json)), onNoValue() {} });
      for (;;) {
        const page = JSON.stringify({ state, events: await Promise.all(events), value: await value });
        await fetch('/say?' + new URLSearchParams({ page }));
        await new Promise((resolve) => setTimeout(resolve, 50));
      }
      </script>`,
    '/say': (query) => {
      page = JSON.parse(`${query.get('page')}`);
      return '';
    },
  });
  await open(site, new URL(link.address).host, fingerprint);
  await until('the page is live', () => page.state === 'live');

  const queues = new Queues();
  const show = async (json: string) => {
    await store('lisbon/queues', json);
    await until('the page shows the value', () => page.value === digest(json));
  };
  await show(queues.next());
  const beforeDeltas = link.bytes;
  for (let change = 0; change < 20; change++) await show(queues.next());
  ok(link.bytes - beforeDeltas < 20 * 2_000, 'whole values take over 4 kB each, even deflated');

  // Hexadecimal noise deflates to a little over half, so these fill the socket all the same.
  const sizes = [10, 1_023, 1_024, 9_000, 60_000, 131_000];
  const sent = [1, 2, 3, 4, 5]
    .flatMap(() => sizes)
    .map((bytes) => `"${randomBytes(bytes).toString('hex')}"`);
  const beforeEvents = link.bytes;
  link.bytesPerSecond = 100_000;
  const storing = (async () => {
    for (const json of sent) await store('lisbon/board', json);
  })();
  await until('the socket is full', async () =>
    /^lantern_slow_connections(\{.*\})? [1-9]/m.test(await machines.admin(ID, '/metrics')),
  );
  link.bytesPerSecond = 500_000;
  await storing;
  await until('the page has every event', () => page.events.length >= sent.length);
  deepEqual(page.events, sent.map(digest));
  const share = (link.bytes - beforeEvents) / sent.join('').length;
  ok(share < 0.9, `the events took ${share} of their size`);
}

test('Chromium gets deflated events and deltas whole, over TLS and a slow link', (t) =>
  readInBrowser(t, async (url) => {
    const page = await (await launchChromium(t)).newPage({ ignoreHTTPSErrors: true });
    await page.goto(url);
  }));

test('Firefox gets deflated events and deltas whole, over TLS and a slow link', (t) =>
  readInBrowser(t, (url, server, fingerprint) => {
    // The exception that its user would add for this one certificate, by its SHA-256.
    const exception = `${server}:\tOID.2.16.840.1.101.3.4.2.1\t${fingerprint}\t\n`;
    return openInFirefox(t, url, { 'cert_override.txt': exception });
  }));

test("a busy widget of 19 kB costs under 3 kB a second, and the manual's program follows it", async (t) => {
  const topic = 'lisbon/acme/queues';
  const flags = ['--regions', 'lisbon', '--replicas', '1', '--gateways', '1', '--auth'];
  const cluster = await Cluster.start(...flags);
  t.after(() => cluster.stop());
  const [addresses, token] = [cluster.addresses('lisbon'), cluster.token(3_600)];
  const [publisher, queues] = [new Publisher({ addresses, token }), new Queues()];
  const sent: string[] = [];
  const change = () => publisher.publishJson(topic, sent[sent.push(queues.next()) - 1] as string);

  const link = await startLink(t, addresses.at(-1) as string);
  const lantern = new Lantern({ addresses: [link.address], token, WebSocket, onError() {} });
  t.after(() => lantern.close());
  const shown: { seq: number; json: string }[] = [];
  lantern.watch(topic, { everyMs: 250, onValue: (value) => shown.push(value), onNoValue() {} });
  await change();
  await until('the first value is shown', () => shown.length === 1);

  const [before, startMs] = [link.bytes, Date.now()];
  const receipts = [];
  while (receipts.length < 300) await sleep(startMs + 20 * receipts.push(change()) - Date.now());
  await Promise.all(receipts);
  await until('the last value is shown', () => shown.at(-1)?.seq === sent.length);
  for (const { seq, json } of shown) equal(json, sent[seq - 1]);
  const bytesPerSecond = (1000 * (link.bytes - before)) / (Date.now() - startMs);
  t.diagnostic(`${Math.round(bytesPerSecond)} bytes a second, in ${shown.length} values`);
  ok(bytesPerSecond < 3_000, `${bytesPerSecond} bytes a second`);

  const printing = runExample(cluster, 'guides/live-widgets.md', 'deltas.mjs', token);
  await until('the program ends', () => Promise.race([printing, change().then(() => sleep(100))]));
  ok(sent.includes((await printing).split('\n')[0] as string));
});

test("a large event does not wait for Node's thread pool", async (t) => {
  const machines = await Machines.create(t, ID);
  await machines.start(ID, { env: { LANTERN_FORM: '1' } });
  const [addresses, topic, json] = [[machines.client(ID)], 'lisbon/board', new Queues().next()];
  await new Publisher({ addresses }).publishJson(topic, json);

  // Opening a pipe holds a thread until the pipe has a writer.
  const pipes = range(Number(process.env.UV_THREADPOOL_SIZE ?? 4)).map((n) =>
    join(machines.folder, `pipe-${n}`),
  );
  execFileSync('mkfifo', pipes);
  const held = pipes.map((pipe) => readFile(pipe));
  const lantern = new Lantern({ addresses, WebSocket, onError() {} });
  const seen: string[] = [];
  lantern.subscribe(topic, {
    cursor: '0',
    onEvent: (event) => seen.push(event.json),
    onReset() {},
  });
  try {
    await until('the event comes', () => seen.length > 0);
  } finally {
    lantern.close();
    for (const pipe of pipes) closeSync(openSync(pipe, 'w'));
    await Promise.all(held);
  }
  deepEqual(seen, [json]);
});
