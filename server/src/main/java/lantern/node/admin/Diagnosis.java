package lantern.node.admin;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.joining;
import static java.util.stream.Collectors.toSet;

import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.stream.Stream;
import lantern.base.access.Security;
import lantern.base.cluster.Layout;
import lantern.base.cluster.Lives;
import lantern.base.config.LiveConfig;
import lantern.base.meter.Refusals;
import lantern.base.meter.Refusals.Refused;
import lantern.base.meter.Usage;
import lantern.node.admin.ClusterView.Answer;
import lantern.node.admin.ClusterView.Problem;
import lantern.node.admin.ClusterView.RegionView;
import lantern.node.admin.GatewayView.Standing;
import lantern.node.admin.ReplicaState.Lane;
import lantern.replication.fence.OldMachine;
import lantern.storage.disk.GuardState;

/** Says what is wrong and what to do. A region's replicas that say the same share one line. */
final class Diagnosis {
  private static final Duration CERTIFICATE_NOTICE = Duration.ofDays(7);

  static final Comparator<String> NUMBERS_IN_ORDER =
      Comparator.comparingInt(String::length).thenComparing(Function.identity());

  private record Finding(String region, String what) {}

  private final Map<Finding, Set<String>> replicasByFinding = new LinkedHashMap<>();

  private Diagnosis() {}

  /** What stops events comes first, and what can wait comes last. */
  static List<Problem> of(List<RegionView> regions, List<BottleneckView> bottlenecks, Instant now) {
    var everyone = regions.stream().flatMap(region -> region.states().stream()).toList();
    var diagnosis = new Diagnosis();
    OldMachineView.of(regions).forEach(diagnosis::checkOldMachine);
    regions.forEach(home -> diagnosis.checkLife(home, everyone));
    everyone.forEach(diagnosis::checkLanes);
    everyone.forEach(diagnosis::checkNames);
    regions.forEach(diagnosis::checkColumns);
    regions.forEach(diagnosis::checkAnswers);
    regions.forEach(diagnosis::checkLostGateways);
    regions.forEach(diagnosis::checkLastGateway);
    everyone.forEach(diagnosis::checkHealth);
    everyone.forEach(diagnosis::checkRefusedPeers);
    everyone.forEach(diagnosis::checkDisk);
    everyone.forEach(diagnosis::checkLimits);
    bottlenecks.forEach(it -> diagnosis.checkBottleneck(it, regions));
    diagnosis.checkReach(regions);
    everyone.forEach(diagnosis::checkDetours);
    regions.forEach(diagnosis::checkNeighbours);
    regions.forEach(diagnosis::checkVoters);
    everyone.forEach(diagnosis::checkRollbackGuard);
    everyone.forEach(diagnosis::checkUdp);
    everyone.forEach(state -> diagnosis.checkKeys(state, now));
    diagnosis.checkRollout(
        everyone.stream().filter(it -> !it.trustedKeys().isEmpty()).toList(),
        it -> it.trustedKeys().toString(),
        "set of trusted keys than most; give every process the same key files");
    everyone.forEach(diagnosis::checkConfig);
    diagnosis.checkRollout(
        everyone, ReplicaState::configId, "config file than most; give every process the same");
    diagnosis.checkRollout(
        everyone,
        ReplicaState::version,
        "version of Lantern than most; finish the rolling restart");
    everyone.stream()
        .filter(it -> !it.machinesId().isEmpty())
        .collect(groupingBy(ReplicaState::configId))
        .values()
        .forEach(
            alike ->
                diagnosis.checkRollout(
                    alike,
                    ReplicaState::machinesId,
                    "set of addresses in its config file than most; give every process the same"));
    everyone.forEach(diagnosis::checkGateways);
    return diagnosis.replicasByFinding.entrySet().stream()
        .map(
            found ->
                new Problem(
                    found.getKey().region(), List.copyOf(found.getValue()), found.getKey().what()))
        .toList();
  }

