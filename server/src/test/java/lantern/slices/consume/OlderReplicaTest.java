package lantern.slices.consume;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.OptionalLong;
import lantern.base.admission.Draft;
import lantern.base.admission.Outcome;
import lantern.base.peer.WireReader;
import lantern.base.peer.WireWriter;
import lantern.base.topic.Topic;
import lantern.base.topic.Writer;
import lantern.slices.message.Fitness;
import lantern.slices.message.PartCodec;
import lantern.slices.message.SliceReply;
import org.junit.jupiter.api.Test;

/** A gateway sends no writer to a replica that would drop it. */
class OlderReplicaTest {
  private final GatewayRig rig = new GatewayRig();

  private Outcome publishBy(Writer writer) {
    return publish(draft("lisbon/board").by(writer)).getFirst();
  }

  private static Draft draft(String topic) {
    var parsed = Topic.parse(topic).orElseThrow();
    return new Draft(parsed, new byte[] {'1'}, null, OptionalLong.empty());
  }

  private List<Outcome> publish(Draft... drafts) {
    var outcomes = new ArrayList<Outcome>();
    rig.gateway.publish(List.of(drafts), rig.nowNanos, outcomes::addAll);
    rig.run(100);
    return outcomes;
  }

  @Test
  void aStatusThatEndsWithItsEpochIsFromSuchAReplica() {
    var out = new WireWriter().number(6).choice(Fitness.WELL).number(0).number(0);
    out.number(100).number(3).number(3).number(0).int64(7);
    var read = SliceReply.readFrom(new WireReader(out.toBytes()), new PartCodec());
    assertFalse(assertInstanceOf(SliceReply.Status.class, read).readsWriters());
  }

  @Test
  void onlyPublishesThatNameAWriterAreRefused() {
    assertInstanceOf(Outcome.Stored.class, publishBy(Writer.named("outbox")));
    makeTheReplicaOlder();

    assertEquals(Outcome.Refused.NOT_UPGRADED, publishBy(Writer.named("outbox")));
    assertEquals(1, rig.first.publishes);
    assertInstanceOf(Outcome.Stored.class, publishBy(Writer.NONE));
  }

  @Test
  void anEventThatIsToBeKeptFailsOnlyItsOwnTopic() {
    makeTheReplicaOlder();
    var own = draft("lisbon/total");

    var outcomes = publish(own, draft("lisbon/board"), own.keptFor(60));

    assertEquals(Outcome.Refused.NOT_UPGRADED, outcomes.getFirst());
    assertInstanceOf(Outcome.Stored.class, outcomes.get(1));
    assertEquals(Outcome.Refused.NOT_UPGRADED, outcomes.getLast());
  }

  private void makeTheReplicaOlder() {
    byte[] endOfStatus = new WireWriter().int64(0).flag(true).number(2).toBytes();
    rig.inTransit =
        frame -> {
          int from = frame.length - endOfStatus.length;
          if (Arrays.equals(frame, from, frame.length, endOfStatus, 0, endOfStatus.length)) {
            frame[frame.length - 2] = 0;
          }
        };
    rig.run(500);
  }
}
