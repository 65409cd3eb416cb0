package lantern.replication.fence;

import java.util.List;
import lantern.base.cluster.Region;
import lantern.base.peer.WireReader;
import lantern.base.peer.WireWriter;

/**
 * All that one end of a link has to say. It is sent first, and again whenever it changes.
 *
 * @param isFenced the sender's fence is on its disk
 * @param isExempt its tenure was replaced, but it has been {@linkplain Fence taken back}
 * @param standsAside it has stopped for a {@code successor}
 * @param isCopy see {@link Footing#isCopy}
 * @param yours the tenure that the sender takes for the receiver's home, or 0
 * @param successor an ordered tenure that was found where the sender's config file lists the
 *     receiver's home, or 0
 * @param inYourPlace the tenure that the sender had found in the receiver's place before it
 *     dialled. 0 if there was none, or if the receiver dialled.
 * @param heirs see {@link FenceMemory#heirs}
 */
record FenceMessage(
    Region home,
    Holding holding,
    boolean isFenced,
    boolean isExempt,
    boolean standsAside,
    boolean isCopy,
    long yours,
    long successor,
    long inYourPlace,
    List<Sighting> replaced,
    List<Sighting> heirs) {

  long tenure() {
    return holding.tenure().id();
  }

  /** Whether the sender would be taken back in a new home's place, alone or beside that home. */
  boolean mayBeTakenBack() {
    return isCopy || holding.isSuspect();
  }

  static FenceMessage decode(WireReader in) {
    in.kind(1);
    return new FenceMessage(
        new Region(in.text()),
        Holding.read(in),
        in.flag(),
        in.flag(),
        in.flag(),
        in.flag(),
        in.int64(),
        in.int64(),
        in.int64(),
        in.list(() -> Sighting.read(in)),
        in.list(() -> Sighting.read(in)));
  }

  byte[] encode() {
    var out = new WireWriter().number(0).text(home.name());
    holding.write(out);
    out.flag(isFenced).flag(isExempt).flag(standsAside).flag(isCopy);
    out.int64(yours).int64(successor).int64(inYourPlace);
    return out.list(replaced, it -> it.write(out)).list(heirs, it -> it.write(out)).toBytes();
  }
}
