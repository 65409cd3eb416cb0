package lantern.base.seal;

import java.security.GeneralSecurityException;
import java.security.MessageDigest;
import java.util.Arrays;
import java.util.List;
import java.util.random.RandomGenerator;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;
import lantern.base.cluster.Region;
import lantern.base.peer.WireReader;
import lantern.base.peer.WireWriter;

/** The secret with which a home signs its seals. Clients and gateways never have it. */
public record SealKey(long high, long low) {
  /** That of a home which has yet to draw one. It signs nothing. */
  public static final SealKey NONE = new SealKey(0, 0);

  private static final String ALGORITHM = "HmacSHA256";
  private static final int SIGNATURE_BYTES = 16;

  public static SealKey draw(RandomGenerator random) {
    return new SealKey(random.nextLong(), random.nextLong());
  }

  public static SealKey read(WireReader in) {
    return new SealKey(in.int64(), in.int64());
  }

  public WireWriter write(WireWriter out) {
    return out.int64(high).int64(low);
  }

  public Seal sign(Region home, List<SealedEntry> entries) {
    return Seal.of(home, entries, signature(home, entries));
  }

  public boolean hasSigned(Seal seal) {
    return MessageDigest.isEqual(seal.signature(), signature(seal.home(), seal.entries()));
  }

  private byte[] signature(Region home, List<SealedEntry> entries) {
    try {
      var mac = Mac.getInstance(ALGORITHM);
      mac.init(new SecretKeySpec(write(new WireWriter()).toBytes(), ALGORITHM));
      byte[] signed = Seal.write(entries).text(home.name()).toBytes();
      return Arrays.copyOf(mac.doFinal(signed), SIGNATURE_BYTES);
    } catch (GeneralSecurityException e) {
      throw new AssertionError("every JDK has " + ALGORITHM, e);
    }
  }

  /** Keeps the secret out of logs. */
  @Override
  public String toString() {
    return "a seal key";
  }
}
