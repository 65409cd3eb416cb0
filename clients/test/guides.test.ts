// The guides that change keys, hosts or members. Clients must get through after every step.

import { test } from 'node:test';
import { setTimeout as sleep } from 'node:timers/promises';
import { docsExample } from './cluster.ts';
import { Installation, patiently } from './installation.ts';

/** The guides' wait for changed files to be read. */
const READ_AGAIN_MS = 10_000;
const CONFIG = '--config cluster/lantern.yaml';

test('an operator follows the guides', async (t) => {
  const site = await Installation.create(t);
  const step = (name: string, change: () => Promise<unknown>, isMidway = false) =>
    t.test(name, async (t) => {
      await change();
      await site.check(t, isMidway);
    });
  const repeat = (script: string) => patiently(() => site.shell(script));
  const rekey = (script: string) => site.shell(script).then(() => sleep(READ_AGAIN_MS));
  const relist = (changes: Record<string, string | null>) =>
    site.list(changes).then(() => sleep(READ_AGAIN_MS));

  await step('renews every certificate', () =>
    rekey('rm cluster/*/client-{cert,key}.pem; lantern init cluster --renew'),
  );
  for (const name of ['trust-both.sh', 'sign-anew.sh', 'drop-the-old.sh']) {
    await step(`replaces the authority: ${name}`, () =>
      rekey(docsExample('guides/rotate-keys.md', name)),
    );
  }
  await step('adds a new secret', () =>
    rekey('cp site/jwt.key cluster/jwt.key.next; lantern init cluster'),
  );
  await step('drops the old secret', () =>
    rekey(`lantern token ${CONFIG} --publish '*' --reset '*' --subscribe '*' >next; mv next token
      mv cluster/jwt.key.next cluster/jwt.key; lantern init cluster`),
  );

  await step('replaces a lost home', async () => {
    await site.kill('lisbon-1');
    await relist({ 'lisbon-1': '127.0.0.3' });
    await site.start('lisbon-1');
    await site.shell(`lantern form ${CONFIG} --region lisbon --accept-loss`);
  });

  const startTwo = async () => {
    await relist({ 'lisbon-2': '127.0.0.4', 'lisbon-3': '127.0.0.5' });
    await Promise.all([site.start('lisbon-2'), site.start('lisbon-3')]);
  };
  await step('starts two more replicas', startTwo, true);
  await step('makes them voters', () =>
    repeat(`for id in lisbon-2 lisbon-3; do lantern members add $id ${CONFIG}; done`),
  );
  await step('replaces a machine', async () => {
    await site.kill('lisbon-3');
    await relist({ 'lisbon-3': '127.0.0.6' });
    await site.start('lisbon-3');
  });
  await step('moves the home', () => repeat(`lantern move lisbon --to lisbon-3 ${CONFIG}`), true);
  await step('retires the old replicas', async () => {
    await Promise.all([site.kill('lisbon-1'), site.kill('lisbon-2')]);
    await relist({ 'lisbon-1': null, 'lisbon-2': null });
  });
});
