// The dev console's board and links, while a user breaks things.

import { deepEqual, equal, ok } from 'node:assert/strict';
import { readFileSync } from 'node:fs';
import { join } from 'node:path';
import { after, before, type TestContext, test } from 'node:test';
import { setTimeout as sleep } from 'node:timers/promises';
import type { Page } from 'playwright-core';
import { Cluster, until } from './cluster.ts';
import { boxes, newPage } from './console.ts';

let cluster: Cluster;
let devUrl: string;
before(async () => {
  cluster = await Cluster.start('--regions', 'lisbon,mumbai,sydney', '--replicas', '1');
  devUrl = readFileSync(join(cluster.folder, 'dev', 'dev.url'), 'utf8').trim();
});
after(() => cluster.stop());

const side = (page: Page, region: string) => page.getByLabel(`Seen from ${region}`);
const headOf = async (topic: string) =>
  (await (await fetch(`${cluster.addresses('lisbon')[0]}/v1/history?topic=${topic}`)).json()).head;

async function enter(page: Page, field: string, text: string) {
  await page.getByLabel(field).fill(text);
  await page.getByLabel(field).press('Enter');
}

async function openBoard(t: TestContext, topic: string) {
  t.after(() => cluster.control('heal'));
  const page = await newPage(t);
  await page.addInitScript(`sessionStorage['lantern-demo-topic'] = '${topic}'`);
  await page.goto(devUrl);
  await page.locator('header .pill.good').waitFor();
  for (const region of ['lisbon', 'sydney']) await side(page, region).getByText('live').waitFor();
  return page;
}

test('typing a topic stops the moving cards, so that none lands in it', async (t) => {
  const page = await openBoard(t, 'lisbon/moving');
  await page.getByRole('button', { name: 'keep cards moving' }).click();
  await until('a card has moved', () => headOf('lisbon/moving'));

  await enter(page, 'Topic', 'lisbon/real');

  await page.getByRole('button', { name: 'keep cards moving' }).waitFor();
  equal(await headOf('lisbon/real'), 0);
});

test('an edit in a cut-off region is refused unsent, and the first after healing is saved', async (t) => {
  const page = await openBoard(t, 'lisbon/cut');
  const sydney = side(page, 'sydney');
  const card = sydney.getByRole('button', { name: 'Sketch the logo' });
  await cluster.control('cut', 'sydney');
  await sydney.getByText('cut off').waitFor();

  await card.click();
  equal(await card.getByRole('alert').innerText(), 'Not saved: cut off from lisbon');

  await cluster.control('heal');
  await sydney.getByText('live').waitFor();
  await card.click();
  await side(page, 'lisbon')
    .getByRole('group', { name: 'Doing' })
    .getByText('Sketch the logo')
    .waitFor();
  equal(await headOf('lisbon/cut'), 1);
});

test('an edit that a cut leaves in doubt does not fail the next', async (t) => {
  const page = await openBoard(t, 'lisbon/doubt');
  const card = (name: string) => side(page, 'sydney').getByRole('button', { name });
  await cluster.control('cut', 'sydney');
  await card('Sketch the logo').click();
  await side(page, 'sydney').locator('.pill.cut_off').waitFor();
  // Its publisher gives the edit up meanwhile, but reports that only once it can no longer land.
  await sleep(3000);
  await cluster.control('heal');
  await side(page, 'sydney').getByText('live').waitFor();

  await card('Ship the beta').click();

  await side(page, 'lisbon')
    .getByRole('group', { name: 'Doing' })
    .getByText('Ship the beta')
    .waitFor();
});

test('an edit whose outcome stays unknown is not called unsaved', async (t) => {
  const page = await openBoard(t, 'lisbon/unknown');
  const card = side(page, 'sydney').getByRole('button', { name: 'Sketch the logo' });
  await page.route('**/v1/publish*', (route) =>
    route.request().postData()?.includes('lisbon/unknown') ? route.abort() : route.continue(),
  );

  await card.click();

  await card.getByRole('alert').getByText('May not be saved').waitFor();
});

test('a cut-off region is one problem, and the changes stay in sight', async (t) => {
  const page = await openBoard(t, 'lisbon/problems');

  await cluster.control('cut', 'sydney');

  await page.locator('#problems').getByText('cut off from every other region').waitFor();
  await page.locator('#problems').getByText('1 problem').waitFor();
  const [room, legend] = await boxes(page.locator('.yielding, .yielding .legend'));
  ok(room && legend && legend.bottom <= room.bottom, JSON.stringify({ room, legend }));
  await page.route('**/v1/cluster', async (route) => {
    const view = await (await route.fetch()).json();
    await route.fulfill({ json: { ...view, problems: Array(9).fill(view.problems[0]) } });
  });
  await page.getByText('9 problems').waitFor();
  const [panel, change] = await boxes(page.locator('#lag, .changes li:nth-child(2)'));
  ok(panel && change && change.bottom <= panel.bottom, JSON.stringify({ panel, change }));
  await page.unrouteAll({ behavior: 'wait' });
});

test("a cleared delay is the usual one again, and a row's heal undoes only its cut", async (t) => {
  const page = await openBoard(t, 'lisbon/links');
  const link = async () => {
    const { links } = await (await fetch(`${devUrl}/dev/state`)).json();
    return links.find(({ a, b }: Record<string, string>) => a === 'lisbon' && b === 'sydney');
  };
  await enter(page, 'delay lisbon sydney', '70');
  await enter(page, 'cap lisbon sydney', '50');
  await until(
    'both are set',
    async () => (await link()).cap_mbit + (await link()).delay_ms === 120,
  );

  await page.getByLabel('cut lisbon sydney').click();
  await page.getByLabel('heal lisbon sydney').click();
  await page.getByLabel('cut lisbon sydney').waitFor();
  const { cut, delay_ms, cap_mbit, usual_delay_ms } = await link();
  deepEqual([cut, delay_ms, cap_mbit], [false, 70, 50]);

  await enter(page, 'delay lisbon sydney', '');
  await until('the delay changes', async () => (await link()).delay_ms !== 70);
  equal((await link()).delay_ms, usual_delay_ms);
});
