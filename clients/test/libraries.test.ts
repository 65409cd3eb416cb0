// The libraries in Node and Java, against the real server that the unit tests only imitate.

import { deepEqual, equal } from 'node:assert/strict';
import { writeFileSync } from 'node:fs';
import { join } from 'node:path';
import { after, before, type TestContext, test } from 'node:test';
import { fileURLToPath } from 'node:url';
import { Lantern, Publisher, type Receipt } from 'lantern-client';
import WebSocket from 'ws';
import { outcomes, range } from '../typescript/test/fakes.ts';
import { Cluster, until } from './cluster.ts';
import { java } from './programs.ts';

let cluster: Cluster;
let addresses: string[];
before(async () => {
  cluster = await Cluster.start('--regions', 'lisbon', '--replicas', '3');
  addresses = cluster.addresses('lisbon');
});
after(() => cluster.stop());

/** Everything that a subscriber is told about a topic, as it comes, less one expected error. */
function watch(t: TestContext, topic: string, cursor = '0', expected?: string): unknown[] {
  const seen: unknown[] = [];
  const lantern = new Lantern({
    addresses,
    WebSocket,
    onError: ({ code }) => code === expected || seen.push(code),
  });
  t.after(() => lantern.close());
  lantern.subscribe(topic, {
    cursor,
    onEvent: ({ data }) => seen.push(data),
    onReset: ({ reason }) => seen.push(reason),
  });
  return seen;
}

test('refusals inside a batch fall on the right events', async () => {
  const publisher = new Publisher({ addresses });
  const publishes = [
    publisher.publish('lisbon/fine', 1),
    publisher.publish('lisbon//bad', 1),
    publisher.publish('atlantis/a', 1),
    ...[1, 'x'.repeat(300_000), 3].map((data) => publisher.publish('lisbon/big', data)),
    ...[1, 5, 6].map((seq) => publisher.publish('lisbon/numbered', seq, { seq })),
  ];
  deepEqual(await outcomes(publishes), [
    1,
    'bad_topic',
    'unknown_home',
    1,
    'too_large',
    'aborted',
    1,
    'wrong_seq',
    'aborted',
  ]);
});

test('a retry with both a key and a seq is a duplicate, and not a wrong seq', async () => {
  const publisher = new Publisher({ addresses });
  const publish = (seq: number) => publisher.publish('lisbon/both', seq, { key: `k${seq}`, seq });
  await publish(1);
  const receipts = await Promise.all([publish(1), publish(2)]);
  deepEqual(
    receipts.map(({ seq, duplicate }) => [seq, duplicate]),
    [
      [1, true],
      [2, false],
    ],
  );
});

test('a subscriber hears of a refusal and of a reset', async (t) => {
  const refused = watch(t, 'atlantis/a');
  const reset = watch(t, 'lisbon/reset', 'bygone-7');
  await until('both are answered', () => refused.length > 0 && reset.length > 0);
  await new Publisher({ addresses }).publish('lisbon/reset', 'next');
  await until('the next event comes', () => reset.length > 1);
  deepEqual([refused, reset], [['unknown_home'], ['unknown_cursor', 'next']]);
});

test('both publishers store each event once and in order, while replicas die and freeze', async (t) => {
  const stopFile = join(cluster.folder, 'stop');
  const source = fileURLToPath(new URL('Steady.java', import.meta.url));
  const javaCount = java(source, addresses.join(), 'lisbon/java', stopFile);
  const publisher = new Publisher({ addresses, timeoutMs: 240_000 });
  const receipts: Promise<Receipt>[] = [];
  const timer = setInterval(
    () => receipts.push(publisher.publish('lisbon/node', receipts.length + 1)),
    2,
  );
  // An outage that outlasts two attempts is rightly reported, and a busy machine can stretch one.
  const view = (topic: string) => watch(t, topic, '0', 'unreachable');
  const views = [view('lisbon/java'), view('lisbon/node')] as const;
  const eventsFlow = async (when: string) => {
    const counts = views.map(({ length }) => length);
    await until(`events flow ${when}`, () =>
      views.every(({ length }, i) => length > (counts[i] as number) + 200),
    );
  };
  try {
    await eventsFlow('at the start');
    for (const { id } of cluster.replicas) {
      await cluster.control('kill', id);
      await eventsFlow(`with ${id} dead`);
      await cluster.restart(id);
    }
    // A frozen replica closes nothing, and on waking it acts on requests that were given up.
    await cluster.control('pause', 'lisbon');
    await new Promise((resolve) => setTimeout(resolve, 9_000));
    await cluster.control('resume', 'lisbon');
    await eventsFlow('after the freeze');
  } finally {
    clearInterval(timer);
    writeFileSync(stopFile, '');
  }
  deepEqual(await outcomes(receipts), range(receipts.length));
  const counts = [Number(await javaCount), receipts.length];
  for (const [i, topic] of ['lisbon/java', 'lisbon/node'].entries()) {
    const count = counts[i] as number;
    equal((await publisher.publish(topic, count + 1)).seq, count + 1, 'nothing was stored twice');
    await until('the last event is delivered', () => views[i]?.at(-1) === count + 1);
    deepEqual(views[i], range(count + 1));
  }
});
