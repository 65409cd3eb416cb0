package lantern.edge.port;

import static java.nio.charset.StandardCharsets.UTF_8;
import static lantern.edge.port.Port.BOARD;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import lantern.KnownBug;
import lantern.base.access.Grant;
import lantern.base.access.TokenLimits;
import lantern.base.admission.Outcome;
import lantern.base.meter.ProjectUsage;
import lantern.base.presence.MemberNote;
import lantern.base.topic.Cursor;
import lantern.base.topic.Epoch;
import lantern.edge.presence.Attendee;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** What a port owes to the members of rooms, and to users whose tokens have limits. */
@Timeout(60)
class MembersTest {
  private static final int TEXT = 1;
  private static final int PING = 9;
  private static final String SUBSCRIBE =
      "{'type':'subscribe','topic':'lisbon/board','cursor':'0'}";

  @AutoClose private final Port port = new Port();

  /** As the room's leader would have them. */
  private final Map<Long, Integer> countBySender = new ConcurrentHashMap<>();

  MembersTest() throws IOException {
    port.publisher =
        (drafts, _, answer) -> {
          var note = MemberNote.in(drafts.getFirst());
          note.parts().forEach(part -> countBySender.put(note.sender(), part.count()));
          var taken = new Cursor(Epoch.NONE, note.parts().size());
          answer.accept(List.of(new Outcome.Stored(taken, false)));
        };
  }

  @Test
  void aLeaveInTheSecondHalfOfADrainReachesTheLeader() throws Exception {
    // So many take all of the drain to close.
    var members = new ArrayList<Caller>();
    for (int i = 0; i < 1000; i++) members.add(join(i));
    Port.await(() -> listed() == members.size());

    var drain = Thread.startVirtualThread(() -> port.gateway.drain(Duration.ofSeconds(3)));
    Thread.sleep(1800);
    long left = members.stream().filter(MembersTest::isServedALeave).count();
    drain.join();

    assertTrue(left > 0, "some are still served");
    assertTrue(listed() < members.size(), left + " have left, and all are still listed");
  }

  @Test
  void aMemberWhoIsCatchingUpIsAskedForASignOfLife() throws Exception {
    var event = new byte[100_000];
    for (int i = 0; i < 20; i++) port.topics.publish(BOARD, event);
    Caller member = join(0).say(SUBSCRIBE);

    // Its socket is full when the first ping is due, and after 10 s it counts as lost.
    Thread.sleep(8000);
    for (Caller.Message next; (next = member.message()).opcode() != PING; ) {
      assertFalse(new String(next.payload(), UTF_8).contains("\"seq\":20"), "it was sent no ping");
    }
  }

  @Test
  void usageCountsTheRostersThatWereSent() throws Exception {
    Caller member = join(0);
    Port.await(() -> listed() == 1);
    port.topics.publish(Attendee.rosterOf(BOARD), "{\"count\":60}".getBytes(UTF_8));
    assertTrue(member.event().contains("'count':60"));
    Thread.sleep(500);

    var usage =
        port.meters.usage.first(1, ProjectUsage.BUSIEST_FIRST, _ -> true, System.nanoTime());
    assertEquals(1, usage.getFirst().delivered());
  }

  @Test
  void aUsersSocketThatAnswersNothingGivesWayToOneThatIsAlive() throws Exception {
    String token = tokenForOneTopic();
    port.connect().upgradeAt("/v1/ws?heartbeat=2", token).say(SUBSCRIBE).expectFrame("subscribed");

    Caller alive = port.webSocket(token);
    for (int second = 0; ; second++) {
      String answer = alive.say(SUBSCRIBE).event();
      if (answer.contains("'subscribed'")) return;
      assertTrue(second < 15, answer);
      Thread.sleep(1000);
    }
  }

  @Test
  void oneThatAnswersKeepsItsTopics() throws Exception {
    String token = tokenForOneTopic();
    Caller first = port.webSocket(token).say(SUBSCRIBE);
    first.expectFrame("subscribed");
    Caller second = port.webSocket(token);
    // Each ping comes only once the answer to the last has been judged.
    for (int pings = 0; pings < 2; pings++) {
      assertTrue(second.say(SUBSCRIBE).event().contains("'limit':'token'"));
      for (int opcode; (opcode = first.message().opcode()) != PING; ) assertEquals(TEXT, opcode);
      first.say("{'type':'unsubscribe','topic':''}");
      if (pings == 0) Thread.sleep(5000);
    }
  }

  @Test
  void oneWhosePingWaitsBehindEventsInABufferKeepsItsTopics() throws Exception {
    port.topics.publish(BOARD, new byte[50_000]);
    String token = tokenForOneTopic();
    // Like a proxy, it takes the event at once. Its client would need 6 s for that.
    port.webSocket(token).say(SUBSCRIBE).expectFrame("subscribed").event();
    Caller second = port.webSocket(token);
    assertTrue(second.say(SUBSCRIBE).event().contains("'limit':'token'"));
    Thread.sleep(6000);
    assertTrue(second.say(SUBSCRIBE).event().contains("'limit':'token'"));
  }

  @Test
  @KnownBug("dead-stream-behind-a-proxy")
  void aStreamThatOnlyAProxyTakesGivesWayToo() throws Exception {
    String token = tokenForOneTopic();
    // Like a proxy whose client has vanished, it acknowledges bytes and passes nothing on.
    Caller stream = port.connect().request("GET /v1/events?topic=lisbon/board", token);
    for (String line = ""; !line.contains("subscribed"); ) line = stream.line();

    Caller alive = port.webSocket(token);
    for (int second = 0; !alive.say(SUBSCRIBE).event().contains("'subscribed'"); second++) {
      assertTrue(second < 10, "it is still refused");
      Thread.sleep(1000);
    }
  }

  private String tokenForOneTopic() {
    var all = Grant.EVERYTHING;
    var oneTopic = new TokenLimits("ana", TokenLimits.UNLIMITED, TokenLimits.UNLIMITED, 1);
    port.grants.put(
        "ana",
        new Grant(
            all.subscribe(),
            List.of(),
            List.of(),
            List.of(),
            null,
            false,
            false,
            Long.MAX_VALUE,
            all.id(),
            oneTopic));
    return "Authorization: Bearer ana";
  }

  private Caller join(int tab) throws IOException {
    return port.webSocket().say("{'type':'join','topic':'lisbon/board','id':'" + tab + "'}");
  }

  private int listed() {
    return countBySender.values().stream().mapToInt(count -> count).sum();
  }

  private static boolean isServedALeave(Caller member) {
    try {
      member.say("{'type':'leave','topic':'lisbon/board'}");
      return member.say("{'type':'unsubscribe','topic':''}").event().contains("unsubscribed");
    } catch (IOException closed) {
      return false;
    }
  }
}
