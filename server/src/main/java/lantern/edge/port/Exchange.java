package lantern.edge.port;

import org.jspecify.annotations.Nullable;

/** One HTTP request's place in its connection's order of replies. */
final class Exchange {
  /** The request came from a page that may read the reply. */
  boolean forPage;

  /** The request was a HEAD. */
  boolean withoutBody;

  /** The connection closes after this reply. */
  boolean last;

  private final Runnable onAnswer;
  private @Nullable Reply reply;
  private @Nullable Runnable release;
  private boolean isOver;

  Exchange(Runnable onAnswer) {
    this.onAnswer = onAnswer;
  }

  /** Only the first answer counts. */
  void answer(Reply answer) {
    if (reply != null) return;
    reply = answer;
    onAnswer.run();
  }

  @Nullable Reply reply() {
    return reply;
  }

  /** Runs an action once the reply has left, or has nowhere to go. */
  void whenOver(Runnable action) {
    Runnable earlier = release;
    release =
        earlier == null
            ? action
            : () -> {
              earlier.run();
              action.run();
            };
  }

  boolean isOver() {
    return isOver;
  }

  void end() {
    isOver = true;
    if (release != null) release.run();
    release = null;
  }
}
