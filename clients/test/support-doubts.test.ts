// What support staff are told when a replica does not know the whole story.

import { deepEqual, equal, match, notEqual, ok } from 'node:assert/strict';
import { join } from 'node:path';
import { type TestContext, test } from 'node:test';
import type { Page } from 'playwright-core';
import { Cluster, LAUNCHER, type Replica, until } from './cluster.ts';
import { jsonCall } from './json-call.ts';
import { RawSocket, tokenOf } from './people.ts';
import { output } from './programs.ts';
import { launchChromium } from './web.ts';

const topic = 'sydney/acme/roadmap';

async function start(t: TestContext) {
  const browser = await launchChromium(t);
  const cluster = await Cluster.start('--regions', 'lisbon,sydney', '--replicas', '1', '--auth');
  t.after(() => cluster.stop());
  const [lisbon, sydney] = cluster.replicas as [Replica, Replica];
  const staff = tokenOf(cluster, { admin: true, subscribe: ['*'], publish: ['*'], reset: ['*'] });
  const alice = tokenOf(cluster, { subscribe: ['*'], presence: ['*'] }, { sub: 'alice' });
  const ask = (path: string) => jsonCall(`${lisbon.admin}/v1/${path}`, staff);
  const store = (key: string) =>
    until('it is stored', async () => {
      const answer = await jsonCall(`${sydney.client}/v1/publish`, staff, { topic, key, data: 1 });
      return answer.status === 200;
    });
  const open = async (fragment: string, timezoneId = 'UTC') => {
    const page = await browser.newPage({ timezoneId });
    await page.addInitScript(`sessionStorage['lantern-admin-token'] = '${staff}'`);
    await page.goto(`${lisbon.admin}/${fragment}`);
    return page;
  };
  return { cluster, lisbon, sydney, alice, staff, ask, store, open };
}

const eventsOn = (page: Page) => page.getByRole('region', { name: 'Events' }).innerText();

