package lantern.outbox;

/**
 * A board whose topic is ahead of it.
 *
 * <p>If several databases hold the board, each sweep would take the others' resets for foreign,
 * without end. So a sweep's reset skips to a number that shows what it is, and a board that still
 * has such a number gives way to the next. The database that was edited last is the last to fall
 * behind, and so has the last word.
 */
record Gap(long seq, long head) {
  /** A sweep's reset takes a multiple of this. It is prime, so round numbers are not. */
  private static final long MARK = 9_973;

  /** With {@link #MARK}, under a second of the clock that generations are numbered by. */
  private static final long SKIP = 50_000;

  /** Room for the sweeps of several databases, and for many edits in the last. */
  private static final long GIVES_WAY_BELOW = 1_000_000;

  boolean givesWay() {
    return isSweeps(seq) && head - seq >= SKIP && head - seq < GIVES_WAY_BELOW;
  }

  long toPassInSweep() {
    return Math.ceilDiv(head + SKIP, MARK) * MARK - 1;
  }

  /** An edit that meets another database's sweep goes far enough for that to give way. */
  long toPassForEdit() {
    return isSweeps(head) && head - seq >= SKIP / 2 ? head + SKIP : head;
  }

  private static boolean isSweeps(long number) {
    return number > 0 && number % MARK == 0;
  }
}
