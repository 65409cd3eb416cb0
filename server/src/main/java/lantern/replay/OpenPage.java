package lantern.replay;

import java.util.ArrayList;
import java.util.List;
import lantern.batch.TopicDigest;
import lantern.topic.Event;
import lantern.topic.Topics.Page;

/** A page that is being filled. It is answered once. */
final class OpenPage {
  /** Keeps the search for a small page short, however many events it would allow. */
  private static final int MIN_EVENT_BYTES = 16;

  private static final int MAX_EVENTS = 4096;

  final WaitingRead request;
  final View view;
  final TopicDigest topic;
  final boolean isShared;
  final long throughSeq;
  private final List<Event> events = new ArrayList<>();
  private long bytes;
  private boolean isAnswered;

  OpenPage(WaitingRead request, View view, EventCache cache) {
    var read = request.read();
    int maxEvents =
        Math.clamp(Math.min(read.maxEvents(), read.maxBytes() / MIN_EVENT_BYTES), 1, MAX_EVENTS);
    this.request = request;
    this.view = view;
    this.topic = TopicDigest.of(read.topic());
    this.isShared = cache.isShared(topic);
    this.throughSeq = Math.min(view.head().seq(), read.after().seq() + maxEvents);
  }

  long nextSeq() {
    return request.read().after().seq() + events.size() + 1;
  }

  long expiredThrough() {
    return request.expiredThrough(view);
  }

  boolean isAnswered() {
    return isAnswered;
  }

  /** Takes the event at {@link #nextSeq} if it fits, and answers once the page is full. */
  void offer(Event event) {
    bytes += event.data().length;
    boolean fits = events.isEmpty() || bytes <= request.read().maxBytes();
    if (fits) events.add(event);
    if (!fits || event.seq() == throughSeq) send();
  }

  /** Answers with the events so far, of which there must be some. */
  private void send() {
    answer(new Page.Events(events, view.head()));
  }

  /** Answers with the events so far or, if there is none, with the reason. */
  void stop(Page reason) {
    if (events.isEmpty()) answer(reason);
    else send();
  }

  private void answer(Page page) {
    isAnswered = true;
    request.answer().accept(page);
  }
}
