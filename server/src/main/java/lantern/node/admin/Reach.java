package lantern.node.admin;

import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import lantern.node.admin.ClusterView.RegionView;

/** How one region gets a home's events, and why not, judged from what the replicas of both say. */
record Reach(RegionView region, RegionView home) {
  private static final long DIALLING_MS = 5000;

  /** It is too early to blame anything for the peers that it lacks. */
  static boolean hasJustStarted(ReplicaState state) {
    return state.uptimeMs() < DIALLING_MS;
  }

  /** What is wrong with one replica's standing, and what to do. */
  Optional<String> trouble(ReplicaState.Home standing) {
    String name = home.region();
    if (standing.state().equals("live")) return Optional.empty();
    if (standing.lagMs() == null && isHeard() && !isHomeMostlyDown()) {
      return Optional.of("reaches %s, and is still copying its events; wait".formatted(name));
    }
    if (standing.state().equals("lagging")) {
      return Optional.of(
          "over 1 s behind %s; if that lasts, look for a full or slow link, or a busy processor"
              .formatted(name));
    }
    return Optional.of("cut off from " + name + cutOffAdvice());
  }

  /** Events still come, but one more failure may cut the region off. */
  Optional<String> deadLink() {
    boolean isDetoured =
        region.states().stream()
            .filter(state -> state.peers() != null && state.peers().heardRegions() != null)
            .flatMap(state -> state.feeds().stream())
            .anyMatch(
                feed -> feed.home().equals(home.region()) && !feed.parent().equals(feed.home()));
    if (!isDetoured || isHeard() || isHomeMostlyDown()) return Optional.empty();
    if (hasHomeJustStarted() || region.states().stream().allMatch(Reach::hasJustStarted))
      return Optional.of(
          "has no link to %s yet; look again in a few seconds".formatted(home.region()));
    return Optional.of(
        "has no link to %s, whose events come by a detour%s"
            .formatted(home.region(), networkAdvice()));
  }

  /** Both run, neither hears the other, and nothing but the network is known to be at fault. */
  boolean isSevered() {
    return Stream.of(this, new Reach(/* region= */ home, /* home= */ region))
        .noneMatch(
            way ->
                way.isHeard()
                    || way.isHomeMostlyDown()
                    || way.hasHomeJustStarted()
                    || way.lacksAddresses());
  }

  /** Either side may be the one that dials. */
  boolean lacksAddresses() {
    return lacksAddresses(region, home) || lacksAddresses(home, region);
  }

  static List<String> unresolved(ReplicaState state) {
    return state.peers() == null ? List.of() : state.peers().unresolved();
  }

  private String cutOffAdvice() {
    if (isHomeMostlyDown())
      return ", where too few replicas answer; start or resume them" + lostHomeAdvice();
    if (hasHomeJustStarted()) return ", which has just started; look again in a few seconds";
    if (!isHeard()) return networkAdvice();
    return ", though its region reaches it; if it is catching up, wait, or else check its disk and its links to its neighbours";
  }

  /** A replica that still answers may hold the home's events, so nobody is told to give them up. */
  private String lostHomeAdvice() {
    return home.states().isEmpty()
        ? ". If all are lost for good, read docs/guides/lost-home.md on `lantern form --accept-loss`"
        : "";
  }

  private String networkAdvice() {
    return lacksAddresses() ? "; check DNS" : "; check the network to its peer ports, and peer_tls";
  }

  private boolean isHeard() {
    return region.states().stream()
        .flatMap(state -> Stream.ofNullable(state.peers()))
        .flatMap(peers -> Stream.ofNullable(peers.heardRegions()))
        .anyMatch(regions -> regions.contains(home.region()));
  }

  private boolean isHomeMostlyDown() {
    return 2 * home.states().size() <= home.replicas().size();
  }

  private boolean hasHomeJustStarted() {
    long settled = home.states().stream().filter(state -> !hasJustStarted(state)).count();
    return 2 * settled <= home.replicas().size();
  }

  private static boolean lacksAddresses(RegionView dialling, RegionView dialled) {
    var names = dialling.states().stream().flatMap(state -> unresolved(state).stream()).toList();
    return dialled.states().stream().anyMatch(state -> names.contains(state.replica()));
  }
}