  /** Names the replicas whose config files have another number than the home's own folders. */
  private void checkLife(RegionView home, List<ReplicaState> everyone) {
    String name = home.region();
    int known = LifeView.highest(everyone, name, LifeView::known);
    int used = LifeView.highest(everyone, name, LifeView::used);
    int held = home.states().stream().mapToInt(ReplicaState::life).min().orElse(Lives.MAX);
    for (var state : everyone) {
      int filed = LifeView.highest(List.of(state), name, LifeView::filed);
      if (filed > known && filed > Math.max(held, Lives.FIRST)) {
        note(
            state,
            "its config file alone raises %s to life %d, so it does not work with that home. If that is a mistake, put the number in `lives` back, which loses nothing. Otherwise give every process the file"
                .formatted(name, filed));
      } else if (filed == known && filed > Math.max(held, used)) {
        note(
            state,
            "its config file raises %s to life %d, which fences that home's folders of life %d. To replace the home, start its replicas on empty folders. If it is a mistake, no event is lost: give every process `lives` with `%1$s: %4$d`, and restart that home's replicas with their folders marked as restored"
                .formatted(name, filed, held, filed + 1));
      } else if (filed < known && filed < held) {
        note(state, "its config file lacks life %d of %s; give it today's".formatted(known, name));
      }
    }
  }

  private void checkOldMachine(OldMachineView machine) {
    if (!machine.has(OldMachine.State.RUNNING)) return;
    note(
        machine.home(),
        machine.id(),
        "is an old machine of a replaced home, and runs with no fence on its disk; if that lasts, stop it");
  }

  private void checkLanes(ReplicaState state) {
    for (Lane lane : state.lanes()) {
      if (lane.trouble() != null) {
        String effect = isDetoured(state) ? "publishes through a neighbour: " : "cannot publish: ";
        // An empty lane that hears every neighbour is not waiting for a connection.
        boolean isUnformed = lane.committedThrough() == 0 && state.silentNeighbours().isEmpty();
        if (isUnformed) note(state, effect + lane.trouble());
        else noteOutOfReach(state, effect + lane.trouble());
      } else if (lane.voters().contains(state.replica()) && !lane.confirmed()) {
        note(
            state,
            "does not vote until it has caught up; restart no other replica of this region yet");
      }
    }
  }

  private void checkColumns(RegionView region) {
    for (int column = 0; column < region.wholeKeepers().size(); column++) {
      int keepers = region.wholeKeepers().get(column);
      if (keepers >= Layout.DEFAULT.wholeKeepers()) continue;
      String what =
          keepers == 0
              ? "has no whole keeper in column %d, so its share of other homes' topics waits; start that column's replicas, on empty folders if need be"
              : "has too few whole keepers in column %d; start that column's other replicas, and stop none of it";
      note(region.region(), region.region(), what.formatted(column));
    }
  }

  private void checkAnswers(RegionView region) {
    for (Answer answer : region.replicas()) {
      ReplicaState state = answer.state();
      if (state == null) note(region.region(), answer.id(), String.valueOf(answer.error()));
      else if (state.disk().refusesWrites()) checkDisk(state);
      else if (state.notReady() != null && troubles(state).noneMatch(state.notReady()::equals))
        note(state, "not ready: " + state.notReady());
    }
  }

  private void checkLostGateways(RegionView region) {
    String what =
        region.count(Standing.READY) == 0
            ? "is a lost gateway, and %s has no other; start it, or check its way to the peer ports"
            : "is a lost gateway of %s; start it or another, or check its way to the peer ports";
    for (GatewayView gateway : region.gateways()) {
      if (gateway.standing() != Standing.LOST) continue;
      note(region.region(), gateway.state().gateway(), what.formatted(region.region()));
    }
  }

  /** No file lists gateways, so a region that goes without for long is taken to want none. */
  private void checkLastGateway(RegionView region) {
    if (!region.gateways().isEmpty()) return;
    boolean hadOne =
        region.states().stream()
            .flatMap(state -> state.departedGateways().stream())
            .map(ReplicaState.Gateway::goneMs)
            .anyMatch(goneMs -> goneMs != null && goneMs < GatewayView.LOST_FOR.toMillis());
    if (!hadOne) return;
    note(
        region.region(),
        region.region(),
        "has had its last gateway stopped; start one, unless its clients have moved");
  }

