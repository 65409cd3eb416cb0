package lantern.base.admission;

import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import lantern.base.admission.AdmissionWindow.Entry;
import lantern.base.admission.Line.Waiter;
import lantern.base.cluster.Region;
import lantern.base.topic.Topic;

/**
 * Lets publishes in as fast as their home stores them. The rest wait in a {@link Line}, where they
 * have cost almost nothing yet, and are refused from there once the home is overloaded. So the
 * queues behind the door stay short, and what is refused never reaches them.
 *
 * <p>It belongs to one thread, on which {@code inside} must answer too.
 */
public final class AdmissionController {
  /** A request at the door. Its text need not have been parsed. */
  public interface Caller {
    /** Its turn has come. Empty if it needs nothing more: it was malformed, or its client left. */
    List<Draft> drafts();

    void answer(List<Outcome> outcomes);

    /** In place of both, if its turn never comes. */
    void refuse();
  }

  private record Parsed(List<Draft> drafts, Consumer<List<Outcome>> then) implements Caller {
    @Override
    public void answer(List<Outcome> outcomes) {
      then.accept(outcomes);
    }

    @Override
    public void refuse() {
      answer(Collections.nCopies(drafts.size(), Outcome.Refused.OVERLOADED));
    }
  }

  private final PublishService inside;
  private final InFlight memory;
  private final Region own;
  private final LongSupplier clock;
  private final Map<Region, Line> lines = new LinkedHashMap<>();
  private boolean isRefusing;

  public AdmissionController(
      PublishService inside, InFlight memory, Region own, LongSupplier nanoTime) {
    this.inside = inside;
    this.memory = memory;
    this.own = own;
    this.clock = nanoTime;
  }

  /** Any request would go straight in, so it is not worth finding out whose it is first. */
  public boolean isOpen() {
    long nowNanos = clock.getAsLong();
    for (var line : lines.values()) if (!line.isOpen(nowNanos)) return false;
    return true;
  }

  public boolean hasWaiting() {
    for (var line : lines.values()) if (!line.isEmpty()) return true;
    return false;
  }

  /** Whether some home is overloaded, as of the last turn. */
  public boolean isRefusing() {
    return isRefusing;
  }

  /** Whether to refuse a request without so much as reading the rest of it. */
  public boolean turnsAway(Party party, long bytes, boolean isRetry, long cameAtNanos) {
    long nowNanos = clock.getAsLong();
    return lineOf(party, nowNanos).turnsAway(party, bytes, isRetry, cameAtNanos, nowNanos);
  }

  /** Takes a request whose text looks like that party's. */
  public void knock(Party party, long bytes, long askedAtNanos, Caller caller) {
    knock(new Waiter(party, bytes, askedAtNanos, askedAtNanos, caller));
  }

  private void knock(Waiter waiter) {
    long nowNanos = clock.getAsLong();
    var line = lineOf(waiter.party(), nowNanos);
    if (line.letsStraightIn(waiter, nowNanos)) letIn(waiter, line, nowNanos);
    else if (memory.tryTake(waiter.party(), waiter.bytes())) line.add(waiter);
    else refuseForMemory(waiter.caller(), line, nowNanos);
  }

  /** Takes a parsed request. Each home's part, and each large project's, has its own fate. */
  public void publish(List<Draft> drafts, long askedAtNanos, Consumer<List<Outcome>> answer) {
    publish(drafts, askedAtNanos, askedAtNanos, answer);
  }

  /**
   * @param cameAtNanos when it reached this process. Its journey is no sign of a queue
   */
  public void publish(
      List<Draft> drafts, long askedAtNanos, long cameAtNanos, Consumer<List<Outcome>> answer) {
    var remains = new Remains(memory);
    SplitRequest.split(
        drafts,
        Topic::home,
        answer,
        (part, partAnswer) -> {
          var party = Party.of(part);
          long bytes = Draft.sizeBytes(part);
          boolean isWhole = part.size() == drafts.size();
          var caller =
              new Parsed(part, isWhole ? partAnswer : remains.watch(party, part, partAnswer));
          if (turnsAway(party, bytes, false, cameAtNanos)) caller.refuse();
          else knock(new Waiter(party, bytes, askedAtNanos, cameAtNanos, caller));
        });
    remains.count();
  }

