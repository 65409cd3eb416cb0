package lantern.base.seal;

import lantern.base.log.Entry;
import lantern.base.peer.WireReader;
import lantern.base.peer.WireWriter;
import lantern.base.topic.Epoch;

/**
 * What a seal says of one lane: that this entry had committed.
 *
 * @param chain half of the entry's chain hash. A clash can hide a loss, and never invent one.
 * @param former how the lane's previous epoch ended, since a snapshot may bring that one back
 */
public record SealedEntry(Epoch epoch, long position, long term, int chain, EpochEnd former) {
  /** The last entry of an epoch. */
  public record EpochEnd(Epoch epoch, long position, long term) {
    public static final EpochEnd NONE = new EpochEnd(Epoch.NONE, 0, 0);
  }

  public static SealedEntry of(Entry entry, EpochEnd former) {
    return new SealedEntry(
        entry.epoch(), entry.position(), entry.term(), (int) entry.chain(), former);
  }

  public boolean names(Entry entry) {
    return equals(of(entry, former));
  }

  public static SealedEntry read(WireReader in) {
    return new SealedEntry(new Epoch(in.int64()), in.count(), in.count(), in.int32(), readEnd(in));
  }

  public void write(WireWriter out) {
    out.int64(epoch.value()).number(position).number(term).int32(chain).number(former.position);
    if (former.position > 0) out.int64(former.epoch.value()).number(former.term);
  }

  private static EpochEnd readEnd(WireReader in) {
    long position = in.count();
    return position == 0
        ? EpochEnd.NONE
        : new EpochEnd(new Epoch(in.int64()), position, in.count());
  }
}
