package lantern.gateway;

import java.nio.ByteBuffer;

/** What the wires of one shard share: a buffer, and a stash for what does not fit in it. */
record Stage(ByteBuffer buffer, Stash stash) {
  static final int BYTES = 20 * 1024;

  Stage(Stash stash) {
    this(ByteBuffer.allocateDirect(BYTES), stash);
  }
}
