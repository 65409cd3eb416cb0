package lantern.replication.fence;

import java.util.List;
import java.util.stream.Stream;
import lantern.base.cluster.Region;
import lantern.base.peer.WireReader;
import lantern.base.peer.WireWriter;
import lantern.replication.history.Tenure;

/**
 * What release 0.8.0 had decided. The homes that it replaced and their successors all count as life
 * 1, so only their {@linkplain Tenure tenures} tell them apart.
 *
 * @param ended the tenures that it replaced
 * @param heirs those that it found at listed addresses since. Any other of their home was given up.
 */
public record FormerFence(List<Row> ended, List<Row> heirs) {
  public static final FormerFence NONE = new FormerFence(List.of(), List.of());

  /** Twice what 0.8.0 kept. */
  private static final int ROWS_MAX = 128;

  public record Row(Region home, long tenure) {
    static Row read(WireReader in) {
      return new Row(new Region(in.text()), in.int64());
    }

    /** With no epoch, and two empty lists of machines. */
    void write(WireWriter out) {
      out.text(home.name()).int64(tenure).int64(0).number(0).number(0);
    }
  }

  boolean hasEnded(long tenure) {
    return !ended.isEmpty() && ended.stream().anyMatch(it -> it.tenure == tenure);
  }

  boolean hasHeir(Region home) {
    return !heirs.isEmpty() && heirs.stream().anyMatch(it -> it.home.equals(home));
  }

  boolean wasGivenUp(Region home, long tenure) {
    return tenure != 0 && hasHeir(home) && !heirs.contains(new Row(home, tenure));
  }

  FormerFence plus(FormerFence more) {
    return new FormerFence(union(ended, more.ended), union(heirs, more.heirs));
  }

  /** Takes a tenure that works at its home's listed addresses. */
  FormerFence finding(Region home, Tenure tenure) {
    if (hasEnded(tenure.id()) || !(tenure.isOrdered() || hasHeir(home))) return this;
    var replaced = tenure.predecessors().stream().map(it -> new Row(home, it)).toList();
    return plus(new FormerFence(replaced, List.of(new Row(home, tenure.id()))));
  }

  FormerFence ending(Region home, long tenure) {
    return plus(new FormerFence(List.of(new Row(home, tenure)), List.of()));
  }

  private static List<Row> union(List<Row> some, List<Row> more) {
    return Stream.concat(some.stream(), more.stream()).distinct().limit(ROWS_MAX).toList();
  }

  static FormerFence read(WireReader in) {
    return new FormerFence(in.list(() -> Row.read(in)), in.list(() -> Row.read(in)));
  }

  void write(WireWriter out) {
    out.list(ended, it -> it.write(out)).list(heirs, it -> it.write(out));
  }
}
