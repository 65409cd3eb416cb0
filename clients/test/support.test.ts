// What support staff can find out, by request, by command and in the console.

import { deepEqual, doesNotMatch, equal, match, ok } from 'node:assert/strict';
import { execFile } from 'node:child_process';
import { readFileSync } from 'node:fs';
import { join } from 'node:path';
import { after, before, type TestContext, test } from 'node:test';
import WebSocket from 'ws';
import { Lantern } from '../typescript/src/index.ts';
import { Cluster, LAUNCHER, until } from './cluster.ts';
import { newPage, PHONE } from './console.ts';
import { turnFeed } from './feeds.ts';
import { jsonCall as call } from './json-call.ts';
import { RawSocket, tokenOf } from './people.ts';

const MARKUP = '<img id=planted src=x onerror=alert(1)>&x=+?#é';

let cluster: Cluster;
let backend: string;
let staff: string;
before(async () => {
  cluster = await Cluster.start(
    '--regions',
    'lisbon,sydney',
    '--replicas',
    '1',
    '--gateways',
    '1',
    '--auth',
  );
  backend = cluster.token(3600);
  staff = tokenOf(cluster, { admin: true, subscribe: ['*'] });
});
after(() => cluster.stop());

const at = (id: string) =>
  cluster.replicas.find((one) => one.id === id) ?? { client: '', admin: '' };
const user = (sub: string, lantern: object) => tokenOf(cluster, lantern, { sub });
const subscribe = (topic: string, cursor?: string) => ({ type: 'subscribe', topic, cursor });

const publish = (body: object | string, token = backend) =>
  call(`${at('lisbon-1').client}/v1/publish`, token, body);
const admin = (path: string, query: Record<string, string>, token = staff, id = 'lisbon-1') =>
  call(`${at(id).admin}/v1/${path}?${new URLSearchParams(query)}`, token);

async function store(event: object, key = `${Math.random()}`) {
  await until('it is stored', async () => (await publish({ ...event, key })).status === 200);
}

/** What a command prints, once every process has answered it. */
async function command(...words: string[]) {
  const env = {
    ...process.env,
    LC_ALL: 'C.UTF-8',
    LANTERN_TOKEN: staff,
    LANTERN_URL: at('lisbon-1').client,
    LANTERN_CONFIG: join(cluster.folder, 'dev', 'lisbon.yaml'),
  };
  let printed = '';
  await until(
    `lantern ${words[0]} succeeds`,
    () =>
      new Promise((resolve) =>
        execFile(LAUNCHER, words, { env }, (failure, out) => {
          printed = out;
          resolve(!failure);
        }),
      ),
  );
  return printed;
}

async function openConsole(t: TestContext, url: string) {
  const page = await newPage(t);
  await page.goto(url);
  await page.getByLabel('Admin token').fill(staff);
  await page.getByRole('button', { name: 'Open the console' }).click();
  return page;
}

test('history gives the same times everywhere, searches them, and names the oldest cursor', async () => {
  const topic = 'lisbon/times/a';
  const began = Date.now();
  for (const data of [1, 2, 3]) await store({ topic, data });
  const history = (id: string, query: string) =>
    call(`${at(id).client}/v1/history?topic=${topic}&${query}`, backend);
  await until(
    'it has arrived',
    async () => (await history('sydney-gateway-1', 'cursor=0')).events?.length === 3,
  );

  const { events } = await history('lisbon-1', 'cursor=0');
  for (const { time } of events)
    ok(began <= Date.parse(time) && Date.parse(time) <= Date.now(), time);
  for (const id of ['sydney-1', 'sydney-gateway-1']) {
    deepEqual((await history(id, 'since=0')).events, events);
    deepEqual((await history(id, `since=${events[1].time}`)).events, events.slice(1));
    deepEqual((await history(id, `since=${Date.parse(events[2].time) + 1}`)).events, []);
    deepEqual((await history(id, 'last=1')).events, events.slice(2));
  }
  for (const since of ['yesterday', '1799436123', '2027-01-08T10:02:00']) {
    equal((await history('lisbon-1', `since=${since}`)).error, 'bad_request');
  }

  await store({ topic, reset: true });
  const exact = `{"n":9007199254740993,"x":1.10,"${'k'.repeat(60_000)}":"é"}`;
  const body = `{"topic":"${topic}","key":"exact","data":${exact}}`;
  await until('it is stored', async () => (await publish(body)).status === 200);
  for (const cursor of ['0', 'a-1']) {
    const gone = await history('lisbon-1', `cursor=${cursor}`);
    equal(gone.status, 410);
    equal((await history('lisbon-1', `cursor=${gone.oldest}`)).events[0].seq, 5);
  }
  const rest = await history('lisbon-1', 'since=0');
  equal(rest.truncated, true);
  equal(
    await command('history', topic, '--since', '1h'),
    `{"seq":5,"data":${exact},"time":"${rest.events[0].time}"}\n`,
  );
});

