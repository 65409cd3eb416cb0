package lantern.base.revoked;

import java.util.Optional;

/**
 * What a home records once it has copied the other homes' revocations.
 *
 * @param edition a head only rises, so a coverage is withdrawn by a mark of a later edition
 * @param isPastUnlisted the coverage begins after every notice that has no row
 */
public record WholeMark(long edition, TokenCoverage coverage, boolean isPastUnlisted) {
  /** Later than any epoch's date. */
  static final long END_SECOND = 1L << 34;

  private static final int EDITION_SHIFT = 37;

  /** Empty for a head that was never raised. */
  public static Optional<WholeMark> inHead(long head) {
    if (head == 0) return Optional.empty();
    long fromSecond = END_SECOND - head % (1L << EDITION_SHIFT) / 4;
    var coverage = new TokenCoverage(fromSecond, (head & 2) == 0);
    return Optional.of(new WholeMark(head >> EDITION_SHIFT, coverage, (head & 1) == 1));
  }

  /** A disk format. Within an edition, a wider coverage is a higher number. */
  public long asHead() {
    return (edition << EDITION_SHIFT)
        + 4 * (END_SECOND - coverage.fromSecond())
        + (coverage.voidsOlder() ? 0 : 2)
        + (isPastUnlisted ? 1 : 0);
  }

  /** That of a home which has copied both. */
  public WholeMark plus(WholeMark other) {
    var higher = asHead() > other.asHead() ? this : other;
    if (edition != other.edition) return higher;
    return new WholeMark(edition, coverage.plus(other.coverage), higher.isPastUnlisted);
  }
}
