package lantern.base.seal;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.atomic.LongAdder;
import lantern.base.cluster.CopyOnWriteMap;
import lantern.base.cluster.Region;
import org.jspecify.annotations.Nullable;

/** Where one process's clients and peers exchange their seals, for every home. */
public final class SealDesk {
  /**
   * What a client brings for one home.
   *
   * @param seal null if it has none that must be cleared
   */
  public record Shown(Region home, @Nullable Seal seal) {
    public static boolean hasHome(List<Shown> all, Region home) {
      for (var one : all) if (one.home.equals(home)) return true;
      return false;
    }
  }

  /** What a replica of the home makes of a seal. */
  public enum Verdict {
    SOUND,
    /** Forged, or signed before the home was rebuilt. */
    UNSIGNED,
    ROLLBACK
  }

  /** Since the process started. */
  public record SealCounts(long shown, Map<Verdict, Long> judged) {}

  private final Map<Region, HomeSeals> homes = new CopyOnWriteMap<>();
  private final LongAdder shown = new LongAdder();
  private final Map<Verdict, LongAdder> judged = new EnumMap<>(Verdict.class);

  public SealDesk(List<Region> regions) {
    add(regions);
    for (var verdict : Verdict.values()) judged.put(verdict, new LongAdder());
  }

  public void add(List<Region> regions) {
    regions.forEach(home -> homes.computeIfAbsent(home, HomeSeals::new));
  }

  /** The home must exist. */
  public HomeSeals of(Region home) {
    return requireNonNull(homes.get(home));
  }

  /**
   * Reads a client's list of seals and homes' names, separated by commas. Each home's first item
   * counts. A client cannot mend a seal that is garbled, so that is taken for none.
   */
  public List<Shown> read(String list) {
    var all = new ArrayList<Shown>(1);
    for (String item : list.split(",", -1)) {
      int colon = item.indexOf(':');
      var home = new Region((colon < 0 ? item : item.substring(0, colon)).strip());
      if (!homes.containsKey(home) || Shown.hasHome(all, home)) continue;
      if (colon >= 0) shown.increment();
      var seal = colon < 0 ? null : of(home).unlessCleared(item.substring(colon + 1).strip());
      all.add(new Shown(home, seal));
    }
    return all;
  }

  /** See {@link HomeSeals#exchange}. */
  public Optional<Seal> exchange(Shown shown, @Nullable String user) {
    return of(shown.home).exchange(shown.seal, user);
  }

  /** A peer with a newer config file may know of more homes. */
  public Optional<SealAnswer> answer(SealQuestion question, Object peer) {
    return Optional.ofNullable(homes.get(question.home())).flatMap(it -> it.answer(question, peer));
  }

  public void take(SealAnswer answer) {
    if (homes.get(answer.newest().home()) instanceof HomeSeals home) home.take(answer);
  }

  public void count(Verdict verdict) {
    requireNonNull(judged.get(verdict)).increment();
  }

  public SealCounts counts() {
    var sums = new EnumMap<Verdict, Long>(Verdict.class);
    judged.forEach((verdict, count) -> sums.put(verdict, count.sum()));
    return new SealCounts(shown.sum(), sums);
  }
}
