package lantern.base.serve;

import java.util.Optional;
import java.util.function.Function;
import lantern.base.topic.Cursor;
import lantern.base.topic.Topics.Page;
import lantern.base.topic.Topics.Read;

/**
 * What a source knows of a topic at one moment. A gateway knows of a reset only if it saw it pass.
 *
 * @param resetSeq the last reset that it knows of, or 0
 * @param unbrokenAfterSeq no later event was a reset
 */
public record KnownHead(Cursor head, long resetSeq, long unbrokenAfterSeq) {
  Optional<Page> answerWithoutEvents(Read read) {
    return read.answerWithoutEvents(head, resetSeq);
  }

  /**
   * A page under the later of the two heads, so that a client's heads never go back. Unavailable if
   * a reset could lie between them, which came after the page was read.
   */
  Page update(Page page) {
    return switch (page) {
      case Page.Events(var events, var theirs) -> under(theirs, it -> new Page.Events(events, it));
      case Page.Expired(var theirs) -> under(theirs, Page.Expired::new);
      case Page.Requested(var theirs) -> under(theirs, Page.Requested::new);
      // It was read in another epoch than this. The source settles which is the later.
      case Page.OtherEpoch _, Page.Unavailable _ -> new Page.Unavailable();
    };
  }

  /** Whether nothing but ordinary events has happened to the topic since it had that head. */
  boolean continues(Cursor earlier) {
    return earlier.epoch().equals(head.epoch()) && earlier.seq() >= unbrokenAfterSeq;
  }

  private Page under(Cursor theirs, Function<Cursor, Page> page) {
    if (!continues(theirs)) return new Page.Unavailable();
    return page.apply(theirs.seq() > head.seq() ? theirs : head);
  }
}
