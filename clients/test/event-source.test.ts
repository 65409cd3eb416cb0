// The manual's recipe for a plain EventSource, as it is printed.

import { deepEqual } from 'node:assert/strict';
import { once } from 'node:events';
import { type AddressInfo, connect, createServer } from 'node:net';
import { after, before, type TestContext, test } from 'node:test';
import { Publisher } from 'lantern-client';
import { Cluster, until } from './cluster.ts';
import { launchChromium, openInFirefox, serveSite } from './web.ts';

let cluster: Cluster;
let address: string;
before(async () => {
  cluster = await Cluster.start('--regions', 'lisbon', '--replicas', '1', '--auth');
  address = cluster.addresses('lisbon')[0] as string;
});
after(() => cluster.stop());

const publish = (topic: string, data: string) =>
  new Publisher({ addresses: [address], token: cluster.token(600) }).publish(topic, data);

/** A page that watches a topic, and tells its site of each event and each failed stream. */
async function watchingSite(t: TestContext, from: string, topic: string, setUp = '') {
  const page = { frames: [] as string[], failures: 0, url: '' };
  page.url = await serveSite(t, {
    '/': () => `<script type="module">
      import { watch } from '/watch.mjs';
      ${setUp}
      let said = Promise.resolve();
      const say = (path) => (said = said.then(() => fetch(path)));
      window.EventSource = class extends EventSource {
        constructor(url) {
          super(url);
          this.addEventListener('error', () => say('/failed'));
        }
      };
      const token = async () => (await fetch('/token')).text();
      const onFrame = ({ type, data = type }) => ['event', 'reset'].includes(type) && say('/frame?text=' + data);
      watch('${from}', '${topic}', token, onFrame, '0');
    </script>`,
    '/watch.mjs': () => cluster.example('client.md', 'watch.mjs'),
    '/token': () => cluster.token(600),
    '/frame': (query) => `${page.frames.push(`${query.get('text')}`)}`,
    '/failed': () => `${++page.failures}`,
  });
  return page;
}

async function openInChromium(t: TestContext, url: string): Promise<void> {
  await (await (await launchChromium(t)).newPage()).goto(url);
}

test('it resumes in Firefox and Chromium after its server has refused connections', async (t) => {
  const topic = 'lisbon/away';
  await publish(topic, 'before');
  const pages = [await watchingSite(t, address, topic), await watchingSite(t, address, topic)];
  await Promise.all(pages.map(({ url }, i) => (i ? openInChromium : openInFirefox)(t, url)));
  await until('both have the first event', () => pages.every(({ frames }) => frames.length > 0));

  await cluster.control('kill', 'lisbon-1');
  // The stream breaks, and then a connection is refused. That is where Firefox gives up.
  await until('both have been refused', () => pages.every(({ failures }) => failures >= 2));
  await cluster.restart('lisbon-1');
  await publish(topic, 'after');

  await until('both have the next event', () => pages.every(({ frames }) => frames.length > 1));
  for (const { frames } of pages) deepEqual(frames, ['before', 'after']);
});

test('it leaves a connection that has gone silent', async (t) => {
  const topic = 'lisbon/silent';
  await publish(topic, 'before');
  const silencers: (() => void)[] = [];
  const proxy = createServer((browser) => {
    const replica = connect(Number(new URL(address).port), '127.0.0.1');
    for (const socket of [browser, replica]) t.after(() => socket.on('error', () => {}).destroy());
    browser
      .on('error', () => {})
      .pipe(replica)
      .on('error', () => {})
      .pipe(browser);
    silencers.push(() => replica.unpipe(browser));
  });
  await once(proxy.listen(0, '127.0.0.1'), 'listening');
  t.after(() => proxy.close());
  const tenTimesFaster = `const wait = setTimeout;
    window.setTimeout = (task, ms, ...rest) => wait(task, ms / 10, ...rest);`;
  const from = `http://127.0.0.1:${(proxy.address() as AddressInfo).port}`;
  const page = await watchingSite(t, from, topic, tenTimesFaster);
  await openInChromium(t, page.url);
  await until('it has the first event', () => page.frames.length > 0);

  for (const silence of silencers) silence();
  await publish(topic, 'after');

  await until('it has the next event', () => page.frames.length > 1);
  deepEqual(page.frames, ['before', 'after']);
});