test('a support engineer finds out in the console why a user missed an edit', async (t) => {
  const topic = 'lisbon/acme/roadmap';
  const grant = { subscribe: [topic, 'lisbon/acme/chat'] };
  const alice = user('alice', grant);
  const first = new RawSocket(
    t,
    at('sydney-gateway-1').client,
    alice,
    subscribe(topic),
    subscribe('lisbon/acme/chat'),
  );
  await until('she has subscribed', () => first.all('subscribed').length === 2);
  await store({ topic, data: { card: 7, column: 'doing' } });
  await until('she has the first edit', () => first.all('event').length);
  first.send({
    type: 'auth',
    token: tokenOf(cluster, grant, { sub: 'alice', exp: Date.now() / 1000 + 1 }),
  });
  await until('her token has run out', () => first.closedWith);
  await store({ topic, data: { card: 7, column: 'done' } });
  await until(
    'Sydney has the edit',
    async () => (await admin('topic', { topic }, staff, 'sydney-1')).head === 2,
  );
  // Her page comes back without its cursor.
  const second = new RawSocket(
    t,
    at('sydney-1').client,
    alice,
    subscribe(topic),
    subscribe('lisbon/acme/payroll'),
  );
  await until('she is back', () => second.all('error').length);
  await store({ topic, data: { card: 8, column: 'doing' } });
  await store({ topic: 'lisbon/acme/payroll', data: 1 });
  await until('she has the third edit', () => second.all('event').length);

  const page = await openConsole(t, at('lisbon-1').admin);
  await page.getByRole('link', { name: 'Support' }).click();
  await page.getByLabel('User').fill('alice');
  await page.keyboard.press('Enter');
  await page.getByText('1 open, 1 ended lately').waitFor();
  await page.getByRole('link', { name: topic }).first().click();

  const event = (seq: number) =>
    page
      .getByRole('region', { name: 'Events' })
      .getByRole('row', { name: new RegExp(`^#${seq} `) })
      .innerText();
  match(await event(1), /\bsent\s+By 127\.0\.0\.1:/);
  match(
    await event(2),
    /"done".*not sent\s+The connection ended at .*: its token expired\. The client subscribed at .*, but only to what follows #2\./s,
  );
  match(await event(3), /\bsent\s+By sydney-1/);

  await page.setViewportSize(PHONE);
  equal(await page.evaluate('document.documentElement.scrollWidth'), PHONE.width);
  await page.getByRole('textbox', { name: 'Topic' }).fill('lisbon/acme/payroll');
  await page.keyboard.press('Enter');
  await page.getByText('Events of lisbon/acme/payroll').waitFor();
  match(await event(1), /The topic was refused at .*subscribe patterns do not cover/);

  const story = await command('who', '--sub', 'alice', '--topic', topic);
  match(
    story,
    /^alice: open, websocket on sydney-1.*after \w+-2, and was sent up to \w+-3.*^alice: ended.*after \w+-0, and was sent up to \w+-1;.*ended \(token_expired\)/ms,
  );
  doesNotMatch(story, /chat/);
});

