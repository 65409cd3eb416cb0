import { equal, throws } from 'node:assert/strict';
import { test } from 'node:test';
import { knownBug } from '../../test/marks.ts';
import { type UserToken, UserTokens } from '../src/user-tokens.ts';

const jwt = (sub: string) => `h.${Buffer.from(JSON.stringify({ sub })).toString('base64url')}.s`;

function page() {
  const tokens = new UserTokens();
  return { signIn: (user: string | number) => tokens.readerFor(user) };
}

test('a token of hers that is first seen after she has left is not used for Bob', () => {
  const { signIn } = page();
  const [anns, bobs] = [jwt('login of ann'), jwt('login of bob')];
  signIn('ann');
  const bob = signIn('bob');
  throws(() => bob({ user: 'ann', jwt: anns }), /another user/);
  equal(bob({ user: 'bob', jwt: bobs }), bobs);
  equal(signIn('ann')({ user: 'ann', jwt: anns }), anns);
});

test('an id is the same as a number and as text', () => {
  equal(page().signIn(7)({ user: '7', jwt: jwt('a') }), jwt('a'));
});

test("a new user beside the last user's text gets nothing", () => {
  const { signIn } = page();
  signIn('ann')({ user: 'ann', jwt: jwt('a') });
  throws(() => signIn('bob')({ user: 'bob', jwt: jwt('a') }), /last user's/);
});

test('an answer of another shape is an error that says what to pass', () => {
  const ann = page().signIn('ann');
  const wrong: unknown[] = [
    undefined,
    null,
    { jwt: 'a.b.c' },
    { user: 'ann', token: 'a.b.c' },
    { error: 401 },
  ];
  for (const answer of wrong) throws(() => ann(answer as UserToken), /\{user, jwt\}/);
});

test("a pair is refused if its jwt's sub names an earlier user, whoever stands beside it", () => {
  const { signIn } = page();
  signIn('ann')(jwt('ann'));
  throws(() => signIn('bob')({ user: 'bob', jwt: `${jwt('ann')}2` }), /names another user/);
});

test('and if it names the next user, whose token it then still is', () => {
  const { signIn } = page();
  const ann = signIn('ann');
  ann({ user: 'ann', jwt: jwt('ann') });
  throws(() => ann({ user: 'ann', jwt: jwt('bob') }), /names another user/);
  equal(signIn('bob')({ user: 'bob', jwt: jwt('bob') }), jwt('bob'));
});

test("a page that has just loaded does not use Ann's stored jwt beside Bob's id", {
  ...knownBug('pair-hides-another-users-token'),
}, () => {
  page().signIn('ann')({ user: 'ann', jwt: jwt('ann') });
  throws(() => page().signIn('bob')({ user: 'bob', jwt: jwt('ann') }));
});
