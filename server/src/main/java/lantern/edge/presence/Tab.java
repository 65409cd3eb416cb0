package lantern.edge.presence;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import lantern.base.presence.MemberNote;

/** One connection's entry in one room. It outlasts a connection that is lost. */
final class Tab {
  final LocalRoom room;

  /** See {@link MemberNote.Member#name}. */
  final String name;

  /** Returns the heap that it was charged. */
  final Runnable giveBack;

  final Attendee owner;

  String rest;
  boolean isLost;

  private final long serial;
  private final long joinedNanos;

  Tab(
      Attendee owner,
      LocalRoom room,
      String name,
      String rest,
      Runnable giveBack,
      long serial,
      long joinedNanos) {
    this.owner = owner;
    this.room = room;
    this.name = name;
    this.rest = rest;
    this.giveBack = giveBack;
    this.serial = serial;
    this.joinedNanos = joinedNanos;
  }

  MemberNote.Member describe(long nowNanos) {
    long ageMillis = NANOSECONDS.toMillis(Math.max(0, nowNanos - joinedNanos));
    return new MemberNote.Member(serial, name, rest, isLost, ageMillis);
  }
}
