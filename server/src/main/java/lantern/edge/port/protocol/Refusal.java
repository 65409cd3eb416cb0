package lantern.edge.port.protocol;

import lantern.base.access.Verdict;
import lantern.edge.delivery.ErrorCode;

/** Input that gets an error. It is an answer and no fault, so it has no stack trace. */
public final class Refusal extends Exception {
  private static final long serialVersionUID = 1;

  private final ErrorCode code;
  private final String advice;
  private final String headers;

  /**
   * @param advice what was wrong, and what to do
   */
  public Refusal(ErrorCode code, String advice) {
    this(code, advice, "");
  }

  private Refusal(ErrorCode code, String advice, String headers) {
    super(advice, null, false, false);
    this.code = code;
    this.advice = advice;
    this.headers = headers;
  }

  public static Refusal badRequest(String advice) {
    return new Refusal(ErrorCode.BAD_REQUEST, advice);
  }

  public static Refusal unauthorized(Verdict.Refused token) {
    return new Refusal(ErrorCode.UNAUTHORIZED, token.cause());
  }

  public static Verdict.Accepted unlessAccepted(Verdict verdict) throws Refusal {
    return switch (verdict) {
      case Verdict.Accepted accepted -> accepted;
      case Verdict.Refused refused -> throw unauthorized(refused);
    };
  }

  static Refusal wrongMethod(String allowed) {
    return new Refusal(
        ErrorCode.METHOD_NOT_ALLOWED, "this path takes " + allowed, "allow: " + allowed + "\r\n");
  }

  /** Whole lines, for when HTTP carries it. */
  String headers() {
    return headers;
  }

  public ErrorCode code() {
    return code;
  }

  public String advice() {
    return advice;
  }
}
