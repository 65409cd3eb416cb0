package lantern.replication.rooms;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static lantern.base.presence.MemberNote.LEAVE_MATTERS_NANOS;
import static lantern.base.presence.MemberNote.STAY_NANOS;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import lantern.base.presence.MemberNote;
import lantern.base.presence.MemberNote.Member;
import lantern.base.presence.StoredRoster;
import org.jspecify.annotations.Nullable;

/**
 * One tab in one room. Each of its connections is a version of it, with an expiry, and so is a
 * leave. The latest decides what the roster says.
 */
final class TabEntry {
  /** Two living senders' expiries differ by less, and a stored expiry is late by no more. */
  static final long SLACK_NANOS = SECONDS.toNanos(5);

  /**
   * The step for a tab whose sender has fallen quiet. It may have been silent for seconds before
   * that, so less of the time that a roster is allowed is left for rounding.
   */
  private static final long LAPSE_STEP_NANOS = SECONDS.toNanos(2);

  /**
   * Orders a tab's connections. Between two senders it is off by the time that their notes took.
   */
  record Version(long sender, long serial, long joinedNanos) {
    boolean isAfter(Version other) {
      return sender == other.sender ? serial > other.serial : joinedNanos > other.joinedNanos;
    }
  }

  /** What a roster says of the tab, and until when, if no more is heard. */
  record Listing(String rest, long expiryNanos, long stepNanos) {}

  /** A sender's word that it has the tab. */
  private record Claim(NoteSender sender, Version version, Member member, long takenNanos) {
    long expiryNanos() {
      long lastsNanos = MILLISECONDS.toNanos(member.lastsMillis());
      return member.isLost() ? takenNanos + lastsNanos : sender.lapseNanos();
    }

    long stepNanos() {
      return member.isLost() ? SLACK_NANOS : LAPSE_STEP_NANOS;
    }

    /** A connection that outlives a later one is the one in use. */
    Claim orRather(Claim other) {
      long longerNanos = expiryNanos() - other.expiryNanos();
      if (Math.abs(longerNanos) > SLACK_NANOS) return longerNanos > 0 ? this : other;
      return version.isAfter(other.version) ? this : other;
    }
  }

  private record Departure(Version version, long atNanos) {
    boolean ends(Claim claim) {
      return !claim.version.isAfter(version)
          || (claim.member.isLost() && claim.expiryNanos() - STAY_NANOS <= atNanos);
    }
  }

  private final List<Claim> claims = new ArrayList<>(1);
  private @Nullable Departure departure;

  /** The latest connection to go while it was in use. That is all that 0.6.0 says of a leave. */
  private @Nullable Version lastGone;

  /** From the last leader's roster, until a sender speaks for it. */
  private @Nullable Listing inherited;

  void claim(NoteSender sender, Member member, long nowNanos) {
    long joinedNanos = nowNanos - MILLISECONDS.toNanos(member.ageMillis());
    for (Claim known : claims) {
      // The note that came fastest tells the time best.
      if (known.sender.id == sender.id && known.member.serial() == member.serial()) {
        joinedNanos = Math.min(joinedNanos, known.version.joinedNanos);
      }
    }
    var version = new Version(sender.id, member.serial(), joinedNanos);
    claims.add(new Claim(sender, version, member, nowNanos));
    dropInheritedIfOvertaken();
  }

  /** Takes back that sender's oldest claim. */
  void withdraw(NoteSender sender, long nowNanos) {
    int oldest = 0;
    while (claims.get(oldest).sender.id != sender.id) oldest++;
    Claim gone = claims.remove(oldest);
    if (gone.member.isLost() || nowNanos >= gone.expiryNanos()) return;
    for (Claim claim : claims) if (claim.sender.id == sender.id) return;
    if (lastGone == null || gone.version.isAfter(lastGone)) lastGone = gone.version;
  }

  void leave(NoteSender sender, MemberNote.Leave leave, long nowNanos) {
    long joinedNanos = nowNanos - MILLISECONDS.toNanos(leave.ageMillis());
    var version = new Version(sender.id, leave.serial(), joinedNanos);
    if (departure != null && !version.isAfter(departure.version)) return;
    departure = new Departure(version, nowNanos - MILLISECONDS.toNanos(leave.goneMillis()));
    dropInheritedIfOvertaken();
  }

  void inherit(Listing listing) {
    inherited = listing;
    dropInheritedIfOvertaken();
  }

  private void dropInheritedIfOvertaken() {
    if (inherited instanceof Listing(_, long expiryNanos, _)
        && (departure != null
            || claims.stream().anyMatch(it -> it.expiryNanos() >= expiryNanos - SLACK_NANOS))) {
      inherited = null;
    }
  }

  /** Forgets what has expired. */
  void age(long nowNanos) {
    if (inherited != null && nowNanos >= inherited.expiryNanos) inherited = null;
    if (departure != null && nowNanos - departure.atNanos >= LEAVE_MATTERS_NANOS) departure = null;
  }

  /**
   * Null if it is not to be listed.
   *
   * @param endedBefore the connections that an earlier leader saw ended
   * @param ended gets those of its connections that a leave has ended
   */
  @Nullable Listing listing(Set<Long> endedBefore, Set<Long> ended, long nowNanos) {
    Claim best = null;
    for (Claim claim : claims) {
      if (nowNanos >= claim.expiryNanos()) continue;
      long connection = StoredRoster.connection(claim.sender.id, claim.member.serial());
      if (endedBefore.contains(connection) || hasLeft(claim)) {
        ended.add(connection);
      } else {
        best = best == null ? claim : best.orRather(claim);
      }
    }
    if (inherited != null || best == null) return inherited;
    return new Listing(best.member.rest(), best.expiryNanos(), best.stepNanos());
  }

  private boolean hasLeft(Claim claim) {
    return (departure != null && departure.ends(claim))
        || (claim.member.isLost() && lastGone != null && lastGone.isAfter(claim.version));
  }

  /** Time alone will change it, even if its senders go on being heard. */
  boolean isFading() {
    for (Claim claim : claims) if (claim.member.isLost()) return true;
    return departure != null || inherited != null;
  }

  /** Until then, time alone changes neither its listing nor its stored expiry. */
  long holdsUntilNanos(long nowNanos) {
    long until = departure == null ? Long.MAX_VALUE : departure.atNanos + LEAVE_MATTERS_NANOS;
    if (inherited != null)
      until = Math.min(until, nextStep(inherited.expiryNanos, SLACK_NANOS, nowNanos));
    for (Claim claim : claims)
      until = Math.min(until, nextStep(claim.expiryNanos(), claim.stepNanos(), nowNanos));
    return until;
  }

  /** When the time that is left next comes to a whole number of steps. */
  static long nextStep(long expiryNanos, long stepNanos, long nowNanos) {
    return nowNanos + Math.floorMod(expiryNanos - nowNanos - 1, stepNanos) + 1;
  }

  boolean isEmpty() {
    return claims.isEmpty() && departure == null && inherited == null;
  }

  /** The text that it holds and no sender pays for. */
  int unpaidChars(String name) {
    if (inherited != null) return name.length() + inherited.rest.length();
    return departure == null ? 0 : name.length();
  }
}
