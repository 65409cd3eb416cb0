// Every library at once, on a real cluster whose replicas are killed in turn.

import { deepEqual, equal } from 'node:assert/strict';
import { after, before, test } from 'node:test';
import { Cluster, until } from '../test/cluster.ts';
import { startLink } from '../test/link.ts';
import { Queues } from '../test/queues.ts';
import { range } from '../typescript/test/fakes.ts';
import { Adapter, outcomes, type Report } from './adapter.ts';
import { ApiCheck } from './api-files.ts';
import { startCheckingProxy } from './checking-proxy.ts';
import { LIBRARIES, type Library } from './libraries.ts';
import { ODD_DATA } from './odd-data.ts';

let cluster: Cluster;
const running: (Library & { adapter: Adapter })[] = [];

before(async () => {
  cluster = await Cluster.start('--regions', 'lisbon', '--replicas', '3', '--auth');
  for (const library of LIBRARIES) {
    running.push({ ...library, adapter: new Adapter(await library.command()) });
  }
});
after(() => Promise.all([cluster.stop(), ...running.map(({ adapter }) => adapter.stop())]));

for (const [index, { name, cannotDeflate }] of LIBRARIES.entries()) {
  test(`${name} publishes, delivers and watches whatever a replica accepts`, async (t) => {
    const settings = { addresses: cluster.addresses('lisbon'), token: cluster.token(3_600) };
    const client = (running[index] as { adapter: Adapter }).adapter.open(t, settings);
    for (const [kind, json] of ODD_DATA.entries()) {
      const topic = `lisbon/${name}/odd-${kind}`;
      deepEqual(await outcomes([client.publish(topic, json)]), [1], topic);
      for (const seen of [client.subscribe(topic, { cursor: '0' }), client.watch(topic)]) {
        await until(`${topic} is read`, () => seen.all.at(-1)?.json === json);
        await seen.close();
      }
    }
  });

  test(`${name} gets large events and values whole, in few bytes if it can`, async (t) => {
    const { adapter } = running[index] as { adapter: Adapter };
    const [direct, token] = [cluster.addresses('lisbon'), cluster.token(3_600)];
    const link = await startLink(t, direct[0] as string);
    const writer = adapter.open(t, { addresses: direct, token });
    const [topic, queues, sent] = [`lisbon/${name}/large`, new Queues(), [] as string[]];
    const events = adapter
      .open(t, { addresses: [link.address], token })
      .subscribe(topic, { cursor: '0' });
    const values = writer.watch(topic);
    while (sent.length < 10) {
      const json = queues.next();
      deepEqual(await outcomes([writer.publish(topic, json)]), [sent.push(json)]);
      await until('the value is shown', () => values.all.at(-1)?.json === json);
    }
    await events.outline(sent.length);
    deepEqual(
      events.all.map(({ json }) => json),
      sent,
    );
    equal(link.bytes < sent.join('').length / 2, !cannotDeflate, `${link.bytes} bytes`);
  });
}

test('each library stores and delivers every event once and in order, under kills', async (t) => {
  const [check, [first, ...others]] = [new ApiCheck(), cluster.addresses('lisbon')];
  const addresses = [await startCheckingProxy(t, first as string, check), ...others];
  const users = running.map(({ name, adapter }) => {
    const topic = `lisbon/${name}/kills`;
    const client = adapter.open(t, { addresses, token: cluster.token(3_600), timeout_ms: 240_000 });
    const receipts: Promise<Report>[] = [];
    const publish = () => receipts.push(client.publish(topic, receipts.length + 1));
    const [events, values] = [client.subscribe(topic, { cursor: '0' }), client.watch(topic)];
    return { name, receipts, publish, events, values };
  });
  const timer = setInterval(() => {
    for (const { publish, receipts, events } of users) {
      if (receipts.length < events.all.length + 200) publish();
    }
  }, 5);
  const eventsFlow = () =>
    Promise.all(users.map(({ events, receipts }) => events.outline(receipts.length + 100)));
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
  for (const { name, receipts, publish, events, values } of users) {
    await Promise.all(receipts);
    const count = publish(); // Its number shows that nothing was stored twice.
    deepEqual(await outcomes(receipts), range(count), name);
    await events.outline(count);
    deepEqual(
      events.all.map(({ json }) => Number(json)),
      range(count),
      name,
    );
    await until(`${name} has the last value`, () => values.all.at(-1)?.seq === count);
    values.all.reduce((before, { seq = 0, json = '0' }) => {
      equal(seq > before && Number(json) === seq, true, `${name}: value ${seq} after ${before}`);
      return seq;
    }, -1);
  }
  deepEqual([...check.mismatches], [], "one replica's traffic matches the files in api/");
});
