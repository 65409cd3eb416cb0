package lantern.edge.presence;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import lantern.base.presence.MemberNote;

/** One connection's entry in one room. It outlasts a connection that is lost, and a leave. */
final class Tab {
  /** Tells a tab's joins apart, and which is later. */
  record Arrival(long serial, long atNanos) {}

  final LocalRoom room;

  /** See {@link MemberNote.Member#name}. */
  final String name;

  /** Returns the heap that it was charged. */
  final Runnable giveBack;

  final Attendee owner;

  Arrival arrival;
  String rest = "";
  boolean isLost;

  // Once it has left.
  long leftNanos;
  boolean isLeaveTaken;

  Tab(Attendee owner, LocalRoom room, String name, Runnable giveBack, Arrival arrival) {
    this.owner = owner;
    this.room = room;
    this.name = name;
    this.giveBack = giveBack;
    this.arrival = arrival;
  }

  MemberNote.Member describe(long nowNanos) {
    long lastsMillis = isLost ? millis(owner.expiryNanos() - nowNanos) : 0;
    return new MemberNote.Member(
        arrival.serial, name, rest, isLost, millis(nowNanos - arrival.atNanos), lastsMillis);
  }

  MemberNote.Leave describeLeave(long nowNanos) {
    return new MemberNote.Leave(
        arrival.serial, name, millis(nowNanos - arrival.atNanos), millis(nowNanos - leftNanos));
  }

  private static long millis(long nanos) {
    return NANOSECONDS.toMillis(Math.max(0, nanos));
  }
}
