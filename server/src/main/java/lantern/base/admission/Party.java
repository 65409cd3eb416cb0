package lantern.base.admission;

import java.util.List;
import lantern.base.cluster.Region;

/**
 * Whose share a publish counts against at a {@link AdmissionController}.
 *
 * @param project empty for requests of many projects, none of which has a large part
 */
public record Party(Region home, String project) {
  /** A project with over one in this many of a request's bytes counts by itself. */
  public static final int LARGE_PART = 4;

  /** The drafts must have one home. */
  static Party of(List<Draft> drafts) {
    return new Party(drafts.getFirst().topic().home(), Draft.projectOf(drafts));
  }

  public boolean isMixed() {
    return project.isEmpty();
  }

  boolean owns(Draft draft) {
    var topic = draft.topic();
    return isMixed() ? topic.home().equals(home) : topic.project().equals(project);
  }
}
