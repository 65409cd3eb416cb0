package lantern.publish;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/**
 * Bounds the publishes that await their answer, by project, on the thread that read them. A project
 * that offers more than its home can take soon holds its share, and is then let in only as fast as
 * it is answered. So goodput stays level, and what is refused costs the core thread nothing.
 */
public final class Door implements Publisher {
  private final Publisher inside;
  private final InFlight unanswered;

  /** The doors of a process's threads have the same {@code unanswered}. */
  public Door(Publisher inside, InFlight unanswered) {
    this.inside = inside;
    this.unanswered = unanswered;
  }

  @Override
  public void publish(List<Draft> drafts, Consumer<List<Outcome>> answer) {
    var taken = Draft.bytesByProject(drafts);
    int projects = taken.size();
    taken.entrySet().removeIf(part -> !unanswered.tryTake(part.getKey(), part.getValue()));
    var admitted =
        taken.size() == projects
            ? drafts
            : drafts.stream().filter(draft -> taken.containsKey(draft.topic().project())).toList();
    long sinceNanos = unanswered.nowNanos();
    Consumer<List<Outcome>> leave =
        outcomes -> {
          taken.forEach(unanswered::giveBack);
          if (!outcomes.isEmpty() && outcomes.getFirst() instanceof Outcome.Stored)
            unanswered.stored(sinceNanos);
          answer.accept(
              taken.size() == projects ? outcomes : withRefusals(drafts, taken, outcomes));
        };
    if (admitted.isEmpty()) leave.accept(List.of());
    else inside.publish(admitted, leave);
  }

  private static List<Outcome> withRefusals(
      List<Draft> drafts, Map<String, Long> admitted, List<Outcome> outcomes) {
    var all = new ArrayList<Outcome>(drafts.size());
    var next = outcomes.iterator();
    for (var draft : drafts) {
      all.add(
          admitted.containsKey(draft.topic().project()) ? next.next() : Outcome.Refused.OVERLOADED);
    }
    return all;
  }
}
