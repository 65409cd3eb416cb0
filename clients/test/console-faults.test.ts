// The console's overview while replicas are paused or killed.

import { deepEqual } from 'node:assert/strict';
import { readFileSync } from 'node:fs';
import { join } from 'node:path';
import { test } from 'node:test';
import type {
  ClusterView,
  HomeState,
} from '../../server/src/main/resources/lantern/console/api.js';
import { Timeline } from '../../server/src/main/resources/lantern/console/timeline.js';
import { Cluster } from './cluster.ts';
import { newPage } from './console.ts';
import { tokenOf } from './people.ts';

const TWO_REGIONS = ['--regions', 'lisbon,sydney', '--replicas', '1'];

test('seven consoles on one replica all get a view while another is paused', async (t) => {
  const cluster = await Cluster.start(...TWO_REGIONS);
  t.after(() => cluster.stop());
  await cluster.control('pause', 'sydney-1');

  const answers = await Promise.all(
    Array.from({ length: 7 }, async () =>
      (await fetch(`${cluster.replicas[0]?.admin}/v1/cluster`)).json(),
    ),
  );

  deepEqual(
    answers.filter(({ regions }) => !regions),
    [],
  );
});

/** Each replica of Sydney says this of its own home. */
function viewOfSydney(...standings: HomeState[]): ClusterView {
  const replicas = standings.map((state, index) => ({
    id: `sydney-${index + 1}`,
    error: null,
    state: {
      leads: index === 0 ? [0] : [],
      feeds: [],
      version: '1.0',
      uptime_ms: 60_000,
      not_ready: null,
      homes: [{ home: 'sydney', state, lag_ms: state === 'live' ? 0 : 15_000, events_applied: 0 }],
      clients: { connections: 0, subscriptions: 0, deliveries: 0 },
      sick: null,
      disk: { used_bytes: 1e9, free_bytes: 5e10 },
    },
  }));
  return { regions: [{ region: 'sydney', replicas, gateways: [] }], bottlenecks: [], problems: [] };
}

test('one replica that wakes from a pause raises no alarm about its region', () => {
  const timeline = new Timeline();
  timeline.add(viewOfSydney('live', 'live', 'live'), 0, []);

  timeline.add(viewOfSydney('live', 'live', 'cut_off'), 15_000, []);

  deepEqual(
    timeline.changes.filter(({ text }) => text.startsWith('sydney ')),
    [],
  );
});

test('the demo board is no longer "refused" once it works again', async (t) => {
  const cluster = await Cluster.start(...TWO_REGIONS, '--auth');
  t.after(() => cluster.stop());
  const all = ['*'];
  const grant = { admin: true, revoke: true, subscribe: all, publish: all, presence: all };
  const page = await newPage(t);
  await page.addInitScript(`sessionStorage['lantern-admin-token'] = '${tokenOf(cluster, grant)}'`);
  await page.goto(readFileSync(join(cluster.folder, 'dev', 'dev.url'), 'utf8').trim());
  const sydney = page.getByLabel('Seen from sydney');
  await sydney.getByText('live').waitFor();
  await cluster.control('kill', 'sydney');
  await sydney.getByRole('button', { name: 'revoke this user' }).click();
  await sydney.getByRole('alert').waitFor();

  await cluster.restart('sydney-1');
  await page.getByLabel('Seen from lisbon').getByText('Sketch the logo').click();
  await sydney.getByRole('group', { name: 'Doing' }).getByText('Sketch the logo').waitFor();

  await sydney.locator('h3 .pill.live', { hasText: 'live' }).waitFor();
});
