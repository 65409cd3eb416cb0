// Presence, on two regions of real replicas and gateways.

import { deepEqual, equal, throws } from 'node:assert/strict';
import { after, before, type TestContext, test } from 'node:test';
import { Lantern, Publisher, type Roster } from 'lantern-client';
import WebSocket from 'ws';
import { Cluster, until } from './cluster.ts';
import { RawSocket, runExample, tokenOf } from './people.ts';
import { render } from './react.ts';
import { launchChromium, serveSite } from './web.ts';

let cluster: Cluster;

const guest = (sub: string, presence = ['*'], name = sub.toUpperCase()) =>
  tokenOf(cluster, { presence, info: { name } }, { sub });

function enter(t: TestContext, address: string, sub: string, topic: string) {
  const lantern = new Lantern({ addresses: [address], token: guest(sub), WebSocket, onError() {} });
  t.after(lantern.close);
  const seen = { roster: { count: 0 } as Roster, state: '' };
  const room = lantern.join<unknown>(topic, {
    state: 0,
    onRoster: (roster) => Object.assign(seen, { roster }),
    onState: (state) => Object.assign(seen, { state }),
  });
  const shows = () => `${seen.state} ${seen.roster.members?.map((it) => `${it.user}:${it.state}`)}`;
  return { lantern, room, shows };
}

before(async () => {
  const flags = ['--regions', 'lisbon,sydney', '--replicas', '1', '--gateways', '1', '--auth'];
  cluster = await Cluster.start(...flags);
});
after(() => cluster.stop());

test('rosters agree on every process, through a cut, a kill, departures and a revocation', async (t) => {
  const all = [...cluster.addresses('lisbon'), ...cluster.addresses('sydney')].map((address, n) =>
    enter(t, address, `u${n}`, 'lisbon/acme/plan'),
  );
  const agree = (text: string, among = all) =>
    until(text, () => among.every((it) => it.shows() === text));
  await agree('live u0:0,u1:0,u2:0,u3:0');
  for (let state = 1; state <= 100; state++) all[3]?.room.setState(state);
  throws(() => all[3]?.room.setState('é'.repeat(128)), { code: 'too_large' });
  await agree('live u0:0,u1:0,u2:0,u3:100');

  await cluster.control('cut', 'sydney');
  await agree('cut_off u0:0,u1:0,u2:0,u3:100', all.slice(2));
  all[2]?.room.setState(2);
  await cluster.control('kill', 'lisbon-1');
  await cluster.control('heal');
  await cluster.restart('lisbon-1');
  await agree('live u0:0,u1:0,u2:2,u3:100');

  all[0]?.room.leave();
  all[1]?.lantern.close();
  const token = tokenOf(cluster, { revoke: true });
  await new Publisher({ addresses: cluster.addresses('sydney'), token }).revoke({ sub: 'u2' });
  await agree('live u3:100', all.slice(3));
});

test('the token names the member, and each limit refuses only its own join', async (t) => {
  const topic = 'sydney/acme/0';
  const join = (more: object) => ({ type: 'join', topic, id: 'a"b', ...more });
  const sub = 'Ana "}]';
  const client = new RawSocket(
    t,
    cluster.addresses('lisbon')[0] as string,
    guest(sub, ['sydney/*'], 'Ana'),
    join({ user: 'boss', info: 'The boss', state: 'x'.repeat(254) }),
    join({ state: 'x'.repeat(255) }),
    join({ id: 7 }),
    join({ id: 'x'.repeat(65) }),
    join({ topic: 'lisbon/acme/0' }),
    join({ topic: 'sydney/acme/_lantern/room/0' }),
    join({ topic: `sydney/${'x'.repeat(173)}` }),
    { type: 'subscribe', topic },
    ...[1, 2, 3, 4, 5, 6, 7, 8].map((n) => join({ topic: `sydney/${'x'.repeat(172)}/${n}` })),
  );
  const rosters = () => client.all('presence').filter((it) => it.topic === topic);
  await until(
    'it is in 8 rooms',
    () => new Set(client.all('presence').map((it) => it.topic)).size === 8,
  );
  const member = { user: sub, id: 'a"b', info: { name: 'Ana' }, state: 'x'.repeat(254) };
  deepEqual(rosters().at(-1), { type: 'presence', topic, count: 1, members: [member] });
  deepEqual(
    client.all('error').map(({ request = 'subscribe', error }) => `${request} ${error}`),
    [
      'join too_large',
      'join bad_request',
      'join bad_request',
      'join forbidden',
      'join bad_topic',
      'join bad_topic',
      'subscribe forbidden',
      'join too_many_topics',
    ],
  );

  client.frames.length = 0;
  client.send({ type: 'auth', token: guest(sub, [topic], 'Ana B.') });
  await until('the new name shows', () => rosters()[0]?.members[0].info.name === 'Ana B.');
  deepEqual(
    client.all('error').map(({ error }) => error),
    Array(7).fill('forbidden'),
  );
  equal(JSON.stringify(client.frames).includes('_lantern'), false);
});

