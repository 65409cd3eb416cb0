// Where WebSockets are blocked, each new token opens the event streams again. That must not let a
// limit or a refusal stop subscriptions that a socket would have kept.

import { deepEqual } from 'node:assert/strict';
import { after, before, describe, type TestContext, test } from 'node:test';
import { Lantern, Publisher } from 'lantern-client';
import { FakeSocket, range } from '../typescript/test/fakes.ts';
import { Cluster, until } from './cluster.ts';
import { tokenOf } from './people.ts';

let cluster: Cluster;
before(async () => {
  cluster = await Cluster.start('--regions', 'lisbon', '--replicas', '1', '--auth');
});
after(() => cluster.stop());

class BlockedSocket extends FakeSocket {
  constructor(url: string) {
    super(url);
    setTimeout(() => this.fail());
  }
}

/** A user's page that is live on the topics 1 to `count`, and on as many as her token allows. */
async function open(t: TestContext, user: string, count: number) {
  const addresses = cluster.addresses('lisbon');
  const name = (n: number) => `lisbon/${user}/${n}`;
  const issue = (topics: number, subscribe = ['*']) =>
    tokenOf(cluster, { subscribe, limits: { topics } }, { sub: user, jti: crypto.randomUUID() });
  let token = issue(count);
  const options = { addresses, token: () => token, WebSocket: BlockedSocket, onError() {} };
  const lantern = new Lantern(options);
  t.after(() => lantern.close());
  const publisher = new Publisher({ addresses, token: cluster.token(600) });
  const readers = new Map<number, { states: string[]; seen: number[] }>();
  const subscribe = (n: number) => {
    const reader = { states: [] as string[], seen: [] as number[] };
    readers.set(n, reader);
    lantern.subscribe(name(n), {
      onEvent: ({ seq }) => reader.seen.push(seq),
      onReset: () => reader.seen.push(-1),
      onState: (state) => reader.states.push(state),
      onError() {},
    });
    return reader;
  };
  const first = range(count).map(subscribe);
  await until('all are live', () => first.every(({ states }) => states.at(-1) === 'live'));
  for (const { states } of first) states.length = 0;
  let rounds = 0;
  return {
    name,
    subscribe,
    first,
    renew(...grant: Parameters<typeof issue>) {
      token = issue(...grant);
      return lantern.renewToken();
    },
    /** Each gets one more event, and has never been refused or lost its connection. */
    async assertServed(topics: number[]) {
      rounds++;
      await Promise.all(topics.map((n) => publisher.publish(name(n), rounds)));
      const served = topics.flatMap((n) => readers.get(n) ?? []);
      const stops = () =>
        served.flatMap(({ states }) => states.filter((one) => !['live', 'lagging'].includes(one)));
      await until('each has it', () => stops()[0] || served.every(({ seen }) => seen[rounds - 1]));
      deepEqual(stops(), []);
      for (const { seen } of served) deepEqual(seen, range(rounds));
    },
  };
}

describe('over event streams', { concurrency: true }, () => {
  for (const count of [8, 40]) {
    test(`a new token with fewer topics ends none of ${count}, and refuses further ones`, async (t) => {
      const { subscribe, renew, assertServed } = await open(t, `fewer${count}`, count);
      await renew(3);
      await assertServed(range(count));
      const further = subscribe(count + 1);
      for (const _ of range(5)) {
        await renew(3);
        await assertServed(range(count));
      }
      deepEqual(further.states.includes('live'), false);
    });
  }

  test('a topic that is past the limit takes the place of none', async (t) => {
    const { subscribe, renew, assertServed } = await open(t, 'further', 5);
    const further = range(4).map((n) => subscribe(5 + n));
    for (const _ of range(20)) {
      await renew(5);
      await assertServed(range(5));
    }
    deepEqual(
      further.flatMap(({ states }) => states.filter((state) => state === 'live')),
      [],
    );
  });

  for (const limit of [8, 3]) {
    test(`a new token for ${limit} topics that forbids one ends only that one`, async (t) => {
      const { name, first, renew, assertServed } = await open(t, `forbidden${limit}`, 8);
      await renew(limit, range(7).map(name));
      await until('it has ended', () => first[7]?.states.includes('closed'));
      await assertServed(range(7));
    });
  }
});
