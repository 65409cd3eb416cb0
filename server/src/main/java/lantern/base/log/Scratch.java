package lantern.base.log;

/** A file that borrows the logs' room, and gives it back when they need it. Safe on any thread. */
public interface Scratch {
  long takenBytes();

  /** It soon shrinks to this size, which is never negative. The call does not wait. */
  void limitTo(long bytes);
}
