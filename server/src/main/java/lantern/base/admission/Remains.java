package lantern.base.admission;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The topics and outcomes of a request's answered parts, which stay in memory until its last part
 * is answered. They count against a party that is still waiting: that one keeps them there, and it
 * can be refused next time, whereas a part that was refused holds nothing.
 */
final class Remains {
  /** An outcome and a topic, less the topic's name. */
  private static final int EVENT_BYTES = 128;

  private final InFlight memory;
  private final List<Party> waiting = new ArrayList<>();
  private long bytes;
  private @Nullable Party payer;
  private long paidBytes;

  Remains(InFlight memory) {
    this.memory = memory;
  }

  /** Returns where to answer that part. */
  Consumer<List<Outcome>> watch(Party party, List<Draft> part, Consumer<List<Outcome>> answer) {
    waiting.add(party);
    long ownBytes = part.stream().mapToLong(it -> EVENT_BYTES + it.topic().name().length()).sum();
    return outcomes -> {
      waiting.remove(party);
      bytes += ownBytes;
      count();
      answer.accept(outcomes);
    };
  }

  /** Also call it once every part has been watched, since some may have been refused at once. */
  void count() {
    if (payer != null) memory.giveBack(payer, paidBytes);
    payer = waiting.isEmpty() ? null : waiting.getFirst();
    paidBytes = bytes;
    if (payer != null) memory.take(payer, paidBytes);
  }
}
