import { ok } from 'node:assert/strict';
import { test } from 'node:test';
import { range, scene } from './fakes.ts';

test('a page finds one of 12 replicas with room within 10 s, though 28 are dead or full', async (t) => {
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

test('a page that a balancer sends to busy replicas dials five times in 2 s', async (t) => {
  const { dialled } = scene(t, { addresses: ['http://balancer'] });
  const lostAtMs = Date.now();

  for (const _ of range(4)) (await dialled()).hangUp();

  const awayMs = (await dialled()).openedAtMs - lostAtMs;
  ok(awayMs <= 2_000, `it was away for ${awayMs} ms`);
});

test('a page slows down once all 40 replicas seem to be gone', async (t) => {
  const { dialled } = scene(t, { addresses: range(40).map((i) => `http://replica-${i}`) });
  const lostAtMs = Date.now();

  for (const _ of range(40)) (await dialled()).hangUp();

  const awayMs = Date.now() - lostAtMs;
  ok(awayMs >= 60_000, `it dialled 40 times in ${awayMs} ms`);
});
