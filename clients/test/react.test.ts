// The hooks in Chromium, under StrictMode.

import { deepEqual, equal } from 'node:assert/strict';
import { after, before, test } from 'node:test';
import { Publisher } from 'lantern-client';
import { BACKUPS } from './backups.ts';
import { Rig } from './outbox-rig.ts';
import { HOOKS, render } from './react.ts';

let rig: Rig;

before(async () => {
  rig = await Rig.start();
});
after(() => rig.stop());

function publish(topic: string, data: unknown) {
  const addresses = rig.cluster.addresses('lisbon');
  return new Publisher({ addresses, token: rig.cluster.token(600) }).publish(topic, data);
}

test("the docs' component shows the docs' fetchBoard, through a failing server and a restore", async (t) => {
  const topic = 'lisbon/acme/roadmap';
  const move = (card: string) => rig.docs.moveCard(rig.postgres.pool, topic, card, 'done');
  let failures = 2;
  rig.startRelay(t);
  await move('Design');
  const { page, shows } = await render(
    t,
    rig.cluster,
    `${rig.cluster.example('client.md', 'roadmap.jsx')}
    const App = () => <Roadmap addresses={addresses} user="ann" />;`,
    {
      '/token': () => ({
        user: 'ann',
        jwt: rig.cluster.token(600, ['lisbon/acme/*', 'lisbon/_outbox/*'], 'ann'),
      }),
      '/roadmap': () => (failures-- > 0 ? { error: 'down' } : rig.fetchBoard(topic).catch(String)),
    },
  );
  const live = page.locator('.live li');
  await live.first().waitFor();
  const restore = await BACKUPS['a dump, with no restart'](rig.postgres);
  await move('Build');
  await shows('Build: done');
  failures = 2;
  await restore();
  await page.getByText('Build').waitFor({ state: 'detached' });
  await move('Ship');
  await live.getByText('Ship').waitFor();
  deepEqual((await live.allTextContents()).sort(), ['Design: done', 'Ship: done']);
});

test("useBoard shows nothing of another topic's snapshot, and says whose it is", async (t) => {
  const { shows } = await render(
    t,
    rig.cluster,
    `${HOOKS}
    function App() {
      const lantern = useLantern({ addresses, user: 'ann', token: () => get('/token') });
      const { board = 'nothing', status, error } = useBoard(lantern, 'lisbon/acme/old', {
        load: async () => ({ board: 'cards', seq: 0, ofTopic: 'sydney/acme/new' }),
        apply: (board) => board,
      });
      return <p>{board} {status} {error?.message.includes('sydney/acme/new') && 'moved'}</p>;
    }`,
    { '/token': () => rig.cluster.token(600, ['lisbon/acme/*'], 'ann') },
  );
  await shows('nothing catching_up moved');
});

const TOKENS = {
  'a function from useCallback': `useCallback(() => get('/' + session.user), [session])`,
  'an inline function': `() => get('/' + session.user)`,
  text: 'session.token',
};

for (const [index, [kind, token]] of Object.entries(TOKENS).entries()) {
  test(`with ${kind}, a new token disturbs nothing, and a new user sees nothing of the old`, async (t) => {
    const topic = (user: string, name = 'board') => `lisbon/${user}/${name}-${index}`;
    const granted = [topic('ann')];
    const tokens = {
      ann: () => rig.cluster.token(600, granted, 'ann'),
      bob: () => rig.cluster.token(600, [topic('bob')], 'bob'),
    };
    const { page, sockets, shows } = await render(
      t,
      rig.cluster,
      `${HOOKS}
      function Board({ lantern, topic }) {
        const { board = 'nothing', status, error } = useBoard(lantern, topic, {
          load: async ({ seq }) => ({ board: await get('/board'), seq }),
          apply: (_, { data }) => data,
        });
        return <p>{topic} {board} {error?.code ?? status}</p>;
      }
      function App() {
        const [session, signIn] = useState({ user: 'ann', token: '${tokens.ann()}' });
        const lantern = useLantern({ addresses, user: session.user, token: ${token} });
        window.signIn = signIn;
        return ${JSON.stringify([topic('ann'), topic('ann', 'new'), topic('bob')])}.map(
          (topic) => <Board key={topic} lantern={lantern} topic={topic} />);
      }`,
      { '/ann': tokens.ann, '/bob': tokens.bob, '/board': () => 'loaded' },
    );
    const signIn = (user: 'ann' | 'bob') =>
      page.evaluate(`signIn(${JSON.stringify({ user, token: tokens[user]() })})`);
    await shows(`${topic('ann')} loaded live`);
    await publish(topic('ann'), 'secret');
    await shows(`${topic('ann')} secret live`);
    await page.getByText(new RegExp(`${topic('ann', 'new')} .* forbidden`)).waitFor();

    const opened = sockets.length;
    granted.push(topic('ann', 'new'));
    await signIn('ann');
    await shows(`${topic('ann', 'new')} loaded live`);
    await shows(`${topic('ann')} secret live`);
    equal(sockets.length, opened);

    await signIn('bob');
    await shows(`${topic('bob')} loaded live`);
    await shows(`${topic('ann')} nothing forbidden`);
  });
}

test('a board whose apply throws is loaded again, and its badge says so meanwhile', async (t) => {
  const topic = 'lisbon/throws/board';
  let answer = Promise.resolve({ board: ['a'], seq: 0 });
  const { shows } = await render(
    t,
    rig.cluster,
    `${HOOKS}
    function App() {
      const lantern = useLantern({ addresses, user: 'ann', token: '${rig.cluster.token(600, [topic], 'ann')}' });
      const { board } = useBoard(lantern, '${topic}', {
        load: () => get('/board'),
        apply: (cards, { data }) => [...cards, data.card.name],
      });
      return <p>{board?.join()} {useStatus(lantern, '${topic}')}</p>;
    }`,
    { '/board': () => answer },
  );
  await shows('a live');
  let release = () => {};
  answer = new Promise((resolve) => {
    release = () => resolve({ board: ['a', 'b'], seq: 1 });
  });
  await publish(topic, {});
  await shows('a catching_up');
  release();
  await shows('a,b live');
});
