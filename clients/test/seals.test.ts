// Every machine of a cluster goes back to a block snapshot, so that only a client can tell.

import { deepEqual, equal, match, notEqual } from 'node:assert/strict';
import { randomUUID } from 'node:crypto';
import { writeFileSync } from 'node:fs';
import { join } from 'node:path';
import { after, before, type TestContext, test } from 'node:test';
import WebSocket from 'ws';
import { Lantern, Publisher } from '../typescript/src/index.ts';
import { until } from './cluster.ts';
import { java } from './programs.ts';
import { RestorableCluster } from './restorable.ts';

const TOPIC = 'lisbon/board';

let machines: RestorableCluster;
let lisbon: string;
let sydneyGateway: string;

before(async () => {
  machines = await RestorableCluster.start(
    '--regions',
    'lisbon,sydney',
    '--replicas',
    '1',
    '--gateways',
    '1',
  );
  const address = (id: string) => machines.cluster.replicas.find((it) => it.id === id)?.client;
  lisbon = address('lisbon-1') as string;
  sydneyGateway = address('sydney-gateway-1') as string;
  await until('the home gives seals', async () => {
    const response = await publish(lisbon, { 'lantern-seal': 'lisbon' });
    return response.headers.has('lantern-seal');
  });
});
after(() => machines.stop());

const publish = (address: string, headers = {}, key?: string) =>
  fetch(`${address}/v1/publish`, {
    method: 'POST',
    headers,
    body: JSON.stringify({ topic: TOPIC, data: 0, key }),
  });

/** A home refuses publishes as its epoch ends, and a refusal must not pass for the next epoch. */
async function store(): Promise<string> {
  const key = randomUUID();
  let cursor = '';
  await until('it is stored', async () => {
    ({ cursor } = await (await publish(lisbon, {}, key)).json());
    return cursor;
  });
  return cursor;
}

const epochOf = (cursor: string) => cursor.split('-')[0];

async function snapshot(): Promise<() => Promise<void>> {
  await machines.powerOff();
  const restore = machines.snapshot();
  await machines.powerOn();
  return async () => {
    await machines.powerOff();
    restore();
    await machines.powerOn();
  };
}

/** Shows a seal until it is given another. */
async function exchange(address: string, seal: string): Promise<string> {
  let given: string | null = null;
  await until('the seal is exchanged', async () => {
    given = (await publish(address, { 'lantern-seal': seal })).headers.get('lantern-seal');
    return given;
  });
  return `${given}`;
}

/** From the home's replica. */
async function metric(name: string): Promise<number> {
  const admin = machines.cluster.replicas.find(({ id }) => id === 'lisbon-1')?.admin;
  const metrics = await (await fetch(`${admin}/metrics`)).text();
  return Number(new RegExp(`^lantern_${name} (\\S+)`, 'm').exec(metrics)?.[1]);
}

const judged = (verdict: string) => metric(`seals_judged_total{verdict="${verdict}"}`);

test("a publisher's seal resets a viewer that never saw the lost event", async () => {
  const publisher = new Publisher({ addresses: [lisbon] });
  const bystander = await store();
  const rollBack = await snapshot();
  const lost = await store();
  await until('the publisher has a seal', async () => {
    await publisher.publish('lisbon/other', 0);
    return (await metric('seals_shown_total')) > 0;
  });
  await rollBack();
  equal(await store(), lost, 'the home alone cannot tell');

  await until('the epoch ends', async () => {
    await publisher.publish('lisbon/other', 0);
    return epochOf(await store()) !== epochOf(lost);
  });

  const history = await fetch(`${lisbon}/v1/history?topic=${TOPIC}&cursor=${bystander}`);
  equal((await history.json()).error, 'unknown_cursor');
  notEqual(await judged('rollback'), 0);
});

/** A page that cannot connect while `link.isAway`. */
function openWitness(t: TestContext) {
  const link = { hasSeal: false, isAway: false };
  const page = new Lantern({
    addresses: [sydneyGateway],
    onError: () => {},
    WebSocket: class extends WebSocket {
      constructor(url: string) {
        if (link.isAway) throw new Error('the page is offline');
        super(url);
        this.on('message', (frame) => (link.hasSeal ||= `${frame}`.includes('"type":"seal"')));
      }
    },
  });
  t.after(() => page.close());
  return { page, link };
}

test("so does a page's, on a gateway of another region", async (t) => {
  const rollBack = await snapshot();
  const lost = await store();
  const { page, link } = openWitness(t);
  // This topic lost nothing, so its cursor is as good as before.
  const reasons: string[] = [];
  page.subscribe('lisbon/quiet', { onEvent() {}, onReset: ({ reason }) => reasons.push(reason) });
  await until('the page has a seal', () => link.hasSeal);
  link.isAway = true;
  await rollBack();
  equal(await store(), lost, 'the home alone cannot tell');

  link.isAway = false;

  await until('the epoch ends', async () => epochOf(await store()) !== epochOf(lost));
  await until('the page is reset', () => reasons.length > 0);
  deepEqual(reasons, ['unknown_cursor']);
});

test('the Java publisher takes a seal and shows it', async () => {
  const shown = await metric('seals_shown_total');
  const stop = join(machines.cluster.folder, 'stop');
  const publishing = java('clients/test/Steady.java', lisbon, 'lisbon/java', stop);

  await until('it shows one', async () => (await metric('seals_shown_total')) > shown);

  writeFileSync(stop, '');
  await publishing;
});

test('no seal ends the epoch after a power cut, and neither does a forged one', async () => {
  const seal = await exchange(sydneyGateway, 'lisbon');
  const epoch = epochOf(await store());
  const bytes = Buffer.from(seal.slice('lisbon:'.length), 'base64url');
  // A bit of the first lane's position, which follows the format, the count and the epoch.
  bytes.writeUInt8(bytes.readUInt8(10) ^ 1, 10);
  await machines.powerOff();
  await machines.powerOn();

  for (const shown of [seal, `lisbon:${bytes.toString('base64url')}`, 'lisbon:nonsense']) {
    match(await exchange(sydneyGateway, shown), /^lisbon:[\w-]+$/);
  }

  equal(epochOf(await store()), epoch);
  equal(await judged('rollback'), 0);
  notEqual(await judged('unsigned'), 0);
});

test('a page that holds the seal of a lost event is reset before it is given another', async (t) => {
  const rollBack = await snapshot();
  const lost = await store();
  const { page, link } = openWitness(t);
  const seen: string[] = [];
  page.subscribe(TOPIC, {
    cursor: lost,
    onEvent: () => seen.push('event'),
    onReset: () => seen.push('reset'),
    onState: (state) => state === 'live' && seen.push(state),
  });
  await until('the page is live, with a seal', () => link.hasSeal && seen.includes('live'));
  link.isAway = true;
  await rollBack();
  await store(); // It takes the lost event's number, so the page will never be sent it.
  await store();
  seen.length = 0;

  link.isAway = false;

  await until('the page is reset', () => seen.includes('reset'));
  deepEqual(seen.slice(0, seen.indexOf('reset')), []);
});
