import { deepEqual, equal, ok } from 'node:assert/strict';
import { execFileSync, spawn } from 'node:child_process';
import { once } from 'node:events';
import { readFileSync } from 'node:fs';
import { createServer, request } from 'node:http';
import type { AddressInfo } from 'node:net';
import { join } from 'node:path';
import { after, before, type TestContext, test } from 'node:test';
import { Lantern } from 'lantern-client';
import type { Page } from 'playwright-core';
import WebSocket from 'ws';
import { Cluster, end, freePort, LAUNCHER, until } from './cluster.ts';
import { boxes, newPage, PHONE, type Viewport } from './console.ts';

const MARKUP = '<img id=planted src=x onerror=alert(1)><b>bold';

let cluster: Cluster;
let devUrl: string;
let adminToken: string;
before(async () => {
  cluster = await Cluster.start(
    '--regions',
    'lisbon,mumbai,sydney',
    '--replicas',
    '1',
    '--auth',
    '--retention',
    '2s',
  );
  devUrl = readFileSync(join(cluster.folder, 'dev', 'dev.url'), 'utf8').trim();
  const config = join(cluster.folder, 'dev', 'lisbon.yaml');
  adminToken = execFileSync(
    LAUNCHER,
    ['token', '--config', config, '--admin', '--subscribe=*', '--publish=*'],
    {
      encoding: 'utf8',
    },
  ).trim();
});
after(() => cluster.stop());

async function open(t: TestContext, url: string, viewport?: Viewport) {
  const page = await newPage(t, viewport);
  await page.goto(url);
  const logIn = async (token = adminToken) => {
    await page.getByLabel('Admin token').fill(token);
    await page.getByRole('button', { name: 'Open the console' }).click();
  };
  return { page, logIn };
}

const ALL_WELL = 'Every feed is live · 3 of 3 replicas ready';
const side = (page: Page, region: string) => page.getByLabel(`Seen from ${region}`);
const layout = (page: Page, region: string) =>
  side(page, region).getByRole('group').allTextContents();
const card = (page: Page, region: string, column: string, name: string) =>
  side(page, region).getByRole('group', { name: column }).getByRole('button', { name });
const stateOf = async (id: string) =>
  (await (await fetch(`${devUrl}/dev/state`)).json()).replicas.find(
    (replica: { id: string }) => replica.id === id,
  ).state;

/** The dev console on a healthy cluster, with a demo board that no other test has used. */
async function openDemo(t: TestContext, board: string, viewport?: Viewport) {
  const { page, logIn } = await open(t, devUrl, viewport);
  await logIn();
  await page.getByText(ALL_WELL).waitFor();
  await page.getByLabel('Topic').fill(`lisbon/${board}`);
  await page.getByLabel('Topic').press('Enter');
  await page.evaluate('new Promise(requestAnimationFrame)');
  for (const region of ['lisbon', 'sydney']) await side(page, region).getByText('live').waitFor();
  return page;
}

test('the admin port shows the cluster to an admin token only, with no controls', async (t) => {
  const { page, logIn } = await open(t, cluster.replicas[0]?.admin ?? '');
  await logIn(cluster.token(600));
  await page.getByText('lacks "admin"').waitFor();
  await logIn();
  await page.getByText('Every feed is live · 3 of 3 replicas ready').waitFor();
  await page.getByRole('button', { name: 'sydney-1' }).click();
  await page.getByText('leads lanes 0, 1, 2').waitFor();
  equal(await page.getByRole('button', { name: /kill|cut/ }).count(), 0);
});

test('a topic and a payload that hold HTML show as text', async (t) => {
  const topic = `lisbon/">${MARKUP}`;
  const { page, logIn } = await open(t, devUrl);
  await logIn();
  const field = page.getByLabel('Topic');
  await field.fill(topic);
  await field.press('Enter');
  await side(page, 'sydney').getByText('live').waitFor();
  await fetch(`${cluster.addresses('lisbon')[0]}/v1/publish`, {
    method: 'POST',
    headers: { authorization: `Bearer ${cluster.token(600)}` },
    body: JSON.stringify({ topic, data: MARKUP }),
  });
  await page.getByLabel('Seen from sydney').getByText(`"${MARKUP}"`).waitFor();
  equal(await field.inputValue(), topic);
  equal(await page.locator('#planted').count(), 0);

  // An unknown home is refused, and the refusal quotes the topic.
  await field.fill(`${MARKUP}/board`);
  await field.press('Enter');
  await page.getByLabel('Seen from lisbon').getByRole('alert').getByText(MARKUP).waitFor();
  equal(await page.locator('#planted').count(), 0);
  deepEqual(await page.locator('article .pill').allTextContents(), ['refused', 'refused']);
});

