package lantern.base.admission;

import java.util.Collections;
import java.util.List;
import java.util.function.Consumer;
import lantern.base.fairness.Shares;
import lantern.base.meter.Usage;
import lantern.base.topic.Topic;

/** Bounds the memory of one process's unanswered publishes, by project. Safe on any thread. */
public final class InFlight {
  private final Shares<Party> shares;

  public InFlight(long maxBytes) {
    this.shares = new Shares<>(maxBytes);
  }

  /** For publishes that have passed a door in another process, and only need room in this one. */
  public PublishService bound(PublishService inside) {
    return (drafts, askedAtNanos, answer) ->
        SplitRequest.split(
            drafts, Topic::home, answer, (part, then) -> pass(inside, part, askedAtNanos, then));
  }

  private void pass(
      PublishService inside,
      List<Draft> drafts,
      long askedAtNanos,
      Consumer<List<Outcome>> answer) {
    var party = Party.of(drafts);
    long bytes = Draft.sizeBytes(drafts);
    if (!tryTake(party, bytes)) {
      answer.accept(Collections.nCopies(drafts.size(), Outcome.Refused.OVERLOADED));
      return;
    }
    inside.publish(
        drafts,
        askedAtNanos,
        outcomes -> {
          giveBack(party, bytes);
          answer.accept(outcomes);
        });
  }

  public Usage usage() {
    return new Usage("publish_bytes", shares.used(), shares.capacity());
  }

  boolean tryTake(Party party, long bytes) {
    return shares.tryTake(party, bytes);
  }

  void take(Party party, long bytes) {
    shares.take(party, bytes);
  }

  void giveBack(Party party, long bytes) {
    shares.giveBack(party, bytes);
  }
}
