package lantern.base.revoked;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.util.function.Predicate.not;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.Consumer;
import lantern.base.admission.Draft;
import lantern.base.admission.HomesQuestion;
import lantern.base.admission.Outcome;
import lantern.base.admission.PublishService;
import lantern.base.cluster.Region;
import lantern.base.cluster.Topology;
import lantern.base.identity.RevocationKey;
import lantern.base.identity.RevocationKey.Claim;
import lantern.base.topic.Topic;

/**
 * Voids the tokens that have a key, and whose {@linkplain lantern.base.identity.TokenId#time time}
 * is under {@code before}. The names and the notice here are disk formats.
 */
public record Revocation(RevocationKey key, long before) {
  private static final String NOTICE = "\"(sub|jti)/[0-9a-f]{32}/[0-9]{1,15}\"";

  public static Revocation ofUser(String sub, long beforeSeconds) {
    return new Revocation(RevocationKey.of(Claim.SUB, sub), beforeSeconds);
  }

  public static Revocation ofToken(String jti) {
    return new Revocation(RevocationKey.of(Claim.JTI, jti), 1);
  }

  /** Its head is the highest {@code before} that the home has stored for the key. */
  public static Topic topicOf(Region home, RevocationKey key) {
    return Topic.hidden(home.name(), "revoked/" + key).orElseThrow();
  }

  /** Its head is the highest {@code before} that the home has stored for any key of the claim. */
  public static Topic highestOf(Region home, Claim claim) {
    return Topic.hidden(home.name(), "revoked/" + claim).orElseThrow();
  }

  /** It has an event for each revocation. Those expire, like any others. */
  public static Topic noticesOf(Region home) {
    return Topic.hidden(home.name(), "revoked").orElseThrow();
  }

  public static Optional<Revocation> inNotice(byte[] data) {
    String text = new String(data, ISO_8859_1);
    if (!text.matches(NOTICE)) return Optional.empty();
    String[] parts = text.substring(1, text.length() - 1).split("/", -1);
    var key =
        new RevocationKey(
            parts[0].equals("sub") ? Claim.SUB : Claim.JTI,
            Long.parseUnsignedLong(parts[1], 0, 16, 16),
            Long.parseUnsignedLong(parts[1], 16, 32, 16));
    return Optional.of(new Revocation(key, Long.parseLong(parts[2])));
  }

  /**
   * Repeating it is harmless.
   *
   * @param topology the caller's, which must store it in each of those homes
   * @param publisher must answer on the caller's thread
   * @param failure is given nothing if the home has stored it all, and knows of no other home
   */
  public void storeIn(
      Region home,
      Topology topology,
      PublishService publisher,
      long askedAtNanos,
      Consumer<Optional<Outcome>> failure) {
    var results = new ArrayList<Optional<Outcome>>(2);
    Consumer<Optional<Outcome>> ofBoth =
        result -> {
          results.add(result);
          if (results.size() == 2) failure.accept(results.getFirst().or(results::getLast));
        };
    storeAll(List.of(this), home, publisher, askedAtNanos, ofBoth);
    publisher.publish(
        HomesQuestion.to(home, topology),
        askedAtNanos,
        told ->
            ofBoth.accept(told.stream().filter(not(HomesQuestion.COMPLETE::equals)).findFirst()));
  }

  /**
   * The notices follow the heads, so that whoever misses one finds its heads raised.
   *
   * @param revocations at most {@link RegisterPage#MAX_ROWS}
   */
  public static void storeAll(
      List<Revocation> revocations,
      Region home,
      PublishService publisher,
      long askedAtNanos,
      Consumer<Optional<Outcome>> failure) {
    if (revocations.isEmpty()) {
      failure.accept(Optional.empty());
      return;
    }
    var heads = new LinkedHashMap<Topic, Long>();
    for (Revocation it : revocations) {
      heads.merge(topicOf(home, it.key), it.before, Math::max);
      heads.merge(highestOf(home, it.key.claim()), it.before, Math::max);
    }
    var notices = revocations.stream().map(it -> it.noticeTo(home)).toList();
    Consumer<List<Outcome>> afterNotices =
        told ->
            failure.accept(told.stream().filter(not(Outcome.Stored.class::isInstance)).findFirst());
    HeadRaiser.raise(
        heads,
        publisher,
        askedAtNanos,
        failed -> {
          if (failed.isPresent()) failure.accept(failed);
          else publisher.publish(notices, askedAtNanos, afterNotices);
        });
  }

  private Draft noticeTo(Region home) {
    byte[] text = ("\"" + key + "/" + before + "\"").getBytes(ISO_8859_1);
    return new Draft(noticesOf(home), text, null, OptionalLong.empty());
  }
}
