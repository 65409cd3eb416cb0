package lantern.base.admission;

import java.util.List;
import java.util.function.Consumer;

/** Stores one request's drafts in their homes, all of which exist. Safe on any thread. */
public interface PublishService {
  /**
   * Calls {@code answer} once, on any thread, with an outcome for each draft.
   *
   * @param askedAtNanos when the request was read. The answer comes within 5 s of that
   */
  void publish(List<Draft> drafts, long askedAtNanos, Consumer<List<Outcome>> answer);
}
