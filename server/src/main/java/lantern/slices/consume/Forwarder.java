package lantern.slices.consume;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import lantern.base.admission.Draft;
import lantern.base.admission.Outcome;
import lantern.base.fairness.FairQueue;
import lantern.base.peer.WireReader;
import lantern.slices.message.SliceReply;
import lantern.slices.message.SliceRequest;
import org.jspecify.annotations.Nullable;

/**
 * Passes a gateway's publishes to its replica. Each is sent at most once: it waits here while the
 * replica is in doubt, and once it has left, only that replica can say what became of it.
 */
final class Forwarder {
  /** This leaves half of the 3 s in which a publish is written or never will be. */
  private static final long HOLD_NANOS = MILLISECONDS.toNanos(1500);

  private static final long ANSWER_WITHIN_NANOS = MILLISECONDS.toNanos(4800);
  private static final int LINK_FULL_BYTES = 4 << 20;

  private record Call(List<Draft> drafts, long askedAtNanos, Consumer<List<Outcome>> caller) {
    void answerAll(Outcome outcome) {
      caller.accept(Collections.nCopies(drafts.size(), outcome));
    }
  }

  private record Sent(Call call, Contact to) {}

  /** Projects take turns. The client port bounds the bytes of publishes that await an answer. */
  private final FairQueue<String, Call> held = new FairQueue<>();

  private final Map<Long, Sent> sent = new LinkedHashMap<>();
  private long lastId;

  void add(List<Draft> drafts, long askedAtNanos, Consumer<List<Outcome>> caller) {
    held.add(
        Draft.projectOf(drafts), new Call(drafts, askedAtNanos, caller), Draft.sizeBytes(drafts));
  }

  void send(Contact to, long nowNanos) {
    while (!held.isEmpty() && to.isAnswering(nowNanos) && to.link.queuedBytes() < LINK_FULL_BYTES) {
      send(held.takeNext().item(), to, nowNanos);
    }
  }

  private void send(Call call, Contact to, long nowNanos) {
    sent.put(++lastId, new Sent(call, to));
    to.publishes++;
    long askedAtNanos = to.link.toPeerNanos(call.askedAtNanos);
    to.batcher.add(new SliceRequest.Publish(lastId, askedAtNanos, call.drafts), nowNanos);
  }

  void take(Contact from, SliceReply.Outcomes reply) {
    var asked = sent.get(reply.publishId());
    if (asked == null) return;
    if (!asked.to.equals(from) || reply.outcomes().size() != asked.call.drafts.size()) {
      throw new WireReader.Malformed("a reply does not fit its publish");
    }
    sent.remove(reply.publishId());
    from.publishes--;
    asked.call.caller.accept(reply.outcomes());
  }

  /** There is no replica to wait for. */
  void refuseHeld() {
    while (!held.isEmpty()) held.takeNext().item().answerAll(Outcome.Refused.HOME_UNREACHABLE);
  }

  /** Answers those that have waited too long, or whose replica is lost, or silent and replaced. */
  void expire(@Nullable Contact active, long nowNanos) {
    boolean isSlow = active != null && active.isAnswering(nowNanos);
    var refusal = isSlow ? Outcome.Refused.OVERLOADED : Outcome.Refused.HOME_UNREACHABLE;
    for (var call : held.takeIf(it -> nowNanos - it.askedAtNanos > HOLD_NANOS))
      call.answerAll(refusal);
    for (var all = sent.values().iterator(); all.hasNext(); ) {
      var one = all.next();
      boolean isLost =
          one.to.equals(active) ? one.to.link.isClosed() : !one.to.isAnswering(nowNanos);
      if (!isLost && nowNanos - one.call.askedAtNanos < ANSWER_WITHIN_NANOS) continue;
      all.remove();
      one.to.publishes--;
      one.call.answerAll(new Outcome.Unknown());
    }
  }
}
