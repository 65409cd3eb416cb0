package lantern.replication.rooms;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.List;
import lantern.base.presence.MemberNote.Member;
import org.junit.jupiter.api.Test;

/** A sender of 0.6.0 tells of no leave. It only stops naming the member. */
final class OlderSendersTest {
  private final NoteSender replica = new NoteSender(1);
  private final NoteSender gateway = new NoteSender(2);
  private Roster roster = new Roster();

  @Test
  void aTabThatMovesAndThenGoesIsUnlisted() {
    moveAndGo();
    assertEquals(0, countAt(4));
  }

  @Test
  void itStaysSoUnderTheNextLeader() {
    moveAndGo();
    var stored = roster.take(1, 0, SECONDS.toNanos(4));
    roster = new Roster();
    roster.inherit(stored, SECONDS.toNanos(5));
    tell(6, replica, bob(6, true));
    assertEquals(0, countAt(11));
  }

  @Test
  void anEarlierConnectionIsListedUntilItIsLost() {
    tell(0, replica, bob(0, false));
    tell(2, gateway, bob(0, false));
    tell(4, gateway);
    assertEquals(1, countAt(4));
    tell(10, replica, bob(10, true));
    assertEquals(0, countAt(10));
  }

  @Test
  void aLaterConnectionThatBreaksEndsNoOther() {
    tell(0, replica, bob(0, false));
    tell(2, gateway, bob(0, false));
    tell(3, gateway, bob(1, true));
    tell(30, replica, bob(30, true));
    tell(32, gateway);
    assertEquals(1, countAt(40));
  }

  @Test
  void norDoesOneWhoseSenderLapses() {
    tell(0, replica, bob(0, false));
    tell(2, gateway, bob(0, false));
    tell(30, replica, bob(30, true));
    roster.replace(gateway, 0, List.of(), gateway.lapseNanos());
    assertEquals(1, countAt(40));
  }

  private void moveAndGo() {
    tell(0, replica, bob(0, false));
    tell(1, replica, bob(1, true));
    tell(2, gateway, bob(0, false));
    tell(4, gateway);
  }

  private static Member bob(int ageSeconds, boolean isLost) {
    return new Member(1, "bob", "", isLost, SECONDS.toMillis(ageSeconds), 30_000);
  }

  private void tell(int second, NoteSender sender, Member... members) {
    sender.heardNanos = SECONDS.toNanos(second);
    roster.replace(sender, members.length, List.of(members), sender.heardNanos);
  }

  private long countAt(int second) {
    return roster.take(1, 0, SECONDS.toNanos(second)).count();
  }
}
