package lantern.publish;

import java.util.List;
import lantern.peer.WireReader;
import lantern.peer.WireWriter;

/** What replicas say to each other about publishes, over a link or a tunnel. */
sealed interface Message {
  /** From the end of a tunnel that was dialled. The order is part of the peer format. */
  enum Status implements Message {
    /** It has lately seen its own home commit. */
    IN_TOUCH,

    /** It is in touch, but should be used only if no other will do. */
    SICK,
    OUT_OF_TOUCH,

    /** It is stopping, so send it nothing new. */
    LEAVING
  }

  /**
   * @param deadlineNanos on the receiver's clock
   * @param drafts at least one, all of one lane
   */
  record Forward(long id, long deadlineNanos, List<Draft> drafts) implements Message {}

  /** With no outcomes: the sender does not lead that lane, and stored nothing. */
  record Reply(long id, List<Outcome> outcomes) implements Message {}

  default byte[] encode() {
    var out = new WireWriter();
    switch (this) {
      case Status m -> out.number(0).choice(m);
      case Forward m ->
          out.number(1)
              .number(m.id)
              .int64(m.deadlineNanos)
              .list(m.drafts, draft -> Codec.write(draft, out));
      case Reply m ->
          out.number(2).number(m.id).list(m.outcomes, outcome -> Codec.write(outcome, out));
    }
    return out.toBytes();
  }

  static Message decode(WireReader in) {
    return switch (in.kind(3)) {
      case 0 -> in.choice(Status.values());
      case 1 -> new Forward(in.count(), in.int64(), in.list(() -> Codec.readDraft(in)));
      default -> new Reply(in.count(), in.list(() -> Codec.readOutcome(in)));
    };
  }
}
