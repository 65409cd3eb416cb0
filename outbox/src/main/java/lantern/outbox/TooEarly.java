package lantern.outbox;

import lantern.client.PublishException;

/**
 * A replica or gateway of 0.5.0 refuses every event that names a writer, with the code that it has
 * for bad data. That says nothing against the row, which must wait.
 */
final class TooEarly {
  static final String CODE = "too_early";

  private static final String ADVICE =
      "Lantern is older than this relay, and its topics can have no owner yet. Upgrade every replica"
          + " and gateway, and run `lantern upgrade finish`. Until then, a relay of 0.5.0 can send"
          + " the rows";

  private TooEarly() {}

  /** The failure's own code, unless the relay is too early. */
  static String codeOf(PublishException failure) {
    return explains(failure) ? CODE : failure.code();
  }

  static String messageOf(PublishException failure) {
    return explains(failure) ? ADVICE : String.valueOf(failure.getMessage());
  }

  private static boolean explains(PublishException failure) {
    return failure.code().equals("bad_request")
        && String.valueOf(failure.getMessage()).contains("unknown field \"writer\"");
  }
}
