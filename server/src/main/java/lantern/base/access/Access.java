package lantern.base.access;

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

  boolean isOn();

  Verdict verify(String token);
}
