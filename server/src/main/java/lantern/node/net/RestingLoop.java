package lantern.node.net;

import io.netty.channel.Channel;

/** An event loop that leaves its sockets alone between beats. */
public interface RestingLoop {
  /** Has it look at its sockets again before it next rests. Call it on the loop. */
  void skipRest();

  /** The kernel holds only so much of a large frame, and each part would wait for another beat. */
  static void noteUnfinishedFrame(Channel channel) {
    if (channel.eventLoop() instanceof RestingLoop loop) loop.skipRest();
  }
}