test("the guide's page and script see each other", async (t) => {
  const { page, shows } = await render(
    t,
    cluster,
    `${cluster.example('guides/presence.md', 'viewers.jsx')}
    import { useLantern } from 'lantern-client/react';
    function App() {
      const [card, setCard] = useState(7);
      const lantern = useLantern({ addresses, user: 'ana', token: () => get('/token') });
      return <><button onClick={() => setCard(8)}>Next</button><Viewers lantern={lantern} card={card} /></>;
    }`,
    { '/token': () => guest('ana') },
  );
  await shows('ANA is on card 7');
  await page.getByText('Next').click();
  await shows('ANA is on card 8');
  equal(await runExample(cluster, 'guides/presence.md', 'join.mjs', guest('bo')), '2 here');
  await page.locator('.live[title="1 here"]').waitFor();
});

test('usePresence clears a state that goes back to undefined', async (t) => {
  const { page, shows } = await render(
    t,
    cluster,
    `import { useLantern, usePresence } from 'lantern-client/react';
    function App() {
      const [card, setCard] = useState(7);
      const lantern = useLantern({ addresses, user: 'ana', token: () => get('/token') });
      const { members } = usePresence(lantern, 'lisbon/acme/cleared', card);
      return <><button onClick={() => setCard(undefined)}>Clear</button><p>card {String(members?.[0]?.state)}</p></>;
    }`,
    { '/token': () => guest('ana') },
  );
  await shows('card 7');
  await page.getByText('Clear').click();
  await page.getByText('card null').waitFor({ timeout: 10_000 });
});

test('usePresence gives a state that is too large as its error, and keeps the last', async (t) => {
  const { page, shows } = await render(
    t,
    cluster,
    `import { useLantern, usePresence } from 'lantern-client/react';
    function App() {
      const [card, setCard] = useState('x'.repeat(300));
      window.setCard = setCard;
      const lantern = useLantern({ addresses, user: 'ana', token: () => get('/token') });
      const { members, error } = usePresence(lantern, 'lisbon/acme/large', card);
      return <p>{String(members[0]?.state)} {error?.code ?? 'fits'}</p>;
    }`,
    { '/token': () => guest('ana') },
  );
  await shows('null too_large');
  await page.evaluate('setCard(7)');
  await shows('7 fits');
  await page.evaluate("setCard('é'.repeat(128))");
  await shows('7 too_large');
  await page.evaluate('setCard(8)');
  await shows('8 fits');
});

test('a page in the back/forward cache leaves, and comes back with no gap', async (t) => {
  const topic = 'lisbon/acme/cached';
  const [address = ''] = cluster.addresses('lisbon');
  const token = tokenOf(
    cluster,
    { presence: ['*'], subscribe: ['*'], publish: ['*'] },
    { sub: 'ada' },
  );
  // Playwright loses sight of a restored page, so the page reports to its site.
  const notes: string[] = [];
  const site = await serveSite(t, {
    '/': () => `<a href="/away">Away</a><script type="module">
      import { Lantern } from '${address}/v1/client.js';
      let told = Promise.resolve();
      const note = (text) => void (told = told.then(() => fetch('/note?text=' + text)).then((it) => it.text()));
      const lantern = new Lantern({ addresses: ['${address}'], token: '${token}' });
      lantern.join('${topic}', { state: 0, onRoster() {} });
      lantern.subscribe('${topic}', { cursor: '0', onEvent: ({ data }) => note(data), onReset: () => note('reset') });
      addEventListener('pageshow', ({ persisted }) => persisted && note('restored'));
    </script>`,
    '/note': (query) => `${notes.push(`${query.get('text')}`)}`,
    '/away': () => '<button onclick="history.back()">Back</button>',
  });
  const browser = await launchChromium(t, { ignoreDefaultArgs: ['--disable-back-forward-cache'] });
  const page = await browser.newPage();
  const publisher = new Publisher({ addresses: [address], token });
  const ben = enter(t, address, 'ben', topic);
  const benSees = (text: string) => until(text, () => ben.shows() === text);
  await page.goto(site);
  await publisher.publish(topic, 1);
  await until('the first event', () => notes.length === 1);
  await benSees('live ada:0,ben:0');

  await page.getByText('Away').click();
  await benSees('live ben:0');
  await publisher.publish(topic, 2);
  await page.getByText('Back').click({ noWaitAfter: true });
  await benSees('live ada:0,ben:0');
  await publisher.publish(topic, 3);
  await until('the last event', () => notes.includes('3'));
  deepEqual(notes, ['1', 'restored', '2', '3']);
});
