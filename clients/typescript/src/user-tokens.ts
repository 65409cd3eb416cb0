import { TokenOwners } from './token-owners.ts';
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
const GUESSING =
  'useLantern has to guess whose token this is, as its `sub` is not `user`. Pass `token: {user, jwt}`';

/**
 * Keeps each user of a page from the others' tokens. An application changes its user and its token a
 * moment apart. A {@link UserToken} says whose it is, and {@link TokenOwners} infers that of a bare JWT.
 */
export class UserTokens {
  readonly #owners = new TokenOwners();
  readonly #warn: (message: string) => void;
  #lastPair: UserToken | undefined;
  #firstUser: string | undefined;
  #hasHadTwoUsers = false;
  #hasWarned = false;

  constructor(warn: (message: string) => void) {
    this.#warn = warn;
  }

  /** A hook was given this user and this bare JWT, for which no client may ever ask. */
  rendered(user: UserId, hook: unknown, bare: string | undefined): void {
    const mayUse = this.#owners.guardFor(user, hook);
    if (bare) mayUse(bare);
  }

  unmounted(hook: unknown): void {
    this.#owners.unmounted(hook);
  }

  /** The result gives the text of a token that is this user's, and throws for any other. */
  readerFor(id: UserId, hook: unknown): (token: GivenToken) => string {
    const user = String(id);
    const mayUse = this.#owners.guardFor(id, hook);
    if (id != null) {
      this.#firstUser ??= user;
      this.#hasHadTwoUsers ||= user !== this.#firstUser;
    }
    return (token) => {
      if (typeof token !== 'string') return this.#jwtOf(token, user);
      if (!token) return token;
      if (subOf(token) !== user) this.#guessing();
      if (!mayUse(token)) throw new Error(LAST_USERS);
      return token;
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
    this.#lastPair = { user, jwt: pair.jwt };
    return pair.jwt;
  }

  #guessing(): void {
    if (!this.#hasHadTwoUsers || this.#hasWarned) return;
    this.#hasWarned = true;
    this.#warn(GUESSING);
  }
}
