package lantern.node.admin;

import java.util.List;
import java.util.function.ToIntFunction;
import lantern.base.cluster.Lives;
import lantern.replication.fence.HomeLife;

/** What one replica has on a home's life. See {@link HomeLife}. */
public record LifeView(String home, int filed, int known, int used) {
  static LifeView of(HomeLife it) {
    return new LifeView(it.home().name(), it.filed(), it.known(), it.used());
  }

  /** The highest number of that kind which any of these replicas has for a home. */
  public static int highest(List<ReplicaState> states, String home, ToIntFunction<LifeView> kind) {
    return states.stream()
        .flatMap(state -> state.lives().stream())
        .filter(it -> it.home.equals(home))
        .mapToInt(kind)
        .reduce(Lives.FIRST, Math::max);
  }
}
