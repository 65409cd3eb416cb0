// No board may be left without an owner, and no bad board may hold a relay up.

import { deepEqual, equal, rejects } from 'node:assert/strict';
import { readdirSync, rmSync, writeFileSync } from 'node:fs';
import { join } from 'node:path';
import { after, before, type TestContext, test } from 'node:test';
import { Lantern, Publisher } from 'lantern-client';
import type pg from 'pg';
import Socket from 'ws';
import { outcomes, range } from '../typescript/test/fakes.ts';
import { answers, freePort, until } from './cluster.ts';
import { type RelayOptions, Rig, soon } from './outbox-rig.ts';
import { tokenOf } from './people.ts';

let rig: Rig;

before(async () => {
  // So that no other region can give a lost lane back.
  rig = await Rig.start('--write-only', 'sydney');
});
after(() => rig.stop());

function publishForeign(topic: string) {
  const options = { addresses: rig.cluster.addresses('lisbon'), token: rig.cluster.token(600) };
  return new Publisher(options).publish(topic, { card: 'foreign', column: 'done' });
}

/** Boards with no row in the outbox, since a row would claim its own topic. */
async function addIdle(db: pg.Pool, topics: string[]) {
  await db.query(`insert into boards select unnest($1::text[]), 0, '{}'`, [topics]);
  await db.query(`set local lantern.relay = 'on'; delete from outbox`);
}

const startRelay = (t: TestContext, options?: RelayOptions) =>
  rig.startRelay(t, { replicas: rig.cluster.addresses('lisbon').join(), ...options });
const passesOf = ({ log }: { log: string }) => log.split('claimed the boards of lisbon').length - 1;

class BlockedSocket extends Socket {
  constructor(url: string) {
    super(url.replace('/v1/ws', '/blocked'));
  }
}

for (const [transport, WebSocket] of [
  ['socket', Socket],
  ['stream', BlockedSocket],
] as const) {
  test(`a live page on a ${transport} shows no stranger's event before its board is claimed`, async (t) => {
    const topic = `lisbon/unclaimed/${transport}`;
    const relay = startRelay(t);
    await until('it has claimed', () => passesOf(relay));
    // A board whose one event named no writer, as one does that has lost its owner.
    await rig.postgres.pool.query(`insert into boards values ('${topic}', 1, '{}');
      insert into outbox values ('${topic}', 1, '1'); set constraints all immediate;
      set local lantern.relay = 'on'; delete from outbox`);
    await publishForeign(topic);
    const page = { state: '', shown: [] as string[], loads: 0 };
    const options = { addresses: rig.cluster.addresses('lisbon'), token: rig.cluster.token(600) };
    const lantern = new Lantern({ ...options, WebSocket, onError() {} });
    t.after(() => lantern.close());
    lantern.follow<{ card: string }>(topic, {
      load: () => rig.fetchBoard(topic).finally(() => page.loads++),
      onEvent: ({ data }) => page.shown.push(data.card),
      onState: (state) => Object.assign(page, { state }),
    });
    await until('it is live', () => page.state === 'live');
    const { loads } = page;
    const [outcome] = await outcomes([publishForeign(topic)]);
    await until('it has an effect', () => outcome !== 2 || page.shown[0] || page.loads > loads);
    equal(page.shown.includes('foreign'), false);

    await until('it is live again', () => page.state === 'live');
    await until('it shows an edit as it comes', async () => {
      if (page.state === 'live') await rig.edit(topic);
      return page.shown[0];
    });
    equal(page.shown.includes('foreign'), false);
  });
}

test('a board named `_lantern` does not keep the others from being claimed', async (t) => {
  const { url, pool } = await rig.addDatabase(t, 'reserved');
  await addIdle(pool, ['lisbon/acme/_lantern', ...range(1_100).map((n) => `lisbon/shop/${n}`)]);
  const relay = startRelay(t, { url });
  await until('it has tried', () => /claim(ed)? the boards of lisbon/.test(relay.log));
  await soon('it has claimed', () => passesOf(relay), 5_000).catch(() => {});
  await rejects(publishForeign('lisbon/shop/999'), /has an owner/);
});

async function assertClaimsUnderLimit(t: TestContext, boards: number, events_per_s: number) {
  const name = `limited${events_per_s}`;
  const { url, pool } = await rig.addDatabase(t, name);
  const topics = range(boards).map((n) => `lisbon/${name}/${n}`);
  await addIdle(pool, topics);
  const grant = { publish: ['lisbon/*'], reset: ['lisbon/*'], limits: { events_per_s } };
  writeFileSync(join(rig.cluster.folder, name), tokenOf(rig.cluster, grant, { sub: name }));
  const relay = startRelay(t, { url, tokenFile: name });
  await soon('it has claimed', () => passesOf(relay), 30_000);
  await Promise.all(topics.map((topic) => rejects(publishForeign(topic), /has an owner/)));
}

test('a relay whose token allows 50 events a second claims 900 boards', (t) =>
  assertClaimsUnderLimit(t, 900, 50));

test('one whose token allows 10 starts a generation, and claims its one board', (t) =>
  assertClaimsUnderLimit(t, 1, 10));

test('a relay is ready again once a board with a malformed topic has been renamed', async (t) => {
  const { url, pool } = await rig.addDatabase(t, 'renamed');
  const admin = `127.0.0.1:${await freePort()}`;
  const isReady = () => answers(`http://${admin}/readyz`);
  startRelay(t, { url, flags: ['--admin', admin] });
  await until('it is ready', isReady);
  await rig.edit('lisbon/renamed//board', 1, pool);
  await until('it has noticed', async () => !(await isReady()));
  await pool.query(`update boards set topic = 'lisbon/renamed/board'`);
  const isDrained = async () => (await pool.query('select from outbox')).rowCount === 0;
  await soon('it is ready, with no row left', async () => (await isReady()) && isDrained());
});

test('idle boards are claimed again when one lane loses its history', async (t) => {
  const { url, pool } = await rig.addDatabase(t, 'lanes');
  const topics = range(32).map((n) => `lisbon/lanes/${n}`);
  await addIdle(pool, topics);
  const relay = startRelay(t, { url });
  await until('it has claimed', () => passesOf(relay));
  await rig.cluster.control('kill', 'lisbon-1');
  const lanes = join(rig.cluster.folder, 'dev/data/lisbon-1/lanes');
  for (const name of readdirSync(lanes))
    if (/^lisbon\.3\..*\.log$/.test(name)) rmSync(join(lanes, name));
  await rig.cluster.restart('lisbon-1');
  await soon('it has claimed again', () => passesOf(relay) > 1).catch(() => {});
  deepEqual(
    await outcomes(topics.map(publishForeign)),
    topics.map(() => 'forbidden'),
  );
});
