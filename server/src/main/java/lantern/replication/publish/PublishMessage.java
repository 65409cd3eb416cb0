package lantern.replication.publish;

import java.util.List;
import lantern.base.admission.Draft;
import lantern.base.admission.Outcome;
import lantern.base.admission.PublishCodec;
import lantern.base.cluster.LaneId;
import lantern.base.cluster.Region;
import lantern.base.cluster.ReplicaId;
import lantern.base.log.Testimony;
import lantern.base.peer.TestimonyCodec;
import lantern.base.peer.WireReader;
import lantern.base.peer.WireWriter;
import lantern.base.seal.SealAnswer;
import lantern.base.seal.SealQuestion;
import lantern.replication.history.Mandate;
import lantern.replication.history.ShownLife;

/** What replicas say to each other about publishes, over a link or a tunnel. */
sealed interface PublishMessage {
  /** From the end of a tunnel that was dialled. The order is part of the peer format. */
  enum Status implements PublishMessage {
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
  record Forward(long id, long deadlineNanos, Proposal.Scope scope, List<Draft> drafts)
      implements PublishMessage {}

  /**
   * Before the first {@link Status}, and on a change: the sender's mandate for each lane of its
   * home.
   */
  record Credentials(List<Mandate> mandates, ShownLife life) implements PublishMessage {}

  /** With no outcomes: the sender has no way for that proposal, and stored nothing. */
  record Reply(long id, List<Outcome> outcomes) implements PublishMessage {}

  /** Seals take a publish's way to their home, and each step answers for itself. */
  record AskSeals(SealQuestion question) implements PublishMessage {}

  record GiveSeals(SealAnswer answer) implements PublishMessage {}

  /** It takes a publish's way to the lane's home, and gets no answer. */
  record Testify(LaneId lane, Proposal.Scope scope, Testimony testimony)
      implements PublishMessage {}

  /** To each neighbour, on a change: where the sender can take publishes by itself. */
  record Ways(List<Way> ways, boolean sick) implements PublishMessage {}

  /**
   * @param lane for another region, lane 0 stands for all
   * @param next the lane's leader, or the far end of a tunnel
   */
  record Way(LaneId lane, ReplicaId next) {}

  default byte[] encode() {
    var out = new WireWriter();
    switch (this) {
      case Status m -> out.number(0).choice(m);
      case Forward m ->
          out.number(1)
              .number(m.id)
              .int64(m.deadlineNanos)
              .choice(m.scope)
              .list(m.drafts, draft -> PublishCodec.write(draft, out));
      case Reply m ->
          out.number(2).number(m.id).list(m.outcomes, outcome -> PublishCodec.write(outcome, out));
      case Ways m -> out.number(3).list(m.ways, way -> write(way, out)).flag(m.sick);
      case Credentials m ->
          m.life.write(out.number(4).list(m.mandates, mandate -> mandate.write(out)));
      case AskSeals m -> m.question.write(out.number(5));
      case GiveSeals m -> m.answer.write(out.number(6));
      case Testify m ->
          TestimonyCodec.write(m.testimony, write(m.lane, out.number(7)).choice(m.scope));
    }
    return out.toBytes();
  }

  static PublishMessage decode(WireReader in) {
    return switch (in.kind(8)) {
      case 0 -> in.choice(Status.values());
      case 1 ->
          new Forward(
              in.count(),
              in.int64(),
              in.choice(Proposal.Scope.values()),
              in.list(() -> PublishCodec.readDraft(in)));
      case 2 -> new Reply(in.count(), in.list(() -> PublishCodec.readOutcome(in)));
      case 3 -> new Ways(in.list(() -> readWay(in)), in.flag());
      case 4 -> new Credentials(in.list(() -> Mandate.read(in)), ShownLife.read(in));
      case 5 -> new AskSeals(SealQuestion.read(in));
      case 6 -> new GiveSeals(SealAnswer.read(in));
      default ->
          new Testify(readLane(in), in.choice(Proposal.Scope.values()), TestimonyCodec.read(in));
    };
  }

  private static void write(Way way, WireWriter out) {
    write(way.lane, out).text(way.next.name());
  }

  private static WireWriter write(LaneId lane, WireWriter out) {
    return out.text(lane.home().name()).number(lane.number());
  }

  private static Way readWay(WireReader in) {
    return new Way(readLane(in), new ReplicaId(in.text()));
  }

  private static LaneId readLane(WireReader in) {
    return new LaneId(new Region(in.text()), in.below(Integer.MAX_VALUE));
  }
}
