package lantern.slices.consume;

import java.util.Optional;
import java.util.function.Function;
import lantern.base.topic.Cursor;
import lantern.base.topic.Topics.Page;
import lantern.base.topic.Topics.Read;

/**
 * What a gateway knows of a topic at one moment. It knows of a reset only if it saw it pass.
 *
 * @param resetSeq the last reset that it saw, or 0
 * @param unbrokenAfterSeq it saw every later event pass, and none was a reset
 */
record KnownHead(Cursor head, long resetSeq, long unbrokenAfterSeq) {
  Optional<Page> answerWithoutEvents(Read read) {
    return read.answerWithoutEvents(head, resetSeq);
  }

  /**
   * A replica's answer under the later of the two heads, so that a gateway's heads never go back.
   * Unavailable if a reset could lie between them, which that replica had yet to hear of.
   */
  Page update(Page page) {
    return switch (page) {
      case Page.Events(var events, var theirs) -> under(theirs, it -> new Page.Events(events, it));
      case Page.Expired(var theirs) -> under(theirs, Page.Expired::new);
      case Page.Requested(var theirs) -> under(theirs, Page.Requested::new);
      // The replica is in another epoch than the gateway. The stream settles which is the later.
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
