package lantern.slices.message;

import lantern.base.batch.TopicDigest;
import lantern.base.cluster.LaneId;
import lantern.base.cluster.Region;
import lantern.base.peer.WireReader;
import lantern.base.peer.WireWriter;
import lantern.base.serve.TopicSource;
import lantern.base.topic.Cursor;
import lantern.base.topic.Epoch;

/** What passes between a gateway and a replica. A frame holds any number, each nested. */
public sealed interface SliceMessage permits SliceRequest, SliceReply {
  int PAGE_MAX_EVENTS = TopicSource.PAGE_MAX_EVENTS;
  int PAGE_MAX_BYTES = TopicSource.PAGE_MAX_BYTES;

  static void write(Cursor cursor, WireWriter out) {
    out.int64(cursor.epoch().value()).number(cursor.seq());
  }

  static Cursor readCursor(WireReader in) {
    return new Cursor(new Epoch(in.int64()), in.count());
  }

  static WireWriter write(TopicDigest topic, WireWriter out) {
    return out.int64(topic.high()).int64(topic.low());
  }

  static TopicDigest readDigest(WireReader in) {
    return new TopicDigest(in.int64(), in.int64());
  }

  static WireWriter write(LaneId lane, WireWriter out) {
    return out.text(lane.home().name()).number(lane.number());
  }

  static LaneId readLane(WireReader in) {
    return new LaneId(new Region(in.text()), in.below(Integer.MAX_VALUE));
  }
}
