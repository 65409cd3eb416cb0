package lantern.client;

/**
 * Hears of one topic's events, one call at a time. A call may block, which holds up its socket's
 * other topics. If it throws, the subscription ends, and its cursor stays before that event.
 */
@FunctionalInterface
public interface TopicListener {
  /** Each event, once and in order. */
  void onEvent(ReceivedEvent event) throws Exception;

  /** Events were missed for good. By default, the subscription ends with the code {@code reset}. */
  default void onReset(TopicReset reset) throws Exception {
    throw reset.unhandled();
  }

  /** All that the replica had at the time has been delivered: after each connection and reset. */
  default void onCaughtUp(String cursor) throws Exception {}

  /** The subscription has ended, by a refusal or because a call threw. By default it is logged. */
  default void onError(SubscribeException error) {
    error.log();
  }
}
