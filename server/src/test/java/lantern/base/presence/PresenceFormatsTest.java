package lantern.base.presence;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;

import java.util.List;
import java.util.OptionalLong;
import lantern.base.admission.Draft;
import lantern.base.peer.WireWriter;
import lantern.base.presence.StoredRoster.Handover;
import lantern.base.presence.StoredRoster.Listed;
import lantern.base.topic.Topic;
import org.junit.jupiter.api.Test;

final class PresenceFormatsTest {
  private static final Topic ROSTER = Topic.hidden("lisbon/acme", "room/1").orElseThrow();
  private static final String BOB = "{\"user\":\"bob\",\"id\":\"1\"";

  @Test
  void aRosterIsReadBackWhateverItsMembersSay() {
    var members =
        List.of(
            new Listed(
                "{\"user\":\"a,\\\"}]\",\"id\":\"é\\\\\"", ",\"info\":[1,{}],\"state\":\"]}\"}"),
            new Listed("{\"user\":\"c\",\"id\":\"2\"", ",\"info\":null,\"state\":" + BOB + "}}"));
    var roster = new StoredRoster(2, members, new Handover(7, -3, List.of(30L, 15L), List.of(-5L)));
    assertEquals(roster, StoredRoster.parse(roster.toJson()));
    assertEquals(roster.forClients(), StoredRoster.parse(roster.forClients().toJson()));
    assertFalse(StoredRoster.parse(roster.toJson()).includes(BOB));
  }

  @Test
  void clientsAreSentNoHandover() {
    var roster = new StoredRoster(60, null, new Handover(7, 3, List.of(30L), List.of()));
    assertEquals("{\"count\":60}", new String(roster.forClients().toJson(), UTF_8));
  }

  @Test
  void aNoteOfTheLastReleaseIsRead() {
    var out = new WireWriter().int64(9).number(2).number(1);
    out.list(
        List.of(ROSTER),
        topic ->
            out.text(topic.name())
                .number(1)
                .list(List.of(BOB), it -> out.number(4).text(it).text("}").flag(true).number(70))
                .flag(false));
    var member = new MemberNote.Member(4, BOB, "}", true, 70, 30_000);
    assertEquals(
        new MemberNote(9, 2, 1, List.of(new MemberNote.Part(ROSTER, 1, List.of(member), false))),
        MemberNote.in(new Draft(ROSTER, out.toBytes(), null, OptionalLong.empty())));
  }
}
