package lantern.replication.relay.state;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongUnaryOperator;
import java.util.stream.Stream;
import lantern.base.cluster.Region;
import lantern.base.cluster.ReplicaId;
import lantern.replication.relay.message.Bulletin;
import org.jspecify.annotations.Nullable;

/**
 * The latest word from each of a lane's pullers. It is passed up the tree, so the home hears of a
 * region by any path, and down again for a split region, so that its sides hear of each other.
 */
public final class Bulletins {
  private static final long RIVAL_FOR_NANOS = MILLISECONDS.toNanos(2500);
  private static final long KEEP_NANOS = SECONDS.toNanos(10);

  private final Map<ReplicaId, Bulletin> byPuller = new LinkedHashMap<>();

  public void add(Bulletin bulletin) {
    byPuller.merge(
        bulletin.puller(), bulletin, (old, next) -> next.atNanos() >= old.atNanos() ? next : old);
  }

  public void addAll(List<Bulletin> bulletins, LongUnaryOperator toLocalNanos) {
    for (var bulletin : bulletins) add(bulletin.at(toLocalNanos.applyAsLong(bulletin.atNanos())));
  }

  public List<Bulletin> all(long nowNanos) {
    byPuller.values().removeIf(bulletin -> nowNanos - bulletin.atNanos() > KEEP_NANOS);
    return List.copyOf(byPuller.values());
  }

  /** Only those of regions that may be split. */
  public List<Bulletin> contested(long nowNanos) {
    var all = all(nowNanos);
    var split = all.stream().filter(it -> !it.side().isMajority()).map(Bulletin::region).toList();
    return all.stream().filter(it -> split.contains(it.region())).toList();
  }

  public List<Bulletin> from(ReplicaId puller) {
    return Stream.ofNullable(byPuller.get(puller)).toList();
  }

  /** Whether another side of this puller's region is the one to feed. */
  public boolean isOutranked(ReplicaId puller, long nowNanos) {
    var own = byPuller.get(puller);
    // A former puller goes on repeating its last word, which says nothing of its side today.
    return own != null && nowNanos - own.atNanos() <= KEEP_NANOS && outranks(own, nowNanos);
  }

  /** Whether a side that beats this bulletin's has lately been heard, of the same region. */
  public boolean outranks(Bulletin bulletin, long nowNanos) {
    if (bulletin.side().isMajority()) return false;
    for (var rival : byPuller.values()) {
      if (rival.region().equals(bulletin.region())
          && nowNanos - rival.atNanos() < RIVAL_FOR_NANOS
          && rival.side().beats(bulletin.side())) {
        return true;
      }
    }
    return false;
  }

  /** The newest word from the side of a region that is fed. */
  public @Nullable Bulletin of(Region region, long nowNanos) {
    Bulletin newest = null;
    for (var bulletin : byPuller.values()) {
      if (bulletin.region().equals(region)
          && !isOutranked(bulletin.puller(), nowNanos)
          && (newest == null || bulletin.atNanos() > newest.atNanos())) {
        newest = bulletin;
      }
    }
    return newest;
  }
}
