package lantern.client;

import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Anything that went wrong. Programs look at {@link #code}; the message is for people. */
public abstract sealed class LanternException extends RuntimeException
    permits PublishException, SubscribeException {
  private static final long serialVersionUID = 1;

  private final String code;
  private final String[] regions;
  private final @Nullable String limit;

  LanternException(Failure failure) {
    super(failure.code() + ": " + failure.message() + advice(failure.regions()));
    this.code = failure.code();
    this.regions = failure.regions().toArray(String[]::new);
    this.limit = failure.limit();
  }

  /** One of the server's error codes, or one of the library's own. */
  public String code() {
    return code;
  }

  /** With {@code wrong_region}: the regions that serve the topic's home. */
  public List<String> regions() {
    return List.of(regions);
  }

  /** With {@code overloaded}: {@code token} if the token's own limit was passed. */
  public Optional<String> limit() {
    return Optional.ofNullable(limit);
  }

  private static String advice(List<String> regions) {
    if (regions.isEmpty()) return "";
    return "; use an address of " + String.join(" or ", regions) + " for this home";
  }
}
