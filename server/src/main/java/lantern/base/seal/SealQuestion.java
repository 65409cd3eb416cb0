package lantern.base.seal;

import java.util.List;
import lantern.base.cluster.Region;
import lantern.base.peer.WireReader;
import lantern.base.peer.WireWriter;

/**
 * From one process to the next on the way to a home: asks for its newest seal, and which of these
 * that one may replace. It may be lost, or go unanswered, since the next one repeats it.
 */
public record SealQuestion(Region home, List<Seal> seals) {
  public static final int MAX_SEALS = 32;

  public static SealQuestion read(WireReader in) {
    var home = new Region(in.text());
    var seals = in.packed(() -> Seal.read(home, in));
    if (seals.size() > MAX_SEALS) throw new WireReader.Malformed("a question has too many seals");
    return new SealQuestion(home, seals);
  }

  public void write(WireWriter out) {
    out.text(home.name()).packed(seals, seal -> seal.write(out));
  }
}
