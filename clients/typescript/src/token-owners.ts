import { subOf } from './tokens.ts';

/** The most tokens and subjects to remember. The one unused for longest goes first. */
const MAX_REMEMBERED = 100;

/** One user's time on the page, which lasts through remounts and through moments with no token. */
interface Visit {
  readonly user: string | undefined;
  hasSub: boolean;
}

/**
 * Whose each token is. An application changes its user and its token a moment apart, in either
 * order, so a token that comes with a user may be the last one's or the next one's.
 */
export class TokenOwners {
  /** By `sub`, or by the token's text if it has none. */
  readonly #users = new Map<string, string>();
  #visit: Visit = { user: undefined, hasSub: false };

  /** Notes who is signed in now. The result says whether a token may be used for that user. */
  guardFor(id: string | number | null | undefined): (token: string) => boolean {
    const user = id == null ? undefined : String(id);
    if (user !== this.#visit.user) this.#visit = { user, hasSub: false };
    // A token with this id for its `sub` may first come after the user has left.
    if (user !== undefined) this.#remember(user, user);
    const visit = this.#visit;
    return (token) => this.#admit(visit, token);
  }

  #admit(visit: Visit, token: string): boolean {
    const { user } = visit;
    if (user === undefined) return false;
    const sub = subOf(token);
    const name = sub ?? token;
    const owner = sub === user ? user : this.#users.get(name);
    // A second `sub` is the next user's, come early. With none, that looks just like a refresh.
    if (owner === undefined && sub !== undefined && visit.hasSub) return true;
    this.#remember(name, owner ?? user);
    if (owner !== undefined && owner !== user) return false;
    visit.hasSub ||= sub !== undefined;
    return true;
  }

  #remember(name: string, user: string): void {
    this.#users.delete(name);
    this.#users.set(name, user);
    const [oldest] = this.#users.keys();
    if (this.#users.size > MAX_REMEMBERED) this.#users.delete(oldest as string);
  }
}
