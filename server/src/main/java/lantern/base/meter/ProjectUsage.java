package lantern.base.meter;

import java.util.Comparator;

/**
 * What a project has used of one process, or of several.
 *
 * @param published events that were acknowledged here as new
 * @param publishedBytes of their data
 * @param delivered events, values and rosters that were sent to subscribers
 * @param socketSeconds the time that connections have spent following any of its topics
 */
public record ProjectUsage(
    String project, long published, long publishedBytes, long delivered, long socketSeconds) {
  /** By events in and out. */
  public static final Comparator<ProjectUsage> BUSIEST_FIRST =
      Comparator.<ProjectUsage>comparingLong(it -> -(it.published + it.delivered))
          .thenComparingLong(it -> -it.socketSeconds)
          .thenComparing(ProjectUsage::project);

  public static final Comparator<ProjectUsage> BY_NAME =
      Comparator.comparing(ProjectUsage::project);

  public ProjectUsage plus(ProjectUsage more) {
    return new ProjectUsage(
        project,
        published + more.published,
        publishedBytes + more.publishedBytes,
        delivered + more.delivered,
        socketSeconds + more.socketSeconds);
  }
}
