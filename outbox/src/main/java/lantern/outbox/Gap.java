package lantern.outbox;

/**
 * A board whose topic is ahead of it.
 *
 * <p>If two databases hold the board, each sweep would take the other's reset for foreign, without
 * end. So the numbers that a reset skips say what it is. The database that is not being edited is
 * the first to fall behind, and its sweep challenges. The other answers, and the first gives way.
 */
record Gap(long seq, long head) {
  private static final long CHALLENGE = 10_000;

  /** Under a second of the clock that generations are numbered by. */
  private static final long ANSWER = 50_000;

  /** The board may have had some more edits while the challenge was on its way. */
  private boolean isChallenge() {
    return head - seq > CHALLENGE * 9 / 10 && head - seq <= CHALLENGE;
  }

  /** It stands for as many edits in the other database as it skipped numbers. */
  boolean isAnswer() {
    return head - seq >= ANSWER && head - seq < 2 * ANSWER;
  }

  long toPassInSweep() {
    return head + (isChallenge() ? ANSWER : CHALLENGE) - 1;
  }

  long toPassForEdit() {
    return isChallenge() ? head + ANSWER - 1 : head;
  }
}
