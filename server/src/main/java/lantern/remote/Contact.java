package lantern.remote;

import static java.util.concurrent.TimeUnit.HOURS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.LinkedHashMap;
import java.util.Map;
import java.util.OptionalLong;
import lantern.cluster.Region;
import lantern.peer.Link;
import lantern.topic.Freshness.Standing;

/** A gateway's link to one replica, and what that replica last said of itself. */
final class Contact {
  static final Standing NEVER_HEARD = new Standing(OptionalLong.empty(), false);

  /** Several progress reports in a row are missing. */
  private static final long QUIET_NANOS = MILLISECONDS.toNanos(400);

  /** How far behind a replica that never heard a home is taken to be. */
  private static final long NEVER_NANOS = HOURS.toNanos(1);

  final Link link;
  final Outbox<Request> outbox;
  final long dialledAtNanos;

  /** When it is next due to be told whether it is in use. */
  long remindAtNanos;

  /** Publishes that it has yet to answer. */
  int publishes;

  /** It was last told to keep its pages. */
  boolean holdsPages;

  private Fitness fitness = Fitness.NOT_READY;
  private int gateways;
  private Map<Region, Standing> standings = Map.of();

  Contact(Link link, long nowNanos) {
    this.link = link;
    this.outbox = new Outbox<>(link);
    this.dialledAtNanos = nowNanos;
    this.remindAtNanos = nowNanos;
  }

  void note(Reply.Progress progress) {
    fitness = progress.fitness();
    gateways = progress.gateways();
    standings = new LinkedHashMap<>();
    progress.standings().forEach((home, standing) -> standings.put(home, onOurClock(standing)));
  }

  boolean isAnswering(long nowNanos) {
    return link.isUp() && link.silenceNanos(nowNanos) < QUIET_NANOS;
  }

  boolean isReady() {
    return fitness != Fitness.NOT_READY && link.isUp();
  }

  boolean isSick() {
    return fitness == Fitness.SICK;
  }

  int gateways() {
    return gateways;
  }

  Map<Region, Standing> standings() {
    return standings;
  }

  Standing standing(Region home) {
    return standings.getOrDefault(home, NEVER_HEARD);
  }

  /** Whether it has said that it has all that the home acknowledged until that moment. */
  boolean isCurrentAt(Region home, long nanos) {
    return standing(home).asOfNanos().orElse(nanos) - nanos > 0;
  }

  /** How much fresher it is than those: its greatest lead on any home, less their greatest. */
  long leadNanos(Map<Region, Standing> others, long nowNanos) {
    long ours = 0;
    long theirs = 0;
    for (var home : standings.entrySet()) {
      var other = others.getOrDefault(home.getKey(), NEVER_HEARD);
      long lead = ageNanos(other, nowNanos) - ageNanos(home.getValue(), nowNanos);
      ours = Math.max(ours, lead);
      theirs = Math.max(theirs, -lead);
    }
    return ours - theirs;
  }

  private static long ageNanos(Standing standing, long nowNanos) {
    return nowNanos - standing.asOfNanos().orElse(nowNanos - NEVER_NANOS);
  }

  private Standing onOurClock(Standing theirs) {
    if (theirs.asOfNanos().isEmpty()) return theirs;
    long asOfNanos = link.toLocalNanos(theirs.asOfNanos().getAsLong());
    return new Standing(OptionalLong.of(asOfNanos), theirs.cutOff());
  }
}
