// A JWT is used only for the user whom its `sub` names, whatever stands beside it.

import { equal, throws } from 'node:assert/strict';
import { test } from 'node:test';
import { type GivenToken, jwtFor, type UserToken } from '../src/user-tokens.ts';

const withClaims = (json: string) => `h.${Buffer.from(json).toString('base64url')}.s`;
const jwt = (sub?: string | number) => withClaims(JSON.stringify({ sub }));
const CURE = /pass its `sub` as `user`/;

const FORMS: Record<string, (user: string | number, jwt: string) => GivenToken> = {
  bare: (_, jwt) => jwt,
  "beside the page's user": (user, jwt) => ({ user, jwt }),
};

for (const [form, give] of Object.entries(FORMS)) {
  const read = (user: string | number, jwt: string) => jwtFor(user, give(user, jwt));

  test(`a page that has just loaded does not use Ann's stored JWT for Bob, ${form}`, () => {
    for (const sub of ['ann', 'some login', '', undefined])
      throws(() => read('bob', jwt(sub)), CURE);
  });

  test(`a token that was refused to another user still serves its own, ${form}`, () => {
    equal(read('ann', jwt('ann')), jwt('ann'));
    throws(() => read('ann', jwt('bob')), CURE);
    equal(read('bob', jwt('bob')), jwt('bob'));
    throws(() => read('bob', jwt('ann')), CURE);
  });

  test(`a sub names its user in any script, and as a number, ${form}`, () => {
    for (const id of ['josé', '李', '🦊', 7, 0]) {
      throws(() => read('bob', jwt(id)), CURE);
      for (const user of [id, `${id}`]) equal(read(user, jwt(id)), jwt(id));
    }
  });

  test(`a number that JavaScript rounds is not taken for its neighbour's id, ${form}`, () => {
    throws(() => read('9007199254740992', withClaims('{"sub":9007199254740993}')), CURE);
  });
}

test("a pair that names another user is not used, though its JWT is this user's", () => {
  throws(() => jwtFor('bob', { user: 'ann', jwt: jwt('bob') }), /another user/);
});

test("a pair's id is the same as a number and as text", () => {
  equal(jwtFor(7, { user: '7', jwt: jwt(7) }), jwt(7));
});

test('an answer of another shape is an error that says what to pass', () => {
  const wrong: unknown[] = [
    undefined,
    null,
    { jwt: 'a.b.c' },
    { user: 'ann', token: 'a.b.c' },
    { error: 401 },
  ];
  for (const answer of wrong) throws(() => jwtFor('ann', answer as UserToken), /\{user, jwt\}/);
});
