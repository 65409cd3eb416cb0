package lantern.client;

/** Hears of one topic's newest event. It is called as a {@link TopicListener} is. */
public interface ValueListener {
  /** The newest event. It replaces the last one, and events between the two may be skipped. */
  void onValue(ReceivedEvent value) throws Exception;

  void onNoValue(NoValue none) throws Exception;

  /** The watch has ended, by a refusal or because a call threw. By default it is logged. */
  default void onError(SubscribeException error) {
    error.log();
  }
}
