package lantern.slices.message;

import java.util.function.BiConsumer;
import lantern.base.peer.Link;
import lantern.base.peer.WireWriter;
import org.jspecify.annotations.Nullable;

/** Gathers one turn's messages for a link into a few frames. */
public final class FrameBatcher<M extends SliceMessage> {
  /** Small enough that the other end works on one frame while the next arrives. */
  private static final int FRAME_BYTES = 64 << 10;

  private final Link link;
  private final BiConsumer<M, WireWriter> encoder;
  private @Nullable WireWriter frame;
  private int lastFrameBytes;

  public FrameBatcher(Link link, BiConsumer<M, WireWriter> encoder) {
    this.link = link;
    this.encoder = encoder;
  }

  public void add(M message, long nowNanos) {
    if (frame == null) frame = new WireWriter(Math.min(lastFrameBytes, FRAME_BYTES) * 5 / 4);
    var out = frame;
    out.nested(() -> encoder.accept(message, out));
    if (out.sizeBytes() >= FRAME_BYTES) flush(nowNanos);
  }

  public void flush(long nowNanos) {
    if (frame == null) return;
    lastFrameBytes = frame.sizeBytes();
    link.send(frame.toBytes(), nowNanos);
    frame = null;
  }
}
