package lantern.edge.delivery;

import static java.util.Objects.requireNonNull;

import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** A queue for each project, served round robin, so that none waits behind another's crowd. */
final class Rota<T> {
  private final SequencedMap<String, ArrayDeque<T>> queues = new LinkedHashMap<>();

  void add(String project, T member) {
    queueOf(project).addLast(member);
  }

  /** It goes before the rest of its project. */
  void addFirst(String project, T member) {
    queueOf(project).addFirst(member);
  }

  boolean isEmpty() {
    return queues.isEmpty();
  }

  /** The project whose turn is nearest, among those that may have one. */
  @Nullable String next(Predicate<String> mayHaveTurn) {
    for (String project : queues.keySet()) if (mayHaveTurn.test(project)) return project;
    return null;
  }

  /** Takes the longest waiting member of a project that has one, and sends it to the back. */
  T take(String project) {
    var queue = requireNonNull(queues.get(project));
    T member = queue.removeFirst();
    if (queue.isEmpty()) queues.remove(project);
    else queues.putLast(project, queue);
    return member;
  }

  private ArrayDeque<T> queueOf(String project) {
    return queues.computeIfAbsent(project, _ -> new ArrayDeque<>(4));
  }
}
