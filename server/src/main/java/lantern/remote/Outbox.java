package lantern.remote;

import lantern.peer.Link;
import lantern.peer.WireWriter;
import org.jspecify.annotations.Nullable;

/** Gathers one turn's messages for a link into a few frames. */
final class Outbox<M extends Message> {
  /** Small enough that the other end works on one frame while the next arrives. */
  private static final int FRAME_BYTES = 64 << 10;

  private final Link link;
  private @Nullable WireWriter frame;

  Outbox(Link link) {
    this.link = link;
  }

  void add(M message, long nowNanos) {
    if (frame == null) frame = new WireWriter();
    var out = frame;
    out.nested(() -> message.writeTo(out));
    if (out.sizeBytes() >= FRAME_BYTES) flush(nowNanos);
  }

  void flush(long nowNanos) {
    if (frame != null) link.send(frame.toBytes(), nowNanos);
    frame = null;
  }
}
