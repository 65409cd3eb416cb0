// The console under a new user's hands.

import { deepEqual, doesNotMatch, equal, match } from 'node:assert/strict';
import { execFileSync } from 'node:child_process';
import { readFileSync } from 'node:fs';
import { join } from 'node:path';
import { after, before, type TestContext, test } from 'node:test';
import { setTimeout as sleep } from 'node:timers/promises';
import type { Page } from 'playwright-core';
import { Cluster, LAUNCHER } from './cluster.ts';
import { newPage } from './console.ts';
import { tokenOf } from './people.ts';

let cluster: Cluster;
let token: string;
before(async () => {
  const shape = ['--regions', 'lisbon,sydney', '--replicas', '1', '--gateways', '1'];
  cluster = await Cluster.start(...shape, '--auth');
  const config = join(cluster.folder, 'dev', 'lisbon.yaml');
  const grants = ['--admin', '--subscribe=*', '--publish=*'];
  token = `${execFileSync(LAUNCHER, ['token', '--config', config, ...grants])}`.trim();
});
after(() => cluster.stop());

const side = (page: Page, region: string) => page.getByLabel(`Seen from ${region}`);
const card = (page: Page, region: string, column: string) =>
  side(page, region)
    .getByRole('group', { name: column })
    .getByRole('button', { name: 'Sketch the logo' });

async function enter(page: Page, field: string, text: string) {
  await page.getByLabel(field).fill(text);
  await page.getByLabel(field).press('Enter');
  await page.evaluate('new Promise(requestAnimationFrame)');
}

async function openBoard(t: TestContext, topic: string, own = token) {
  const page = await newPage(t);
  await page.addInitScript(`sessionStorage['lantern-admin-token'] = '${own}'`);
  await page.goto(readFileSync(join(cluster.folder, 'dev', 'dev.url'), 'utf8').trim());
  await enter(page, 'Topic', topic);
  for (const region of ['lisbon', 'sydney']) await side(page, region).getByText('live').waitFor();
  return page;
}

test('a double click moves no other card', async (t) => {
  const page = await openBoard(t, 'lisbon/clicks');
  await card(page, 'lisbon', 'To do').click();
  await card(page, 'lisbon', 'Doing').waitFor();

  await page.mouse.down({ clickCount: 2 });
  await page.mouse.up({ clickCount: 2 });
  await sleep(1000);

  const url = `${cluster.addresses('lisbon')[0]}/v1/history?topic=lisbon/clicks&cursor=0`;
  const reply = await fetch(url, { headers: { authorization: `Bearer ${token}` } });
  const { events }: { events: { data: { card: number } }[] } = await reply.json();
  deepEqual([...new Set(events.map(({ data }) => data.card))], [0]);
});

test('the board shows who is there and the latest value, and a revoked side clears', async (t) => {
  const all = ['*'];
  const grant = { admin: true, revoke: true, subscribe: all, publish: all, presence: all };
  const page = await openBoard(t, 'lisbon/people', tokenOf(cluster, grant));
  const [lisbon, sydney] = [side(page, 'lisbon'), side(page, 'sydney')];
  await sydney.getByText('2 here').waitFor();
  await card(page, 'lisbon', 'To do').hover();
  await sydney.locator('.eyed', { hasText: 'Sketch the logo' }).waitFor();
  await card(page, 'lisbon', 'To do').click();
  await sydney.getByText('latest value #1').waitFor();
  await page.mouse.move(0, 0);
  await sydney.locator('.eyed').waitFor({ state: 'detached' });

  await sydney.getByRole('button', { name: 'revoke this user' }).click();

  await sydney.getByText('signed out').waitFor();
  equal(await sydney.getByText('Sketch the logo').count(), 0);
  await lisbon.getByText('1 here').waitFor();
  await sydney.getByRole('button', { name: 'sign in again' }).click();
  await card(page, 'sydney', 'Doing').waitFor();
  for (const shown of ['', token, tokenOf(cluster, grant, { sub: 'former' })]) {
    const headers = { authorization: `Bearer ${shown}` };
    equal((await fetch(new URL('dev/token?demo-lisbon', page.url()), { headers })).status, 403);
  }
});

test('the topic outlasts a reload', async (t) => {
  const page = await openBoard(t, 'lisbon/mine');

  await page.reload();

  equal(await page.getByLabel('Topic').inputValue(), 'lisbon/mine');
});

test('a huge delay is quoted as typed', async (t) => {
  const page = await openBoard(t, 'lisbon/delay');

  await enter(page, 'delay lisbon sydney', '1000000000000');

  match(await page.getByRole('alert').innerText(), /not 1000000000000/);
});

test('while it waits for a token, it does not blame the cluster', async (t) => {
  const page = await newPage(t);
  await page.clock.install();
  await page.goto(cluster.replicas[0]?.admin ?? '');
  await page.getByLabel('Admin token').waitFor();

  await page.clock.runFor(10_000);

  doesNotMatch(await page.locator('header').innerText(), /no answer/);
});

test('after a reload, a region that is cut off shows no move that it lacks', async (t) => {
  const page = await openBoard(t, 'lisbon/demo');
  await cluster.control('cut', 'sydney');
  t.after(() => cluster.control('heal'));
  await card(page, 'lisbon', 'To do').click();
  await card(page, 'lisbon', 'Doing').waitFor();

  await page.reload();
  await card(page, 'lisbon', 'Doing').waitFor();
  await side(page, 'sydney').getByText('cut off').waitFor();
  await sleep(1000);

  equal(await card(page, 'sydney', 'Doing').count(), 0);
});

test("stopping a region's only gateway is a problem", async (t) => {
  const page = await openBoard(t, 'lisbon/gateway');
  const allIsWell = page.locator('header .pill.good');
  await allIsWell.waitFor();

  await cluster.control('stop', 'sydney-gateway-1');
  await side(page, 'sydney').getByText('live').waitFor({ state: 'detached' });
  await sleep(5000);

  equal(await allIsWell.count(), 0);
});
