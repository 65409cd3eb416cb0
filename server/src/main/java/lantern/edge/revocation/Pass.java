package lantern.edge.revocation;

import java.util.List;
import lantern.base.cluster.Region;
import lantern.base.identity.TokenId;
import lantern.edge.revocation.RequestPasses.Ruling;

/** One client's use of a token, for as long as a revocation must reach it. */
public abstract class Pass {
  final TokenId id;
  List<KeyInUse> keys = List.of();
  final long waitsUntilNanos;
  boolean isOpen;
  boolean isUndatedConnection;

  private final Revocations revocations;

  Pass(Revocations revocations, TokenId id, long patienceNanos) {
    this.waitsUntilNanos = revocations.nowNanos() + patienceNanos;
    this.revocations = revocations;
    this.id = id;
  }

  /** Nothing more is worth waiting for. Called once, unless it is closed first. */
  abstract void judged();

  abstract void revoked();

  /** Nothing bounds any longer how late that home's revocations come. */
  void doubt(Region home) {}

  /** It has yet to be judged. */
  public final boolean isWaiting() {
    return revocations.isWaiting(this);
  }

  /** Whether what its holder has begun in that home may go on. */
  public final boolean mayGoOnIn(Region home) {
    return revocations.mayGoOn(home, this);
  }

  /** Closing it twice is harmless. */
  public final void close() {
    revocations.close(this);
  }

  final boolean isRevoked() {
    return isNamed() || revocations.isVoidByDate(id);
  }

  /** Only for one that {@link #isRevoked}. */
  final Ruling whyVoid() {
    if (id.isUndated() && revocations.isVoidByDate(id)) return Ruling.UNDATED;
    return isNamed() ? Ruling.REVOKED : Ruling.TOO_OLD;
  }

  private boolean isNamed() {
    for (KeyInUse one : keys) if (id.time(one.key.claim()) < one.before) return true;
    return false;
  }

  /** Whether {@link #isRevoked} takes account of that home's revocations. */
  final boolean knows(Region home, RequestPasses.Use use) {
    return !id.isRevocable() || revocations.knows(home, this, use);
  }

  /** Each lookup that it needs in that home has a sound answer. */
  final boolean isAnsweredBy(Region home) {
    for (KeyInUse one : keys) {
      for (var lookup : one.lookups) if (lookup.leavesUnknown(home)) return false;
    }
    return true;
  }

  final boolean awaitsLookup() {
    for (KeyInUse one : keys) {
      for (var lookup : one.lookups) if (lookup.isWorthWaitingFor()) return true;
    }
    return false;
  }
}
