package lantern.base.admission;

import java.util.List;
import lantern.base.cluster.FeatureLevel;
import lantern.base.cluster.Region;
import lantern.base.topic.Topic;

/** A process of 0.7.0 asks its replica which feature level is in force, by a publish. */
public final class LevelQuestion {
  private final Topic topic;

  /**
   * @param own the region of both the asker and the replica
   */
  public LevelQuestion(Region own) {
    this.topic = Topic.hidden(own.name(), "level").orElseThrow();
  }

  public boolean isIn(List<Draft> drafts) {
    return drafts.getFirst().topic().equals(topic);
  }

  public static List<Outcome> answer(FeatureLevel inForce) {
    return List.of(new Outcome.WrongSeq(inForce.number()));
  }
}
