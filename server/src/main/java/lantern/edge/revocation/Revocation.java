package lantern.edge.revocation;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import lantern.base.access.RevocationKey;
import lantern.base.access.RevocationKey.Claim;
import lantern.base.admission.Draft;
import lantern.base.admission.Outcome;
import lantern.base.admission.PublishService;
import lantern.base.cluster.Region;
import lantern.base.topic.Topic;

/**
 * Voids the tokens that have a key, and whose {@linkplain lantern.base.access.TokenId#time time} is
 * under {@code before}. The names and the notice here are disk formats.
 */
public record Revocation(RevocationKey key, long before) {
  private static final Pattern NOTICE =
      Pattern.compile("\"(sub|jti)/([0-9a-f]{16})([0-9a-f]{16})/([0-9]{1,15})\"");

  public static Revocation ofUser(String sub, long beforeSeconds) {
    return new Revocation(RevocationKey.of(Claim.SUB, sub), beforeSeconds);
  }

  public static Revocation ofToken(String jti) {
    return new Revocation(RevocationKey.of(Claim.JTI, jti), 1);
  }

  /** Its head is the highest {@code before} that the home has stored for the key. */
  static Topic topicOf(Region home, RevocationKey key) {
    return Topic.hidden(home.name(), "revoked/" + key).orElseThrow();
  }

  /** Its head is the highest {@code before} that the home has stored for any key of the claim. */
  static Topic highestOf(Region home, Claim claim) {
    return Topic.hidden(home.name(), "revoked/" + claim).orElseThrow();
  }

  /** It has an event for each revocation. Those expire, like any others. */
  static Topic noticesOf(Region home) {
    return Topic.hidden(home.name(), "revoked").orElseThrow();
  }

  static Optional<Revocation> inNotice(byte[] data) {
    var parts = NOTICE.matcher(new String(data, ISO_8859_1));
    if (!parts.matches()) return Optional.empty();
    var key =
        new RevocationKey(
            Claim.valueOf(parts.group(1).toUpperCase(Locale.ROOT)),
            HexFormat.fromHexDigitsToLong(parts.group(2)),
            HexFormat.fromHexDigitsToLong(parts.group(3)));
    return Optional.of(new Revocation(key, Long.parseLong(parts.group(4))));
  }

  /**
   * Raises the heads, and only then sends the notice, so that whoever misses the notice finds the
   * heads raised. Repeating it is harmless.
   *
   * @param failure is given nothing if the home has stored it all
   */
  public void storeIn(
      Region home,
      PublishService publisher,
      long askedAtNanos,
      Consumer<Optional<Outcome>> failure) {
    byte[] text = ("\"" + key + "/" + before + "\"").getBytes(ISO_8859_1);
    var notice = List.of(new Draft(noticesOf(home), text, null, OptionalLong.empty()));
    publisher.publish(
        List.of(raising(topicOf(home, key)), raising(highestOf(home, key.claim()))),
        askedAtNanos,
        heads -> {
          if (failureIn(heads).isPresent()) failure.accept(failureIn(heads));
          else publisher.publish(notice, askedAtNanos, told -> failure.accept(failureIn(told)));
        });
  }

  private Draft raising(Topic topic) {
    return Draft.reset(topic, null, OptionalLong.of(before)).allowedToSkip();
  }

  private Optional<Outcome> failureIn(List<Outcome> outcomes) {
    return outcomes.stream()
        .filter(it -> !(it instanceof Outcome.Stored))
        .filter(it -> !(it instanceof Outcome.WrongSeq(long head) && head >= before))
        .findFirst();
  }
}
