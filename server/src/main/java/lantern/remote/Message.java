package lantern.remote;

import lantern.peer.WireReader;
import lantern.peer.WireWriter;
import lantern.topic.Cursor;
import lantern.topic.Epoch;

/** What passes between a gateway and a replica. A frame holds any number, each nested. */
sealed interface Message permits Request, Reply {
  int PAGE_MAX_EVENTS = 1000;
  int PAGE_MAX_BYTES = 512 << 10;

  void writeTo(WireWriter out);

  static void write(Cursor cursor, WireWriter out) {
    out.int64(cursor.epoch().value()).number(cursor.seq());
  }

  static Cursor readCursor(WireReader in) {
    return new Cursor(new Epoch(in.int64()), in.count());
  }
}
