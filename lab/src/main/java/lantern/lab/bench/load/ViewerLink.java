package lantern.lab.bench.load;

/** A viewer's socket. It tells its {@link ViewerSession} when it connects, reads and closes. */
sealed interface ViewerLink permits DirectLink, ChannelLink {
  /** Does nothing once the socket is closed. */
  void write(byte[] bytes);

  void close();
}
