// No render shows a board that is not this user's, or calls a stale one live.

import { deepEqual, equal, match } from 'node:assert/strict';
import { after, before, type TestContext, test } from 'node:test';
import { Publisher } from 'lantern-client';
import { Cluster, until } from './cluster.ts';
import { HOOKS, render } from './react.ts';

let cluster: Cluster;
before(async () => {
  cluster = await Cluster.start('--regions', 'sydney', '--replicas', '1', '--auth');
});
after(() => cluster.stop());

interface Render {
  user: string | null;
  board?: string;
  status: string;
  error?: string;
}

let boards = 0;

/** A page on Ann's board, which notes every render. Its snapshot names whoever loaded it. */
async function annsPage(t: TestContext, token = 'session.token') {
  const topic = `sydney/ann/${++boards}`;
  const tokens = {
    ann: cluster.token(600, ['sydney/ann/*'], 'ann'),
    annDemoted: cluster.token(600, ['sydney/other/*'], 'ann'),
    bob: cluster.token(600, ['sydney/bob/*'], 'bob'),
    bobInvited: cluster.token(600, ['sydney/*'], 'bob'),
  };
  const { page, shows } = await render(
    t,
    cluster,
    `${HOOKS}
    window.renders = [];
    window.errors = [];
    function Board({ lantern, session: { user, filter = 'all', isDown } }) {
      const { board, status, error } = useBoard(lantern, '${topic}', {
        key: filter,
        async load({ seq }) {
          await window.loading;
          if (isDown) throw new Error('500');
          return { board: filter + ' of ' + user, seq };
        },
        apply: (_, { data }) => data,
      });
      renders.push({ user, board, status, error: error?.code });
      return <p>{board ?? 'nothing'} {error?.code ?? status}</p>;
    }
    function App() {
      const [session, set] = useState({ user: 'ann', token: '${tokens.ann}' });
      window.change = (part) => flushSync(() => set((session) => ({ ...session, ...part })));
      const onError = ({ message }) => errors.push(message);
      window.lantern = useLantern({ addresses, user: session.user, token: ${token}, onError });
      return <Activity mode={session.mode}><Board lantern={lantern} session={session} /></Activity>;
    }`,
    {},
  );
  await shows('all of ann live');
  const publisher = new Publisher({
    addresses: cluster.addresses('sydney'),
    token: cluster.token(600),
  });
  const renders = () => page.evaluate<Render[]>('renders');
  return {
    page,
    shows,
    tokens,
    renders,
    publish: (text: string) => publisher.publish(topic, text),
    /** All in one task, so that no frame or promise comes between them. */
    change: (...parts: object[]) => page.evaluate(`${JSON.stringify(parts)}.forEach(change)`),
    leaks: async () =>
      (await renders()).filter(({ user, board }) => user !== 'ann' && board?.includes('ann')),
  };
}

test('fast switches and sign-outs show nobody else her board, even for one render', async (t) => {
  const { shows, tokens, change, publish, leaks } = await annsPage(t);
  const [ann, bob] = [
    { user: 'ann', token: tokens.ann },
    { user: 'bob', token: tokens.bob },
  ];
  for (let i = 0; i < 10; i++) {
    await Promise.all([publish(`${i} for ann`), change(bob, ann, { user: null }, bob)]);
    await (i % 2 ? change(ann) : change({ user: null, token: null }, ann));
    await shows('all of ann live');
  }
  await change(bob);
  await shows('nothing forbidden');
  deepEqual(await leaks(), []);
});

for (const token of ['session.token', 'async () => session.token']) {
  test(`a new user gets nothing with the last user's token, given as ${token}`, async (t) => {
    const { page, shows, tokens, change, publish, leaks } = await annsPage(t, token);
    await change({ user: null }, { user: 'bob' });
    await until('it is refused', async () =>
      /last user's/.test(await page.evaluate('errors.join()')),
    );
    await publish('for ann');
    await shows('all of bob connecting');
    await change({ token: tokens.bobInvited });
    await shows('all of bob live');
    deepEqual(await leaks(), []);
  });
}

test('a token that changes before its user does not lock the new user out', async (t) => {
  const { page, shows, tokens, change } = await annsPage(t);
  await change({ token: tokens.bobInvited });
  await page.waitForFunction('errors.join().includes("is not `user`")');
  await change({ user: 'bob' });
  await shows('all of bob live');
});

test('a page that loads with Bob signed in does not use the token that Ann left', async (t) => {
  const { shows, sockets } = await render(
    t,
    cluster,
    `${HOOKS}
    function App() {
      const [error, onError] = useState();
      const lantern = useLantern({ addresses, user: 'bob', token: () => get('/stored'), onError });
      return <p>{useStatus(lantern, 'sydney/ann/board')} {error?.code}</p>;
    }`,
    { '/stored': () => cluster.token(600, ['sydney/ann/*'], 'ann') },
  );
  await shows('connecting no_token');
  equal(sockets.length, 0);
});

test("her slow snapshot does not land on the next user's page", async (t) => {
  const { page, shows, tokens, change, leaks } = await annsPage(t);
  await page.evaluate('void (window.loading = new Promise((done) => (window.release = done)))');
  await change({ filter: 'late' });
  await shows('nothing catching_up');
  await change({ user: 'bob', token: tokens.bobInvited });
  await page.evaluate('release()');
  await shows('late of bob live');
  deepEqual(await leaks(), []);
});

test('a board that was hidden during a switch comes back without the old one', async (t) => {
  const { shows, tokens, change, leaks } = await annsPage(t);
  await change({ mode: 'hidden' }, { user: 'bob', token: tokens.bob });
  await change({ mode: 'visible' });
  await shows('nothing forbidden');
  deepEqual(await leaks(), []);
});

test('a board goes when her rights do, and when its client is closed', async (t) => {
  const { page, shows, tokens, change } = await annsPage(t);
  await change({ token: tokens.annDemoted });
  await shows('nothing forbidden');
  await change({ token: tokens.ann });
  await shows('all of ann live');
  await page.evaluate('lantern.close()');
  await shows('nothing closed');
});

test('a new key loads the board again, and a failed load says why until one works', async (t) => {
  const { shows, change } = await annsPage(t);
  await change({ filter: 'open', isDown: true });
  await shows('nothing no_snapshot');
  await change({ isDown: false });
  await shows('open of ann live');
});

test('a page that was blocked is not live until it has caught up', async (t) => {
  const { page, shows, publish, renders } = await annsPage(t);
  await page.evaluate('renders.length = 0');
  // It does not yield, so every event below waits in the browser.
  const blocked = page.evaluate(`{
    console.log('blocked');
    for (const end = Date.now() + 8000; Date.now() < end; );
  }`);
  await page.waitForEvent('console');
  for (let i = 1; i <= 20; i++) await publish(`edit ${i}`);
  await blocked;
  await shows('edit 20 live');
  match((await renders())[0]?.status ?? '', /lagging|connecting/);
});

for (const user of ['', 'user: { id: 7 },']) {
  test(`a token with ${user || 'no user'} is an error that says what to pass`, async (t) => {
    const { page } = await render(
      t,
      cluster,
      `${HOOKS}
      function App() {
        try {
          useLantern({ addresses, ${user} token: 'a.b.c' });
        } catch (error) {
          return <p>{error.message}</p>;
        }
      }`,
      {},
    );
    equal(
      await page.textContent('p'),
      "useLantern needs `user` with a token: the signed-in user's id, or null for nobody",
    );
  });
}
