package lantern.base.admission;

import java.util.List;
import java.util.Optional;
import lantern.base.cluster.FeatureLevel;
import lantern.base.cluster.Region;
import lantern.base.topic.Topic;

/**
 * Asks which feature level is in force, since a gateway does not know. The first replica answers by
 * itself. One of 0.6.0 passes it to the leader, whose answer counts as the first level.
 */
public final class LevelQuestion {
  private final Topic topic;

  /**
   * @param own the region of both the asker and the replica
   */
  public LevelQuestion(Region own) {
    this.topic = Topic.hidden(own.name(), "level").orElseThrow();
  }

  public List<Draft> drafts() {
    return List.of(Draft.question(topic));
  }

  public boolean isIn(List<Draft> drafts) {
    return drafts.getFirst().topic().equals(topic);
  }

  public static List<Outcome> answer(FeatureLevel inForce) {
    return List.of(new Outcome.WrongSeq(inForce.number()));
  }

  /** Empty if no replica has answered. */
  public static Optional<FeatureLevel> levelIn(Outcome outcome) {
    return switch (outcome) {
      case Outcome.WrongSeq(long number) -> Optional.of(FeatureLevel.nearest(number));
      case Outcome.Refused.NOT_UPGRADED -> Optional.of(FeatureLevel.BASE);
      default -> Optional.empty();
    };
  }
}
