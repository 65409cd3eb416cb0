package lantern.client;

import java.util.OptionalLong;

/**
 * An event was not acknowledged. Unless {@link #mayBeStored}, it is not stored and never will be.
 */
public final class PublishException extends LanternException {
  private static final long serialVersionUID = 1;

  private final long head;

  PublishException(Failure failure) {
    super(failure);
    this.head = failure.head().orElse(-1);
  }

  /** With {@code wrong_seq}, or {@code forbidden} by the topic's owner: the topic's last number. */
  public OptionalLong head() {
    return head < 0 ? OptionalLong.empty() : OptionalLong.of(head);
  }

  public boolean mayBeStored() {
    return code().equals(Failure.OUTCOME_UNKNOWN);
  }
}
