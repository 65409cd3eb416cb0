package lantern.node.admin;

import java.util.List;
import java.util.Map;
import java.util.Objects;
import lantern.base.meter.Refusals;
import lantern.base.meter.Usage;
import lantern.node.net.NetworkReport;
import lantern.slices.message.Census;
import lantern.storage.disk.GuardState;
import org.jspecify.annotations.Nullable;

/**
 * The answer to {@code GET /v1/state}. Counts run from the start of the process.
 *
 * @param leads the numbers of the home lanes that it leads
 * @param feeds the lanes that it pulls into its region
 * @param configId the same on replicas whose files agree in all but addresses and paths
 * @param machinesId the same if they also name the same machines; empty from 0.6.0
 * @param notReady why it takes no clients; null when it is ready
 * @param detouredHomes those that it publishes to through a neighbour, for want of its own way
 * @param peers null from a release that is too old to say
 * @param trustedKeys the fingerprints of its secrets, public keys and authorities
 * @param certificateExpiries in seconds since 1970, by setting
 * @param sick why it leaves its duties to its neighbours; null when it is well
 * @param refused the projects refused most in the last minute
 * @param gateways those that use this replica
 * @param departedGateways those whose links ended while they used it, in the last day
 * @param bottlenecks the links and egresses that have been seen full, in any region
 * @param column null if its region has only one, or its release has none
 * @param sources one for each other column
 * @param configRefusal why it has not taken up its changed config file
 * @param configPending what that file would delete, and so waits for an order
 * @param life that of its folder, or 0 if its release has no lives
 * @param lives of the homes that may be past their first
 * @param oldMachines those of replaced homes that are in touch with it
 * @param rsaForClients its {@code client_tls} certificate has an RSA key
 */
