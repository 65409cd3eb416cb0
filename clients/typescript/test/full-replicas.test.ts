import { ok } from 'node:assert/strict';
import { test } from 'node:test';
import { knownBug } from '../../test/marks.ts';
import { range, scene } from './fakes.ts';

test('a page finds one of 12 replicas with room within 10 s, though 28 are dead or full', {
  ...knownBug('slow-return-to-full-replicas'),
}, async (t) => {
  const { dialled } = scene(t, { addresses: range(40).map((i) => `http://replica-${i}`) });
  const lostAtMs = Date.now();

  // About one page in 40 meets nine such replicas first.
  for (const i of range(9)) {
    const socket = await dialled();
    const isFull = i % 2 === 1;
    if (isFull) socket.accept();
    socket.hangUp(isFull ? 1013 : 1006);
  }

  const awayMs = (await dialled()).openedAtMs - lostAtMs;
  ok(awayMs <= 10_000, `it was away for ${awayMs} ms`);
});
