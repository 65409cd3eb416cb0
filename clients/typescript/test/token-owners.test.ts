// A bare JWT is used only for the user whom its `sub` names.

import { equal, throws } from 'node:assert/strict';
import { test } from 'node:test';
import { UserTokens } from '../src/user-tokens.ts';

const withClaims = (json: string) => `h.${Buffer.from(json).toString('base64url')}.s`;
const jwt = (sub?: string | number) => withClaims(JSON.stringify({ sub }));
const CURE = /token: \{user, jwt\}/;

for (const sub of ['ann', 'some login', '', undefined]) {
  test(`her token with the sub '${sub}' is not used for Bob, though it first comes after she has left`, () => {
    const tokens = new UserTokens();
    tokens.readerFor('ann');
    throws(() => tokens.readerFor('bob')(jwt(sub)), CURE);
  });

  test(`nor is one with the sub '${sub}' on a page that has never seen her`, () => {
    throws(() => new UserTokens().readerFor('bob')(jwt(sub)), CURE);
  });
}

test('a token that was refused to another user still serves its own', () => {
  const tokens = new UserTokens();
  throws(() => tokens.readerFor('ann')(jwt('bob')), CURE);
  equal(tokens.readerFor('bob')(jwt('bob')), jwt('bob'));
});

test('a sub names its user in any script, and as a number', () => {
  for (const id of ['josé', '李', '🦊', 7, 0]) {
    const tokens = new UserTokens();
    throws(() => tokens.readerFor('bob')(jwt(id)), CURE);
    for (const user of [id, `${id}`]) equal(tokens.readerFor(user)(jwt(id)), jwt(id));
  }
});

test("a number that JavaScript rounds is not taken for its neighbour's id", () => {
  const neighbour = new UserTokens().readerFor('9007199254740992');
  throws(() => neighbour(withClaims('{"sub":9007199254740993}')), CURE);
});