  private void checkBottleneck(BottleneckView it, List<RegionView> regions) {
    if (!it.full()) return;
    if (isCappedByBuffers(it, regions)) {
      note(
          it.from(),
          it.from(),
          "reaches %s by TCP, which socket buffers hold to %s; the feeds need %s, so install deploy/systemd/90-lantern.conf in both regions and restart, or let UDP through"
              .formatted(
                  Objects.requireNonNullElse(it.to(), "other regions"),
                  BottleneckView.describeRate(it.capacity()),
                  BottleneckView.describeRate(it.load())));
      return;
    }
    note(
        it.from(),
        it.from(),
        "has a full %s, at %s of events; the feeds need %s, %s"
            .formatted(
                it.to() == null ? "egress" : "link to " + it.to(),
                BottleneckView.describeRate(it.capacity()),
                BottleneckView.describeRate(it.load()),
                it.load() < it.capacity()
                    ? "and a backlog takes the rest"
                    : "so if that lasts, give it more room"));
  }

  private static boolean isCappedByBuffers(BottleneckView full, List<RegionView> regions) {
    return regions.stream()
        .filter(region -> region.region().equals(full.from()))
        .flatMap(region -> region.states().stream())
        .map(ReplicaState::peers)
        .filter(Objects::nonNull)
        .flatMap(peers -> peers.smallBuffersTo().stream())
        .anyMatch(to -> full.to() == null || to.equals(full.to()));
  }

  private static boolean isStalled(RegionView region) {
    return !region.states().isEmpty()
        && region.states().stream()
            .allMatch(state -> troubles(state).findAny().isPresent() && !isDetoured(state));
  }

  private static boolean isDetoured(ReplicaState state) {
    return state.detouredHomes().contains(state.region());
  }

  private void checkDetours(ReplicaState state) {
    var far = state.detouredHomes().stream().filter(home -> !home.equals(state.region())).toList();
    if (far.isEmpty()) return;
    noteOutOfReach(
        state,
        "publishes through a neighbour: cannot reach %s as its neighbours can; if that lasts, check its firewall and its routes to their peer ports"
            .formatted(String.join(", ", far)));
  }

  private static Stream<String> troubles(ReplicaState state) {
    return state.lanes().stream().map(Lane::trouble).filter(Objects::nonNull);
  }

  /** A region that has lost all its links is one problem, and not two for each other region. */
  private void checkReach(List<RegionView> regions) {
    var joined = new ArrayList<RegionView>();
    for (RegionView region : regions) {
      if (isIsolated(region, regions)) {
        note(
            region.region(),
            region.region(),
            "is cut off from every other region; check the network to its peer ports, and peer_tls");
        checkHomes(region, List.of(region));
      } else {
        joined.add(region);
      }
    }
    joined.forEach(region -> checkHomes(region, joined));
    joined.forEach(region -> checkLinks(region, joined));
  }

  /** Of two regions, neither is more cut off than the other. */
  private static boolean isIsolated(RegionView region, List<RegionView> all) {
    return all.size() > 2
        && region.states().stream()
            .flatMap(state -> state.homes().stream())
            .anyMatch(home -> home.state().equals("cut_off"))
        && all.stream()
            .allMatch(
                other ->
                    other.region().equals(region.region()) || new Reach(region, other).isSevered());
  }

  /** Everyone is cut off from a home that cannot publish, and that has been said already. */
  private void checkHomes(RegionView region, List<RegionView> homes) {
    for (ReplicaState state : region.states()) {
      if (state.disk().room().equals("full")) continue; // That is the cause, and has been said.
      for (ReplicaState.Home standing : state.homes()) {
        homes.stream()
            .filter(home -> home.region().equals(standing.home()) && !isStalled(home))
            .findFirst()
            .flatMap(home -> new Reach(region, home).trouble(standing))
            .ifPresent(what -> noteOutOfReach(state, what));
      }
    }
  }

