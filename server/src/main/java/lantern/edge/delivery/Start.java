package lantern.edge.delivery;

import lantern.base.topic.Cursor;
import lantern.base.topic.Epoch;
import lantern.base.topic.Topic;
import org.jspecify.annotations.Nullable;

/** Where a client asks to begin reading a topic. */
public sealed interface Start {
  /** What to tell a user whose cursor was refused. */
  String RULE = "a cursor is 0, or <epoch>-<seq> exactly as Lantern gave it";

  /** In an event stream's id, for a topic that was asked for with no cursor and not yet served. */
  String UNPLACED = new Cursor(Epoch.NONE, 0).toString();

  /** No cursor: from this replica's latest event on. */
  record Latest() implements Start {}

  /** The cursor {@code 0}, which suits any epoch. */
  record First() implements Start {}

  /** {@link #UNPLACED}. Any of the topic's events may have been missed, but only if it has some. */
  record Unplaced() implements Start {}

  record After(Cursor cursor) implements Start {}

  /** A cursor as a client gave it. */
  record Given(Cursor cursor) implements Start {}

  /** Text that breaks {@link #RULE}. */
  record Malformed() implements Start {}

  /** As many of the last events as can still be read, up to this count. */
  record Last(int count) implements Start {
    static final int MOST = 1000;
  }

  /**
   * A watch: only ever the newest event.
   *
   * @param held what the client has, if that is a cursor
   * @param room the topic that the client joined, if this watches its roster
   */
  record Newest(Start held, WatchPace pace, @Nullable Topic room, boolean takesDeltas)
      implements Start {
    public Newest(Start held, WatchPace pace) {
      this(held, pace, null, false);
    }
  }

  /** A subscription whose answer is to give the topic's {@link Claim}. */
  record WithClaim(Start from) implements Start {}

  /** A request with some other mistake than its cursor. */
  record Mistaken(String advice) implements Start {}

  /** Whether the client says that it has some of the topic's events. */
  default boolean hasCursor() {
    return this instanceof After
        || this instanceof Given
        || (this instanceof WithClaim(Start from) && from.hasCursor())
        || (this instanceof Newest(Start held, _, _, _) && held.hasCursor());
  }

  /** The cursor that this stands for on a topic with that head. */
  default Cursor on(Topic topic, Cursor head) {
    return switch (this) {
      case Latest _ -> head;
      case First _ -> new Cursor(head.epoch(), 0);
      case Unplaced _ -> head.seq() == 0 ? head : new Cursor(Epoch.NONE, 0);
      case After(Cursor cursor) -> cursor;
      case Given(Cursor cursor) -> cursor.renamedFor(topic);
      case Last(int count) -> new Cursor(head.epoch(), Math.max(0, head.seq() - count));
      case WithClaim(Start from) -> from.on(topic, head);
      case Newest(Start held, _, _, _) when held.hasCursor() -> held.on(topic, head);
      case Newest _ -> new Cursor(head.epoch(), ValueWatch.NOTHING_HELD);
      case Malformed _, Mistaken _ -> throw new IllegalStateException("a mistake is refused first");
    };
  }

  /** With a client's {@code last}, which a cursor overrides. */
  default Start orLast(String count) {
    if (count.equals("0")) return this;
    if (!count.matches("[0-9]{1,4}") || Integer.parseInt(count) > Last.MOST) {
      return new Mistaken("last is a whole number of events, up to 1000");
    }
    return this instanceof Latest ? new Last(Integer.parseInt(count)) : this;
  }

  /** With a client's {@code owned_after}. */
  default Start withClaim(boolean isAsked) {
    return !isAsked || this instanceof Malformed || this instanceof Mistaken
        ? this
        : new WithClaim(this);
  }

  /** A watch by a client that holds this cursor. */
  default Start watchedEvery(String millis, boolean takesDeltas) {
    if (this instanceof Malformed) return this;
    return WatchPace.parse(millis)
        .<Start>map(it -> new Newest(this, it, null, takesDeltas))
        .orElse(new Mistaken(WatchPace.RULE));
  }

  /** Other clients expect an answer in their cursor's own epoch, or a reset. */
  static Start parseInStream(String text) {
    return text.equals(UNPLACED) ? new Unplaced() : parse(text);
  }

  static Start parse(String text) {
    if (text.equals("0")) return new First();
    int dash = text.indexOf('-');
    if (dash < 1 || dash == text.length() - 1) return new Malformed();
    for (int i = 0; i < text.length(); i++) {
      char c = text.charAt(i);
      boolean letter = (c >= 'a' && c <= 'z') || (c >= 'A' && c <= 'Z');
      if (i != dash && !(c >= '0' && c <= '9') && !(letter && i < dash)) return new Malformed();
    }
    try {
      long seq = Long.parseLong(text, dash + 1, text.length(), 10);
      return new Given(new Cursor(epoch(text.substring(0, dash)), seq));
    } catch (NumberFormatException pastAnySeq) {
      return new Malformed();
    }
  }

  /** Letters and digits that no epoch would print as are a good cursor of no known history. */
  private static Epoch epoch(String text) {
    try {
      var epoch = new Epoch(Long.parseUnsignedLong(text, Character.MAX_RADIX));
      return epoch.toString().equals(text) ? epoch : Epoch.NONE;
    } catch (NumberFormatException tooLong) {
      return Epoch.NONE;
    }
  }
}
