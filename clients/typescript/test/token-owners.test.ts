import { deepEqual } from 'node:assert/strict';
import { test } from 'node:test';
import { TokenOwners } from '../src/token-owners.ts';
import { range } from './fakes.ts';

const jwt = (sub?: string, nonce = 0) => `h.${btoa(JSON.stringify({ sub, nonce }))}.s`;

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