  private void checkLinks(RegionView region, List<RegionView> homes) {
    for (RegionView home : homes) {
      new Reach(region, home)
          .deadLink()
          .ifPresent(what -> note(region.region(), region.region(), what));
    }
  }

  private void checkNames(ReplicaState state) {
    var names = Reach.unresolved(state);
    if (names.isEmpty()) return;
    String others = names.size() == 1 ? "" : " and " + (names.size() - 1) + " more";
    note(
        state,
        "finds no address for %s%s; check DNS, and the peer names in the config"
            .formatted(names.getFirst(), others));
  }

  private void checkHealth(ReplicaState state) {
    String sick = state.sick();
    if (state.disk().refusesWrites()) return; // Writes that keep failing look like ones that hang.
    if (sick != null && !sick.equals(state.notReady())) note(state, "is sick: " + sick);
  }

  private void checkLimits(ReplicaState state) {
    limits(refusedForLimits(state), state.limits()).forEach(what -> note(state, what));
    for (var gateway : state.gateways()) {
      limits(gateway.refused(), gateway.warnings().shortLimits())
          .forEach(what -> note(state.region(), gateway.gateway(), what));
    }
  }

  /** A lane that cannot publish refuses as if past its capacity, and its cause has been said. */
  private static List<Refused> refusedForLimits(ReplicaState state) {
    if (troubles(state).findAny().isEmpty() || isDetoured(state)) return state.refused();
    String own = state.region() + "/";
    return state.refused().stream()
        .filter(it -> !(it.limit().equals(Refusals.CAPACITY) && it.project().startsWith(own)))
        .toList();
  }

  private static Stream<String> limits(List<Refused> refused, List<Usage> limits) {
    return Stream.concat(
        Refusing.describe(refused).stream(),
        limits.stream()
            .filter(Usage::runsShort)
            .map(usage -> "has used 80% or more of its limit on " + usage.limit()));
  }

  private void checkRefusedPeers(ReplicaState state) {
    if (!(state.peers() instanceof ReplicaState.Peers peers)) return;
    peers.otherClusters().forEach(stranger -> note(state, stranger.advice()));
    peers.otherReleases().forEach(advice -> note(state, advice));
  }

  private void checkUdp(ReplicaState state) {
    if (!(state.peers() instanceof ReplicaState.Peers peers)) return;
    peers.udpBlockedTo().stream()
        .collect(
            groupingBy(
                to -> udpAdvice(peers.tcpCauses().getOrDefault(to, "blocked")),
                TreeMap::new,
                joining(", ")))
        .forEach(
            (advice, regions) ->
                note(
                    state,
                    "reaches %s by TCP alone, which is slower when packets are lost; %s"
                        .formatted(regions, advice)));
  }

  private static String udpAdvice(String tcpCause) {
    return switch (tcpCause) {
      case "small_packets" ->
          "the path drops UDP packets of 1,200 bytes, so raise its MTU to 1,280 or more";
      case "policed" -> "the path holds UDP to a lower rate than TCP, so lift its limit on UDP";
      default -> "let UDP through to their peer ports";
    };
  }

  private void checkDisk(ReplicaState state) {
    String room = state.disk().room();
    if (room.equals("plenty")) return;
    if (state.disk().refusesWrites()) {
      note(
          state,
          "the disk refuses writes; its log says why. Check its space, inodes (df -i), quota and mount options");
      return;
    }
    note(
        state,
        (room.equals("full") ? "the disk is full" : "the disk is nearly full")
            + ", so publishes may be refused; free some space, or shorten retention and run `lantern config apply`");
  }

  /** A guard on the data volume is only a note, since a machine may have no other disk. */
  private void checkRollbackGuard(ReplicaState state) {
    for (var off : List.of(GuardState.UNWRITABLE, GuardState.IN_MEMORY)) {
      if (state.disk().hasGuard(off)) note(state, off.advice());
    }
  }

