package lantern.base.access;

import java.util.Optional;

/** Turns tokens into grants. Safe on any thread, and never blocks. */
public interface Access {
  /** {@code auth: none}: everyone may do everything, with a token or without. */
  Access OFF =
      new Access() {
        @Override
        public boolean isOn() {
          return false;
        }

        @Override
        public Verdict verify(String token) {
          return Verdict.ANYONE;
        }
      };

  /** The most heap that the result of {@link #forConnection} keeps. */
  int CONNECTION_BYTES = 2048;

  boolean isOn();

  Verdict verify(String token);

  /** The same, for one thread. It remembers its last token, however many others there are. */
  default Access forConnection() {
    return this;
  }

  /** The grant of a token that was lately found good, at no more cost than a lookup. */
  default Optional<Grant> recall(String token) {
    return Optional.empty();
  }
}
