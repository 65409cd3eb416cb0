package lantern.replication.copying;

import java.util.List;
import lantern.base.identity.TokenId;
import lantern.base.revoked.RegisterPage;
import lantern.base.revoked.TokenCoverage;
import lantern.base.revoked.WholeMark;
import lantern.replication.history.Lineage;

/**
 * Says which tokens a home may vouch for, once it has copied some registers to their ends.
 *
 * @param ends the last page of each, its own among them
 */
record CopiedRegisters(List<RegisterPage> ends, long wallMillis) {
  /** Another register's earlier start makes up for no notice that could not be copied. */
  WholeMark mark() {
    boolean hasUnlisted = ends.stream().anyMatch(page -> page.unlisted() > 0);
    return ends.stream()
        .filter(page -> !hasUnlisted || page.unlisted() > 0 || markOf(page).isPastUnlisted())
        .map(this::markOf)
        .reduce(WholeMark::plus)
        .orElseThrow();
  }

  /**
   * Homes that have all gone back to snapshots hand a coverage round that none can prove. It is
   * withdrawn once no epoch from before then is left, if one of those ended in this home.
   *
   * <p>Call it only with every home's register.
   */
  WholeMark markAfter(Lineage own) {
    var mark = mark();
    long proven = ends.stream().mapToLong(RegisterPage::provenSecond).min().orElseThrow();
    boolean hasEndedAnOlderEpoch =
        own.endsOfFormerEpochs().landmarks().stream().anyMatch(it -> it.epoch().second() < proven);
    if (mark.coverage().fromSecond() >= proven || !hasEndedAnOlderEpoch) return mark;
    long edition =
        ends.stream().map(this::markOf).mapToLong(WholeMark::edition).max().orElseThrow();
    return new WholeMark(edition + 1, new TokenCoverage(proven, true), mark.isPastUnlisted());
  }

  long unbrokenSecond() {
    return ends.stream().mapToLong(RegisterPage::unbrokenSecond).min().orElseThrow();
  }

  private WholeMark markOf(RegisterPage end) {
    var recorded = WholeMark.inHead(end.mark());
    if (end.unlisted() == 0)
      return recorded.orElse(new WholeMark(0, TokenCoverage.of(end.epoch()), false));
    // A notice with no row is from before the upgrade, so it voids no token that is issued later.
    long afterUnlisted = Math.ceilDiv(wallMillis, 1000) + TokenId.MAX_AHEAD_SECONDS;
    return recorded.orElse(new WholeMark(0, new TokenCoverage(afterUnlisted, true), true));
  }
}
