package lantern.lab.bench.load;

import lantern.lab.bench.history.Violation;
import lantern.lab.bench.history.Violation.Kind;
import lantern.lab.bench.report.Audit;
import lantern.lab.bench.workload.Stamp;
import org.jspecify.annotations.Nullable;

/** One viewer's place in one topic, kept over reconnects. Its methods return what was wrong. */
final class CheckedTopic {
  final int topic;
  int seq;
  int digest;

  /** Null until the first answer gives a cursor. */
  @Nullable String epoch;

  /** Whether the present connection has answered for it. */
  boolean confirmed;

  /** An unsubscribe is on its way; events may come until it is answered. */
  boolean leaving;

  /** How many times in a row the server has asked for it to be tried again. */
  int refusals;

  CheckedTopic(int topic) {
    this.topic = topic;
  }

  String describe(int head, boolean hasConnection) {
    String answer = hasConnection && confirmed ? "answered" : "unanswered, refusals " + refusals;
    return "topic %d at %d of %d, %s".formatted(topic, seq, head, answer);
  }

  @Nullable String cursor() {
    return epoch == null ? null : epoch + "-" + seq;
  }

  @Nullable Violation subscribed(String inEpoch, int atSeq) {
    Violation wrong = epoch == null || atSeq == seq ? null : jump(atSeq);
    if (epoch == null || atSeq != seq || atSeq == 0) restart(inEpoch, atSeq);
    confirmed = true;
    refusals = 0;
    return wrong;
  }

  void restart(String inEpoch, int atSeq) {
    epoch = inEpoch.intern();
    seq = atSeq;
    digest = atSeq == 0 ? 0 : Audit.PARTIAL;
    confirmed = true;
  }

  @Nullable Violation event(int eventSeq, Stamp stamp) {
    Violation wrong = eventSeq == seq + 1 ? null : jump(eventSeq);
    boolean whole = wrong == null && digest != Audit.PARTIAL;
    digest = whole ? digest + stamp.digest(eventSeq) : Audit.PARTIAL;
    seq = eventSeq;
    return wrong;
  }

  private Violation jump(int toSeq) {
    return new Violation(
        Kind.ofJump(seq, toSeq), "topic " + topic + " went from " + seq + " to " + toSeq);
  }
}
