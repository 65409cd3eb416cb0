package lantern.base.identity;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.List;
import lantern.base.topic.Sha256;

/** Stands for a {@code sub} or a {@code jti} in revocations, so that neither is stored. */
public record RevocationKey(Claim claim, long high, long low) {
  /** The claim that it is a digest of. */
  public enum Claim {
    SUB,
    JTI;

    public static final List<Claim> BOTH = List.of(values());

    @Override
    public String toString() {
      return this == SUB ? "sub" : "jti";
    }
  }

  public static RevocationKey of(Claim claim, String value) {
    var digest = Sha256.of(value.getBytes(UTF_8));
    return new RevocationKey(claim, digest.getLong(), digest.getLong());
  }

  /** This text is stored, so it may never change. */
  @Override
  public String toString() {
    return "%s/%016x%016x".formatted(claim, high, low);
  }
}
