package lantern.node.admin;

import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import lantern.base.access.Fingerprints;
import org.jspecify.annotations.Nullable;

/**
 * Every replica's state at about one moment: the answer to {@code GET /v1/cluster} and to {@code
 * lantern status --json}. Regions and replicas are in the config file's order.
 */
public record ClusterView(
    long atEpochMs,
    List<RegionView> regions,
    List<BottleneckView> bottlenecks,
    List<Problem> problems,
    UpgradeView upgrade,
    List<OldMachineView> oldMachines) {
  private static final String STRANGE_SECRET =
      "accepts an HMAC secret that the files beside this config lack; if it is an old one, replace the machine's secret and empty its .next file";

  /**
   * @param wholeKeepers for each column; empty if the region has only one
   */
  public record RegionView(
      String region,
      List<Answer> replicas,
      List<GatewayView> gateways,
      List<Integer> wholeKeepers,
      int lanes) {
    public RegionView(String region, int lanes, List<Answer> replicas) {
      this(
          region,
          replicas,
          GatewayView.of(statesOf(replicas)),
          wholeKeepersOf(statesOf(replicas)),
          lanes);
    }

    /** Of the replicas that answered. */
    public List<ReplicaState> states() {
      return statesOf(replicas);
    }

    public long count(GatewayView.Standing standing) {
      return gateways.stream().filter(gateway -> gateway.standing() == standing).count();
    }

    /** The most that any replica hears, since one that is cut off hears too few. */
    private static List<Integer> wholeKeepersOf(List<ReplicaState> states) {
      var views = states.stream().map(ReplicaState::column).filter(Objects::nonNull).toList();
      int count = views.stream().mapToInt(ReplicaState.Column::count).max().orElse(0);
      return IntStream.range(0, count)
          .mapToObj(
              number ->
                  views.stream()
                      .filter(view -> view.count() == count)
                      .map(view -> view.wholeKeepers().get(number))
                      .reduce(0, Math::max))
          .toList();
    }

    private static List<ReplicaState> statesOf(List<Answer> replicas) {
      return replicas.stream().map(Answer::state).filter(Objects::nonNull).toList();
    }
  }

  /** Has either a state or an error. */
  public record Answer(String id, @Nullable ReplicaState state, @Nullable String error) {}

  /**
   * @param replicas the replicas, gateways or region that it concerns, or the replicas that report
   *     it
   * @param what what is wrong, and what to do
   */
  public record Problem(String region, List<String> replicas, String what) {}

  /** Of the replicas that answered. */
  public List<ReplicaState> states() {
    return regions.stream().flatMap(region -> region.states().stream()).toList();
  }

  public static ClusterView of(Instant at, List<RegionView> regions) {
    var bottlenecks = BottleneckView.of(regions);
    return new ClusterView(
        at.toEpochMilli(),
        regions,
        bottlenecks,
        Diagnosis.of(regions, bottlenecks, at),
        UpgradeView.of(regions),
        OldMachineView.of(regions));
  }

  /**
   * Also names the replicas that accept a secret which the operator's own files lack. All of them
   * may, so comparing them with each other does not show it.
   *
   * @param own fingerprints, or none if the operator has no secret
   */
  public ClusterView comparedWithSecrets(List<String> own) {
    if (own.isEmpty()) return this;
    Predicate<String> isStrange = key -> Fingerprints.isOfSecret(key) && !own.contains(key);
    var all = new ArrayList<>(problems);
    for (var region : regions) {
      var named =
          region.states().stream()
              .filter(it -> it.trustedKeys().stream().anyMatch(isStrange))
              .map(ReplicaState::replica)
              .toList();
      if (!named.isEmpty()) all.add(new Problem(region.region(), named, STRANGE_SECRET));
    }
    return new ClusterView(atEpochMs, regions, bottlenecks, all, upgrade, oldMachines);
  }
}
