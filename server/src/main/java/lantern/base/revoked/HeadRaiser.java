package lantern.base.revoked;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.Consumer;
import lantern.base.admission.Draft;
import lantern.base.admission.Outcome;
import lantern.base.admission.PublishService;
import lantern.base.topic.Topic;

/** Stores numbers as the heads of hidden topics, with resets that skip. */
public final class HeadRaiser {
  private HeadRaiser() {}

  /**
   * @param failure is given nothing if each head is now at least that high
   */
  public static void raise(
      Map<Topic, Long> heads,
      PublishService publisher,
      long askedAtNanos,
      Consumer<Optional<Outcome>> failure) {
    var resets =
        heads.entrySet().stream()
            .map(it -> Draft.reset(it.getKey(), null, OptionalLong.of(it.getValue())))
            .map(Draft::allowedToSkip)
            .toList();
    publisher.publish(resets, askedAtNanos, told -> failure.accept(failureIn(resets, told)));
  }

  private static Optional<Outcome> failureIn(List<Draft> resets, List<Outcome> told) {
    for (int i = 0; i < told.size(); i++) {
      boolean wasAsHigh =
          told.get(i) instanceof Outcome.WrongSeq(long head)
              && head >= resets.get(i).seq().orElseThrow();
      if (!wasAsHigh && !(told.get(i) instanceof Outcome.Stored)) return Optional.of(told.get(i));
    }
    return Optional.empty();
  }
}
