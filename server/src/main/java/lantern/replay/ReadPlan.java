package lantern.replay;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;

/** Where the events that a page needs lie in their lane. */
sealed interface ReadPlan {
  /** Oldest first. The first step leads to the page's next event. */
  record Found(List<Step> steps) implements ReadPlan {}

  /** That event has expired, or was never held here. */
  record Gone() implements ReadPlan {}

  /** That event is further back than the search was allowed to go. */
  record BeyondReach() implements ReadPlan {}

  record Step(Posting posting, Run run) {}

  /**
   * Searches from the newest run back, so a recent cursor touches only recent runs.
   *
   * @param sinceMillis runs that ended before this lane time are not searched
   */
  static ReadPlan find(OpenPage page, RunFiles files, long sinceMillis) throws IOException {
    var steps = new ArrayList<Step>();
    var inRun = new ArrayList<Step>();
    long fromSeq = page.nextSeq();
    for (var run : page.view.runs().all().reversed()) {
      var span = run.span();
      if (span.last().position() <= page.expiredThrough()) break;
      if (span.clockMillis() < sinceMillis) return new BeyondReach();
      run.scan(
          page.topic,
          files,
          posting -> {
            var group = posting.group();
            if (group.firstSeq() <= page.throughSeq && group.lastSeq() >= fromSeq) {
              inRun.add(new Step(posting, run));
            }
            return group.lastSeq() < page.throughSeq;
          });
      if (inRun.isEmpty()) continue;
      steps.addAll(0, inRun);
      inRun.clear();
      var first = steps.getFirst().posting;
      if (first.position() <= page.expiredThrough()) break;
      if (first.group().firstSeq() <= fromSeq) return new Found(steps);
    }
    return new Gone();
  }
}