test('cutting a link shows the reroute, and a moved card still reaches Sydney', async (t) => {
  const { page, logIn } = await open(t, devUrl);
  await logIn();
  await page.getByText('Every feed is live').waitFor();
  await page.getByLabel('cut lisbon sydney').click();
  await page.getByText("sydney gets lisbon's feed through mumbai").first().waitFor();
  await page.getByLabel('Seen from lisbon').getByText('Sketch the logo').click();
  await page
    .getByLabel('Seen from sydney')
    .locator('.moved', { hasText: 'Sketch the logo' })
    .waitFor();

  await page.getByLabel('cap lisbon mumbai').fill('50');
  await page.getByLabel('cap lisbon mumbai').press('Enter');
  await page.getByText('50 Mbit/s').waitFor();

  await page.getByRole('button', { name: 'kill lisbon-1' }).click();
  await page.getByText('lisbon-1 is down').first().waitFor();
  await page.getByLabel('Seen from sydney').getByText('cut off').waitFor();
  await page.getByRole('button', { name: 'start lisbon-1' }).click();
  await page.getByRole('button', { name: 'heal all' }).click();
  await page.getByText('Every feed is live · 3 of 3 replicas ready').waitFor();
});

test('loss and egress can be set and seen, and slips of the hand do no harm', async (t) => {
  t.after(() => cluster.control('heal'));
  const page = await openDemo(t, 'links');
  const set = async (field: string, value: string) => {
    await page.getByLabel(field).fill(value);
    await page.getByLabel(field).press('Enter');
  };
  await set('loss mumbai sydney', '0.5');
  await set('egress lisbon', '80');
  await page.locator('.tree').getByText('0.5% lost').waitFor();
  await page.locator('.tree').getByText('egress 80 Mbit/s').waitFor();

  await set('delay lisbon sydney', '-5');
  equal(await page.getByRole('alert').innerText(), 'a delay is 0 to 60000 ms, not -5');

  const orders: string[] = [];
  page.on('request', (sent) => sent.method() === 'POST' && orders.push(sent.url()));
  await page.getByLabel('cut lisbon sydney').click();
  await page.getByLabel('heal lisbon sydney').waitFor();
  await page.mouse.down({ clickCount: 2 });
  await page.mouse.up({ clickCount: 2 });
  await page.getByRole('button', { name: 'heal all' }).click();
  await page.getByLabel('cut lisbon sydney').waitFor();
  deepEqual(orders, [`${devUrl}/dev/cut/lisbon/sydney`, `${devUrl}/dev/heal`]);
  equal(await page.getByLabel('egress lisbon').inputValue(), '');
});

test('a token that cannot read the boards can be changed', async (t) => {
  const config = join(cluster.folder, 'dev', 'lisbon.yaml');
  const adminOnly = execFileSync(LAUNCHER, ['token', '--config', config, '--admin']);
  const { page, logIn } = await open(t, devUrl);
  await page.getByText('Paste the LANTERN_TOKEN that "lantern dev" printed').waitFor();
  await logIn(`${adminOnly}`);
  await side(page, 'lisbon').getByText('refused').waitFor();

  await page.getByRole('button', { name: 'change token' }).click();
  await page.getByLabel('Admin token').fill('half.typed');
  await page.getByRole('button', { name: 'Keep the present token' }).click();
  await page.getByRole('button', { name: 'change token' }).click();
  equal(await page.evaluate("sessionStorage['lantern-admin-token']"), `${adminOnly}`.trim());
  await logIn();
  await side(page, 'lisbon').getByText('live').waitFor();
});

test('under a path prefix, it claims no health before or after its replica answers', async (t) => {
  let answering = false;
  const proxy = createServer(({ url = '', headers }, response) => {
    if (!url.startsWith('/ops/')) return void response.writeHead(404).end();
    if (url.includes('/v1/') && !answering) return void setTimeout(() => response.destroy(), 5_000);
    request(`${cluster.replicas[0]?.admin}${url.slice(4)}`, { headers }, (reply) =>
      reply.pipe(response.writeHead(reply.statusCode ?? 502, reply.headers)),
    ).end();
  });
  await once(proxy.listen(0, '127.0.0.1'), 'listening');
  t.after(() => proxy.close().closeAllConnections());
  const { page, logIn } = await open(
    t,
    `http://127.0.0.1:${(proxy.address() as AddressInfo).port}/ops/`,
  );
  await page
    .getByRole('status')
    .getByText(/Asking the cluster|Health is unknown/)
    .waitFor();
  deepEqual(await page.locator('dd').allTextContents(), ['–', '–', '–', '–']);

  answering = true;
  await logIn();
  await page.getByText(ALL_WELL).waitFor();
  await page.locator('.arrow').nth(1).waitFor({ state: 'attached' });
  answering = false;
  await page.getByText('Health is unknown').waitFor();
  equal(await page.locator('#regions button.unknown').count(), 3);
  equal(await page.locator('.ready, .live, .arrow').count(), 0);
});

