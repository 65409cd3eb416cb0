import { deepEqual, equal } from 'node:assert/strict';
import { type TestContext, test } from 'node:test';
import { Publisher } from '../src/index.ts';
import { HeldSeal } from '../src/publish/seal.ts';
import { fakeTime, scene } from './fakes.ts';

const seal = (home: string, text: string) => ({ type: 'seal', home, seal: `${home}:${text}` });

test("each socket is shown every home's latest seal", async (t) => {
  const { accepted } = scene(t);
  const first = await accepted();
  first.say(seal('lisbon', 'A'), seal('sydney', 'B'), seal('lisbon', 'C'));
  first.hangUp();
  const second = await accepted();
  second.hangUp();

  deepEqual(
    [first.seal, second.seal, (await accepted()).seal],
    ['', 'lisbon:C,sydney:B', 'lisbon:C,sydney:B'],
  );
});

/** Its replica answers each seal that is shown with the next of these. */
function publisherGiven(t: TestContext, ...seals: (string | undefined)[]) {
  const shown: (string | undefined)[] = [];
  t.mock.method(globalThis, 'fetch', async (_: string, init: RequestInit) => {
    shown.push((init.headers as Record<string, string>)['lantern-seal']);
    const given = shown.at(-1) && seals.shift();
    const headers: Record<string, string> = given ? { 'lantern-seal': given } : {};
    return Response.json([{ seq: 1 }], { headers });
  });
  return { publisher: new Publisher({ addresses: ['http://a'] }), shown };
}

test('a publisher shows its seal once a second, and keeps it until it gets another', async (t) => {
  const pass = fakeTime(t);
  const { publisher, shown } = publisherGiven(t, 'lisbon:A', undefined, 'sydney:B', 'lisbon:C');

  for (const waitMs of [500, 500, 1_000, 1_000, 1_000, 0]) {
    await publisher.publish('lisbon/a', 1);
    await pass(waitMs);
  }

  deepEqual(shown, ['lisbon', undefined, 'lisbon:A', 'lisbon:A', 'lisbon:A', 'lisbon:C']);
});

test('a late answer to an earlier seal replaces nothing', () => {
  const held = new HeldSeal('lisbon');
  held.answered('lisbon', 'lisbon:A', 0);
  held.answered('lisbon', 'lisbon:B', 0);
  equal(held.toShow(1_000), 'lisbon:A');
});

test('a misspelt home is not put in a header', async (t) => {
  const { publisher, shown } = publisherGiven(t);
  await publisher.publish('lis\nbon/a', 1);
  deepEqual(shown, [undefined]);
});
