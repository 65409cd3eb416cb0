package lantern.publish;

import java.util.List;
import lantern.cluster.Region;
import lantern.peer.WireReader;
import lantern.peer.WireWriter;

/** What replicas say to each other about publishes. */
sealed interface Message {
  /** The first message on a link to another region: tell me which homes you reach. */
  record Watch() implements Message {}

  /**
   * @param leaving the sender is stopping or sick, so send it nothing new
   */
  record Reach(List<Sighting> sightings, boolean leaving) implements Message {}

  /** A home was committing at this time, on the sender's clock. */
  record Sighting(Region home, long atNanos) {}

  /**
   * @param deadlineNanos on the receiver's clock
   * @param drafts at least one, all of one lane
   */
  record Forward(long id, long deadlineNanos, int hopsLeft, List<Draft> drafts)
      implements Message {}

  /** With no outcomes: the sender does not lead that lane, and stored nothing. */
  record Reply(long id, List<Outcome> outcomes) implements Message {}

  default byte[] encode() {
    var out = new WireWriter();
    switch (this) {
      case Watch _ -> out.number(0);
      case Reach m ->
          out.number(1)
              .list(m.sightings, seen -> out.text(seen.home.name()).int64(seen.atNanos))
              .flag(m.leaving);
      case Forward m ->
          out.number(2)
              .number(m.id)
              .int64(m.deadlineNanos)
              .number(m.hopsLeft)
              .list(m.drafts, draft -> Codec.write(draft, out));
      case Reply m ->
          out.number(3).number(m.id).list(m.outcomes, outcome -> Codec.write(outcome, out));
    }
    return out.toBytes();
  }

  static Message decode(WireReader in) {
    return switch (in.below(4)) {
      case 0 -> new Watch();
      case 1 ->
          new Reach(in.list(() -> new Sighting(new Region(in.text()), in.int64())), in.flag());
      case 2 ->
          new Forward(in.count(), in.int64(), in.below(256), in.list(() -> Codec.readDraft(in)));
      default -> new Reply(in.count(), in.list(() -> Codec.readOutcome(in)));
    };
  }
}
