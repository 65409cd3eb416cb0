package lantern.sim;

import lantern.base.peer.Service;

/** Looks on while a world runs, and throws if it sees something wrong. */
public interface Watcher {
  /** A replica has just had a turn. */
  default void turned(Instance process) {}

  /** A frame, with its link's header, leaves. It may never arrive. */
  default void sent(Machine from, Machine to, Service service, byte[] frame, boolean abandoned) {}

  /** A datagram leaves. It may never arrive. */
  default void sent(Machine from, Machine to, byte[] datagram) {}

  /** A frame, with its link's header, is about to be handed to its core. */
  default void received(Machine from, Machine to, Service service, byte[] frame) {}
}
