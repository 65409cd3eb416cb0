package lantern.edge.port.records;

import lantern.base.access.Verdict;
import lantern.edge.port.limits.ClientAdmission;
import lantern.edge.revocation.RequestPasses.Ruling;

/** Why a connection ended, as a code and in words. */
public record Ending(Cause cause, String message) {
  /** The codes. */
  public enum Cause {
    CLOSED,
    DISCONNECTED,
    TOKEN_EXPIRED,
    REVOKED,
    REFUSED,
    SENT_AWAY,
    BAD_FRAME
  }

  public static final Ending DISCONNECTED =
      new Ending(Cause.DISCONNECTED, "the client, a proxy or the network ended the connection");

  /**
   * @param code of the client's close frame; negative if that had none
   */
  public static Ending closedByClient(int code) {
    return new Ending(
        Cause.CLOSED, code < 0 ? "the client closed it" : "the client closed it with code " + code);
  }

  public static Ending of(ClientAdmission.Reason reason) {
    return new Ending(Cause.SENT_AWAY, reason.advice);
  }

  /**
   * @param advice what the client was told
   */
  public static Ending refused(String advice) {
    if (advice.equals(Verdict.EXPIRED.cause())) return new Ending(Cause.TOKEN_EXPIRED, advice);
    return new Ending(
        advice.equals(Ruling.REVOKED.cause()) ? Cause.REVOKED : Cause.REFUSED, advice);
  }
}
