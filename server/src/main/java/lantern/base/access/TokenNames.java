package lantern.base.access;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonToken;
import com.nimbusds.jose.Payload;
import java.io.IOException;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import lantern.base.identity.RevocationKey;
import lantern.base.identity.RevocationKey.Claim;
import lantern.base.identity.TokenId;
import org.jspecify.annotations.Nullable;

/** A token's {@code sub} and {@code jti}. A revocation must be able to spell each. */
final class TokenNames {
  private static final List<String> CLAIMS = List.of("sub", "jti");
  private static final JsonFactory JSON = new JsonFactory();

  private TokenNames() {}

  /** Some issuers make a name a number, and the JWT library rounds one that is over 63 bits. */
  static void restoreDigits(Map<String, Object> claims, Payload payload) throws IOException {
    if (!(claims.get("sub") instanceof Double || claims.get("jti") instanceof Double)) return;
    try (var parser = JSON.createParser(payload.toString())) {
      parser.nextToken();
      for (String claim; (claim = parser.nextFieldName()) != null; parser.skipChildren()) {
        if (parser.nextToken() == JsonToken.VALUE_NUMBER_INT && CLAIMS.contains(claim))
          claims.put(claim, parser.getBigIntegerValue());
      }
    }
  }

  /** Revocations that 0.6.0 stored may name a large number as it was rounded. */
  static TokenId id(Map<String, Object> claims, long issuedAtSeconds) {
    var rounded = new ArrayList<RevocationKey>(0);
    for (Claim claim : Claim.BOTH) {
      if (claims.get(claim.toString()) instanceof BigInteger it && it.bitLength() >= Long.SIZE)
        rounded.add(RevocationKey.of(claim, Double.toString(it.doubleValue())));
    }
    return new TokenId(
        key(Claim.SUB, claims), key(Claim.JTI, claims), issuedAtSeconds, List.copyOf(rounded));
  }

  private static @Nullable RevocationKey key(Claim claim, Map<String, Object> claims) {
    Object name = claims.get(claim.toString());
    return name == null ? null : RevocationKey.of(claim, name.toString());
  }

  /** Why no revocation could name the token, if it has a name at all. */
  static Optional<String> objection(Map<String, Object> claims) {
    boolean hasEmpty = false;
    boolean hasOther = false;
    for (String claim : CLAIMS) {
      switch (claims.get(claim)) {
        case null -> {}
        case String name when name.isEmpty() -> hasEmpty = true;
        case String _, Long _, BigInteger _ -> hasOther = true;
        default -> {
          return Optional.of(
              "the token's " + claim + " must be a string, or a whole number in plain digits");
        }
      }
    }
    return hasEmpty && !hasOther
        ? Optional.of("the token's sub or jti is empty, so it could not be revoked; leave it out")
        : Optional.empty();
  }
}
