package lantern.publish;

import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.OptionalLong;
import lantern.peer.WireReader;
import lantern.peer.WireWriter;
import lantern.topic.Topic;
import org.junit.jupiter.api.Test;

class CodecTest {
  private final Draft reset =
      Draft.reset(Topic.parse("lisbon/a").orElseThrow(), null, OptionalLong.of(7));

  @Test
  void theResetGrantCrossesALink() {
    assertFalse(acrossALink(reset).maySkip());
    assertTrue(acrossALink(reset.allowedToSkip()).maySkip());
  }

  @Test
  void aResetFromAPeerThatPredatesTheGrantStillSkips() {
    var old = new WireWriter().text("lisbon/a").bytes(new byte[0]).flag(false).flag(true).number(7);
    assertTrue(Codec.readDraft(new WireReader(old.toBytes())).maySkip());
  }

  private static Draft acrossALink(Draft draft) {
    var out = new WireWriter();
    Codec.write(draft, out);
    return Codec.readDraft(new WireReader(out.toBytes()));
  }
}
