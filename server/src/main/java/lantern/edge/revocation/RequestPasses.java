package lantern.edge.revocation;

import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.function.Consumer;
import lantern.base.cluster.Region;
import lantern.base.identity.TokenId;

/** Judges the tokens of HTTP requests. A backend sends the same one each time, so some are kept. */
public final class RequestPasses {
  private static final int KEPT = 1024;

  /** A publish is written within 3 s of its arrival, or never. */
  private static final long PATIENCE_NANOS = SECONDS.toNanos(2);

  /** What a token is shown for. */
  public enum Use {
    READING,
    WRITING,
    /** Seeing a replica's state, or an order that loses nothing. Its home may be down. */
    REPAIRING;

    boolean takesALaggingCopy() {
      return this == READING || this == REPAIRING;
    }
  }

  /** What a token may do in one home. */
  public enum Ruling {
    GOOD,
    REVOKED,
    /** It is older than every home's history, so its revocation could have been forgotten. */
    TOO_OLD,
    /** It has a name and no date, and the cluster is at feature level 4. */
    UNDATED,
    /** The home's revocations cannot be known here yet. */
    UNKNOWN;

    /** What the holder of a token that is void is told. */
    public String cause() {
      if (this == UNDATED)
        return "a token with a sub or jti needs an iat: its time of issue in seconds since 1970, at most 5 s ahead";
      return this == TOO_OLD
          ? "the token's iat is from before this cluster was formed or restored; get another"
          : "the token has been revoked; get another";
    }
  }

  private final class Kept extends Pass {
    /** In order of arrival. */
    final List<Runnable> requests = new ArrayList<>(0);

    boolean isJudged;

    Kept(TokenId id) {
      super(revocations, id, PATIENCE_NANOS);
    }

    @Override
    void judged() {
      isJudged = true;
      requests.forEach(Runnable::run);
      requests.clear();
    }

    @Override
    void revoked() {}
  }

  private final Revocations revocations;
  private final SequencedMap<TokenId, Kept> leastRecentFirst = new LinkedHashMap<>(16, 0.75f, true);

  public RequestPasses(Revocations revocations) {
    this.revocations = revocations;
  }

  /** Whether {@link #rule} is worth asking now. If not, {@code then} runs once it is. */
  public boolean fetch(TokenId id, Runnable then) {
    if (!id.isRevocable()) return true;
    Kept pass = passOf(id);
    if (!pass.isJudged) pass.requests.add(then);
    return pass.isJudged;
  }

  public Ruling rule(TokenId id, Region home, Use use) {
    if (!id.isRevocable()) return Ruling.GOOD;
    Kept pass = passOf(id);
    if (!pass.isRevoked()) {
      if (id.isUndated()) revocations.noteUndatedUse();
      return pass.knows(home, use) ? Ruling.GOOD : Ruling.UNKNOWN;
    }
    revocations.meters.refused.increment();
    return pass.whyVoid();
  }

  /** Gives the ruling once it is worth asking for. */
  public void ruleSoon(TokenId id, Region home, Use use, Consumer<Ruling> then) {
    if (fetch(id, () -> ruleSoon(id, home, use, then))) then.accept(rule(id, home, use));
  }

  private Kept passOf(TokenId id) {
    if (leastRecentFirst.get(id) instanceof Kept known) return known;
    while (leastRecentFirst.size() >= KEPT && leastRecentFirst.firstEntry().getValue().isJudged) {
      leastRecentFirst.pollFirstEntry().getValue().close();
    }
    var pass = new Kept(id);
    leastRecentFirst.put(id, pass);
    revocations.open(pass);
    return pass;
  }
}
