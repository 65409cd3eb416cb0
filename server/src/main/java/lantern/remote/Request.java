package lantern.remote;

import java.util.List;
import lantern.peer.WireReader;
import lantern.peer.WireWriter;
import lantern.publish.Codec;
import lantern.publish.Draft;
import lantern.topic.Topic;
import lantern.topic.Topics;

/** What a gateway says to a replica. The gateway picks the ids, and never uses one twice. */
sealed interface Request extends Message {
  /** This is the replica that the gateway uses. Repeated, to keep the link alive. */
  record Attach(Census census) implements Request {}

  /** This replica is a spare, and can drop the gateway's watches and reads. Also repeated. */
  record StandBy() implements Request {}

  /** Answered by a {@link Reply.Head} and what follows it, or by {@link Reply.NoHead}. */
  record Watch(long id, Topic topic) implements Request {}

  record Unwatch(long id) implements Request {}

  record Read(long id, Topics.Read read) implements Request {}

  /** Whether the replica should keep its pages for now. Live events go on. */
  record HoldPages(boolean hold) implements Request {}

  /**
   * @param askedAtNanos on the replica's clock, so that its time limits run from the client's call
   */
  record Publish(long id, long askedAtNanos, List<Draft> drafts) implements Request {}

  @Override
  default void writeTo(WireWriter out) {
    switch (this) {
      case Attach(Census c) -> {
        out.number(0).text(c.version()).text(c.configId()).number(c.uptimeMillis());
        out.number(c.connections()).number(c.subscriptions());
        out.number(c.publishes()).number(c.deliveries()).number(c.resets());
      }
      case StandBy() -> out.number(1);
      case HoldPages(boolean hold) -> out.number(6).flag(hold);
      case Watch(long id, Topic topic) -> out.number(2).number(id).text(topic.name());
      case Unwatch(long id) -> out.number(3).number(id);
      case Read(long id, Topics.Read read) -> {
        Message.write(read.after(), out.number(4).number(id).text(read.topic().name()));
        out.number(read.maxEvents()).number(read.maxBytes()).flag(read.underWay());
        out.int64(read.asker().user().hashCode()).int64(read.asker().connection().hashCode());
      }
      case Publish(long id, long askedAtNanos, List<Draft> drafts) ->
          out.number(5).number(id).int64(askedAtNanos).list(drafts, one -> Codec.write(one, out));
    }
  }

  static Request readFrom(WireReader in) {
    return switch (in.kind(7)) {
      case 0 -> new Attach(readCensus(in));
      case 1 -> new StandBy();
      case 2 -> new Watch(in.count(), readTopic(in));
      case 3 -> new Unwatch(in.count());
      case 4 -> new Read(in.count(), readRead(in));
      case 6 -> new HoldPages(in.flag());
      default -> new Publish(in.count(), in.int64(), in.list(() -> Codec.readDraft(in)));
    };
  }

  /** Text from a gateway ends up in logs and on operators' terminals. */
  static String label(String text) {
    if (text.length() > 300 || text.chars().anyMatch(c -> c < ' ' || c > '~')) {
      throw new WireReader.Malformed("a label is not short, printable text");
    }
    return text;
  }

  private static Census readCensus(WireReader in) {
    return new Census(
        label(in.text()),
        label(in.text()),
        in.count(),
        in.count(),
        in.count(),
        in.count(),
        in.count(),
        in.count());
  }

  private static Topics.Read readRead(WireReader in) {
    return new Topics.Read(
        readTopic(in),
        Message.readCursor(in),
        Math.clamp(in.count(), 1, PAGE_MAX_EVENTS),
        Math.clamp(in.count(), 1, PAGE_MAX_BYTES),
        in.flag(),
        new Topics.Asker((int) in.int64(), (int) in.int64()));
  }

  private static Topic readTopic(WireReader in) {
    return Topic.parse(in.text()).orElseThrow(() -> new WireReader.Malformed("a topic is invalid"));
  }
}
