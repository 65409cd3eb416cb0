package lantern.edge.port;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import java.time.Duration;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ScheduledExecutorService;
import java.util.stream.Stream;
import lantern.base.access.Verdict;
import lantern.edge.delivery.Session;
import lantern.edge.port.limits.ClientAdmission;
import lantern.edge.port.protocol.Refusal;
import lantern.edge.port.protocol.TopicNames;

/** One shard's subscribers, and what ends them from our side: tokens, drains and falling behind. */
final class Subscribers {
  private final Set<Subscriber> members = new HashSet<>();
  private final ClientAdmission admission;
  private final int shards;
  private final InstantSource wallClock;
  private final Stranded stranded;

  /** No member's token runs out before this. */
  private long nextExpiryMillis = Long.MAX_VALUE;

  /** The part of a dismissal that the last tick left over. */
  private double owed;

  private long askedAtNanos = System.nanoTime();

  Subscribers(ClientAdmission admission, int shards, InstantSource wallClock, Stranded stranded) {
    this.stranded = stranded;
    this.shards = shards;
    this.admission = admission;
    this.wallClock = wallClock;
  }

  void add(Subscriber subscriber) {
    if (members.add(subscriber)) admission.subscribers.incrementAndGet();
  }

  void remove(Subscriber subscriber) {
    if (members.remove(subscriber)) admission.subscribers.decrementAndGet();
  }

  List<Subscriber> all() {
    return List.copyOf(members);
  }

  void noteExpiry(long epochMillis) {
    nextExpiryMillis = Math.min(nextExpiryMillis, epochMillis);
  }

  /** Call it before delivering. A timer would not do, since the wall clock may jump past it. */
  void rejectExpired() {
    long nowMillis = wallClock.millis();
    if (nowMillis < nextExpiryMillis) return;
    nextExpiryMillis = Long.MAX_VALUE;
    var expired = new ArrayList<Subscriber>();
    for (Subscriber member : members) {
      if (member.expiresAtEpochMillis() <= nowMillis) expired.add(member);
      else noteExpiry(member.expiresAtEpochMillis());
    }
    expired.forEach(member -> member.refuse(Refusal.unauthorized(Verdict.EXPIRED)));
  }

  /** Call it once a home's residency may have narrowed. */
  void endTopicsKeptElsewhere(TopicNames names) {
    var residency = names.topology().residency();
    if (names.topology().regions().stream().allMatch(names::serves)) return;
    for (Subscriber member : members) {
      if (!(member.session() instanceof Session session)) continue;
      session.keepOnly(
          topic -> residency.allows(names.region(), topic.home()),
          topic -> names.wrongRegion(topic.home()).asFrame(topic.name()));
    }
  }

  /**
   * Sends away this shard's part of those who were to go since the last call. If fenced, it sends
   * all.
   */
  void dismissSome(long nowNanos) {
    if (admission.isFenced.getAsBoolean())
      dismiss(members.stream(), members.size(), ClientAdmission.Reason.NOT_READY);
    var asked = admission.dismissals.get();
    // A starved shard ticks late, and has most need to send viewers away.
    double seconds = Math.min(1, (nowNanos - askedAtNanos) / 1e9);
    askedAtNanos = nowNanos;
    owed = owed % 1 + asked.viewersPerSecond() * seconds / shards;
    if (owed < 1) return;
    if (asked.onlyMovable()) {
      var movable = members.stream().filter(Subscriber::isMovable);
      dismiss(movable, (long) owed, ClientAdmission.Reason.UNEVEN);
    } else {
      dismiss(members.stream(), (long) owed, ClientAdmission.Reason.BEHIND);
    }
  }

  /** See {@link Stranded}. */
  void moveStranded(boolean lacksMajority, long nowNanos) {
    if (!stranded.review(lacksMajority, nowNanos)) return;
    var due =
        members.stream()
            .filter(it -> it.isMovable() && stranded.isDue(it.openedNanos, lotOf(it), nowNanos))
            .filter(it -> it.session() instanceof Session session && session.isCutOff());
    dismiss(due, members.size(), ClientAdmission.Reason.CUT_OFF);
  }

  private static double lotOf(Subscriber member) {
    return System.identityHashCode(member) % 1024 / 1024.0;
  }

  private void dismiss(Stream<Subscriber> among, long count, ClientAdmission.Reason reason) {
    for (Subscriber member : among.filter(it -> it.session() != null).limit(count).toList()) {
      member.dismiss(admission.count(reason));
    }
  }

  /** Sends them all away, evenly over that time. */
  void dismissAll(Duration over, ScheduledExecutorService loop) {
    long delayNanos = 0;
    for (Subscriber member : members) {
      loop.schedule(() -> member.dismiss(ClientAdmission.Reason.STOPPING), delayNanos, NANOSECONDS);
      delayNanos += over.toNanos() / members.size();
    }
  }
}
