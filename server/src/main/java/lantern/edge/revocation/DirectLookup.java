package lantern.edge.revocation;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.List;
import lantern.base.admission.Draft;
import lantern.base.admission.Outcome;
import lantern.base.cluster.Region;
import lantern.base.identity.TokenId;
import lantern.base.revoked.Revocation;

/** Asks every home's leaders about one token, for a process whose own copies cannot judge it. */
final class DirectLookup {
  /** A home that is slower than this counts as down, so that it holds up no repair. */
  private static final long PATIENCE_NANOS = MILLISECONDS.toNanos(1500);

  private final TokenId token;
  private final Revocations all;
  private final long endNanos;
  private final Runnable then;
  private int unanswered;

  /**
   * @param then runs once the answers have been taken as notices
   */
  DirectLookup(TokenId token, Revocations all, Runnable then) {
    this.token = token;
    this.all = all;
    this.endNanos = all.nowNanos() + PATIENCE_NANOS;
    this.then = then;
    all.topology.regions().forEach(this::ask);
  }

  /** Returns whether it has ended. */
  boolean endIfDue() {
    if (unanswered > 0 && all.nowNanos() - endNanos < 0) return false;
    all.heads.post(then);
    return true;
  }

  private void ask(Region home) {
    unanswered++;
    all.publisher.publish(
        token.keys().stream().map(key -> Draft.question(Revocation.topicOf(home, key))).toList(),
        all.nowNanos(),
        told -> all.heads.post(() -> take(told)));
  }

  private void take(List<Outcome> told) {
    unanswered--;
    for (int i = 0; i < told.size(); i++) {
      if (told.get(i) instanceof Outcome.WrongSeq(long before) && before > 0)
        all.take(new Revocation(token.keys().get(i), before));
    }
  }
}
