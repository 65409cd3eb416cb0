package lantern.base.seal;

import java.util.ArrayList;
import java.util.List;
import lantern.base.log.Entry;
import lantern.base.log.LogId;
import lantern.base.log.Testimony;
import lantern.base.peer.WireReader;
import lantern.base.peer.WireWriter;
import lantern.base.topic.Epoch;

/**
 * What a seal says of one lane: that this entry had committed.
 *
 * @param chain half of the entry's chain hash. A clash can hide a loss, and never invent one.
 * @param former how the lane's latest few epochs ended, since a snapshot may bring one back
 */
public record SealedEntry(Epoch epoch, long position, long term, int chain, List<EpochEnd> former) {
  /** The last entry of an epoch. */
  public record EpochEnd(Epoch epoch, long position, long term) {
    private static EpochEnd read(WireReader in) {
      return new EpochEnd(new Epoch(in.int64()), in.count(), in.count());
    }
  }

  public static SealedEntry of(Entry entry, List<EpochEnd> former) {
    return new SealedEntry(
        entry.epoch(), entry.position(), entry.term(), (int) entry.chain(), former);
  }

  /** The entry's comes last, since only it may need the disk. */
  public List<Testimony> testimonies() {
    var all = new ArrayList<Testimony>();
    former.forEach(end -> all.add(new Testimony.SawEnd(end.epoch, end.position, end.term)));
    all.add(new Testimony.Saw(new LogId(epoch, position, chain), term));
    return all;
  }

  public static SealedEntry read(WireReader in) {
    return new SealedEntry(
        new Epoch(in.int64()),
        in.count(),
        in.count(),
        in.int32(),
        in.packed(() -> EpochEnd.read(in)));
  }

  public void write(WireWriter out) {
    out.int64(epoch.value()).number(position).number(term).int32(chain);
    out.packed(former, end -> out.int64(end.epoch.value()).number(end.position).number(end.term));
  }
}
