import { subOf } from './tokens.ts';

/** A token, and the id of the user to whom it was issued. Take both from one answer of your backend. */
export interface UserToken {
  readonly user: string | number;
  readonly jwt: string;
}

export type GivenToken = UserToken | string;
type UserId = UserToken['user'] | null | undefined;

const BAD_PAIR = "a token is {user, jwt}: its user's id, and its text";
const OTHER_USERS = 'this token was issued to another user than `user`';
const LAST_USERS = "`user` has changed, but this token is still the last user's";
const NAMES_ANOTHER = "this token's `sub` names another user than `user`";
const OTHER_SUB =
  "this token's `sub` is not `user`, so it may be the last user's. If it is this user's, pass `token: {user, jwt}`";

/**
 * Keeps each user of a page from the others' tokens. An application changes its user and its token a
 * moment apart, and may keep a token across a page load. So a token must say whose it is: a
 * {@link UserToken} by its `user`, and a bare JWT by its `sub`. Only the application knows whether
 * a `sub` is a user's id. Where it has shown that, the `sub` overrules the `user` beside it.
 */
export class UserTokens {
  #lastPair: UserToken | undefined;
  /** The users who have had a token whose `sub` is their id. */
  readonly #named = new Set<string>();

  /** The result gives the text of a token that is this user's, and throws for any other. */
  readerFor(id: UserId): (token: GivenToken) => string {
    const user = String(id);
    return (token) => {
      const jwt = typeof token === 'string' ? token : this.#jwtOf(token, user);
      if (subOf(jwt) === user) this.#named.add(user);
      else if (token && typeof token === 'string') throw new Error(OTHER_SUB);
      return jwt;
    };
  }

  #jwtOf(pair: UserToken, user: string): string {
    if (typeof pair?.jwt !== 'string' || !['string', 'number'].includes(typeof pair.user)) {
      throw new TypeError(BAD_PAIR);
    }
    if (String(pair.user) !== user) throw new Error(OTHER_USERS);
    // An application may build the pair from two stores, and so put a new user beside the old text.
    if (pair.jwt === this.#lastPair?.jwt && user !== this.#lastPair.user)
      throw new Error(LAST_USERS);
    const sub = subOf(pair.jwt) ?? user;
    if (sub !== user && (this.#named.has(sub) || this.#named.has(user)))
      throw new Error(NAMES_ANOTHER);
    this.#lastPair = { user, jwt: pair.jwt };
    return pair.jwt;
  }
}
