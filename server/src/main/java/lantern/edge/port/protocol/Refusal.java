package lantern.edge.port.protocol;

import java.util.List;
import lantern.base.access.Verdict;
import lantern.base.cluster.Region;
import lantern.edge.delivery.ErrorCode;
import lantern.edge.delivery.Frame;
import org.jspecify.annotations.Nullable;

/** Input that gets an error. It is an answer and no fault, so it has no stack trace. */
public final class Refusal extends Exception {
  private static final long serialVersionUID = 1;

  private final ErrorCode code;
  private final String advice;
  private final String headers;
  private final transient List<Region> regions;

  /**
   * @param advice what was wrong, and what to do
   */
  public Refusal(ErrorCode code, String advice) {
    this(code, advice, "", List.of());
  }

  private Refusal(ErrorCode code, String advice, String headers, List<Region> regions) {
    super(advice, null, false, false);
    this.code = code;
    this.advice = advice;
    this.headers = headers;
    this.regions = regions;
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
        ErrorCode.METHOD_NOT_ALLOWED,
        "this path takes " + allowed,
        "allow: " + allowed + "\r\n",
        List.of());
  }

  static Refusal wrongRegion(Region home, List<Region> regions) {
    String advice =
        "this region does not serve the topics of %s; connect to one of %s"
            .formatted(home, regions);
    return new Refusal(ErrorCode.WRONG_REGION, advice, "", regions);
  }

  /** The same, said of one element of an array. */
  Refusal atIndex(int index) {
    return new Refusal(code, "at index " + index + ": " + advice, headers, regions);
  }

  public Frame.Failure asFrame(@Nullable String topic) {
    return new Frame.Failure(code, advice, topic, regions);
  }

  List<Region> regions() {
    return regions;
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
