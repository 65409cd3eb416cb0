package lantern.edge.port.protocol;

import java.util.List;
import java.util.function.BiFunction;
import lantern.base.seal.Seal;
import org.jspecify.annotations.Nullable;

/** One HTTP request's place in its connection's order of replies. */
public final class Exchange {
  /** The request came from a page that may read the reply. */
  public boolean forPage;

  /** The request was a HEAD. */
  public boolean withoutBody;

  /** The connection closes after this reply. */
  public boolean last;

  /** They replace those that the request showed, whatever its reply is. */
  public List<Seal> seals = List.of();

  /** Applied to its reply, at the cost of its {@link #project}. */
  public BiFunction<HttpReply, String, HttpReply> encoding = (plain, _) -> plain;

  /** Whose topic it reads. */
  public String project = "";

  private Runnable onAnswer;
  private @Nullable HttpReply reply;
  private @Nullable Runnable release;
  private boolean isOver;

  Exchange(Runnable onAnswer) {
    this.onAnswer = onAnswer;
  }

  /** Only the first answer counts. */
  public void answer(HttpReply answer) {
    if (reply != null) return;
    reply = encoding.apply(answer, project);
    onAnswer.run();
  }

  public @Nullable HttpReply reply() {
    return reply;
  }

  /** Runs an action once the reply has left, or has nowhere to go. */
  public void whenOver(Runnable action) {
    Runnable earlier = release;
    release =
        earlier == null
            ? action
            : () -> {
              earlier.run();
              action.run();
            };
  }

  public boolean isOver() {
    return isOver;
  }

  /** From now on it does not keep its connection. */
  void abandon() {
    onAnswer = this::end;
    if (reply != null) end();
  }

  void end() {
    isOver = true;
    if (release != null) release.run();
    release = null;
  }
}
