package lantern.client;

/** Why a subscription has ended, or trouble that a subscriber is working around. */
public final class SubscribeException extends LanternException {
  private static final long serialVersionUID = 1;

  SubscribeException(Failure failure) {
    super(failure);
  }

  SubscribeException(String code, String message) {
    this(new Failure(code, message));
  }

  void log() {
    TopicSubscriber.LOG.log(System.Logger.Level.ERROR, "a subscription has ended", this);
  }
}
