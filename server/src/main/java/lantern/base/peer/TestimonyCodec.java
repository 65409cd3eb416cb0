package lantern.base.peer;

import lantern.base.log.Testimony;
import lantern.base.log.Testimony.Missed;
import lantern.base.log.Testimony.Saw;
import lantern.base.log.Testimony.SawEnd;
import lantern.base.log.Testimony.SawSwitch;
import lantern.base.topic.Epoch;

/** A testimony's bytes, on every link that it takes to its home. */
public final class TestimonyCodec {
  private TestimonyCodec() {}

  public static void write(Testimony testimony, WireWriter out) {
    switch (testimony) {
      case Saw(var entry, long term) -> out.number(0).logId(entry).number(term);
      case Missed(var entry) -> out.number(1).logId(entry);
      case SawEnd(var epoch, long position, long term) ->
          out.number(2).int64(epoch.value()).number(position).number(term);
      case SawSwitch(var from, long term, var to) ->
          out.number(3).int64(from.value()).number(term).logId(to);
    }
  }

  public static Testimony read(WireReader in) {
    return switch (in.kind(4)) {
      case 0 -> new Saw(in.logId(), in.count());
      case 1 -> new Missed(in.logId());
      case 2 -> new SawEnd(new Epoch(in.int64()), in.count(), in.count());
      default -> new SawSwitch(new Epoch(in.int64()), in.count(), in.logId());
    };
  }
}
