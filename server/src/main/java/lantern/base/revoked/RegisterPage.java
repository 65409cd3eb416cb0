package lantern.base.revoked;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import lantern.base.admission.Draft;
import lantern.base.admission.Outcome;
import lantern.base.cluster.Region;
import lantern.base.identity.RevocationKey;
import lantern.base.identity.RevocationKey.Claim;
import lantern.base.topic.Epoch;

/**
 * Part of a home's {@link Register}, as its leader gives it.
 *
 * @param last the number of the home's last notice
 * @param through the page has every row up to this number that was asked for
 * @param unlisted how many of the home's notices have no row
 * @param mark the head of {@link Register#wholeMark}
 * @param unbrokenSecond since then its rows have come down through homes that made no recovery. One
 *     that recovers may have gone back to a snapshot unawares
 * @param provenSecond the earliest that this has been in the epoch. Unless this very home has gone
 *     back, it lacks no row from then on
 */
public record RegisterPage(
    Epoch epoch,
    long last,
    long through,
    long unlisted,
    long mark,
    long unbrokenSecond,
    long provenSecond,
    List<Long> words) {
  /** With the two highest heads, a page can be stored in one request. */
  public static final int MAX_ROWS = 512;

  static final int ROW_WORDS = 3;

  private static final int HEADER_WORDS = 6;

  /** Asks for the rows that follow a number. */
  public record Wanted(long after, int maxRows) {
    private static final String TEXT = "\\[[0-9]{1,15},[0-9]{1,9}]";

    public List<Draft> questionTo(Region home) {
      byte[] text = ("[" + after + "," + maxRows + "]").getBytes(ISO_8859_1);
      return List.of(Draft.question(Revocation.noticesOf(home), text));
    }

    /** For a draft to the topic of notices. */
    public static Optional<Wanted> in(Draft draft) {
      String text = new String(draft.data(), ISO_8859_1);
      if (!text.matches(TEXT)) return Optional.empty();
      String[] parts = text.substring(1, text.length() - 1).split(",", -1);
      int maxRows = Math.min(Integer.parseInt(parts[1]), MAX_ROWS);
      return Optional.of(new Wanted(Long.parseLong(parts[0]), maxRows));
    }
  }

  public static Optional<RegisterPage> in(Outcome outcome) {
    if (!(outcome instanceof Outcome.Heads(Epoch epoch, List<Long> it)) || it.size() < HEADER_WORDS)
      return Optional.empty();
    var words = it.subList(HEADER_WORDS, it.size());
    return Optional.of(
        new RegisterPage(
            epoch, it.get(0), it.get(1), it.get(2), it.get(3), it.get(4), it.get(5), words));
  }

  public Outcome asOutcome() {
    var heads =
        new ArrayList<>(List.of(last, through, unlisted, mark, unbrokenSecond, provenSecond));
    heads.addAll(words);
    return new Outcome.Heads(epoch, heads);
  }

  public List<Revocation> revocations() {
    var revocations = new ArrayList<Revocation>();
    for (int at = 0; at + ROW_WORDS <= words.size(); at += ROW_WORDS) {
      long rest = words.get(at + 2);
      if (rest == 0) continue;
      long high = (words.get(at) - 1) << 4 | (rest >> 4 & 15);
      long low = (words.get(at + 1) - 1) << 4 | (rest & 15);
      var claim = (rest >> 8 & 1) == 0 ? Claim.SUB : Claim.JTI;
      revocations.add(new Revocation(new RevocationKey(claim, high, low), rest >> 9));
    }
    return revocations;
  }

  /** A disk format. A head is above 0 and below 2^62, so the digest spills into the last word. */
  static List<Long> rowOf(Revocation revocation) {
    var key = revocation.key();
    long claim = key.claim() == Claim.SUB ? 0 : 1;
    return List.of(
        (key.high() >>> 4) + 1,
        (key.low() >>> 4) + 1,
        revocation.before() << 9 | claim << 8 | (key.high() & 15) << 4 | (key.low() & 15));
  }
}
