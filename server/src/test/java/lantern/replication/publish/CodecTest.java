package lantern.replication.publish;

import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.OptionalLong;
import lantern.base.admission.Draft;
import lantern.base.admission.PublishCodec;
import lantern.base.peer.WireReader;
import lantern.base.peer.WireWriter;
import lantern.base.topic.Topic;
import org.junit.jupiter.api.Test;

class CodecTest {
  private final Draft reset =
      Draft.reset(Topic.parse("lisbon/a").orElseThrow(), null, OptionalLong.of(7));

  @Test
  void theResetGrantCrossesALink() {
    assertFalse(acrossALink(reset).maySkip());
    assertTrue(acrossALink(reset.allowedToSkip()).maySkip());
  }

  private static Draft acrossALink(Draft draft) {
    var out = new WireWriter();
    PublishCodec.write(draft, out);
    return PublishCodec.readDraft(new WireReader(out.toBytes()));
  }
}
