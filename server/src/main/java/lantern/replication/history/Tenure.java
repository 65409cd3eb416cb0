package lantern.replication.history;

import java.util.List;
import lantern.base.cluster.Lives;
import lantern.base.cluster.Region;
import lantern.base.peer.WireReader;
import lantern.base.peer.WireWriter;

/**
 * What a lane's log says of its home's life. Release 0.8.0 had no numbers, and told lives apart by
 * the other parts. They are kept for the homes that it replaced.
 *
 * @param id the same in all the home's lanes
 * @param isOrdered 0.8.0 formed the home with {@code --accept-loss}
 * @param predecessors the ids of those that it then replaced
 * @param life the one in which the home last formed or recovered
 */
public record Tenure(long id, boolean isOrdered, List<Long> predecessors, int life) {
  /** That of a configuration which names none. See {@link #orElseThatOf}. */
  public static final Tenure UNNAMED = new Tenure(0, false, List.of(), Lives.FIRST);

  /** The same id, with no claim that 0.8.0 would act on. */
  public Tenure inLife(int number) {
    return new Tenure(id, false, List.of(), number);
  }

  /** An unnamed tenure goes by its lineage's root or, if 0.5.0 formed it, by its home's name. */
  public Tenure orElseThatOf(Lineage lineage, Region home) {
    if (id != 0) return this;
    long root = lineage.root().end().epoch().value();
    return new Tenure(
        root != 0 ? root : Long.MIN_VALUE | home.name().hashCode(), false, List.of(), life);
  }

  public static Tenure read(WireReader in) {
    return in.nested(
        () ->
            new Tenure(
                in.int64(),
                in.flag(),
                in.packed(in::int64),
                in.hasMore() ? readLife(in) : Lives.FIRST));
  }

  public static int readLife(WireReader in) {
    return in.below(Lives.MAX + 1);
  }

  public void write(WireWriter out) {
    out.nested(() -> out.int64(id).flag(isOrdered).packed(predecessors, out::int64).number(life));
  }
}
