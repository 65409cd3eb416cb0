import { equal, match } from 'node:assert/strict';
import { execFile } from 'node:child_process';
import { readFileSync } from 'node:fs';
import { join } from 'node:path';
import { test } from 'node:test';
import { Cluster, LAUNCHER } from './cluster.ts';
import { newPage } from './console.ts';

test('a gateway that dies is a problem, and one that stops is not', async (t) => {
  const cluster = await Cluster.start('--regions', 'lisbon', '--replicas', '1', '--gateways', '2');
  t.after(() => cluster.stop());
  const config = join(cluster.folder, 'dev', 'lisbon.yaml');
  // A blocking call would hide from `fetch` that its idle connections were closed meanwhile.
  const status = () =>
    new Promise<string>((resolve) =>
      execFile(LAUNCHER, ['status', '--config', config], (_, out) => resolve(out)),
    );
  const page = await newPage(t);
  await page.goto(readFileSync(join(cluster.folder, 'dev', 'dev.url'), 'utf8').trim());
  const regions = page.locator('#regions');
  const tile = (name: string) => regions.getByRole('button', { name });
  const board = page.getByLabel('Seen from lisbon').first();

  await tile('lisbon-gateway-1').click();
  await regions.getByText('uses lisbon-1').waitFor();
  await regions.getByRole('button', { name: 'stop', exact: true }).click();
  await regions.getByText('stopped').nth(1).waitFor();
  await page.locator('header .pill.good').waitFor();
  match(await status(), /^lisbon +1\/1 +8\/8 +1 .*No problems/ms);

  await cluster.control('kill', 'lisbon-gateway-2');
  await tile('lisbon-gateway-2 lost').waitFor();
  await page.locator('header .pill.bad').getByText('lisbon has no gateway left').waitFor();
  await page.locator('#problems').getByText('lisbon-gateway-2').waitFor();
  const address = new URL(cluster.replicas[2]?.admin ?? '').host;
  match(
    await status(),
    new RegExp(`0, 1 lost.*^! ${address}: is a lost gateway, and lisbon has no`, 'ms'),
  );

  await cluster.restart('lisbon-gateway-2');
  await page.locator('header .pill.good').waitFor();
  await board.getByText('live').waitFor();

  await cluster.control('kill', 'lisbon');
  await board.getByText('cut off').waitFor();
  await tile('lisbon-gateway-2 unknown').waitFor();
  equal(await page.getByText('catching up').count(), 0);
});
