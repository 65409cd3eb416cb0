package lantern.net;

import lantern.peer.Datagrams;

/** How datagrams travel to a replica, as its end of the path has found. */
enum Carriage {
  TCP(Datagrams.MIN_BYTES),
  UDP(Datagrams.MIN_BYTES),

  /** Fits the 8,500-byte packets that some clouds carry between regions. */
  JUMBO_UDP(8400);

  final int maxBytes;

  Carriage(int maxBytes) {
    this.maxBytes = maxBytes;
  }
}
