package lantern.replication.history;

import java.util.List;
import lantern.base.cluster.Region;
import lantern.base.peer.WireReader;
import lantern.base.peer.WireWriter;

/**
 * One life of a home: it starts when the home forms, and ends when the home is replaced. New epochs
 * and new machines do not end it, so it is what a fence names.
 *
 * @param id the same in all the home's lanes, and never 0
 * @param isOrdered the home was formed with {@code --accept-loss}, and has not been restored since.
 *     Only such a tenure replaces another.
 * @param predecessors the tenures that other regions took for this home before it formed
 */
public record Tenure(long id, boolean isOrdered, List<Long> predecessors) {
  /** That of a configuration which names none. See {@link #orElseThatOf}. */
  public static final Tenure UNNAMED = plain(0);

  /** One that replaces no other. */
  public static Tenure plain(long id) {
    return new Tenure(id, false, List.of());
  }

  /** An unnamed tenure goes by its lineage's root or, if 0.5.0 formed it, by its home's name. */
  public Tenure orElseThatOf(Lineage lineage, Region home) {
    if (id != 0) return this;
    long root = lineage.root().end().epoch().value();
    return plain(root != 0 ? root : Long.MIN_VALUE | home.name().hashCode());
  }

  public static Tenure read(WireReader in) {
    return in.nested(() -> new Tenure(in.int64(), in.flag(), in.packed(in::int64)));
  }

  public void write(WireWriter out) {
    out.nested(() -> out.int64(id).flag(isOrdered).packed(predecessors, out::int64));
  }
}
