package lantern.edge.port;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import lantern.edge.port.limits.ClientAdmission;

/**
 * Has a user's dead connections give way to a living one. TCP takes a quarter of an hour to notice
 * a peer that has vanished, and its topics would count against the token's limit until then. So
 * when that limit refuses a connection, each thread asks the user's others for a sign of life.
 */
final class StaleSockets {
  private static final long REVIEW_NANOS = MILLISECONDS.toNanos(500);

  /** Long enough for every thread to see it. */
  private static final long REFUSAL_LASTS_NANOS = 3 * REVIEW_NANOS;

  /** Counted in reviews, so that a pause of this process is not held against a client. */
  private static final int REVIEWS_TO_ANSWER = 8;

  private static final class Question {
    final long askedNanos;
    long reviewsLeft;

    Question(long askedNanos, long backlogNanos) {
      this.reviewsLeft = REVIEWS_TO_ANSWER + backlogNanos / REVIEW_NANOS;
      this.askedNanos = askedNanos;
    }
  }

  private final Subscribers subscribers;
  private final ClientAdmission admission;
  private final Map<Subscriber, Question> asked = new LinkedHashMap<>();

  /** Those that have just been refused, and so are alive. */
  private final Map<Subscriber, Long> refused = new LinkedHashMap<>();

  private long reviewedNanos;

  StaleSockets(Subscribers subscribers, ClientAdmission admission, long nowNanos) {
    this.subscribers = subscribers;
    this.admission = admission;
    this.reviewedNanos = nowNanos;
  }

  /** The time to half a second, which costs no look at the clock. */
  long roughNanos() {
    return reviewedNanos;
  }

  void noteRefused(Subscriber subscriber, String user, long nowNanos) {
    refused.put(subscriber, nowNanos);
    admission.atTokensLimit.put(user, nowNanos);
  }

  /** Call it once the socket has closed, since no budget counts it from then on. */
  void forget(Subscriber subscriber) {
    asked.remove(subscriber);
    refused.remove(subscriber);
  }

  void tick(long nowNanos) {
    if (nowNanos - reviewedNanos < REVIEW_NANOS) return;
    reviewedNanos = nowNanos;
    for (var one : List.copyOf(asked.entrySet())) judge(one.getKey(), one.getValue());
    if (!admission.atTokensLimit.isEmpty()) subscribers.all().forEach(this::askIfInTheWay);
    admission.atTokensLimit.values().removeIf(at -> nowNanos - at >= REFUSAL_LASTS_NANOS);
    refused.values().removeIf(at -> nowNanos - at >= REFUSAL_LASTS_NANOS);
  }

  private void askIfInTheWay(Subscriber one) {
    if (one.topicCount.user() instanceof String user
        && admission.atTokensLimit.containsKey(user)
        && !refused.containsKey(one)
        && asked.putIfAbsent(one, new Question(System.nanoTime(), one.backlogNanos())) == null) {
      one.askForSignOfLife();
    }
  }

  private void judge(Subscriber one, Question question) {
    if (--question.reviewsLeft > 0) return;
    asked.remove(one);
    if (one.session() != null && one.hasVanishedSince(question.askedNanos)) {
      one.dismiss(admission.count(ClientAdmission.Reason.SILENT));
    }
  }
}