public record ReplicaState(
    String replica,
    List<Integer> leads,
    List<Feed> feeds,
    String region,
    String version,
    String configId,
    String machinesId,
    long uptimeMs,
    @Nullable String notReady,
    List<Lane> lanes,
    List<Home> homes,
    List<String> silentNeighbours,
    List<String> detouredHomes,
    @Nullable Peers peers,
    Clients clients,
    Disk disk,
    List<String> keyTroubles,
    List<String> trustedKeys,
    Map<String, Long> certificateExpiries,
    @Nullable String sick,
    List<Usage> limits,
    List<Refusals.Refused> refused,
    List<Gateway> gateways,
    List<Gateway> departedGateways,
    List<Bottleneck> bottlenecks,
    @Nullable Column column,
    List<SourceState> sources,
    Upgrade upgrade,
    @Nullable String configRefusal,
    List<String> configPending,
    int life,
    List<LifeView> lives,
    List<OldMachineView> oldMachines,
    boolean rsaForClients) {

  /** Older releases report none of these lists. */
  public ReplicaState {
    machinesId = Objects.requireNonNullElse(machinesId, "");
    trustedKeys = Objects.requireNonNullElse(trustedKeys, List.of());
    detouredHomes = Objects.requireNonNullElse(detouredHomes, List.of());
    limits = Objects.requireNonNullElse(limits, List.of());
    gateways = Objects.requireNonNullElse(gateways, List.of());
    departedGateways = Objects.requireNonNullElse(departedGateways, List.of());
    bottlenecks = Objects.requireNonNullElse(bottlenecks, List.of());
    configPending = Objects.requireNonNullElse(configPending, List.of());
    lives = Objects.requireNonNullElse(lives, List.of());
    oldMachines = Objects.requireNonNullElse(oldMachines, List.of());
    sources = Objects.requireNonNullElse(sources, List.of());
    upgrade = Objects.requireNonNullElse(upgrade, Upgrade.OF_050);
    refused = Objects.requireNonNullElse(refused, List.of());
  }

  /**
   * A gateway, by its own latest account, which it gives twice a second.
   *
   * @param gateway its admin address
   * @param topics those that it follows
   * @param atEpochMs when it gave that account, by its own clock
   * @param stopping it was told to stop
   * @param goneMs since its link ended; null while it uses this replica
   */
  public record Gateway(
      String gateway,
      String version,
      String configId,
      String machinesId,
      long uptimeMs,
      long topics,
      Clients clients,
      long atEpochMs,
      boolean stopping,
      List<Refusals.Refused> refused,
      Census.Warnings warnings,
      @Nullable Long goneMs) {
    public Gateway {
      machinesId = Objects.requireNonNullElse(machinesId, "");
      warnings = Objects.requireNonNullElse(warnings, Census.Warnings.NONE);
      refused = Objects.requireNonNullElse(refused, List.of());
    }
  }

  /**
   * It keeps the other homes' lanes whose numbers are {@code number}, modulo {@code count}.
   *
   * @param whole it has caught up on all of those
   * @param surplusLanes how many of other columns it has yet to delete
   * @param wholeKeepers how many it hears in each column, itself included
   */
  public record Column(
      int number, int count, boolean whole, int surplusLanes, List<Integer> wholeKeepers) {}

  /** Feature levels by number; see {@link lantern.node.replica.UpgradeReport}. */
  public record Upgrade(
      int level,
      int floor,
      int newestLevel,
      @Nullable String olderPeer,
      long trialLeftMs,
      @Nullable String undatedTokensOn) {
    /** That release reports none. */
    static final Upgrade OF_050 = new Upgrade(1, 1, 1, null, 0, null);
  }

  public record Feed(String home, int lane, String parent) {}

  /**
   * Rates count the lanes' own bytes, each second.
   *
   * @param to null for the egress, which all of a region's outgoing links share
   * @param load what the trees send through it, not counting backlogs
   * @param full it is holding bytes back now
   */
  public record Bottleneck(
      String from, @Nullable String to, long capacity, long load, boolean full) {
    public String name() {
      return to == null ? "the egress of " + from : "the link from " + from + " to " + to;
    }
  }

  /** One of its own region's lanes; see {@link lantern.replication.consensus.GroupReport}. */
  public record Lane(
      int lane,
      long term,
      @Nullable String leader,
      List<String> voters,
      boolean changing,
      boolean confirmed,
      long committedThrough,
      long elections,
      @Nullable String trouble) {}

  /**
   * @param state {@code live}, {@code lagging} or {@code cut_off}, as subscribers are told
   * @param lagMs null if the home was never heard
   * @param eventsReceived from other regions, like the bytes and the route changes
   */
  public record Home(
      String home,
      String state,
      @Nullable Long lagMs,
      long eventsApplied,
      long eventsReceived,
      long bytesReceived,
      long routeChanges) {}

  /**
   * @param udpBlockedTo the regions that it reaches by TCP alone
   * @param tcpCauses for each of those, {@code blocked}, {@code small_packets} or {@code policed}
   * @param smallBuffersTo those of them to which socket buffers cap the rate
   * @param otherReleases whom it refuses for their release, why, and what to do
   * @param otherClusters the processes that it refuses for their cluster's name
   * @param unresolved the replicas whose peer names DNS does not answer for
   * @param heardRegions those that it hears straight; null from a release that is too old to say
   */
  public record Peers(
      List<String> udpBlockedTo,
      Map<String, String> tcpCauses,
      List<String> smallBuffersTo,
      List<String> otherReleases,
      List<NetworkReport.Stranger> otherClusters,
      List<String> unresolved,
      @Nullable List<String> heardRegions) {
    /** Older releases report fewer of these. */
    public Peers {
      tcpCauses = Objects.requireNonNullElse(tcpCauses, Map.of());
      smallBuffersTo = Objects.requireNonNullElse(smallBuffersTo, List.of());
      otherClusters = Objects.requireNonNullElse(otherClusters, List.of());
      unresolved = Objects.requireNonNullElse(unresolved, List.of());
      otherReleases = Objects.requireNonNullElse(otherReleases, List.of());
    }
  }

  public record Clients(
      long connections, long subscriptions, long publishes, long deliveries, long resets) {}

  /**
   * @param room {@code plenty}, {@code short} or {@code full}
   * @param refusesWrites so it counts as full, whatever is free
   * @param rollbackGuard a {@link GuardState#label}; null from 0.5.0
   * @param homes those of whose lanes it holds a committed entry; null from 0.5.0
   */
  public record Disk(
      String room,
      long usedBytes,
      long freeBytes,
      boolean refusesWrites,
      @Nullable String rollbackGuard,
      @Nullable List<String> homes) {
    public boolean hasGuard(GuardState state) {
      return state.label().equals(rollbackGuard);
    }
  }
}
