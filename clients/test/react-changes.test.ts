// Hooks that stay mounted while their client, token or options change, in Chromium.

import { deepEqual, equal } from 'node:assert/strict';
import { after, before, type TestContext, test } from 'node:test';
import { Publisher } from 'lantern-client';
import { Cluster, until } from './cluster.ts';
import { render } from './react.ts';

let cluster: Cluster;

before(async () => {
  cluster = await Cluster.start('--regions', 'sydney', '--replicas', '1', '--auth');
});
after(() => cluster.stop());

const tokenFor = (...topics: string[]) => cluster.token(600, topics, 'ann');

/** One `useSubscription`, which stays mounted while its options and its client's change. */
async function mountFeed(t: TestContext, topic: string) {
  const { page, shows } = await render(
    t,
    cluster,
    `import { useEffect } from 'react';
    import { useLantern, useSubscription } from 'lantern-client/react';
    window.seen = [];
    function App() {
      const [options, set] = useState(${JSON.stringify({ topic, token: tokenFor(topic) })});
      window.change = (part) => flushSync(() => set({ ...options, ...part }));
      const { topic, last, token } = options;
      const lantern = useLantern({ addresses: options.addresses ?? addresses, user: 'ann', token: token ?? undefined });
      const { status, error, events } = useSubscription(lantern, topic, {
        last,
        onEvent: ({ seq }) => seen.push(seq),
        onReset: () => seen.push('reset'),
      });
      window.listed = events.map(({ seq }) => seq).join();
      useEffect(() => {
        for (const end = Date.now() + 300; Date.now() < end; ); // Some other, slow effect.
      }, [topic]);
      return <p>{error?.code ?? status}</p>;
    }`,
    {},
  );
  await shows('live');
  const addresses = cluster.addresses('sydney');
  const publisher = new Publisher({ addresses, token: cluster.token(600) });
  return {
    page,
    shows,
    publish: () => publisher.publish(topic, 0),
    change: (part: object) => page.evaluate(`change(${JSON.stringify(part)})`),
    seen: () => page.evaluate<unknown[]>('seen'),
  };
}

type Feed = Awaited<ReturnType<typeof mountFeed>>;

/** Publishes a third event. All three must have come once, unless the hook told of a reset. */
async function assertExact({ shows, publish, seen }: Feed) {
  await shows('live');
  await publish();
  await until('the last has come', async () => (await seen()).includes(3));
  const events = await seen();
  deepEqual(events, [1, events.includes('reset') ? 'reset' : 2, 3]);
}

test('useSubscription skips nothing in silence while its token is being fetched again', async (t) => {
  const feed = await mountFeed(t, 'sydney/skipped');
  await feed.publish();
  await until('the first has come', async () => (await feed.seen()).length);
  await feed.change({ token: null });
  await feed.publish();
  await feed.change({ token: tokenFor('sydney/skipped') });
  await assertExact(feed);
});

test('and repeats nothing when `last` changes', async (t) => {
  const feed = await mountFeed(t, 'sydney/repeated');
  await Promise.all([feed.publish(), feed.publish()]);
  await until('both have come', async () => (await feed.seen()).includes(2));
  await feed.change({ last: 10 });
  await assertExact(feed);
  await feed.page.waitForFunction('listed === "1,2,3"');
});

test('useSubscription follows a topic that changes in one render with its token', async (t) => {
  const { page, change } = await mountFeed(t, 'sydney/first');
  await change({ topic: 'sydney/second', token: tokenFor('sydney/second') });
  await page
    .getByText('live')
    .waitFor({ timeout: 5_000 })
    .catch(() => {});
  equal(await page.innerText('p'), 'live');
});

test('a board on a second socket says that its user is signed out, if that socket hears first', async (t) => {
  const { page, shows } = await render(
    t,
    cluster,
    `import { useBoard, useLantern } from 'lantern-client/react';
    // The first socket asks first, and its answer is the slower.
    const delaysMs = [];
    const token = () =>
      delaysMs.length ? new Promise((done) => setTimeout(done, delaysMs.shift(), null)) : get('/token');
    function App() {
      const lantern = useLantern({ addresses, homes: { sydney: addresses }, user: 'ann', token });
      const { status, error } = useBoard(lantern, 'sydney/board', {
        load: async () => ({ board: {}, seq: 0 }),
        apply: (board) => board,
      });
      window.signOut = () => {
        delaysMs.push(200, 0);
        lantern.renewToken().catch(() => {});
        return new Promise((done) => setTimeout(done, 500));
      };
      return <p>{[status, error?.code].join(' ').trim()}</p>;
    }`,
    { '/token': () => tokenFor('sydney/*') },
  );
  await shows('live');
  await page.evaluate('signOut()');
  equal(await page.innerText('p'), 'closed signed_out');
});