  /** Its own thread cannot keep up, whichever home the requests are for. */
  public void noteOverload(long nowNanos) {
    lines.values().forEach(line -> line.window.noteOverload(nowNanos));
  }

  /** Call it after answers have come. Returns the latest time for the next turn. */
  public long turn(long nowNanos) {
    long nextNanos = Long.MAX_VALUE;
    isRefusing = false;
    for (var line : lines.values()) isRefusing |= line.window.isOverloaded(nowNanos);
    if (!hasWaiting()) return nextNanos;
    // Letting a request in may open another home's line.
    for (var line : List.copyOf(lines.values())) {
      while (line.takeNext(nowNanos) instanceof Waiter waiter) {
        memory.giveBack(waiter.party(), waiter.bytes());
        letIn(waiter, line, nowNanos);
      }
      for (var waiter : line.takeOverdue(nowNanos)) {
        memory.giveBack(waiter.party(), waiter.bytes());
        line.window.noteRefused(waiter.bytes(), nowNanos);
        waiter.caller().refuse();
      }
    }
    for (var line : lines.values()) {
      if (!line.isEmpty()) nextNanos = Math.min(nextNanos, line.sweepAtNanos());
    }
    return nextNanos;
  }

  private void letIn(Waiter waiter, Line line, long nowNanos) {
    var party = waiter.party();
    var caller = waiter.caller();
    var drafts = caller.drafts();
    if (drafts.isEmpty()) return;
    for (var draft : drafts) {
      if (party.owns(draft)) continue;
      publish(drafts, waiter.askedAtNanos(), waiter.cameAtNanos(), caller::answer);
      return;
    }
    long bytes = Draft.sizeBytes(drafts);
    if (!memory.tryTake(party, bytes)) {
      refuseForMemory(new Parsed(drafts, caller::answer), line, nowNanos);
      return;
    }
    var entry = line.window.noteIn(bytes, waiter.askedAtNanos(), nowNanos);
    boolean isLight = line.noteIn(waiter, bytes);
    inside.publish(
        drafts,
        waiter.askedAtNanos(),
        outcomes -> {
          memory.giveBack(party, bytes);
          line.window.noteOut(bytes);
          line.noteOut(waiter, bytes, isLight);
          measure(line, drafts, outcomes, entry);
          caller.answer(outcomes);
        });
  }

  private void measure(Line line, List<Draft> drafts, List<Outcome> outcomes, Entry entry) {
    long stored = 0;
    long refused = 0;
    int queuedMillis = Outcome.Stored.UNTOLD;
    for (int i = 0; i < outcomes.size(); i++) {
      if (outcomes.get(i) instanceof Outcome.Stored done) {
        stored += drafts.get(i).sizeBytes();
        queuedMillis = Math.max(queuedMillis, done.queuedMillis());
      } else if (outcomes.get(i) == Outcome.Refused.OVERLOADED) {
        refused += drafts.get(i).sizeBytes();
      }
    }
    long nowNanos = clock.getAsLong();
    if (stored > 0) line.window.noteStored(stored, entry, queuedMillis, nowNanos);
    if (refused > 0) line.window.noteRefusedInside(refused, entry, nowNanos);
  }

  /** A home that holds less than another is not the one that is short of time. */
  private void refuseForMemory(Caller caller, Line line, long nowNanos) {
    if (lines.values().stream().allMatch(other -> other.heldBytes() <= line.heldBytes())) {
      line.window.noteOverload(nowNanos);
    }
    caller.refuse();
  }

  private Line lineOf(Party party, long nowNanos) {
    if (lines.get(party.home()) instanceof Line line) return line;
    var line = new Line(!party.home().equals(own), nowNanos);
    lines.put(party.home(), line);
    return line;
  }
}
