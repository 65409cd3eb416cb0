package lantern.storage.replay;

import java.util.ArrayList;
import java.util.List;
import lantern.base.batch.TopicDigest;
import lantern.base.topic.TopicEvent;
import lantern.base.topic.Topics.Answer;
import lantern.base.topic.Topics.Page;

/** A page that a pass is looking up, and then filling. It is answered at most once. */
final class OpenPage {
  /** Where some of its events lie. */
  record Step(Posting posting, Run run) {}

  final WaitingRead request;
  final View view;
  final TopicDigest topic;
  final long throughSeq;
  final int maxBytes;
  final long expiredThrough;

  /** Newest first. Once the search is over, the last leads to its next event. */
  final List<Step> steps = new ArrayList<>();

  private final List<TopicEvent> events = new ArrayList<>();
  private long nextSeq;
  private long bytes;
  private boolean isAnswered;

  OpenPage(WaitingRead request, View view) {
    this.request = request;
    this.view = view;
    this.topic = TopicDigest.of(request.read().topic());
    this.nextSeq = request.read().after().seq() + 1;
    this.maxBytes = request.read().maxBytes();
    this.throughSeq = request.read().after().seq() + request.eventsWanted(view);
    this.expiredThrough = request.expiredThrough(view);
  }

  long nextSeq() {
    return nextSeq;
  }

  boolean isAnswered() {
    return isAnswered;
  }

  /** Once the search is over: its cursor came in time, and expiry has since overtaken it. */
  boolean needsExpiredEvents() {
    return !steps.isEmpty() && steps.getLast().posting.position() <= view.expiredThrough();
  }

  /**
   * Drops the steps after a gap in their numbers. The runs have one for a moment when the log is
   * trimmed while they are rebuilt. The next page then starts in the gap, and finds it expired.
   */
  void endAtGap() {
    for (int i = steps.size() - 1; i > 0; i--) {
      long lastSeq = steps.get(i).posting.group().lastSeq();
      if (steps.get(i - 1).posting.group().firstSeq() == lastSeq + 1) continue;
      steps.subList(0, i).clear();
      return;
    }
  }

  /**
   * Takes the event at {@link #nextSeq} if it fits, and answers once full. True if it wants more.
   */
  boolean offer(TopicEvent event) {
    bytes += event.data().length;
    boolean fits = events.isEmpty() || bytes <= maxBytes;
    if (fits) events.add(event);
    nextSeq++;
    if (!fits || event.seq() == throughSeq) answer(new Page.Events(events, view.head()));
    return !isAnswered;
  }

  /** Answers with the events so far or, if there is none, with the reason. */
  void stop(Page reason) {
    answer(events.isEmpty() ? reason : new Page.Events(events, view.head()));
  }

  void answer(Answer answer) {
    isAnswered = true;
    request.answer(answer);
  }
}