test('the demo board outlasts its events, in every window', async (t) => {
  const first = await openDemo(t, 'lasting');
  await card(first, 'lisbon', 'To do', 'Sketch the logo').click();
  await card(first, 'sydney', 'Doing', 'Sketch the logo').waitFor();
  const expected = await layout(first, 'sydney');
  await until('the move has expired', async () => {
    const url = `${cluster.addresses('lisbon')[0]}/v1/history?topic=lisbon/lasting&cursor=0`;
    return (
      (await fetch(url, { headers: { authorization: `Bearer ${adminToken}` } })).status === 410
    );
  });
  const second = await openDemo(t, 'lasting');
  deepEqual([await layout(second, 'lisbon'), await layout(second, 'sydney')], [expected, expected]);
});

test('focus follows a card, never passes to another control, and wipe asks first', async (t) => {
  const page = await openDemo(t, 'focus');
  await card(page, 'lisbon', 'To do', 'Sketch the logo').press('Enter');
  await card(page, 'lisbon', 'Doing', 'Sketch the logo').waitFor();
  await page.keyboard.press('Enter');
  await card(page, 'lisbon', 'Done', 'Sketch the logo').waitFor();
  await card(page, 'lisbon', 'To do', 'Ship the beta').waitFor();

  const questions: string[] = [];
  const orders: string[] = [];
  page.on('dialog', (dialog) => questions.push(dialog.message()) && dialog.dismiss());
  page.on(
    'request',
    (sent) => sent.method() === 'POST' && orders.push(new URL(sent.url()).pathname),
  );
  const control = (name: string) => page.locator('#regions').getByRole('button', { name });
  await control('mumbai-1').click();
  await control('stop').press('Enter');
  await control('start').waitFor();
  await page.keyboard.press('Enter');
  equal(questions.length, 0);
  await control('wipe').click();
  await control('start').click();
  await until('it runs again', async () => (await stateOf('mumbai-1')) === 'running');
  deepEqual(questions, ['Kill mumbai-1, and delete all that is on its disk?']);
  deepEqual(orders, ['/dev/stop/mumbai-1', '/dev/start/mumbai-1']);
});

test('a dead region is named in view, draws no arrows, and its refusals clear', async (t) => {
  const page = await openDemo(t, 'dead');
  const linksAt = await page.locator('#links').boundingBox();
  await cluster.control('kill', 'lisbon');
  const problems = page.locator('#problems');
  await problems.getByText('cut off from lisbon, where too few replicas answer').nth(1).waitFor();
  const box = await problems.boundingBox();
  ok(box && box.y + box.height < 680 && (await page.evaluate('scrollY')) === 0);
  equal((await page.locator('#links').boundingBox())?.y, linksAt?.y);
  equal(await problems.getByText('network').count(), 0);
  equal(await page.locator('.arrow').count(), 0);

  const moved = card(page, 'sydney', 'To do', 'Sketch the logo');
  await side(page, 'sydney').getByText('cut off').waitFor();
  await moved.click();
  await moved.getByRole('alert').getByText('Not saved: cut off from lisbon').waitFor();
  equal(await page.getByRole('alert').count(), 1);
  await moved.getByRole('alert').waitFor({ state: 'detached' });

  for (const region of ['mumbai', 'sydney']) await cluster.control('kill', region);
  await page.reload();
  await page.getByText('Health is unknown: no replica answers').waitFor();
  await page.getByRole('button', { name: 'start sydney-1' }).waitFor();
  await page.getByRole('button', { name: 'start all' }).click();
  await page.getByText(ALL_WELL).waitFor();
});

test('at 360 px the drawing can be read, and every button pressed', async (t) => {
  const page = await openDemo(t, 'phone', PHONE);
  await page.locator('#regions').getByRole('button', { name: 'mumbai-1' }).click();
  await page.getByRole('button', { name: 'wipe' }).waitFor();
  for (const { height } of await boxes(page.locator('.tree .name'))) ok(height >= 12, `${height}`);
  for (const { height, width, left, right } of await boxes(page.getByRole('button'))) {
    ok(height >= 40 && width >= 40 && left >= 0 && right <= 360, `${[height, width, left, right]}`);
  }
  equal(await page.evaluate('document.documentElement.scrollWidth'), 360);
});

// Last, since its region remembers the stopped gateway as a problem.
test('a gateway shows in its region, and its clients count', async (t) => {
  const [client, admin] = [`127.0.0.1:${await freePort()}`, `127.0.0.1:${await freePort()}`];
  const config = join(cluster.folder, 'dev', 'mumbai.yaml');
  const options = ['--config', config, '--region', 'mumbai', '--client', client, '--admin', admin];
  const gateway = spawn(LAUNCHER, ['gateway', ...options], { stdio: 'ignore' });
  const lantern = new Lantern({
    addresses: [`http://${client}`],
    token: adminToken,
    WebSocket,
    onError() {},
  });
  t.after(() => {
    lantern.close();
    return end(gateway);
  });
  const { page, logIn } = await open(t, cluster.replicas[0]?.admin ?? '');
  await logIn();
  await page.getByRole('row', { name: 'mumbai-1' }).getByRole('button', { name: admin }).waitFor();
  await page
    .locator('dl div')
    .filter({ hasText: /^1connections$/ })
    .waitFor();
});
