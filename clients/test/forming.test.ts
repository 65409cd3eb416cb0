import { equal, match, notEqual, ok } from 'node:assert/strict';
import { cpSync, readFileSync, renameSync, writeFileSync } from 'node:fs';
import { join } from 'node:path';
import { test } from 'node:test';
import { freePort, until } from './cluster.ts';
import { Machines } from './machines.ts';

const ADVICE = /lantern form --config/;

async function store(machines: Machines, id: string) {
  let answer = await machines.publish(id);
  await until(`${id} stores a publish`, async () => {
    if (answer.status === 503) answer = await machines.publish(id);
    return answer.status !== 503;
  });
  equal(answer.status, 200);
  return { epoch: answer.cursor?.split('-')[0], seq: answer.seq };
}

/** Waits until the replica has made up its mind, which it shows in its log or by getting ready. */
async function assertUnformed(machines: Machines, id: string) {
  await until(`${id} has decided`, () => /lantern form|\bready\b/.test(machines.log(id)));
  equal((await machines.publish(id)).status, 503);
  match(machines.log(id), ADVICE);
  match(await machines.admin(id, '/readyz'), ADVICE);
}

async function assertSucceeds(machines: Machines, words: string) {
  const { code, text } = await machines.run(words);
  equal(code, 0, text);
}

test('a region forms only on an order, which is safe to repeat', async (t) => {
  const ids = ['lisbon-1', 'lisbon-2', 'lisbon-3'];
  const machines = await Machines.create(t, ...ids);
  await Promise.all(ids.map((id) => machines.start(id)));
  for (const id of ids) await assertUnformed(machines, id);
  const status = await machines.run('status');
  equal(status.code, 1);
  match(status.text, ADVICE);

  await assertSucceeds(machines, 'form');
  const first = await store(machines, 'lisbon-1');

  await machines.wipe('lisbon-3');
  await machines.start('lisbon-3');
  await assertSucceeds(machines, 'form --accept-loss');
  const second = await store(machines, 'lisbon-3');
  equal(second.epoch, first.epoch);
  equal(second.seq, 2);
});

test('a machine with a config file of its own takes no order for its region', async (t) => {
  const machines = await Machines.create(t, 'lisbon-1', 'lisbon-2', 'lisbon-3');
  machines.configure('lone.yaml', ['lisbon-1']);
  machines.configure('staging.yaml', ['lisbon-1'], 'staging');
  await machines.start('lisbon-1', { config: 'lone.yaml' });
  await assertUnformed(machines, 'lisbon-1');

  const [ofRegion, ofStaging] = await Promise.all([
    machines.run('form'),
    machines.run('form --config staging.yaml'),
  ]);

  equal(ofRegion.code, 1);
  match(ofRegion.text, /lisbon-1 was started with another config file/);
  equal(ofStaging.code, 1);
  match(ofStaging.text, /lisbon-1 is of the cluster "boards"/);
  await assertUnformed(machines, 'lisbon-1');
});

test('a region that lost every disk forms again only with --accept-loss', async (t) => {
  const machines = await Machines.create(t, 'lisbon-1', 'sydney-1');
  await Promise.all([machines.start('lisbon-1'), machines.start('sydney-1')]);
  await assertSucceeds(machines, 'form');
  const before = await store(machines, 'lisbon-1');
  const sydney = await store(machines, 'sydney-1');
  await until('sydney has the event', async () =>
    /^lantern_events_applied_total\{home="lisbon"\} 1/m.test(
      await machines.admin('sydney-1', '/metrics'),
    ),
  );
  await machines.wipe('lisbon-1');
  await machines.start('lisbon-1');

  const assertRefused = async (words: string, why: RegExp) => {
    const { code, text } = await machines.run(words);
    equal(code, 1);
    match(text, why);
    match(text, /--accept-loss/);
    equal((await machines.publish('lisbon-1')).status, 503);
  };
  await assertRefused('form', /sydney-1 still holds its events/);
  await machines.kill('sydney-1');
  await assertRefused('form --region lisbon --timeout 5s', /cannot tell .*sydney-1: is down/);
  // Its peer port is now elsewhere, so only the command reaches it.
  const file = JSON.parse(readFileSync(join(machines.folder, 'lantern.yaml'), 'utf8'));
  for (const [replica] of Object.values<[{ peer: string }]>(file.regions)) {
    replica.peer = `127.0.0.1:${await freePort()}`;
  }
  writeFileSync(join(machines.folder, 'apart.yaml'), JSON.stringify(file));
  await machines.start('sydney-1', { config: 'apart.yaml' });
  await assertRefused('form --region lisbon', /sydney-1 still holds its events/);

  const unraised = await machines.run('form --region lisbon --accept-loss');
  equal(unraised.code, 1);
  match(unraised.text, /`lives: \{lisbon: 2\}`/);

  await assertSucceeds(machines, 'form --accept-loss --unconfirmed');
  notEqual((await store(machines, 'lisbon-1')).epoch, before.epoch);
  equal((await store(machines, 'sydney-1')).epoch, sydney.epoch);
});

test('an image from before its region grew acknowledges nothing', async (t) => {
  const ids = ['lisbon-1', 'lisbon-2', 'lisbon-3'];
  const machines = await Machines.create(t, ...ids);
  const [folder, image] = [join(machines.folder, 'lisbon-1'), join(machines.folder, 'image')];
  machines.configure('lone.yaml', ['lisbon-1']);
  const old = { config: 'lone.yaml', env: { LANTERN_FORM: '1' } };
  await machines.start('lisbon-1', old);
  await store(machines, 'lisbon-1');
  await machines.kill('lisbon-1');
  cpSync(folder, image, { recursive: true });
  await Promise.all(ids.map((id) => machines.start(id)));
  for (const id of ids.slice(1)) await assertSucceeds(machines, `members add ${id}`);
  await machines.wipe('lisbon-1');
  await store(machines, 'lisbon-2');

  renameSync(image, folder);
  await machines.start('lisbon-1', old);

  await until('it knows that it runs apart', async () => {
    equal((await machines.publish('lisbon-1')).status, 503);
    return /runs apart/.test(await machines.admin('lisbon-1', '/readyz'));
  });
  ok(!/formed with all/.test(machines.log('lisbon-1')), 'it never led a lane');
});

test('serve --form needs no command, and the region then restarts without it', async (t) => {
  const machines = await Machines.create(t, 'lisbon-1');
  await machines.start('lisbon-1', { flags: ['--form'] });
  const { epoch } = await store(machines, 'lisbon-1');

  await machines.kill('lisbon-1');
  await machines.start('lisbon-1');

  equal((await store(machines, 'lisbon-1')).epoch, epoch);
});

test('serve names a missing cluster, and a LANTERN_FORM that it cannot read', async (t) => {
  const machines = await Machines.create(t, 'lisbon-1');
  machines.configure('unnamed.yaml', ['lisbon-1'], null);
  const serve = 'serve --replica lisbon-1 --data lisbon-1';

  match((await machines.run(`${serve} --config unnamed.yaml`)).text, /cluster is missing/);
  match((await machines.run(serve, { LANTERN_FORM: 'maybe' })).text, /LANTERN_FORM is 1 or 0/);
});
