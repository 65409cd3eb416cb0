package lantern.node.cli;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.joining;
import static java.util.stream.Collectors.toList;
import static lantern.node.cli.Terminal.table;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import lantern.base.cluster.Lives;
import lantern.node.admin.BottleneckView;
import lantern.node.admin.ClusterView;
import lantern.node.admin.ClusterView.Problem;
import lantern.node.admin.ClusterView.RegionView;
import lantern.node.admin.GatewayView.Standing;
import lantern.node.admin.LifeView;
import lantern.node.admin.OldMachineView;
import lantern.node.admin.ReplicaState;
import lantern.replication.fence.OldMachine.State;
import lantern.storage.disk.GuardState;

/** A cluster as text whose size follows the number of regions, not of replicas. */
final class StatusScreen {
  private static final int PROBLEMS_MAX = 10;
  private static final int BOTTLENECKS_MAX = 5;
  private static final int NAMES_MAX = 3;
  private static final String RSA_IS_DEAR =
      "an RSA certificate in client_tls makes each handshake about four times dearer, and so slows a"
          + " storm of reconnects; use an EC (P-256) one";

  private StatusScreen() {}

  static String of(ClusterView view) {
    return Stream.of(
            regions(view),
            columns(view),
            lags(view),
            bottlenecks(view.bottlenecks()),
            view.upgrade().hasFinished() ? "" : Terminal.oneLine(view.upgrade().describe()),
            lives(view),
            oldMachines(view.oldMachines()),
            note(
                view,
                state -> state.disk().hasGuard(GuardState.ON_DATA_VOLUME),
                GuardState.ON_DATA_VOLUME.advice()),
            note(view, ReplicaState::rsaForClients, RSA_IS_DEAR),
            problems(view.problems()))
        .filter(part -> !part.isEmpty())
        .collect(joining("\n\n"));
  }

  private static String regions(ClusterView view) {
    var header =
        List.of(
            "REGION",
            "READY",
            "LANES LED",
            "GATEWAYS",
            "CONNECTIONS",
            "LEAST DISK FREE",
            "FEATURE LEVEL");
    return table(header, view.regions().stream().map(StatusScreen::regionRow));
  }

  private static List<String> regionRow(RegionView region) {
    List<ReplicaState> states = region.states();
    long ready = states.stream().filter(state -> state.notReady() == null).count();
    long led = states.stream().flatMap(state -> state.leads().stream()).distinct().count();
    var free = states.stream().mapToLong(state -> state.disk().freeBytes()).min();
    var level = states.stream().mapToInt(state -> state.upgrade().level()).min();
    return List.of(
        region.region(),
        ready + "/" + region.replicas().size(),
        led + "/" + region.lanes(),
        gateways(region),
        String.format(Locale.ROOT, "%,d", sum(states, StatusScreen::connections)),
        free.isEmpty() ? "-" : String.format(Locale.ROOT, "%.1f GB", free.getAsLong() / 1e9),
        level.isEmpty() ? "-" : String.valueOf(level.getAsInt()));
  }

  private static String gateways(RegionView region) {
    long lost = region.count(Standing.LOST);
    return region.count(Standing.READY) + (lost == 0 ? "" : ", " + lost + " lost");
  }

  /** With those of its gateways. */
  private static long connections(ReplicaState state) {
    return state.clients().connections()
        + state.gateways().stream().mapToLong(gateway -> gateway.clients().connections()).sum();
  }

  private static String columns(ClusterView view) {
    int most = view.regions().stream().mapToInt(it -> it.wholeKeepers().size()).max().orElse(0);
    if (most == 0) return "";
    return table(
        row("WHOLE KEEPERS", IntStream.range(0, most).mapToObj(number -> "column " + number)),
        view.regions().stream()
            .filter(region -> !region.wholeKeepers().isEmpty())
            .map(region -> columnsRow(region, most)));
  }

  private static List<String> columnsRow(RegionView region, int width) {
    var counts = region.wholeKeepers().stream().map(String::valueOf);
    return row(
        "in " + region.region(), Stream.concat(counts, Stream.generate(() -> "-")).limit(width));
  }

  /** One row for each region, one column for each home. */
  private static String lags(ClusterView view) {
    var homes = view.regions().stream().map(RegionView::region).toList();
    return table(
        row("WORST LAG FROM", homes.stream()),
        view.regions().stream()
            .map(region -> row("in " + region.region(), homes.stream().map(h -> lag(region, h)))));
  }

