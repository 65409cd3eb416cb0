import { subOf } from './tokens.ts';

/** A token, and the id of the user to whom it was issued, which is its `sub`. */
export interface UserToken {
  readonly user: string | number;
  readonly jwt: string;
}

export type GivenToken = UserToken | string;

const BAD_SHAPE = "a token is a JWT, or {user, jwt}: its user's id, and its text";
const OTHER_USERS = 'this token was issued to another user than `user`';
const OTHER_SUB =
  "this token's `sub` is not `user`, so it may be the last user's. If it is this user's, pass its `sub` as `user`, or issue tokens whose `sub` is the user's id";

/**
 * Gives the text of a token that is this user's, and throws for any other. An application changes
 * its user and its token a moment apart, may keep a token across a page load, and may build a
 * {@link UserToken} from two stores. So only the JWT's own `sub` can show whose it is.
 */
export function jwtFor(user: UserToken['user'] | null | undefined, token: GivenToken): string {
  const jwt = typeof token === 'string' ? token : unpair(token, String(user));
  if (token && subOf(jwt) !== String(user)) throw new Error(OTHER_SUB);
  return jwt;
}

function unpair(pair: UserToken, user: string): string {
  if (typeof pair?.jwt !== 'string' || !['string', 'number'].includes(typeof pair.user)) {
    throw new TypeError(BAD_SHAPE);
  }
  if (String(pair.user) !== user) throw new Error(OTHER_USERS);
  return pair.jwt;
}
