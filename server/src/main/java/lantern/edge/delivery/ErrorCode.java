package lantern.edge.delivery;

/** Every {@code error} that a client can be told, with its status when HTTP carries it. */
public enum ErrorCode {
  BAD_REQUEST(400),
  BAD_TOPIC(400),
  BAD_CURSOR(400),
  UNKNOWN_HOME(400),
  TOO_MANY_TOPICS(400),
  UNAUTHORIZED(401),
  FORBIDDEN(403),
  WRONG_REGION(403),
  NOT_FOUND(404),
  NO_FEED(404),
  METHOD_NOT_ALLOWED(405),
  WRONG_SEQ(409),
  ALREADY_SUBSCRIBED(409),
  EXPIRED(410),
  UNKNOWN_CURSOR(410),
  REQUESTED(410),
  TOO_LARGE(413),
  OVERLOADED(429),
  /** Past a limit that its own token sets. It is told {@code overloaded}, with a {@code limit}. */
  TOKEN_LIMIT(429),
  HOME_UNREACHABLE(503),
  NOT_READY(503),
  OUTCOME_UNKNOWN(504);

  private final int httpStatus;

  ErrorCode(int httpStatus) {
    this.httpStatus = httpStatus;
  }

  public int httpStatus() {
    return httpStatus;
  }
}
