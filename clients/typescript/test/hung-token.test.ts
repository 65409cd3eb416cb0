import { equal } from 'node:assert/strict';
import { test } from 'node:test';
import { setTimeout as sleep } from 'node:timers/promises';
import { Tokens } from '../src/tokens.ts';

test('a good token serves while its renewal hangs', async () => {
  const good = 'e30.e30.c2ln';
  let calls = 0;
  const tokens = new Tokens(() => sleep(calls++ === 0 ? 0 : 3_000, good));
  await tokens.get();
  tokens.accepted(good, 6_000);
  await sleep(4_100);

  equal(await Promise.race([tokens.get(), sleep(500, 'nothing')]), good);
});

test('a renewal that comes at once is used, since it may grant more', async () => {
  const issued = ['e30.e30.b2xk', 'e30.e30.bmV3'];
  const tokens = new Tokens(async () => `${issued.shift()}`);
  tokens.accepted(`${await tokens.get()}`, 6_000);
  await sleep(4_100);

  equal(await tokens.get(), 'e30.e30.bmV3');
});
