package lantern.outbox;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/**
 * How a relay is doing.
 *
 * @param troubles all that keeps rows or heartbeats from pages, the homes' included
 */
public record Report(List<Home> homes, long resets, List<String> troubles) {
  /** Longer than a home's failover, or than a publish is retried. */
  private static final Duration STALLED_AFTER = Duration.ofSeconds(15);

  /**
   * @param name empty for the rows whose topics name no home of the cluster
   */
  public record Home(
      String name,
      int waitingBoards,
      Duration oldestRow,
      long published,
      long generations,
      List<String> troubles) {
    static Home of(
        String name,
        Backlog backlog,
        String likelyCause,
        long published,
        long generations,
        List<String> others) {
      var troubles = new ArrayList<>(others);
      var oldest = backlog.oldest();
      for (var topic : backlog.waitingOver(STALLED_AFTER, 1)) {
        troubles.add(
            "rows have waited up to %d s, such as those of %s (%s)"
                .formatted(oldest.toSeconds(), topic, likelyCause));
      }
      if (backlog.unseen().compareTo(STALLED_AFTER) > 0 && !name.isEmpty()) {
        troubles.add(
            "rows of %s may have waited unseen for %d s"
                .formatted(name, backlog.unseen().toSeconds()));
      }
      return new Home(name, backlog.size(), oldest, published, generations, troubles);
    }
  }
}