  private static String lag(RegionView region, String home) {
    var seen =
        region.states().stream()
            .flatMap(state -> state.homes().stream())
            .filter(standing -> standing.home().equals(home))
            .toList();
    if (seen.isEmpty()) return region.states().isEmpty() ? "-" : "not kept";
    var linked = seen.stream().filter(standing -> !standing.state().equals("cut_off")).toList();
    if (linked.isEmpty()) return "cut off";
    var worst =
        linked.stream().map(ReplicaState.Home::lagMs).filter(Objects::nonNull).max(Long::compare);
    return worst.map(millis -> millis + " ms").orElse("never heard") + detours(region, home);
  }

  private static String detours(RegionView region, String home) {
    String parents =
        region.states().stream()
            .flatMap(state -> state.feeds().stream())
            .filter(feed -> feed.home().equals(home) && !feed.parent().equals(home))
            .map(ReplicaState.Feed::parent)
            .distinct()
            .sorted()
            .collect(joining(","));
    return parents.isEmpty() ? "" : " via " + parents;
  }

  private static String bottlenecks(List<BottleneckView> all) {
    if (all.isEmpty()) return "";
    var rows =
        all.stream()
            .limit(BOTTLENECKS_MAX)
            .map(
                it ->
                    List.of(
                        it.name(),
                        it.full() ? "full" : "has room",
                        BottleneckView.describeRate(it.capacity()),
                        BottleneckView.describeRate(it.load()),
                        it.describeLanes()));
    return table(List.of("BOTTLENECK", "NOW", "CAPACITY", "FEEDS NEED", "CARRIES"), rows)
        + rest(all, BOTTLENECKS_MAX)
        + "\nRates count compressed events, without headers and control messages.";
  }

  private static String lives(ClusterView view) {
    var raised =
        view.regions().stream()
            .map(it -> Map.entry(it.region(), lifeOf(it, view)))
            .filter(it -> it.getValue() > Lives.FIRST)
            .map(it -> it.getKey() + " " + it.getValue())
            .collect(joining(", "));
    return raised.isEmpty() ? "" : "Lives: " + raised + ".";
  }

  /** An only region has no other to confirm its life. */
  private static int lifeOf(RegionView home, ClusterView view) {
    if (view.regions().size() > 1)
      return LifeView.highest(view.states(), home.region(), LifeView::known);
    return home.states().stream().mapToInt(ReplicaState::life).reduce(Lives.FIRST, Math::max);
  }

  /** One row for each home that was replaced. */
  private static String oldMachines(List<OldMachineView> all) {
    if (all.isEmpty()) return "";
    var states = List.of(State.FENCED, State.RUNNING);
    var rows =
        all.stream()
            .collect(groupingBy(OldMachineView::tenure, LinkedHashMap::new, toList()))
            .values()
            .stream()
            .map(
                its ->
                    row("of " + its.getFirst().home(), states.stream().map(it -> idsIn(it, its))));
    return table(row("OLD MACHINES", states.stream().map(State::name)), rows);
  }

  private static String idsIn(State state, List<OldMachineView> machines) {
    var ids = machines.stream().filter(it -> it.has(state)).map(OldMachineView::id).toList();
    return ids.isEmpty() ? "-" : names(ids);
  }

  private static String rest(List<?> all, int shown) {
    return all.size() > shown
        ? "\nand " + (all.size() - shown) + " more; --json lists them all"
        : "";
  }

  /** Advice that is no problem, and so leaves the exit code alone. */
  private static String note(ClusterView view, Predicate<ReplicaState> applies, String advice) {
    var replicas =
        view.regions().stream()
            .flatMap(region -> region.states().stream())
            .filter(applies)
            .map(ReplicaState::replica)
            .toList();
    if (replicas.isEmpty()) return "";
    return Terminal.oneLine("Note on " + names(replicas) + ": " + advice);
  }

  private static String problems(List<Problem> problems) {
    if (problems.isEmpty()) return "No problems.";
    return problems.stream()
        .limit(PROBLEMS_MAX)
        .map(problem -> Terminal.oneLine("! " + names(problem.replicas()) + ": " + problem.what()))
        .collect(joining("\n", "", rest(problems, PROBLEMS_MAX)));
  }

  private static String names(List<String> replicas) {
    String first = replicas.stream().limit(NAMES_MAX).collect(joining(", "));
    int others = replicas.size() - NAMES_MAX;
    return others > 0 ? first + " and " + others + " more" : first;
  }

  private static long sum(List<ReplicaState> states, ToLongFunction<ReplicaState> value) {
    return states.stream().mapToLong(value).sum();
  }

  private static List<String> row(String first, Stream<String> rest) {
    return Stream.concat(Stream.of(first), rest).toList();
  }
}
