// What the example app shows beside its cards stays true through moves, restarts and cuts.

import { equal } from 'node:assert/strict';
import { test } from 'node:test';
import { setTimeout as sleep } from 'node:timers/promises';
import type { Page } from 'playwright-core';
import { card, startExample } from './example.ts';

/** With this, each SIGUSR2 makes 90 s pass in a Node process. */
const LEAPING_CLOCK = `--import=data:text/javascript,${encodeURIComponent(`
  process.on('SIGUSR2', () => {
    const now = performance.now.bind(performance);
    performance.now = () => now() + 90_000;
  })`)}`;

const goesLive = (page: Page) => page.getByRole('status').getByText('live').waitFor();

async function namesItsOwnGuest(page: Page, timeout?: number) {
  const user = /guest-\w+/.exec(await page.getByText('You are').innerText());
  await page.getByText(`The newest guest is ${user}.`).waitFor({ timeout });
}

test('a card that was clicked loses its outline once the pointer is elsewhere', async (t) => {
  const { browser, site } = await startExample(t, ['lisbon'], 1);
  const [one, two] = [await browser.newPage(), await browser.newPage()];
  for (const page of [one, two]) await page.goto(site);
  const outline = two.locator('[style*=orange]');
  // It is its column's last, so no other card slides under the pointer.
  await card(one, 'todo', 'Design').hover();
  await outline.waitFor();
  await card(one, 'todo', 'Design').click();
  for (const page of [one, two]) await card(page, 'doing', 'Design').waitFor();
  await one.mouse.move(600, 600, { steps: 5 });
  await outline.waitFor({ state: 'detached', timeout: 5_000 });
});

test('a card that slides under the pointer is outlined, and a first move reports no reload', async (t) => {
  const { browser, site } = await startExample(t, ['lisbon'], 1);
  const [one, two] = [await browser.newPage(), await browser.newPage()];
  for (const page of [one, two]) await page.goto(site).then(() => goesLive(page));
  const { x = 0, y = 0 } = (await card(one, 'todo', 'Ship').boundingBox()) ?? {};
  await one.mouse.click(x + 9, y + 9);
  for (const page of [one, two]) await card(page, 'doing', 'Ship').waitFor();
  await one.mouse.move(x + 12, y + 9);
  await two.locator('[style*=orange]', { hasText: 'Build' }).waitFor();
  equal(await two.getByText('The board was reloaded.').count(), 0);
});

test('a board that cannot be loaded says so, until it can', async (t) => {
  const { browser, site } = await startExample(t, ['lisbon'], 1);
  const page = await browser.newPage();
  await page.route('**/board', (route) => route.fulfill({ status: 503 }));
  await page.goto(site);
  await page.getByRole('alert').getByText('cannot be loaded').waitFor();
  await page.unroute('**/board');
  await card(page, 'todo', 'Design').waitFor();
  await page.getByRole('alert').waitFor({ state: 'detached' });
});

test('a restart of its server tells no guest that they were removed', async (t) => {
  const { browser, site, restartServer } = await startExample(t, ['lisbon'], 1);
  const page = await browser.newPage();
  await page.clock.install();
  await page.goto(site);
  await goesLive(page);
  await restartServer();
  await Promise.all([page.waitForResponse(/\/token/), page.clock.fastForward('15:00')]);
  await sleep(2_000);
  equal(await page.getByText('You were removed').count(), 0);
});

test('a guest who came during a long cut is named as the newest after it', async (t) => {
  const { cluster, browser, site, restartServer } = await startExample(t, ['lisbon', 'sydney'], 1);
  const server = await restartServer(LEAPING_CLOCK);
  const [older, newer] = [await browser.newPage(), await browser.newPage()];
  await older.goto(site);
  await namesItsOwnGuest(older);
  await cluster.control('cut', 'sydney');
  await older.getByRole('status').getByText('cut_off').waitFor();
  await newer.goto(site);
  await newer.getByText('You are').waitFor();
  server.kill('SIGUSR2');
  await sleep(5_000);
  await cluster.control('heal');
  await goesLive(newer);
  await namesItsOwnGuest(newer, 10_000);
});
