import { deepEqual, equal } from 'node:assert/strict';
import { test } from 'node:test';
import { TokenOwners } from '../src/token-owners.ts';
import { fakeTime, range } from './fakes.ts';

const jwt = (sub?: string, nonce = 0) =>
  `h.${Buffer.from(JSON.stringify({ sub, nonce })).toString('base64url')}.s`;

/** Whether each user may use the token beside it, in turn. */
function verdicts(...pairs: [string | number | null, string][]) {
  const owners = new TokenOwners();
  return pairs.map(([user, token]) => owners.guardFor(user)(token));
}

test("a token stays its user's through later users", () => {
  const [a, b] = [jwt('a'), jwt('b')];
  deepEqual(verdicts(['ann', a], ['bob', b], ['cy', a], ['ann', a]), [true, true, false, true]);
});

test('a user who signs in again may have another sub', () => {
  const [first, second] = [jwt('session 1'), jwt('session 2')];
  const all = verdicts(['ann', first], [null, first], ['ann', second], ['bob', second]);
  deepEqual(all, [true, false, true, false]);
});

test('a sub that is the id settles it, though the page began with a stale user', () => {
  deepEqual(verdicts([7, jwt('8')], [8, jwt('8')], [7, jwt('8')]), [true, true, false]);
});

test('a token that Ann asked for is hers, though it comes after she has left', () => {
  const owners = new TokenOwners();
  const [ann, bob] = [owners.guardFor('ann'), owners.guardFor('bob')];
  deepEqual([ann(jwt()), bob(jwt())], [true, false]);
});

test('her latest token is remembered, however many she has had', () => {
  const hers = range(500).map((nonce): [string, string] => ['ann', jwt(undefined, nonce)]);
  deepEqual(verdicts(...hers, ['bob', jwt(undefined, 500)]).slice(-2), [true, false]);
});

test('a sub that is her id is hers, though she left before any token came', () => {
  const owners = new TokenOwners();
  owners.guardFor('ann');
  deepEqual([jwt('ann'), jwt('bob')].map(owners.guardFor('bob')), [false, true]);
});

test('so it is in any script', () => {
  for (const id of ['josé', '李', '🦊']) {
    const owners = new TokenOwners();
    owners.guardFor(id);
    equal(owners.guardFor('bob')(jwt(id)), false);
    equal(owners.guardFor(id)(jwt(id)), true);
  }
});

test("a second hook's sub is the same user's, unless that hook took the first one's place", () => {
  for (const isBeside of [true, false]) {
    const owners = new TokenOwners();
    owners.guardFor('ann', 'chat')(jwt('a'));
    if (!isBeside) owners.unmounted('chat');
    owners.guardFor('ann', 'boards')(jwt('b'));
    equal(owners.guardFor('bob', 'boards')(jwt('b')), !isBeside);
  }
});

test('a second sub is hers once she has had it for 10 s', async (t) => {
  const pass = fakeTime(t);
  for (const [heldMs, isBobs] of [
    [9_000, true],
    [10_000, false],
  ] as const) {
    const owners = new TokenOwners();
    for (const sub of ['a', 'b']) owners.guardFor('ann')(jwt(sub));
    await pass(heldMs);
    equal(owners.guardFor('bob')(jwt('b')), isBobs);
  }
});

test("a sub that first comes to her call after she has left is Bob's if he still has it after 10 s", async (t) => {
  const pass = fakeTime(t);
  const owners = new TokenOwners();
  const [ann, bob] = [owners.guardFor('ann'), owners.guardFor('bob')];
  ann(jwt('b'));
  await pass(9_000);
  equal(bob(jwt('b')), false);
  await pass(1_000);
  equal(bob(jwt('b')), true);
  equal(owners.guardFor('ann')(jwt('b')), false);
});

test('a sub that came to her late call stays hers if she is back and uses it', async (t) => {
  const pass = fakeTime(t);
  const owners = new TokenOwners();
  const [before, , after] = ['ann', null, 'ann'].map((user) => owners.guardFor(user));
  deepEqual([before?.(jwt('a')), after?.(jwt('a'))], [true, true]);
  await pass(11_000);
  equal(owners.guardFor('bob')(jwt('a')), false);
});

test('a hook with no user, or with another, does not end her time on the page', async (t) => {
  const pass = fakeTime(t);
  for (const other of [undefined, 'everyone']) {
    const owners = new TokenOwners();
    const ann = owners.guardFor('ann', 'boards');
    owners.guardFor(other, 'news');
    ann(jwt('a'));
    await pass(11_000);
    equal(owners.guardFor('bob', 'boards')(jwt('a')), false);
  }
});

test("a bare token that is first seen with Bob, and whose sub names nobody, is taken for Bob's", () => {
  const owners = new TokenOwners();
  owners.guardFor('ann');
  equal(owners.guardFor('bob')(jwt('some login')), true);
});