test('an event that a user got is not called "not sent" after her replica restarts', async (t) => {
  const { cluster, lisbon, sydney, alice, store, open } = await start(t);
  const first = new RawSocket(t, lisbon.client, alice, { type: 'subscribe', topic });
  await until('she has subscribed', () => first.all('subscribed').length);
  await store('one');
  await until('she has the first event', () => first.all('event').length);
  await cluster.control('stop', lisbon.id);
  await cluster.restart(lisbon.id);
  const cursor = first.all('event')[0].cursor;
  const second = new RawSocket(t, sydney.client, alice, { type: 'subscribe', topic, cursor });
  await until('she has resumed', () => second.all('subscribed').length);

  const page = await open(`#support?user=alice&topic=${topic}`);

  const label = await page.getByRole('row', { name: /^#1 / }).locator('.pill').innerText();
  notEqual(label, 'not sent');
});

test('nor is an earlier connection blamed, if the one that got the event is forgotten', async (t) => {
  const { cluster, lisbon, sydney, alice, store, open } = await start(t);
  const subscribe = { type: 'subscribe', topic };
  const earlier = new RawSocket(t, sydney.client, alice, subscribe, { type: 'unsubscribe', topic });
  await until('she has left', () => earlier.all('unsubscribed').length);
  const later = new RawSocket(t, lisbon.client, alice, subscribe);
  await until('she has subscribed', () => later.all('subscribed').length);
  await store('one');
  await until('she has the event', () => later.all('event').length);
  await cluster.control('stop', lisbon.id);
  await cluster.restart(lisbon.id);

  const page = await open(`#support?user=alice&topic=${topic}`);

  match(await eventsOn(page), /unknown\s.*left the topic.*whose record is gone/s);
});

test('a lookup of a topic says that its home is cut off', async (t) => {
  const { cluster, ask, store, open } = await start(t);
  await cluster.control('cut', 'sydney');
  await store('one');
  await until('Lisbon knows of the cut', async () =>
    (await ask('state')).homes?.some(({ state }: { state: string }) => state === 'cut_off'),
  );

  const page = await open(`#support?topic=${topic}`);

  match(await eventsOn(page), /the latest is #1|cut off/);
});

test('Support and Usage say whose answer they lack, while a region is out of reach', async (t) => {
  const { cluster, sydney, alice, ask, store, open } = await start(t);
  const viewer = new RawSocket(t, sydney.client, alice, { type: 'subscribe', topic });
  await until('she has subscribed', () => viewer.all('subscribed').length);
  await store('one');
  await until('she has the event', () => viewer.all('event').length);
  await until('Lisbon has it', async () => (await ask(`topic?topic=${topic}`)).events?.length);
  // A cut leaves the admin ports alone. With the pause, Lisbon hears nothing at all from Sydney.
  await cluster.control('cut', 'sydney');
  await cluster.control('pause', sydney.id);

  const support = await open(`#support?user=alice&topic=${topic}`);
  const usage = await open('#usage');

  match(await eventsOn(support), /unknown\s.*A process that did not answer may have sent it/s);
  await usage.getByText('This lacks the answer of').first().waitFor();
  const { unanswered } = await ask('cluster/usage');
  ok(unanswered.some(({ process }: { process: string }) => process === sydney.id));

  await cluster.control('resume', sydney.id);
  await cluster.control('heal');
  await until('both answer', async () => (await ask('cluster/usage')).unanswered?.length === 0);
  await until('Support knows that it was sent', async () => {
    const again = await open(`#support?user=alice&topic=${topic}`);
    return (await again.getByRole('row', { name: /^#1 / }).locator('.pill').innerText()) === 'sent';
  });
});

test("a viewer's `behind` counts no reset's jump, and is unknown during a cut", async (t) => {
  const { cluster, lisbon, sydney, alice, staff, ask, store, open } = await start(t);
  const viewer = new RawSocket(t, lisbon.client, alice, { type: 'subscribe', topic });
  const record = async () => (await ask('cluster/connections?sub=alice')).connections[0];
  const isLevel = async () => (await record()).topics[0].behind === 0;
  await until('she has subscribed', () => viewer.all('subscribed').length);
  await until('she lacks nothing', isLevel);
  await jsonCall(`${sydney.client}/v1/publish`, staff, { topic, reset: true, seq: 4e12 });
  await until('she is reset', () => viewer.all('reset').length);
  equal((await record()).earlier_topics[0].behind, null);
  await until('she lacks nothing again', isLevel);

  await cluster.control('cut', 'sydney');
  await store('one');
  await until('she is cut off', () => viewer.all('status').at(-1).state === 'cut_off');

  equal((await record()).topics[0].behind, null);
  const page = await open('#support?user=alice');
  const rows = page.getByRole('region', { name: 'Connections' }).locator('td:nth-child(4)');
  await rows.first().waitFor();
  deepEqual(await rows.allInnerTexts(), ['unknown', 'unknown']);
  const config = join(cluster.folder, 'dev', 'lisbon.yaml');
  const who = [`LANTERN_TOKEN=${staff}`, LAUNCHER, 'who', '--sub', 'alice', '--config', config];
  match(await output(cluster.folder, 'env', who), /-4000000000000; unknown how far behind/);

  await cluster.control('heal');
  await until('she has caught up', async () => viewer.all('event').length && (await isLevel()));
});

test("a member of a topic's roster is found on that topic", async (t) => {
  const { sydney, alice, ask } = await start(t);
  const socket = new RawSocket(t, sydney.client, alice, { type: 'join', topic, id: 'tab' });
  await until('she has the roster', () => socket.all('presence').length);

  const byTopic = await ask(`cluster/connections?topic=${topic}`);
  const byUser = await ask('cluster/connections?sub=alice');

  deepEqual([byTopic.connection_count, byUser.connections[0].topics[0].topic], [1, topic]);
});

test('a link with "Events from" shows the same events in another time zone', async (t) => {
  const { ask, store, open } = await start(t);
  const minuteAgo = new Date(Date.now() - 60_000).toISOString().slice(0, 16);
  await store('one');
  await until('Lisbon has it', async () => (await ask(`topic?topic=${topic}`)).head === 1);
  const own = await open('#support');
  await own.locator('#inquiry').getByLabel('Topic').fill(topic);
  await own.getByLabel('Events from').fill(minuteAgo);
  await own.getByRole('button', { name: 'Look up' }).click();
  await own.getByRole('row', { name: /^#1 / }).waitFor();

  const colleagues = await open(new URL(own.url()).hash, 'America/New_York');

  match(await eventsOn(colleagues), /^#1\s/m);
});
