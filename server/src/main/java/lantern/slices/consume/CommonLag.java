package lantern.slices.consume;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import lantern.base.cluster.Region;
import lantern.slices.message.SliceReply;

/**
 * How late each home has lately been on even the steadiest spare. That much is the whole column's
 * trouble. No move cures it, and each move adds to it.
 *
 * <p>Each spare counts with its worst of the last few seconds, since among replicas that all stall
 * in turn, some spare looks well at any moment.
 */
final class CommonLag {
  /** A well replica's lag varies by less, with the gaps between entries and between reports. */
  private static final long NOISE_NANOS = MILLISECONDS.toNanos(250);

  /** A longer gap between two notes is a stall of the consumer. */
  private static final long USUAL_GAP_NANOS = MILLISECONDS.toNanos(150);

  /** The worst fades to about a third in this time. */
  private static final long MEMORY_NANOS = SECONDS.toNanos(8);

  /** The least lag rises by a second in this many, so that a longer route is in time no trouble. */
  private static final int DRIFT = 100;

  /** It changes with the config file, and all is then learnt afresh. */
  private final List<Region> listed;

  private List<Region> homes = List.of();

  // By home.
  private long[] leastNanos = {};
  private long[] commonNanos = {};
  private final Map<Contact, long[]> worstNanos = new HashMap<>();

  /** The longest gap between two notes. A consumer that stalls makes every source seem late. */
  private long ownStallNanos;

  private long notedAtNanos;

  CommonLag(List<Region> homes, long nowNanos) {
    this.listed = homes;
    this.notedAtNanos = nowNanos;
    startAfresh();
  }

  private void startAfresh() {
    homes = List.copyOf(listed);
    leastNanos = new long[homes.size()];
    commonNanos = new long[homes.size()];
    worstNanos.clear();
    Arrays.fill(leastNanos, SliceReply.Home.NEVER_HEARD.lagNanos());
  }

  /** Takes the spares that answer. Call it every 50 ms. */
  void note(List<Contact> spares, long nowNanos) {
    if (!homes.equals(listed)) startAfresh();
    long passedNanos = Math.min(nowNanos - notedAtNanos, MEMORY_NANOS);
    notedAtNanos = nowNanos;
    double kept = 1 - (double) passedNanos / MEMORY_NANOS;
    ownStallNanos = Math.max((long) (ownStallNanos * kept), passedNanos - USUAL_GAP_NANOS);
    worstNanos.keySet().removeIf(contact -> contact.link.isClosed());
    if (spares.isEmpty()) return;
    // A new spare is taken to be like the others, until it has shown otherwise.
    for (var spare : spares) worstNanos.computeIfAbsent(spare, _ -> commonNanos.clone());
    for (int i = 0; i < homes.size(); i++) {
      leastNanos[i] += passedNanos / DRIFT;
      commonNanos[i] = Long.MAX_VALUE;
      for (var spare : spares) {
        long[] worst = requireNonNull(worstNanos.get(spare));
        worst[i] = Math.max((long) (worst[i] * kept), excessNanos(spare, i, nowNanos));
        commonNanos[i] = Math.min(commonNanos[i], worst[i]);
      }
    }
  }

  long nanos(Region home) {
    return Math.max(ownStallNanos, commonNanos[homes.indexOf(home)]);
  }

  long ownStallNanos() {
    return ownStallNanos;
  }

  /** Of any home. */
  long mostNanos() {
    long most = 0;
    for (long nanos : commonNanos) most = Math.max(most, Math.max(ownStallNanos, nanos));
    return most;
  }

  /** Whether a spare has no home late just now, whatever the others have shown. */
  boolean isOnTime(Contact spare, long nowNanos) {
    return ownStallNanos < NOISE_NANOS
        && IntStream.range(0, homes.size()).allMatch(i -> excessNanos(spare, i, nowNanos) == 0);
  }

  private long excessNanos(Contact spare, int home, long nowNanos) {
    long lagNanos = spare.lagNanos(homes.get(home), nowNanos);
    leastNanos[home] = Math.min(leastNanos[home], lagNanos);
    // A home that is cut off or was never heard says nothing of the load here.
    if (spare.with(homes.get(home)).isCutOff()
        || lagNanos >= SliceReply.Home.NEVER_HEARD.lagNanos()) return 0;
    return Math.clamp(lagNanos - leastNanos[home] - NOISE_NANOS, 0, MEMORY_NANOS);
  }
}
