// In Chromium, a load or a handler that ends late leaves no page `live` and wrong.

import { deepEqual } from 'node:assert/strict';
import { after, before, type TestContext, test } from 'node:test';
import { Publisher } from 'lantern-client';
import { Cluster } from './cluster.ts';
import { render } from './react.ts';

let cluster: Cluster;
before(async () => {
  cluster = await Cluster.start('--regions', 'sydney', '--replicas', '1');
});
after(() => cluster.stop());

/** `slowly()` waits until the test calls `release()`. */
function pageWith(t: TestContext, script: string) {
  const prelude = `import { Lantern } from 'lantern-client';
    const App = () => null;
    const slowly = () => new Promise((done) => (window.release = done));
    window.painted = [];
    const paint = (cards) => painted.push(cards.card);
    const onState = (state) => (window.state = state);
    window.isLiveWith = (card) => window.state === 'live' && painted.at(-1) === card;`;
  return render(t, cluster, prelude + script, {});
}

/** Ann signs out while her snapshot is on its way. It comes once Bob's board is live. */
async function afterHerLateSnapshot(t: TestContext, recipe: string) {
  const { page } = await pageWith(
    t,
    `${recipe}
    window.signIn = (user) => {
      window.lantern?.close();
      window.lantern = new Lantern({ addresses });
      const fetchBoard = async () => (user === 'ann' && (await slowly()), { board: { card: user }, seq: 0 });
      openBoard(lantern, 'sydney/' + user + '/board', fetchBoard, paint, onState);
    };`,
  );
  await page.evaluate(`signIn('ann')`);
  await page.waitForFunction('Boolean(window.release)');
  await page.evaluate(`signIn('bob')`);
  await page.waitForFunction(`isLiveWith('bob')`);
  await page.evaluate('release()');
  return page;
}

test("the manual's board shows nothing once it is closed", async (t) => {
  const page = await afterHerLateSnapshot(t, cluster.example('client.md', 'follow.mjs'));
  deepEqual(await page.evaluate('[...new Set(painted)]'), ['bob']);
});

test("a closed board that ignores its signal, as in 0.6.0's manual, does not stay over the next", async (t) => {
  const recipe = cluster.example('client.md', 'follow.mjs').replace(/.*signal\.aborted.*/, '');
  const page = await afterHerLateSnapshot(t, recipe);
  await page.waitForFunction(`painted.includes('ann') && isLiveWith('bob')`);
});

test('a handler that is still waiting at a reset does not undo the reload', async (t) => {
  const topic = 'sydney/acme/board';
  const { page } = await pageWith(
    t,
    `window.start = () => new Lantern({ addresses }).follow('${topic}', {
      load: ({ seq }) => (paint({ card: 'snapshot ' + seq }), seq),
      onEvent: ({ data }) => slowly().then(() => paint({ card: data })),
      onReset: () => setTimeout(release, 3000),
      onState,
    });`,
  );
  await page.evaluate('void start()');
  await page.waitForFunction(`isLiveWith('snapshot 0')`);
  const publisher = new Publisher({ addresses: cluster.addresses('sydney') });
  await publisher.publish(topic, 'event');
  await page.waitForFunction('Boolean(window.release)');
  await publisher.reset(topic);
  await page.waitForFunction(`painted.includes('event') && isLiveWith('snapshot 2')`);
});
