package lantern.edge.port;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.ToIntBiFunction;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import lantern.base.access.Grant;
import lantern.base.access.TokenLimits;
import lantern.base.admission.Outcome;
import lantern.base.identity.RevocationKey;
import lantern.base.identity.TokenId;
import lantern.base.presence.MemberNote;
import lantern.base.topic.Cursor;
import lantern.base.topic.Epoch;
import lantern.base.topic.Topic;
import lantern.edge.delivery.Frame;
import lantern.edge.delivery.Outlet;
import lantern.edge.delivery.Session;
import lantern.edge.port.protocol.ClientFrame;
import lantern.edge.port.protocol.PresenceJson;
import lantern.edge.presence.RosterWatches;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What a connection may do follows its latest token, once that is known not to be revoked. */
@Timeout(120)
class TokenInForceTest {
  private static final String TOKEN = "Authorization: Bearer ";
  private static final String LEAVE = "{'type':'leave','topic':'lisbon/board','id':'%s'}";

  @AutoClose private final Port port = new Port();

  /** The text of the notes to rooms' leaders. */
  private final List<String> notes = new CopyOnWriteArrayList<>();

  private final List<MemberNote.Part> parts = new CopyOnWriteArrayList<>();

  TokenInForceTest() throws IOException {
    port.publisher =
        (drafts, _, answer) -> {
          notes.add(new String(drafts.getFirst().data(), ISO_8859_1));
          if (MemberNote.isIn(drafts.getFirst()))
            parts.addAll(MemberNote.in(drafts.getFirst()).parts());
          answer.accept(List.of(new Outcome.Stored(new Cursor(Epoch.NONE, 1), false)));
        };
  }

  @Test
  void topicsCountAgainstTheUserWhoSignedInAfterAGuest() throws IOException {
    allow("ana", 2);
    int held = 0;
    for (String guest : List.of("guest-1", "guest-2", "guest-3")) {
      allow(guest, 1);
      Caller socket = signIn(port.webSocket(TOKEN + guest), "ana");
      if (subscribes(socket, guest)) held++;
    }
    assertEquals(2, held);
    assertTrue(subscribes(port.webSocket(TOKEN + "guest-1"), "a"));
  }

  @Test
  void passingTopicsToAnotherUserFreesNoneUntilTheyEnd() throws IOException {
    for (String user : List.of("ana", "bob", "eve")) allow(user, 1);
    Caller socket = port.webSocket(TOKEN + "ana");
    assertTrue(subscribes(socket, "a"));

    signIn(signIn(socket, "bob"), "eve");

    assertFalse(subscribes(port.webSocket(TOKEN + "ana"), "b"));
    assertFalse(subscribes(port.webSocket(TOKEN + "eve"), "b"));
    assertTrue(subscribes(port.webSocket(TOKEN + "bob"), "b"));
    signIn(signIn(socket, "ana"), "eve");
    answerTo(socket, "{'type':'unsubscribe','topic':'lisbon/a'}");
    assertTrue(subscribes(port.webSocket(TOKEN + "ana"), "b"));
    assertTrue(subscribes(port.webSocket(TOKEN + "eve"), "b"));
  }

  @Test
  void aStreamKeepsItsTopicsPastALowerLimitButCannotSwapThemForOthers() throws Exception {
    allow("ana", 3);
    assertTrue(streams("a", "b", "c"));
    allow("ana", 1);
    assertTrue(streams("c", "b", "a"));
    assertTrue(streams("a", "b", "c"));

    for (String topic : List.of("d", "e", "f")) assertTrue(streams(topic));

    assertFalse(streams("d", "e", "f"));
  }

  @Test
  void aStreamThatReturnsMayHoldAsManyAsBeforeAndNoMore() throws Exception {
    allow("ana", 9);
    assertTrue(streams("a", "b", "c"));
    allow("ana", 1);

    assertTrue(streams("d", "a", "b"));
    assertFalse(streams("d", "a", "b", "c"));
  }

  @Test
  void aStreamKeepsItsTopicsThoughAnotherTokenHasSinceLetItsUserHoldMore() throws Exception {
    allow("ana", 9);
    Caller older = port.webSocket(TOKEN + "ana");
    assertTrue(subscribes(older, "a"));
    allow("ana", 2);
    try (Caller stream = port.connect().request("GET /v1/events?topic=lisbon/b", TOKEN + "ana")) {
      assertTrue(isServed(stream, 1));
      assertTrue(subscribes(older, "c"));
    }
    Port.await(() -> port.gateway.viewers() == 1);

    assertTrue(isServed(port.connect().request("GET /v1/events?topic=lisbon/b", TOKEN + "ana"), 1));
  }

  /** Another token of the same user can make its home's answer unknown for a moment. */
  @Test
  void aMemberChangesItsStateWhileItsTokenIsLookedUpAgainButTakesNoOtherId() throws Exception {
    Shard shard = port.gateway.shards.getFirst();
    Callable<List<Integer>> refusals =
        () -> {
          Session session = shard.delivery.open(Outlet.CLOSED, System.nanoTime());
          var person = PresenceJson.person("ana", Grant.EVERYTHING);
          var rosters =
              new RosterWatches(
                  shard.presence, session, new NoWire(), person, 0, System.nanoTime());
          ToIntBiFunction<String, Boolean> answersToJoin =
              (id, isCleared) -> {
                int before = session.waitingRequests();
                var join = new ClientFrame.Join("lisbon/board", id, new byte[] {'1'});
                PresenceJson.join(join, shard.names, Grant.EVERYTHING, _ -> isCleared, rosters);
                return session.waitingRequests() - before;
              };
          var _ = answersToJoin.applyAsInt("tab", true);
          return List.of(
              answersToJoin.applyAsInt("tab", false), answersToJoin.applyAsInt("other", false));
        };

    assertEquals(List.of(0, 1), shard.loop.submit(refusals).get());
  }