test('an edit that a user got through a feed is not denied, and its reader is listed', async (t) => {
  const [feed, topic] = ['lisbon/overview/*', 'lisbon/overview/plan'];
  const addresses = [at('lisbon-1').client];
  const cursor = await turnFeed(addresses, feed, true, backend);
  const lantern = new Lantern({ addresses, token: user('fay', { subscribe: [feed] }), WebSocket });
  t.after(() => lantern.close());
  let events = 0;
  lantern.feed(feed, { cursor, onEvent: () => events++, onReset() {} });
  await store({ topic, data: 1 });
  await until('she has the edit', () => events > 0);

  const page = await openConsole(t, `${at('lisbon-1').admin}/#support?user=fay&topic=${topic}`);

  const row = page.getByRole('region', { name: 'Events' }).getByRole('row', { name: /^#1 / });
  match(await row.innerText(), /unknown\s+It may have been sent in the feed lisbon\/overview\/\*/);
  const partsFor = async (name: string) => {
    const url = `${at('lisbon-1').admin}/v1/connections?sub=fay&topic=${name}`;
    const reply = await fetch(url, { headers: { authorization: `Bearer ${staff}` } });
    const { connections } = await reply.json();
    return connections.map(({ topics }: { topics: object[] }) => topics.length);
  };
  deepEqual([await partsFor(topic), await partsFor('lisbon/overviews/plan')], [[1], []]);
});

test('nor is one that was sent on a subscription which is no longer on record', async (t) => {
  const topic = 'lisbon/roaming/a';
  const gus = new RawSocket(t, at('lisbon-1').client, user('gus', { subscribe: ['*'] }));
  await until('it is let in', () => gus.all('authed').length > 0);
  const visit = async (name: string, cursor?: string, meanwhile = async () => {}) => {
    const left = gus.all('unsubscribed').length;
    gus.send(subscribe(name, cursor));
    await meanwhile();
    gus.send({ type: 'unsubscribe', topic: name });
    await until('it has left', () => gus.all('unsubscribed').length > left);
  };
  await visit(topic, '0', async () => {
    await store({ topic, data: 1 });
    await until('it has the edit', () => gus.all('event').length > 0);
  });
  for (let n = 0; n < 20; n++) await visit(`lisbon/roaming/other${n}`);
  // The refusal alone would pass for the cause.
  await visit(topic, 'malformed');

  const page = await openConsole(t, `${at('lisbon-1').admin}/#support?user=gus&topic=${topic}`);

  const row = page.getByRole('region', { name: 'Events' }).getByRole('row', { name: /^#1 / });
  match(await row.innerText(), /unknown\s.*left more topics than are on record/);
});

test('a reset, a topic that was left and a cut are each named as the cause', async (t) => {
  const topic = 'lisbon/causes/a';
  const bob = new RawSocket(
    t,
    at('sydney-1').client,
    user('bob', { subscribe: ['*'] }),
    subscribe(topic),
  );
  const hears = (type: string, count = 1) => until(type, () => bob.all(type).length === count);
  await hears('subscribed');
  await store({ topic, data: 1 });
  await hears('event');
  bob.send({ type: 'unsubscribe', topic });
  await hears('unsubscribed');
  await store({ topic, data: 2 });
  const devUrl = readFileSync(join(cluster.folder, 'dev', 'dev.url'), 'utf8').trim();
  const page = await openConsole(t, `${devUrl}/#support?user=bob&topic=${topic}`);
  const shows = async (name: RegExp) => {
    await page.getByRole('button', { name: 'Look up' }).press('Enter');
    await page.getByRole('row', { name }).waitFor();
  };
  await shows(/^#1 .* sent By sydney-1/);
  await shows(/^#2 .*The client left the topic at/);

  await until(
    'Sydney has it',
    async () => (await admin('topic', { topic }, staff, 'sydney-1')).head === 2,
  );
  bob.send(subscribe(topic, 'a-1'));
  await hears('reset');
  await shows(/^#2 .*told to reload at .*cursor was not from this topic's history/);

  await cluster.control('cut', 'sydney');
  t.after(() => cluster.control('heal'));
  await until('he is told', () => bob.all('status').at(-1).state === 'cut_off');
  await store({ topic, data: 3 });
  await shows(/^#3 .*not yet .*sydney was cut off from lisbon/);

  await cluster.control('heal');
  await hears('event', 2);
  bob.socket.terminate();
  await until(
    'it has ended',
    async () => (await admin('connections', { sub: 'bob' }, staff, 'sydney-1')).ended_count,
  );
  await shows(/^#3 .* sent .*broke off at .*perhaps before it arrived/);
});

test("users' names, topics and data stay text, and only an admin sees them", async (t) => {
  const [sub, topic] = [`${MARKUP}\n\u001b[31m`, `lisbon/${MARKUP}/a`];
  const socket = new RawSocket(
    t,
    at('lisbon-gateway-1').client,
    user(sub, { subscribe: ['*'] }),
    subscribe(topic),
  );
  await until('it has subscribed', () => socket.all('subscribed').length);
  await store({ topic, data: MARKUP });
  socket.socket.close(1001);
  await until('it has ended', () => socket.closedWith);

  const page = await openConsole(
    t,
    `${at('lisbon-1').admin}/#support?${new URLSearchParams({ topic })}`,
  );
  await page.locator('code').getByText(MARKUP).waitFor();
  await page.locator('h3').getByRole('link', { name: MARKUP }).waitFor();
  await page.getByText('the client closed it with code 1001').waitFor();
  await page.getByRole('link', { name: 'Usage' }).click();
  await page.getByRole('cell', { name: `lisbon/${MARKUP}`, exact: true }).waitFor();
  equal(await page.locator('#planted').count(), 0);
  await page.getByLabel('Project', { exact: true }).fill('acme');
  await page.keyboard.press('Enter');
  await page.getByText('starts with its home: home/acme').waitFor();
  ok((await command('who', '--sub', sub)).startsWith(`${MARKUP}\\u000a\\u001b[31m: ended`));

  for (const id of ['lisbon-1', 'lisbon-gateway-1']) {
    for (const path of ['connections', 'usage', 'topic', 'cluster/connections', 'cluster/usage']) {
      equal((await admin(path, {}, '', id)).status, 401);
      equal((await admin(path, {}, backend, id)).status, 403);
    }
    equal((await admin('connections', { user: 'misspelt' }, staff, id)).status, 400);
  }
  const { events } = await admin('topic', { topic }, tokenOf(cluster, { admin: true }));
  deepEqual([events[0].seq, events[0].preview], [1, null]);
});

test('usage adds up over replicas and gateways, in pages, by command and in Prometheus', async (t) => {
  const topics = ['lisbon/usage-a/1', 'lisbon/usage-a/2', 'lisbon/usage-b/1'];
  const sockets = ['lisbon-1', 'lisbon-gateway-1'].map(
    (id) =>
      new RawSocket(t, at(id).client, backend, ...topics.map((topic) => subscribe(topic, '0'))),
  );
  for (const topic of [...topics, ...topics]) await store({ topic, data: 'abc' }, 'once');
  const page = (from: string) => admin('cluster/usage', { after: from, limit: '1' });
  await until('all is counted', async () => {
    const [first] = (await page('lisbon/usage')).projects;
    return (
      sockets.every((one) => one.all('event').length === 3) &&
      first.delivered === 4 &&
      first.socket_seconds >= 2
    );
  });

  const first = await page('lisbon/usage');
  const second = await page(first.next);
  deepEqual(
    [...first.projects, ...second.projects].map((one) => [
      one.project,
      one.published,
      one.published_bytes,
    ]),
    [
      ['lisbon/usage-a', 2, 10],
      ['lisbon/usage-b', 1, 5],
    ],
  );
  equal(second.next, null);
  for (const words of [[], ['--all'], ['lisbon/usage-a']]) {
    match(await command('usage', ...words), /^lisbon\/usage-a +2 +10 +4 +\d+$/m);
  }

  await publish(
    Array.from({ length: 40 }, (_, index) => ({ topic: `lisbon/many-${index}`, data: 1 })),
  );
  const metrics = await (await fetch(`${at('lisbon-1').admin}/metrics`)).text();
  equal(metrics.match(/^lantern_project_published_total/gm)?.length, 16);
  match(metrics, /^lantern_project_delivered_total\{project="lisbon\/usage-a"\} 2/m);
});

test("a token's limits hold its user, over all their tokens and sockets, and nobody else", async (t) => {
  const limited = (sub: string, limits: object) =>
    user(sub, { publish: ['*'], subscribe: ['*'], limits });
  const events = (count: number, data: unknown = 1) =>
    Array(count).fill({ topic: 'lisbon/limits/a', data });
  const refusal = ({ status, error, limit }: Record<string, unknown>) => [status, error, limit];
  const PAST = [429, 'overloaded', 'token'];

  deepEqual(
    refusal(await publish(events(1, 'x'.repeat(99)), limited('carol', { bytes_per_s: 100 }))),
    PAST,
  );
  await until(
    'a flood is refused',
    async () => (await publish(events(5), limited('carol', { events_per_s: 5 }))).limit === 'token',
  );
  equal((await publish(events(5), limited('dave', { events_per_s: 5 }))).status, 200);
  const minted = (await command('token', '--publish=*', '--events-per-s=3')).trim();
  deepEqual(refusal(await publish(events(4), minted)), PAST);
  for (const limits of [
    { event_per_s: 5 },
    { topics: '5' },
    { topics: -1 },
    { topics: 0.5 },
    [5],
  ]) {
    match(
      (await publish(events(1), limited('erin', limits))).message,
      /lantern\.limits may have only/,
    );
  }

  const open = (...names: string[]) =>
    new RawSocket(
      t,
      at('lisbon-1').client,
      limited('carol', { topics: 2 }),
      ...names.map((name) => subscribe(`lisbon/limits/${name}`)),
    );
  const first = open('a', 'b');
  await until('both are taken', () => first.all('subscribed').length === 2);
  const second = open('c');
  await until('the third is refused', () => second.all('error').length);
  deepEqual(refusal({ status: 429, ...second.all('error')[0] }), PAST);
  first.send({ type: 'unsubscribe', topic: 'lisbon/limits/a' });
  await until('one is left', () => first.all('unsubscribed').length);
  second.send(subscribe('lisbon/limits/c'));
  await until('there is room again', () => second.all('subscribed').length);
});
