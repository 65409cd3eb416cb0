package lantern.base.seal;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Base64;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import lantern.base.cluster.Region;
import lantern.base.peer.WireReader;
import lantern.base.peer.WireWriter;
import lantern.base.topic.Epoch;
import lantern.base.topic.Sha256;
import org.jspecify.annotations.Nullable;

/**
 * One committed entry of each of a home's lanes, and a signature. Anyone can read a seal, and only
 * {@link SealKey} can tell whether its home made it.
 *
 * <p>After its signature it may carry whole seals of other epochs, which its holder had before. A
 * snapshot may bring one of those epochs back, together with the key that signed its seals.
 */
public final class Seal {
  /** Eight lanes take about 200, and each end of a former epoch about 20. */
  private static final int MAX_BYTES = 896;

  private static final int FORMAT = 1;

  private final Region home;

  /** Each connection may hold a seal for a while, so nothing is kept unpacked. */
  private final byte[] bytes;

  /** Made when it is first asked for. Threads that race make the same. */
  private @Nullable String text;

  private Seal(Region home, byte[] bytes) {
    if (bytes.length > MAX_BYTES) throw new WireReader.Malformed("a seal is too long");
    this.home = home;
    this.bytes = bytes;
    var in = new WireReader(bytes);
    do {
      readEntries(in);
      if (in.bytes().length == 0) throw new WireReader.Malformed("a seal has no signature");
    } while (in.hasMore());
  }

  public static Seal of(Region home, List<SealedEntry> entries, byte[] signature) {
    return new Seal(home, write(entries).bytes(signature).toBytes());
  }

  /** Takes what follows the home's name and the colon. Empty if that is no seal. */
  static Optional<Seal> parse(Region home, String base64) {
    try {
      return Optional.of(new Seal(home, Base64.getUrlDecoder().decode(base64)));
    } catch (IllegalArgumentException | WireReader.Malformed _) {
      return Optional.empty();
    }
  }

  static Seal read(Region home, WireReader in) {
    return new Seal(home, in.bytes());
  }

  void write(WireWriter out) {
    out.bytes(bytes);
  }

  static WireWriter write(List<SealedEntry> entries) {
    var out = new WireWriter().number(FORMAT);
    return out.packed(entries, entry -> entry.write(out));
  }

  public Region home() {
    return home;
  }

  /** By lane number. */
  public List<SealedEntry> entries() {
    return readEntries(new WireReader(bytes));
  }

  public byte[] signature() {
    var in = new WireReader(bytes);
    readEntries(in);
    return in.bytes();
  }

  /** This seal by itself, and then those that it carries, the newest first. */
  List<Seal> parts() {
    var in = new WireReader(bytes);
    var parts = new ArrayList<Seal>(1);
    do parts.add(of(home, readEntries(in), in.bytes()));
    while (in.hasMore());
    return parts;
  }

  /** This seal, with as many of the other's parts as fit, of those that share no epoch with it. */
  Seal replacing(Seal older) {
    var epochs = epochs();
    var all = ByteBuffer.allocate(MAX_BYTES).put(bytes);
    for (var part : older.parts()) {
      boolean fits = part.bytes.length <= all.remaining();
      if (fits && Collections.disjoint(epochs, part.epochs())) all.put(part.bytes);
    }
    int length = all.position();
    return length == bytes.length ? this : new Seal(home, Arrays.copyOf(all.array(), length));
  }

  /** By lane number. */
  public List<Epoch> epochs() {
    return entries().stream().map(SealedEntry::epoch).toList();
  }

  private static List<SealedEntry> readEntries(WireReader in) {
    if (in.number() != FORMAT) throw new WireReader.Malformed("a seal is of an unknown form");
    return in.packed(() -> SealedEntry.read(in));
  }

  /** Stands for the seal in answers. Nobody can make another seal that has the same. */
  public long digest() {
    return Sha256.of(bytes).getLong();
  }

  /** As clients hold it: the home's name, a colon, and base64url. */
  public String text() {
    String made = text;
    if (made == null) {
      made = home + ":" + Base64.getUrlEncoder().withoutPadding().encodeToString(bytes);
      text = made;
    }
    return made;
  }

  @Override
  public boolean equals(Object other) {
    return other instanceof Seal that && home.equals(that.home) && Arrays.equals(bytes, that.bytes);
  }

  @Override
  public int hashCode() {
    return Arrays.hashCode(bytes);
  }

  @Override
  public String toString() {
    return home + " " + entries();
  }
}
