import { steadyMs } from './clock.ts';
import { subOf } from './tokens.ts';

/** The most tokens and subjects to remember. The one unused for longest goes first. */
const MAX_REMEMBERED = 100;
/** How far apart a user and a token may come, where nothing else shows whose that is. */
const APART_MS = 10_000;

/** One user's time on the page, which lasts through remounts and through moments with no token. */
interface Visit {
  readonly user: string | undefined;
  hasSub: boolean;
  /** The mounted hooks that have had a `sub` of this user. */
  readonly hooks: Set<unknown>;
}

interface Claim {
  readonly user: string;
  /** If the user leaves before this time, it was the next user's token, come early. */
  readonly firmAtMs: number;
  /** It came after its user had left, so it is the next user's if it is still offered by then. */
  readonly endsAtMs?: number;
}

/**
 * Whose each token is. An application changes its user and its token a moment apart, in either
 * order, so a token that comes with a user may be the last one's or the next one's.
 */
export class TokenOwners {
  /** By `sub`, or by the token's text if it has none. */
  readonly #claims = new Map<string, Claim>();
  /** Of each mounted hook. Hooks with the same user share one. */
  readonly #visitOf = new Map<unknown, Visit>();
  /** Those too whose hooks have just unmounted, as they may be about to mount again. */
  readonly #visits = new Set<Visit>();

  /** Notes whose this hook is now. The result says whether it may use a token for that user. */
  guardFor(id: string | number | null | undefined, hook?: unknown): (token: string) => boolean {
    const user = id == null ? undefined : String(id);
    const visit = [...this.#visits].find((one) => one.user === user) ?? {
      user,
      hasSub: false,
      hooks: new Set(),
    };
    this.#visits.add(visit);
    this.#visitOf.set(hook, visit);
    const held = new Set(this.#visitOf.values());
    for (const one of this.#visits) if (!held.has(one)) this.#end(one);
    // A token with this id for its `sub` may first come after the user has left.
    if (user !== undefined) this.#remember(user, { user, firmAtMs: 0 });
    return (token) => this.#admit(visit, hook, token);
  }

  unmounted(hook: unknown): void {
    this.#visitOf.get(hook)?.hooks.delete(hook);
    this.#visitOf.delete(hook);
  }

  #end(visit: Visit): void {
    this.#visits.delete(visit);
    for (const [name, { user, firmAtMs }] of this.#claims) {
      if (user === visit.user && steadyMs() < firmAtMs) this.#claims.delete(name);
    }
  }

  #admit(visit: Visit, hook: unknown, token: string): boolean {
    const { user, hooks } = visit;
    if (user === undefined) return false;
    const sub = subOf(token);
    const name = sub ?? token;
    // A `sub` that takes another's place may be the next user's. One beside it, in a second hook, is
    // not. With no `sub`, the next user's token looks just like a refresh.
    const mayBeEarly = sub !== undefined && visit.hasSub && (hooks.size === 0 || hooks.has(hook));
    const known = sub === user ? { user, firmAtMs: 0 } : this.#claimOn(name);
    if (!known && sub !== undefined && !this.#visits.has(visit)) {
      if (!mayBeEarly) this.#remember(name, { user, firmAtMs: 0, endsAtMs: steadyMs() + APART_MS });
      return true;
    }
    const claim = known ?? { user, firmAtMs: mayBeEarly ? steadyMs() + APART_MS : 0 };
    const isInUse = claim.user === user && this.#visits.has(visit);
    this.#remember(name, isInUse ? { user, firmAtMs: claim.firmAtMs } : claim);
    if (claim.user !== user) return false;
    if (sub !== undefined) {
      visit.hasSub = true;
      hooks.add(hook);
    }
    return true;
  }

  #claimOn(name: string): Claim | undefined {
    const claim = this.#claims.get(name);
    return steadyMs() < (claim?.endsAtMs ?? Infinity) ? claim : undefined;
  }

  #remember(name: string, claim: Claim): void {
    this.#claims.delete(name);
    this.#claims.set(name, claim);
    const [oldest] = this.#claims.keys();
    if (this.#claims.size > MAX_REMEMBERED) this.#claims.delete(oldest as string);
  }
}
