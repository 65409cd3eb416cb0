package lantern.base.cluster;

import static java.util.stream.Collectors.joining;

import java.util.HashMap;
import java.util.Map;

/**
 * The config file's {@code lives}. A home's life is numbered, and an operator raises the number to
 * replace the home.
 *
 * @param raised the homes that are past their first life
 */
public record Lives(Map<Region, Integer> raised) {
  public static final int FIRST = 1;
  public static final int MAX = 999_999;
  public static final Lives UNSTATED = new Lives(Map.of());

  public int of(Region home) {
    return raised.getOrDefault(home, FIRST);
  }

  public Lives with(Region home, int life) {
    var next = new HashMap<>(raised);
    if (life == FIRST) next.remove(home);
    else next.put(home, life);
    return new Lives(Map.copyOf(next));
  }

  /** Why a home may not form again in a life that it has had, and the line to write. */
  public String askToRaise(Region home, int usedLife) {
    return "%s may have had life %d already, and only a later life fences its old machines. Put `%s` in the config file, give that to every process, and repeat the order"
        .formatted(home, usedLife, with(home, usedLife + 1).line());
  }

  /** As an operator writes it. */
  public String line() {
    return raised.entrySet().stream()
        .map(it -> it.getKey() + ": " + it.getValue())
        .sorted()
        .collect(joining(", ", "lives: {", "}"));
  }
}
