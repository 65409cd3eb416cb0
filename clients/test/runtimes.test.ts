// The client where apps really run: under page policies, in Firefox, and with React Native's globals.

import { deepEqual, equal, match, throws } from 'node:assert/strict';
import { after, before, type TestContext, test } from 'node:test';
import { runInNewContext } from 'node:vm';
import { AbortController, AbortSignal } from 'abort-controller';
import { transformSync } from 'esbuild';
import type * as Client from 'lantern-client';
import WebSocket from 'ws';
import { bundle } from '../typescript/bundle.ts';
import { Cluster, until } from './cluster.ts';
import { launchChromium, openInFirefox, serveSite } from './web.ts';

let cluster: Cluster;
let address: string;
before(async () => {
  cluster = await Cluster.start('--regions', 'lisbon', '--replicas', '1', '--auth');
  address = cluster.addresses('lisbon')[0] as string;
});
after(() => cluster.stop());

/** Three frames, whose policies let them reach the replica in both ways, over HTTP, and not at all. */
async function playUnderPolicies(t: TestContext, open: (url: string) => Promise<unknown>) {
  const socketOrigin = address.replace('http', 'ws');
  const sources = { both: `${address} ${socketOrigin}`, http: address, none: '' };
  const said: string[] = [];
  const site = await serveSite(t, {
    '/': () =>
      Object.keys(sources)
        .map((name) => `<iframe src="/frame?name=${name}"></iframe>`)
        .join(''),
    '/frame': (query) => `<meta http-equiv="Content-Security-Policy" content="default-src 'none';
        script-src 'self'; require-trusted-types-for 'script';
        connect-src 'self' ${sources[query.get('name') as keyof typeof sources]}">
      <script type="module" src="/app.js"></script>`,
    '/client.js': bundle,
    '/app.js': () => `import { Lantern, Publisher } from '/client.js';
      const name = new URLSearchParams(location.search).get('name');
      const say = (text) => fetch('/say?' + new URLSearchParams({ text: name + ' ' + text }));
      const settings = { addresses: ['${address}'], token: '${cluster.token(600)}' };
      const topic = 'lisbon/${t.name.replace(/\W/g, '')}/' + name;
      new Lantern({ ...settings, onError: ({ message }) => say(message) }).follow(topic, {
        load: () => 0,
        onEvent: ({ data }) => say(data),
        onState: (state) => state === 'live' && new Publisher(settings).publish(topic, 'works'),
      });`,
    '/say': (query) => `${said.push(`${query.get('text')}`)}`,
  });
  await open(site);
  const cause = `Content-Security-Policy blocks it; add ${socketOrigin} to connect-src`;
  for (const [name, end] of Object.entries({ both: 'works', http: 'works', none: cause })) {
    await until(`${name} says: ${end}`, () =>
      said.some((one) => one.startsWith(name) && one.endsWith(end)),
    );
  }
}

test('under a strict policy in Chromium, it works or names the policy', (t) =>
  playUnderPolicies(t, async (url) => (await (await launchChromium(t)).newPage()).goto(url)));

test('under a strict policy in Firefox, it works or names the policy', (t) =>
  playUnderPolicies(t, (url) => openInFirefox(t, url)));

/** What React Native 0.74 has: no `crypto`, no streamed bodies, and thin stand-ins for the rest. */
function inReactNative(): typeof Client {
  const { code } = transformSync(bundle(), { format: 'iife', globalName: 'client' });
  return runInNewContext(`${code}; client`, {
    ...{ setTimeout, clearTimeout, setInterval, clearInterval, queueMicrotask, performance },
    ...{ console, atob, btoa, TextEncoder, WebSocket, AbortController, AbortSignal },
    navigator: { product: 'ReactNative' },
    URL: class {
      readonly href: string;
      constructor(url: string) {
        this.href = url.endsWith('/') ? url : `${url}/`;
      }
    },
    async fetch(url: string, { signal: _, ...request }: RequestInit) {
      const response = await fetch(url, request);
      const { status, headers } = response;
      return { status, headers, text: () => response.text(), json: () => response.json() };
    },
  });
}

test("with React Native's globals, it follows and publishes, or names what is missing", async (t) => {
  const { Lantern, Publisher } = inReactNative();
  const [topic, seen] = ['lisbon/native', [] as unknown[]];
  const settings = { addresses: [address], token: () => cluster.token(600) };
  const [lantern, publisher] = [new Lantern(settings), new Publisher(settings)];
  t.after(lantern.close);
  throws(() => publisher.publish(topic, 1), /react-native-get-random-values/);
  equal((await publisher.publish(topic, 'é', { key: 'one' })).seq, 1);
  lantern.follow(topic, { load: () => 0, onEvent: ({ data }) => void seen.push(data) });
  await until('the event comes', () => seen.length > 0);
  deepEqual(seen, ['é']);

  const error = await new Promise<Error>((onError) => {
    t.after(new Lantern({ ...settings, addresses: [`${address}/v1`], onError }).close);
  });
  match(error.message, /an address stops before "\/v1"/);
});
