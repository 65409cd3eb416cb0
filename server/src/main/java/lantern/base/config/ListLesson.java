package lantern.base.config;

import static lantern.base.config.PeerRecords.highest;
import static lantern.base.config.PeerRecords.those;

import java.util.List;
import java.util.stream.Stream;
import lantern.base.cluster.Region;
import lantern.base.config.ConfigRecord.Basis;

/**
 * What the records of others teach a replica about one home's list. One record is enough to bar a
 * region. To admit one takes both a record and the replica's own file, unless its record is not
 * known.
 */
final class ListLesson {
  private final Region home;
  private final ConfigRecord mine;
  private final Config file;

  /** They have had the latest order about this home, and this replica has not. */
  private final List<PeerConfig> ordered;

  /** Their list stands in for one that is not known. */
  private final List<PeerConfig> guides;

  /** They admit a region if the file does too. */
  private final List<PeerConfig> admitting;

  private final List<PeerConfig> barring;

  /** They bar a region even against the others, and may be this replica. */
  private final List<ConfigRecord> overruling;

  ListLesson(Region home, ConfigRecord mine, Config file, PeerRecords all) {
    this.home = home;
    this.mine = mine;
    this.file = file;
    var listing = those(all.credible(), it -> !it.config().in(home).isEmpty());
    var current = those(listing, it -> stampOf(it.record()) == stampOf(mine));
    ordered = PeerRecords.orderedSince(mine, home, listing);
    barring =
        ordered.isEmpty() && mine.basis() != Basis.KNOWN
            ? highest(current, it -> List.of(home, all.own()).lastIndexOf(it.region()))
            : ordered;
    guides = those(barring, it -> all.isGuide(it, mine));
    // A region that was rebuilt during a pending narrowing has a narrower list than the home.
    admitting =
        ordered.isEmpty() && !home.equals(all.own())
            ? those(current, it -> it.region().equals(home))
            : ordered;
    var waiting = those(all.standingBy(file), it -> stampOf(it.record()) > newestStamp(listing));
    overruling =
        Stream.concat(
                unstampedNarrowings(listing).stream(), waiting.stream().map(PeerConfig::record))
            .toList();
  }

  boolean allows(Region region) {
    if (!overruling.stream().allMatch(it -> allows(it.config(), region))) return false;
    boolean wasAllowed = allows(mine.config(), region);
    if (wasAllowed && allows(file, region) && hasHadTheOrderUnstamped()) return true;
    if (!barring.stream().allMatch(it -> allows(it.config(), region))) return false;
    return wasAllowed
        || admit(guides, region)
        || (allows(file, region) && admit(admitting, region));
  }

  boolean hasList() {
    var heeded = Stream.concat(barring.stream(), admitting.stream()).map(PeerConfig::config);
    boolean doOthers = heeded.anyMatch(it -> it.residency().hasList(home));
    if (!guides.isEmpty()) return doOthers;
    if (!mine.config().residency().hasList(home))
      return doOthers && !barring.isEmpty() && !hasHadTheOrderUnstamped();
    return doOthers || admitting.isEmpty() || file.residency().hasList(home);
  }

  /** Whether an order admits a region that the file does not, so that its stamp must wait. */
  boolean waitsForTheFile(List<Region> regions) {
    return regions.stream().anyMatch(it -> admit(ordered, it) && !allows(it) && !allows(file, it));
  }

  private boolean allows(Config config, Region region) {
    return config.residency().allows(region, home);
  }

  /** A record cannot admit a region that it does not know. */
  private boolean admit(List<PeerConfig> peers, Region region) {
    return peers.stream().allMatch(it -> allows(it.config(), region))
        && peers.stream().anyMatch(it -> !it.config().in(region).isEmpty());
  }

  /** Under 0.6.0, which counts an order, and may then widen the list by its file alone. */
  private boolean hasHadTheOrderUnstamped() {
    int count = mine.orders().narrowings();
    return count > 0
        && !ordered.isEmpty()
        && OrderStamps.NONE.coversHomesOf(mine.orders())
        && ordered.stream().allMatch(it -> it.orders().narrowings() <= count);
  }

  /** The records that have had an order of 0.6.0, which stamps none, that the teachers lack. */
  private List<ConfigRecord> unstampedNarrowings(List<PeerConfig> listing) {
    var taught =
        Stream.concat(barring.stream(), admitting.stream())
            .map(PeerConfig::orders)
            .reduce(OrderStamps::orLater)
            .orElse(mine.orders());
    var known = taught.orLater(mine.orders());
    var theirs =
        highest(listing, it -> it.orders().narrowings()).stream()
            .map(PeerConfig::record)
            .filter(it -> it.orders().hasUnstampedBeyond(known));
    return Stream.concat(
            theirs, Stream.of(mine).filter(it -> it.orders().hasUnstampedBeyond(taught)))
        .toList();
  }

  private long newestStamp(List<PeerConfig> among) {
    return among.stream().mapToLong(it -> stampOf(it.record())).reduce(stampOf(mine), Math::max);
  }

  private long stampOf(ConfigRecord record) {
    return record.orders().of(OrderStamps.settingOf(home));
  }
}
