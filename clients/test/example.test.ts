// The example app in Chromium, with React's development build, which StrictMode needs.

import { deepEqual, equal } from 'node:assert/strict';
import { test } from 'node:test';
import { until } from './cluster.ts';
import { card, startExample } from './example.ts';

test('two pages of the example follow moves, a freeze, a lost network, a restore, a wrong event and a removal', async (t) => {
  const { cluster, postgres, browser, site } = await startExample(t, ['lisbon'], 3);
  const [one, two] = [await browser.newPage(), await browser.newPage()];
  const sockets = new Set<{ url(): string }>();
  const errors: Error[] = [];
  two.on('websocket', (socket) => sockets.add(socket.on('close', () => sockets.delete(socket))));
  for (const page of [one, two]) {
    page.on('pageerror', (error) => errors.push(error));
    await page.goto(site);
  }
  const status = (state: string) => two.getByRole('status').getByText(state).waitFor();

  await card(one, 'todo', 'Design').click();
  await card(two, 'doing', 'Design').click();
  for (const page of [one, two]) await page.getByText('1 of 3 done').waitFor();
  await status('live');
  await two.getByText('2 here').waitFor();
  await card(one, 'todo', 'Ship').hover();
  await two.locator('[style*=orange]', { hasText: 'Ship' }).waitFor();
  equal(sockets.size, 1, 'five hooks, each mounted twice, share one socket');

  const { host } = new URL([...sockets][0]?.url() ?? '');
  const own = cluster.replicas.find(({ client }) => client.endsWith(host))?.id ?? '';
  // Without a heartbeat, the page would stay for longer than this wait lasts.
  const moved = two.waitForEvent('websocket', { timeout: 20_000 });
  await cluster.control('pause', own);
  await moved;
  await cluster.control('resume', own);
  await status('live');

  await two.context().setOffline(true);
  await status('connecting');
  await card(one, 'todo', 'Build').click();
  await two.context().setOffline(false);
  await card(two, 'doing', 'Build').waitFor();

  postgres.run('pg_dump', '--format=custom', '--file=dump', postgres.url);
  await card(two, 'doing', 'Build').click();
  await one.getByText('2 of 3 done').waitFor();
  postgres.run('pg_restore', '--clean', '--exit-on-error', '-d', postgres.url, 'dump');
  for (const page of [one, two]) {
    await card(page, 'doing', 'Build').waitFor();
    await page.getByText('1 of 3 done').waitFor();
    await page.getByText('The board was reloaded.').waitFor();
  }
  await status('live');

  // The first edit of a generation is a reset, which would mend the pages anyway.
  await card(one, 'todo', 'Ship').click();
  await card(two, 'doing', 'Ship').waitFor();
  await status('live');
  await postgres.pool.query(`with board as (
      update boards set seq = seq + 1, cards = cards || '{"Ship": "done"}' returning *)
    insert into outbox select topic, seq,
      json_build_object('card', 'Ship', 'column', 'todo', 'checksum', board_checksum(cards)) from board`);
  await card(two, 'done', 'Ship').waitFor();

  const pulse = `select from public_lantern.lantern_generations
    where home = '/pulse' and written_at > now() - interval '3 s'`;
  await until('the app has a pulse', async () => (await postgres.pool.query(pulse)).rowCount);

  const user = /guest-\w+/.exec(await two.getByText('You are').innerText());
  await one.getByText(`The newest guest is ${user}.`).waitFor();
  await one.getByRole('button', { name: `Remove ${user}` }).click();
  await two.getByText('You were removed').waitFor();
  equal(await two.getByRole('button').count(), 0);
  await one.getByText('1 here').waitFor();
  deepEqual(errors, []);
});
