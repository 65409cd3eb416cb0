package lantern.base.seal;

import java.util.List;
import lantern.base.cluster.Region;
import lantern.base.peer.WireReader;
import lantern.base.peer.WireWriter;

/**
 * Answers a {@link SealQuestion}.
 *
 * @param cleared the digests of the seals that {@code newest} may replace. Each is part of its
 *     history, or of an epoch that has ended, or was not signed by the home.
 */
public record SealAnswer(Seal newest, List<Long> cleared) {
  public static SealAnswer read(WireReader in) {
    return new SealAnswer(Seal.read(new Region(in.text()), in), in.packed(in::int64));
  }

  public void write(WireWriter out) {
    newest.write(out.text(newest.home().name()));
    out.packed(cleared, out::int64);
  }
}
