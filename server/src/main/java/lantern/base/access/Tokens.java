package lantern.base.access;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.nimbusds.jose.JOSEException;
import com.nimbusds.jose.JWSObject;
import java.io.IOException;
import java.security.MessageDigest;
import java.text.ParseException;
import java.time.Clock;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.function.Consumer;
import lantern.base.access.Verdict.Accepted;
import lantern.base.access.Verdict.Refused;
import lantern.base.config.Config.Parties;
import org.jspecify.annotations.Nullable;

/** Checks JWTs. A publisher sends the same one with every request, so good ones are remembered. */
final class Tokens implements Access {
  private static final int REMEMBERED_SLOTS = 256;
  private static final int REMEMBERED_MAX_BYTES = 8192;

  /** Holds only while both sets of keys are the current ones. */
  private record Remembered(byte[] token, Verifiers keys, Verifiers adminKeys, Accepted verdict) {}

  /** Puts its token back into the shared slots before each use. */
  private final class OfConnection implements Access {
    private static final int OBJECTS_BYTES = 512;

    private @Nullable Remembered last;
    private int slot;

    @Override
    public boolean isOn() {
      return true;
    }

    @Override
    public Verdict verify(String token) {
      if (last != null) remembered.set(slot, last);
      Verdict verdict = Tokens.this.verify(token);
      slot = slotOf(token);
      last = remembered.get(slot) instanceof Remembered it && isSmall(it) ? it : null;
      return verdict;
    }

    private static boolean isSmall(Remembered it) {
      return OBJECTS_BYTES + it.token.length + it.verdict.grant().heapBytes() <= CONNECTION_BYTES;
    }
  }

  private final KeySource<Verifiers> source;

  /** If there are any, no other key's token is an admin's. */
  private final @Nullable KeySource<Verifiers> adminKeys;

  private final Parties parties;
  private final Clock clock;
  private final AtomicReferenceArray<Remembered> remembered =
      new AtomicReferenceArray<>(REMEMBERED_SLOTS);

  Tokens(
      KeySource<Verifiers> source,
      @Nullable KeySource<Verifiers> adminKeys,
      Parties parties,
      Clock clock) {
    this.source = source;
    this.adminKeys = adminKeys;
    this.parties = parties;
    this.clock = clock;
  }

  @Override
  public boolean isOn() {
    return true;
  }

  @Override
  public Verdict verify(String token) {
    long nowMillis = clock.millis();
    Verdict verdict = recallOrCheck(token, nowMillis);
    boolean expired =
        verdict instanceof Accepted(Grant grant, _) && nowMillis >= grant.expiresAtEpochMillis();
    return expired ? Verdict.EXPIRED : verdict;
  }

  @Override
  public Access forConnection() {
    return new OfConnection();
  }

  @Override
  public Optional<Grant> recall(String token) {
    return Optional.ofNullable(known(slotOf(token), token.getBytes(UTF_8), source.get()))
        .map(Accepted::grant)
        .filter(grant -> clock.millis() < grant.expiresAtEpochMillis());
  }

  private static int slotOf(String token) {
    return Math.floorMod(token.hashCode(), REMEMBERED_SLOTS);
  }

  private @Nullable Accepted known(int slot, byte[] token, Verifiers keys) {
    Remembered it = remembered.get(slot);
    if (it == null || !it.keys().equals(keys) || !it.adminKeys().equals(adminKeysOr(keys)))
      return null;
    return MessageDigest.isEqual(token, it.token()) ? it.verdict() : null;
  }

  private Verdict recallOrCheck(String token, long nowMillis) {
    Verifiers keys = source.get();
    byte[] bytes = token.getBytes(UTF_8);
    int slot = slotOf(token);
    if (known(slot, bytes, keys) instanceof Accepted known) return known;
    Verifiers ofAdmins = adminKeysOr(keys);
    return check(
        token,
        keys,
        ofAdmins,
        nowMillis,
        lasting -> {
          if (bytes.length <= REMEMBERED_MAX_BYTES)
            remembered.set(slot, new Remembered(bytes, keys, ofAdmins, lasting));
        });
  }

  private Verifiers adminKeysOr(Verifiers keys) {
    return adminKeys == null ? keys : adminKeys.get();
  }

  /**
   * @param ifLasting is given a verdict that only the token's expiry can change
   */
  private Verdict check(
      String token,
      Verifiers keys,
      Verifiers ofAdmins,
      long nowMillis,
      Consumer<Accepted> ifLasting) {
    try {
      JWSObject parsed = JWSObject.parse(token);
      boolean mayBeAdmin = ofAdmins.signed(parsed);
      if (!mayBeAdmin && (ofAdmins.equals(keys) || !keys.signed(parsed))) {
        source.missedKey();
        return new Refused(keys.whyNotSigned(parsed.getHeader()));
      }
      Map<String, Object> claims = parsed.getPayload().toJSONObject();
      if (claims == null) return new Refused("the token's payload is not a JSON object");
      TokenNames.restoreDigits(claims, parsed.getPayload());
      var verdict =
          TokenClaims.judge(parsed.getSigningInput(), claims, parties, mayBeAdmin, nowMillis);
      if (verdict instanceof Accepted it && !TokenClaims.awaitsItsDate(it.grant().id(), claims))
        ifLasting.accept(it);
      return verdict;
    } catch (ParseException | JOSEException | IOException | RuntimeException e) {
      // The library throws unchecked exceptions for some malformed headers.
      return new Refused("the token is not a signed JWT: three base64url parts, joined by dots");
    }
  }
}
