import { deepEqual, equal, ok } from 'node:assert/strict';
import { readFileSync } from 'node:fs';
import { after, before, type TestContext, test } from 'node:test';
import type { Page } from 'playwright-core';
import { Cluster, until } from './cluster.ts';
import { startProxy } from './proxies.ts';
import { launchChromium, serveSite } from './web.ts';

/** A token is renewed with a third of its life left, which must be enough on a busy machine. */
const TOKEN_LIFE_SECONDS = 20;
const REGIONS = ['lisbon', 'sydney'];
const TRANSPORTS = ['client', 'event-source'];

let cluster: Cluster;
before(async () => {
  cluster = await Cluster.start('--regions', 'lisbon,mumbai,sydney', '--replicas', '3', '--auth');
});
after(() => cluster.stop());

const shown = (page: Page, transport: string) =>
  page.evaluate(
    (id) => [...document.querySelectorAll(`#${id} li`)].map((li) => li.textContent),
    transport,
  );

/** Waits until every view shows edits made, on every page, after this call. */
async function editsFlow(when: string, pages: Page[], transports = TRANSPORTS) {
  const views = pages.flatMap((page) =>
    transports.map((transport) => () => shown(page, transport)),
  );
  const counts = await Promise.all(views.map(async (view) => (await view()).length));
  for (const [index, view] of views.entries()) {
    await until(`view ${index} shows new edits from every page ${when}`, async () => {
      const fresh = (await view()).slice(Math.max(...counts) + 10);
      return new Set(fresh.map((text) => text?.split(' ')[1])).size >= pages.length;
    });
  }
}

/** Pages edit one topic and watch it, each through both transports, while things fail. */
async function editThroughFaults(t: TestContext, topic: string, addresses: string[][]) {
  const browser = await launchChromium(t);
  const site = await serveSite(t, {
    '/': () => readFileSync(new URL('viewer.html', import.meta.url), 'utf8'),
    '/watch.mjs': () => cluster.example('client.md', 'watch.mjs'),
    '/token': () => cluster.token(TOKEN_LIFE_SECONDS),
  });
  const pages: Page[] = [];
  const errors: Error[] = [];
  let sockets = 0;
  /** The pages on which one socket has outlived a token. */
  const renewed = new Set<Page>();
  /** Sockets that were closed as their token ran out, or in answer to a new one. */
  let lapsed = 0;
  for (const own of addresses) {
    const page = await browser.newPage();
    page.on('pageerror', (error) => errors.push(error));
    page.on('websocket', (socket) => {
      let expiresAtMs = Number.POSITIVE_INFINITY;
      let lastsUntilMs = Number.POSITIVE_INFINITY;
      let isRenewing = false;
      sockets++;
      socket.on('close', () => {
        if (isRenewing || Date.now() > lastsUntilMs - 2_000) lapsed++;
      });
      socket.on('framesent', ({ payload }) => {
        if (JSON.parse(`${payload}`).type === 'auth') isRenewing = Number.isFinite(lastsUntilMs);
      });
      socket.on('framereceived', ({ payload }) => {
        const { type, expires_in_ms } = JSON.parse(`${payload}`);
        if (type === 'authed') {
          lastsUntilMs = Date.now() + expires_in_ms;
          isRenewing = false;
        }
        expiresAtMs = Math.min(expiresAtMs, lastsUntilMs);
        // Delivery on a token stops within 1 s of its end.
        if (type === 'event' && Date.now() > expiresAtMs + 2_000) renewed.add(page);
      });
    });
    await page.goto(`${site}/#${encodeURIComponent(JSON.stringify({ addresses: own, topic }))}`);
    pages.push(page);
  }
  const sydney = pages[1] as Page;
  await editsFlow('at the start', pages);

  await until(
    'every page has renewed its token without reconnecting',
    () => renewed.size === pages.length,
  );
  await editsFlow('after the first tokens expired', pages);
  equal(lapsed, 0, 'no renewal failed');

  await cluster.control('cut', 'lisbon', 'sydney');
  await editsFlow('with the direct link cut', pages);
  await cluster.control('cut', 'sydney');
  await sydney.locator('#status', { hasText: 'cut_off' }).waitFor();
  await cluster.control('heal');
  await editsFlow('after healing', pages);
  // Sydney's distance uses up most of the second that `live` allows, and a busy machine the rest.
  // The simulator's `FarViewerTest` requires `live` at the full distance.
  await cluster.control('delay', 'sydney', '5');
  await sydney.locator('#status', { hasText: 'live' }).waitFor();
  await cluster.control('heal');

  // Each replica in turn, so that every connection and the topic's leader are among the victims.
  for (const number of [1, 2, 3]) {
    const victims = REGIONS.map((region) => `${region}-${number}`);
    for (const id of victims) await cluster.control('kill', id);
    await editsFlow(`with ${victims} dead`, pages, ['client']);
    await Promise.all(victims.map((id) => cluster.restart(id)));
    await editsFlow(`with ${victims} back`, pages);
  }

  const edits = await Promise.all(
    pages.map((page) => page.evaluate<{ seq: number; text: string }[]>('stopEditing()')),
  );
  for (const own of edits) {
    ok(
      own.every(({ seq }, i) => seq > (own[i - 1]?.seq ?? 0)),
      "a page's edits keep their order",
    );
  }
  const expected = edits
    .flat()
    .sort((a, b) => a.seq - b.seq)
    .map(({ seq, text }) => `${seq} ${text}`);
  for (const page of pages) {
    for (const transport of TRANSPORTS) {
      await until('the last edit is shown', async () =>
        (await shown(page, transport)).includes(expected.at(-1) as string),
      );
      deepEqual(await shown(page, transport), expected);
    }
  }
  deepEqual(errors, []);
  t.diagnostic(`${expected.length} edits, ${sockets} sockets`);
}

test('pages show the same edits through renewals, cuts and kills, also behind proxies', async (t) => {
  const behind = async (program: 'nginx' | 'haproxy', region: string) => {
    const replicas = cluster.replicas.filter((replica) => replica.region === region);
    return [await startProxy(t, program, cluster.folder, replicas)];
  };
  await editThroughFaults(t, 'lisbon/board', [
    ...REGIONS.map((region) => cluster.addresses(region)),
    await behind('nginx', 'lisbon'),
    await behind('nginx', 'sydney'),
    await behind('haproxy', 'sydney'),
  ]);
});
