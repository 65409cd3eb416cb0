package lantern.node.admin;

import static java.util.stream.Collectors.toMap;

import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.function.BinaryOperator;
import java.util.stream.Stream;
import lantern.node.admin.ClusterView.RegionView;
import lantern.replication.fence.OldMachine;

/**
 * A replica of a home that was replaced.
 *
 * @param tenure tells one replaced home from another of the same name
 * @param state {@code fenced} or {@code running}
 */
public record OldMachineView(String home, String tenure, String id, String state) {
  private static final List<String> STATES =
      Stream.of(OldMachine.State.values()).map(OldMachineView::label).toList();

  static OldMachineView of(OldMachine it) {
    return new OldMachineView(
        it.home().name(), Long.toHexString(it.tenure()), it.id().name(), label(it.state()));
  }

  /** Each machine once. Release 0.8.0 also reports those that are silent. */
  static List<OldMachineView> of(List<RegionView> regions) {
    return regions.stream()
        .flatMap(region -> region.states().stream())
        .flatMap(state -> state.oldMachines().stream())
        .filter(it -> STATES.contains(it.state))
        .collect(
            toMap(
                it -> List.of(it.tenure, it.id),
                it -> it,
                BinaryOperator.maxBy(Comparator.comparingInt(it -> STATES.indexOf(it.state)))))
        .values()
        .stream()
        .sorted(
            Comparator.comparing(OldMachineView::home)
                .thenComparing(OldMachineView::tenure)
                .thenComparing(OldMachineView::id, Diagnosis.NUMBERS_IN_ORDER))
        .toList();
  }

  public boolean has(OldMachine.State other) {
    return state.equals(label(other));
  }

  private static String label(OldMachine.State state) {
    return state.name().toLowerCase(Locale.ROOT);
  }
}
