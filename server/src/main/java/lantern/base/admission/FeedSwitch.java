package lantern.base.admission;

import java.util.Collections;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import lantern.base.topic.Cursor;
import lantern.base.topic.Feed;
import lantern.base.topic.Topic;

/**
 * One call that turns a feed on or off.
 *
 * <p>The feed's parts are in several lanes, which share no order. So the call first takes a ticket,
 * the next number of a hidden topic of the home. Each part obeys the highest ticket that it has
 * seen, in whatever order the calls reach it.
 */
public record FeedSwitch(Feed feed, boolean isOn) {
  /**
   * Answers with an outcome for each part. {@link Outcome.Owned} means that a call with a higher
   * ticket has asked for the opposite.
   *
   * @param clock each step has a publish's whole time, so that it works wherever a publish does
   */
  public void start(PublishService home, LongSupplier clock, Consumer<List<Outcome>> answer) {
    var request = Draft.reset(tickets(), null, OptionalLong.empty());
    home.publish(
        List.of(request),
        clock.getAsLong(),
        outcomes -> {
          if (outcomes.getFirst() instanceof Outcome.Stored(Cursor ticket, _, _)) {
            var drafts = feed.parts().stream().map(it -> Draft.switching(it, isOn, ticket.seq()));
            home.publish(
                drafts.toList(),
                clock.getAsLong(),
                parts -> {
                  skipTickets(parts, home, clock.getAsLong());
                  answer.accept(parts);
                });
          } else {
            answer.accept(Collections.nCopies(Feed.PARTS, outcomes.getFirst()));
          }
        });
  }

  /**
   * If the tickets' lane has lost its history, a part may hold a ticket that has yet to be given
   * out again. The tickets skip to it, so that a repeat of the call is obeyed. Otherwise they are
   * past it already, and the skip stores nothing.
   */
  private void skipTickets(List<Outcome> parts, PublishService home, long nowNanos) {
    var highest =
        parts.stream()
            .filter(Outcome.Owned.class::isInstance)
            .mapToLong(part -> ((Outcome.Owned) part).head())
            .max();
    if (highest.isPresent())
      home.publish(
          List.of(Draft.reset(tickets(), null, highest).allowedToSkip()), nowNanos, _ -> {});
  }

  private Topic tickets() {
    return Topic.hidden(feed.part(0).home().name(), "switches").orElseThrow();
  }
}
