// The console on made-up views, of clusters that are too large or too ill to start.

import { deepEqual, equal, ok } from 'node:assert/strict';
import { join } from 'node:path';
import { type TestContext, test } from 'node:test';
import { ROOT } from './cluster.ts';
import { boxes, DESKTOP, newPage, PHONE, type Viewport } from './console.ts';

const LONG_NAMES = [
  'northamerica-northeast1',
  'northamerica-northeast2',
  'australia-southeast1',
  'europe-west1',
  'us-east1',
];
const CLIENTS = { connections: 15_000, subscriptions: 90_000, deliveries: 0 };

/** Healthy, with each feed coming straight from its home. */
function viewOf(homes: string[], replicas: number, gateways = 0) {
  const process = { version: '1.0', uptime_ms: 60_000, clients: CLIENTS };
  const numbers = (count: number) => Array.from({ length: count }, (_, index) => index + 1);
  const regions = homes.map((region) => ({
    region,
    replicas: numbers(replicas).map((number) => ({
      id: `${region}-${number}`,
      error: null,
      state: {
        ...process,
        leads: number === 1 ? [0] : [],
        feeds: homes.flatMap((home) => (home === region ? [] : { home, lane: 0, parent: home })),
        homes: homes.map((home) => ({ home, state: 'live', lag_ms: 120, events_applied: 0 })),
        not_ready: null,
        sick: null as string | null,
        disk: { used_bytes: 1e9, free_bytes: 5e10 },
      },
    })),
    gateways: numbers(gateways).map((number) => ({
      standing: 'ready',
      replica: `${region}-1`,
      state: { ...process, gateway: `gw${number}.${region}:9400`, gone_ms: null, topics: 9 },
    })),
  }));
  return { regions, bottlenecks: [] as object[], problems: [] as object[] };
}

async function show(t: TestContext, view: object, viewport?: Viewport) {
  const page = await newPage(t, viewport);
  await page.route('**', (route) => {
    const path = new URL(route.request().url()).pathname;
    if (path === '/v1/cluster') return route.fulfill({ json: view });
    if (path === '/dev/state') return route.fulfill({ status: 404 });
    const file = path === '/' ? 'console/index.html' : path;
    return route.fulfill({ path: join(ROOT, 'server/src/main/resources/lantern', file) });
  });
  await page.goto('http://127.0.0.1/');
  await page.locator('.tree').waitFor();
  return page;
}

test('a sick replica is amber, and every problem is counted and can be read', async (t) => {
  const view = viewOf(['lisbon', 'sydney'], 3);
  Object.assign(view.regions[0]?.replicas[1]?.state ?? {}, { sick: 'its disk is slow' });
  for (let number = 1; number <= 8; number++) {
    view.problems.push({ region: 'lisbon', replicas: ['lisbon-2'], what: `trouble ${number}` });
  }
  const page = await show(t, view);
  await page.locator('header .pill.warn').getByText('6 of 6 replicas ready · 1 sick').waitFor();
  const colour = (id: string) =>
    page.locator('#regions b', { hasText: id }).evaluate((name) => getComputedStyle(name).color);
  deepEqual(
    [await colour('lisbon-1'), await colour('lisbon-2')],
    ['rgb(74, 222, 155)', 'rgb(255, 184, 77)'],
  );
  await page.getByRole('button', { name: 'lisbon-2 sick' }).click();
  await page.getByText('sick: its disk is slow').waitFor();

  await page.getByText('8 problems').waitFor();
  await page.getByRole('button', { name: 'show 5 more' }).click();
  await page.getByText('trouble 8').waitFor();
  const [panel, last] = await boxes(page.locator('#problems, #problems li:last-child'));
  ok(panel && last && last.bottom <= panel.bottom);
});

test('a region is shown as cut off only if all its replicas are', async (t) => {
  const view = viewOf(['lisbon', 'mumbai', 'sydney'], 3);
  const [, mumbai = [], sydney = []] = view.regions.map(({ replicas }) => replicas);
  for (const { state } of [...mumbai.slice(2), ...sydney]) {
    Object.assign(state.homes[0] ?? {}, { state: 'cut_off', lag_ms: 15_000 });
  }
  const page = await show(t, view);
  deepEqual(await page.locator('[data-home=lisbon].lag').allTextContents(), [
    '120 ms',
    '15 s',
    'cut off',
  ]);
});

test('a full egress and a narrow link are drawn, with what they carry', async (t) => {
  const view = viewOf(['lisbon', 'mumbai', 'sydney'], 1);
  const rates = { from: 'lisbon', capacity: 500_000, load: 400_000 };
  view.bottlenecks.push(
    { ...rates, name: 'the egress of lisbon', to: null, full: true, lanes: { lisbon: 9 } },
    { ...rates, name: 'the link from lisbon to sydney', to: 'sydney', full: false, lanes: {} },
  );
  const page = await show(t, view);
  deepEqual(await page.locator('.strain text').allTextContents(), [
    'egress full',
    'fits 4.0 Mbit/s',
  ]);
  deepEqual(await page.locator('#bottlenecks li').first().locator('*').allTextContents(), [
    'the egress of lisbon',
    'full',
    'fits 4.0 Mbit/s, and the feeds need 3.2',
    '9 lanes of lisbon',
  ]);
  await page.locator('.changes').getByText('the egress of lisbon is full').waitFor();
});

for (const viewport of [DESKTOP, PHONE]) {
  test(`at ${viewport.width} px long names fit, and details open in view`, async (t) => {
    const page = await show(t, viewOf(LONG_NAMES, 40, 20), viewport);
    for (const node of await page.locator('.node').all()) {
      const [disc, ...names] = await boxes(node.locator('.disc, .name'));
      for (const name of names) {
        const fits = disc && name.left >= disc.left && name.right <= disc.right;
        ok(fits && name.height >= 11, JSON.stringify({ disc, name }));
      }
    }
    for (const id of ['northamerica-northeast1-1', 'gw20.us-east1:9400']) {
      await page.getByTitle(`${id}:`).click();
      await page.locator('.details b').getByText(id).waitFor();
      const [details] = await boxes(page.locator('.details'));
      ok(details && details.left >= 0 && details.right <= viewport.width, JSON.stringify(details));
      ok(details.top >= 0 && details.bottom <= viewport.height, JSON.stringify(details));
    }
    equal(await page.evaluate('document.documentElement.scrollWidth'), viewport.width);
  });
}
