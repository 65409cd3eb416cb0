// Every library reads feeds from a real cluster.

import { deepEqual, equal, ok } from 'node:assert/strict';
import { after, before, describe, type TestContext, test } from 'node:test';
import { Cluster, until } from '../test/cluster.ts';
import { turnFeed } from '../test/feeds.ts';
import { range } from '../typescript/test/fakes.ts';
import { Adapter, outcomes, type Report, type Reports } from './adapter.ts';
import { ApiCheck } from './api-files.ts';
import { startCheckingProxy } from './checking-proxy.ts';
import { LIBRARIES } from './libraries.ts';
import { ODD_DATA } from './odd-data.ts';

let cluster: Cluster;
const adapters = new Map<string, Adapter>();

before(async () => {
  cluster = await Cluster.start('--regions', 'lisbon', '--replicas', '3', '--auth');
  for (const { name, command } of LIBRARIES) adapters.set(name, new Adapter(await command()));
});
after(() => Promise.all([cluster.stop(), ...[...adapters.values()].map((one) => one.stop())]));

const turn = (feed: string, on: boolean) =>
  turnFeed(cluster.addresses('lisbon'), feed, on, cluster.token(3_600));
const open = (t: TestContext, name: string, more = {}) =>
  (adapters.get(name) as Adapter).open(t, {
    addresses: cluster.addresses('lisbon'),
    token: cluster.token(3_600),
    timeout_ms: 240_000,
    ...more,
  });
const last = async (reports: Reports, count: number) => {
  await reports.outline(count);
  return reports.all[count - 1] as Report;
};

describe('while nothing fails', { concurrency: true }, () => {
  for (const { name } of LIBRARIES) {
    test(`${name} gets whatever a replica accepts, with its topic, number and time`, async (t) => {
      const [client, project] = [open(t, name), `lisbon/${name}-odd`];
      const feed = client.feed(`${project}/*`, { cursor: await turn(`${project}/*`, true) });
      for (const [kind, json] of ODD_DATA.entries()) {
        const topic = `${project}/é\\,"data":${kind},`;
        equal((await client.publish(topic, json)).seq, 1);
        const event = await last(feed, kind + 1);
        deepEqual([event.type, event.topic, event.seq], ['event', topic, 1]);
        ok(event.json === json, `the data of ${topic}`);
        ok(Math.abs(Date.parse(`${event.time}`) - Date.now()) < 120_000, event.time);
      }
    });

    test(`${name} starts with a whole cursor, and resumes from any event's`, async (t) => {
      const [client, project] = [open(t, name), `lisbon/${name}-resumed`];
      const check = new ApiCheck();
      const proxy = await startCheckingProxy(t, cluster.addresses('lisbon')[0] as string, check);
      const reader = open(t, name, { addresses: [proxy] });
      const cursor = await turn(`${project}/*`, true);
      const first = reader.feed(`${project}/*`, { cursor });
      await client.publish(`${project}/early`, 0);
      const early = await last(first, 1);
      await first.close();

      const feed = reader.feed(`${project}/*`);
      const start = await feed.first();
      deepEqual([start.type, start.cursor], ['start', early.cursor]);
      await outcomes(range(40).map((n) => client.publish(`${project}/${n}`, n)));
      await feed.outline(41);
      const rest = client.feed(`${project}/*`, { cursor: feed.all[20]?.cursor });
      await rest.outline(20);
      const topics = (reports: Report[]) => reports.map(({ topic }) => topic).sort();
      deepEqual(topics(rest.all), topics(feed.all.slice(21)));
      equal(rest.all.at(-1)?.cursor, feed.all.at(-1)?.cursor);
      deepEqual([...check.mismatches], []);
    });

    test(`${name} is told of a topic's reset, and still gets its earlier events`, async (t) => {
      const [client, project] = [open(t, name), `lisbon/${name}-reset`];
      const cursor = await turn(`${project}/*`, true);
      for (const json of [1, undefined, 3]) await client.publish(`${project}/board`, json);
      const feed = client.feed(`${project}/*`, { cursor });
      deepEqual(await feed.outline(3), ['event 1', 'reset 2', 'event 3']);
      equal(feed.all[1]?.topic, `${project}/board`);
    });

    test(`${name} ends when the feed is off, and hears once of the gap`, async (t) => {
      const [client, project] = [open(t, name), `lisbon/${name}-switched`];
      deepEqual(await client.feed(`${project}/*`).outline(1), ['error no_feed']);
      const feed = client.feed(`${project}/*`, { cursor: await turn(`${project}/*`, true) });
      await client.publish(`${project}/board`, 1);
      const { cursor } = await feed.first();
      await turn(`${project}/*`, false);
      deepEqual(await feed.outline(2), ['event 1', 'error no_feed']);
      await client.publish(`${project}/board`, 2);

      const anew = await turn(`${project}/*`, true);
      for (const address of cluster.addresses('lisbon')) {
        for (const part of range(8)) {
          const url = `${address}/v1/history?topic=${project}/*/${part - 1}`;
          const headers = { authorization: `Bearer ${cluster.token(60)}` };
          const isOn = async () => (await (await fetch(url, { headers })).json()).cursor;
          await until('every replica has the switch', isOn);
        }
      }
      const again = client.feed(`${project}/*`, { cursor });
      const gap = await again.first();
      deepEqual([gap.type, gap.topic, gap.cursor], ['reset', `${project}/*`, anew]);
      await client.publish(`${project}/board`, 3);
      deepEqual(await again.outline(2), ['reset 0', 'event 3']);
    });

    test(`${name} is refused a bad feed, a bad cursor, and a feed beyond its token`, async (t) => {
      const project = `lisbon/${name}-refused`;
      await turn(`${project}/*`, true);
      const client = open(t, name, { token: cluster.token(3_600, [`${project}/*/*`]) });
      const refusals = [
        client.feed(`${project}/board`),
        client.feed(`${project}/*`, { cursor: '0' }),
        client.feed(`${project}/*`),
      ].map((feed) => feed.first());
      deepEqual(await outcomes(refusals), ['bad_topic', 'bad_cursor', 'forbidden']);
    });
  }
});

test("each library gets a home's every event once and in order, under kills", async (t) => {
  const cursor = await turn('lisbon/*', true);
  const writer = open(t, LIBRARIES[0]?.name as string);
  const feeds = LIBRARIES.map(({ name }) => open(t, name).feed('lisbon/*', { cursor }));
  const receipts: Promise<Report>[] = [];
  const timer = setInterval(() => {
    if (feeds.some(({ all }) => receipts.length > all.length + 200)) return;
    receipts.push(writer.publish(`lisbon/p${receipts.length % 7}/${receipts.length % 5}`, 1));
  }, 5);
  const eventsFlow = () => Promise.all(feeds.map((feed) => feed.outline(receipts.length + 100)));
  try {
    await eventsFlow();
    for (const { id } of cluster.replicas) {
      await cluster.control('kill', id);
      await eventsFlow();
      await cluster.restart(id);
    }
  } finally {
    clearInterval(timer);
  }
  const byTopic = (reports: Report[]) =>
    reports
      .map(({ topic, seq }) => [`${topic}`, seq] as const)
      .sort(([a], [b]) => a.localeCompare(b));
  const stored = (await Promise.all(receipts)).map(({ seq }, n) => ({
    ...{ id: 0, type: 'event', seq },
    topic: `lisbon/p${n % 7}/${n % 5}`,
  }));
  for (const [index, feed] of feeds.entries()) {
    await feed.outline(stored.length);
    deepEqual(byTopic(feed.all), byTopic(stored), LIBRARIES[index]?.name);
  }
});