  private static final class NoWire implements RosterWatches.Wire {
    @Override
    public void putRoster(Topic topic, byte[] json) {}

    @Override
    public void putRefusedJoin(Frame.Failure why) {}

    @Override
    public void probe() {}

    @Override
    public Runnable tryKeepPastClose(Topic topic, int bytes) {
      return () -> {};
    }
  }

  @Test
  void aGoodbyeThatIsReadTogetherWithRenewalsAndTheSocketsEndUnlistsAtOnce() throws Exception {
    allow("ana", 9);
    Caller socket = port.webSocket(TOKEN + "ana");
    socket.say("{'type':'join','topic':'lisbon/board','id':'ana-tab'}");
    Port.await(() -> hasNoteOf("ana-tab"));

    try (var _ = port.holdSubscribersThread()) {
      for (int i = 0; i < 20; i++) socket.say("{'type':'auth','token':'ana'}");
      socket.frame(0x88, new byte[] {0x03, (byte) 0xe8}).finishSending();
    }

    Port.await(() -> parts.stream().anyMatch(TokenInForceTest::tellsOfAnEnd));
    var end = parts.stream().filter(TokenInForceTest::tellsOfAnEnd).findFirst().orElseThrow();
    assertEquals(1, end.leaves().size());
  }

  private static boolean tellsOfAnEnd(MemberNote.Part part) {
    return !part.leaves().isEmpty() || part.members().stream().anyMatch(MemberNote.Member::isLost);
  }

  @ParameterizedTest
  @ValueSource(strings = {LEAVE, "{'type':'join','topic':'lisbon/board','id':'%s'}"})
  void aTokenThatMayBeRevokedTakesNoTabOffARoster(String request) throws Exception {
    port.topics.setAvailable(false);
    allow("ana", 9, revocable());
    allow("bob", 9);
    Caller doubted = port.webSocket().say("{'type':'auth','token':'ana'}");

    doubted.say(request.formatted("ana-tab")).say(LEAVE.formatted("other-tab"));

    doubted.expectFrame("authed");
    port.webSocket(TOKEN + "bob").say(LEAVE.formatted("bob-tab"));
    Port.await(() -> hasNoteOf("bob-tab"));
    assertFalse(hasNoteOf("ana-tab") || hasNoteOf("other-tab"));
  }

  @Test
  void aLeaveThatWaitedForItsTokenIsThenPassedOn() throws Exception {
    port.topics.setAvailable(false);
    allow("ana", 9, revocable());
    Caller socket = port.webSocket(TOKEN + "ana").say(LEAVE.formatted("ana-tab"));
    socket.say("{'type':'unsubscribe','topic':''}");
    port.waitForEveryShard();

    port.topics.setAvailable(true);

    socket.expectFrame("unsubscribed");
    Port.await(() -> hasNoteOf("ana-tab"));
  }

  /** An answer is written between turns, so one that was owed in the closing turn is never sent. */
  @Test
  void eachRenewalGivesOthersATurn() throws IOException {
    allow("ana", 9);
    var all = new ByteArrayOutputStream();
    byte[] renewal = "{\"type\":\"auth\",\"token\":\"ana\"}".getBytes(ISO_8859_1);
    for (int i = 0; i < 20; i++) all.writeBytes(Caller.masked(0x81, renewal));
    all.writeBytes(Caller.masked(0x82, new byte[0]));

    port.webSocket().write(all.toByteArray()).expectFrame("authed");
  }

  private boolean hasNoteOf(String tab) {
    return notes.stream().anyMatch(note -> note.contains(tab));
  }

  private static TokenId revocable() {
    var key = RevocationKey.of(RevocationKey.Claim.JTI, "leaked");
    return new TokenId(null, key, System.currentTimeMillis() / 1000);
  }

  private void allow(String user, int topics) {
    allow(user, topics, TokenId.NONE);
  }

  private void allow(String user, int topics, TokenId id) {
    var all = List.of("*");
    var limits = new TokenLimits(user, 0, 0, topics);
    port.grants.put(
        user, new Grant(all, all, all, all, null, false, false, Long.MAX_VALUE, id, limits));
  }

  private static Caller signIn(Caller socket, String user) throws IOException {
    assertTrue(answerTo(socket, "{'type':'auth','token':'" + user + "'}").contains("authed"));
    return socket;
  }

  private static boolean subscribes(Caller socket, String topic) throws IOException {
    String answer = answerTo(socket, "{'type':'subscribe','topic':'lisbon/" + topic + "'}");
    assertTrue(answer.contains("'subscribed'") || answer.contains("'limit':'token'"), answer);
    return answer.contains("'subscribed'");
  }

  /** A refusal has the user's other sockets pinged. */
  private static String answerTo(Caller socket, String request) throws IOException {
    String frame = socket.say(request).event();
    while (frame.isEmpty()) frame = socket.event();
    return frame;
  }

  /** Whether one stream is given them all. It is then closed. */
  private boolean streams(String... topics) throws Exception {
    String query = Stream.of(topics).map("topic=lisbon/"::concat).collect(Collectors.joining("&"));
    boolean isServed;
    try (Caller stream = port.connect().request("GET /v1/events?" + query, TOKEN + "ana")) {
      isServed = isServed(stream, topics.length);
    }
    Port.await(() -> port.gateway.viewers() == 0);
    return isServed;
  }

  private static boolean isServed(Caller stream, int topics) throws IOException {
    int served = 0;
    for (String line = ""; served < topics && !line.contains("'limit':'token'"); ) {
      line = stream.line();
      if (line.contains("'subscribed'")) served++;
    }
    return served == topics;
  }
}
