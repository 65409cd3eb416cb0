package lantern.storage.replay;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import lantern.base.topic.Topics.Page;

/**
 * Finds where the events of many pages lie, in one pass over a lane's runs. It goes from the newest
 * run back, and a page drops out at its cursor, so a recent cursor touches only recent runs. Pages
 * are taken in the order of a run's postings, so each block is read at most once.
 */
final class PageSearch {
  private PageSearch() {}

  /**
   * Gives each page its steps, or answers it with the reason why it has none.
   *
   * @param pages of one history of one lane
   * @param sinceMillis runs that ended before this lane time are not searched
   * @return the pages that need those runs
   */
  static List<OpenPage> find(
      Collection<OpenPage> pages, Runs runs, RunFiles files, long sinceMillis) {
    var searching = new ArrayList<>(pages);
    searching.sort(Comparator.comparingLong(page -> page.topic.high()));
    for (var run : runs.all().reversed()) {
      if (searching.isEmpty()) break;
      var span = run.span();
      searching.removeIf(page -> hasExpired(page, span.last().position()));
      if (span.clockMillis() < sinceMillis) return searching;
      searching.removeIf(page -> endsIn(run, page, files));
    }
    searching.forEach(page -> page.stop(new Page.Expired(page.view.head())));
    return List.of();
  }

  /** Adds the page's steps in that run, and returns whether its search is over. */
  private static boolean endsIn(Run run, OpenPage page, RunFiles files) {
    int before = page.steps.size();
    long fromSeq = page.nextSeq();
    try {
      run.scan(
          page.topic,
          files,
          posting -> {
            var group = posting.group();
            if (group.firstSeq() <= page.throughSeq && group.lastSeq() >= fromSeq) {
              page.steps.add(new OpenPage.Step(posting, run));
            }
            return group.lastSeq() < page.throughSeq;
          });
    } catch (IOException damagedOrDropped) {
      page.stop(new Page.Unavailable());
      return true;
    }
    if (page.steps.size() == before) return false;
    Collections.reverse(page.steps.subList(before, page.steps.size()));
    var oldest = page.steps.getLast().posting();
    return hasExpired(page, oldest.position()) || oldest.group().firstSeq() <= fromSeq;
  }

  /** If the page needs an expired entry at or before that position, it is answered. */
  private static boolean hasExpired(OpenPage page, long position) {
    if (position > page.expiredThrough) return false;
    page.stop(new Page.Expired(page.view.head()));
    return true;
  }
}