  private void checkNeighbours(RegionView region) {
    var unheard =
        region.states().stream()
            .filter(s -> !Reach.hasJustStarted(s))
            .flatMap(s -> s.silentNeighbours().stream())
            .collect(toSet());
    if (new Reach(region, region).lacksAddresses()) return;
    for (ReplicaState state : region.states()) {
      boolean isDialling = Reach.hasJustStarted(state) && !state.silentNeighbours().isEmpty();
      if (!isDialling && !unheard.contains(state.replica())) continue;
      noteOutOfReach(
          state, "runs, but a neighbour cannot hear it; check its peer port, and peer_tls");
    }
  }

  private void checkVoters(RegionView region) {
    var listed = region.replicas().stream().map(Answer::id).toList();
    for (ReplicaState state : region.states()) {
      for (Lane lane : state.lanes()) {
        if (!state.replica().equals(lane.leader())) continue;
        for (String id : listed) {
          if (lane.voters().contains(id)) continue;
          note(
              region.region(),
              id,
              "is not a voter; run `lantern members add`, or take it out of the config");
        }
        for (String id : lane.voters()) {
          if (listed.contains(id)) continue;
          note(
              region.region(),
              id,
              "is a voter that the config does not list; run `lantern members remove`");
        }
      }
    }
  }

  private void checkConfig(ReplicaState state) {
    if (state.configRefusal() != null) note(state, LiveConfig.REFUSES + state.configRefusal());
    state.configPending().forEach(it -> note(state, "pending until `lantern config apply`: " + it));
  }

  private void checkKeys(ReplicaState state, Instant now) {
    keys(state.keyTroubles(), state.certificateExpiries(), now).forEach(what -> note(state, what));
    for (var gateway : state.gateways()) {
      keys(gateway.warnings().keyTroubles(), gateway.warnings().certificateExpiries(), now)
          .forEach(what -> note(state.region(), gateway.gateway(), what));
    }
  }

  private static Stream<String> keys(
      List<String> troubles, Map<String, Long> expiries, Instant now) {
    return Stream.concat(
        troubles.stream().map(Diagnosis::describeKeyTrouble),
        expiries.entrySet().stream()
            .filter(it -> it.getValue() <= now.plus(CERTIFICATE_NOTICE).getEpochSecond())
            .map(
                it ->
                    "the %s certificate is good only until %s; replace its files"
                        .formatted(it.getKey(), Instant.ofEpochSecond(it.getValue()))));
  }

  private static String describeKeyTrouble(String it) {
    boolean isWhole = it.startsWith(LiveConfig.REFUSES) || it.startsWith(Security.CLIENTS_REFUSE);
    return isWhole ? it : "cannot load new keys: " + it;
  }

  private void checkGateways(ReplicaState state) {
    for (var gateway : state.gateways()) {
      boolean namesTheSame =
          gateway.machinesId().isEmpty() || gateway.machinesId().equals(state.machinesId());
      if (namesTheSame
          && gateway.configId().equals(state.configId())
          && gateway.version().equals(state.version())) continue;
      note(
          state.region(),
          gateway.gateway(),
          "this gateway has another config file or version than its replica; give it the same");
    }
  }

  private void checkRollout(
      List<ReplicaState> everyone, Function<ReplicaState, String> trait, String what) {
    Optional<String> commonest =
        everyone.stream().collect(groupingBy(trait, TreeMap::new, counting())).entrySet().stream()
            .max(Map.Entry.comparingByValue())
            .map(Map.Entry::getKey);
    for (ReplicaState state : everyone) {
      if (commonest.equals(Optional.of(trait.apply(state)))) continue;
      note(state, "has another " + what);
    }
  }

  private void noteOutOfReach(ReplicaState state, String what) {
    note(
        state,
        Reach.hasJustStarted(state)
            ? "has just started, and is still connecting; look again in a few seconds"
            : what);
  }

  private void note(ReplicaState state, String what) {
    note(state.region(), state.replica(), what);
  }

  private void note(String region, String replica, String what) {
    replicasByFinding
        .computeIfAbsent(new Finding(region, what), _ -> new TreeSet<>(NUMBERS_IN_ORDER))
        .add(replica);
  }
}
