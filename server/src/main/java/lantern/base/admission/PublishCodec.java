package lantern.base.admission;

import java.util.OptionalLong;
import lantern.base.peer.WireReader;
import lantern.base.peer.WireWriter;
import lantern.base.topic.Cursor;
import lantern.base.topic.Epoch;
import lantern.base.topic.Topic;
import lantern.base.topic.Writer;

/** Drafts and outcomes as they cross a link, from a replica or from a gateway. */
public final class PublishCodec {
  private PublishCodec() {}

  public static void write(Draft draft, WireWriter out) {
    out.text(draft.topic().name()).bytes(draft.data()).flag(draft.key() != null);
    if (draft.key() != null) out.bytes(draft.key());
    out.flag(draft.seq().isPresent());
    draft.seq().ifPresent(out::number);
    if (draft.isReset()) out.flag(draft.maySkip());
    boolean isKept = draft.keepSeconds() > 0;
    if (isKept || !draft.writer().isNone()) out.int32(draft.writer().digest());
    if (isKept) out.int32(draft.keepSeconds());
  }

  public static Draft readDraft(WireReader in) {
    var draft =
        new Draft(
            Topic.parseOrPart(in.text())
                .orElseThrow(() -> new WireReader.Malformed("a topic is invalid")),
            in.bytes(),
            in.flag() ? in.bytes() : null,
            in.flag() ? OptionalLong.of(in.number()) : OptionalLong.empty());
    if (draft.isReset() && in.flag()) draft = draft.allowedToSkip();
    if (in.hasMore()) draft = draft.by(new Writer(in.int32()));
    return in.hasMore() ? draft.keptFor(in.int32()) : draft;
  }

  public static void write(Outcome outcome, WireWriter out) {
    switch (outcome) {
      case Outcome.Stored(Cursor cursor, boolean duplicate, int queuedMillis) -> {
        out.number(0).int64(cursor.epoch().value()).number(cursor.seq()).flag(duplicate);
        if (queuedMillis != Outcome.Stored.UNTOLD) out.number(queuedMillis);
      }
      case Outcome.WrongSeq(long head) -> out.number(1).number(head);
      case Outcome.Refused refused -> out.number(2).choice(refused);
      case Outcome.Unknown _ -> out.number(3);
      case Outcome.Owned(long head) -> out.number(4).number(head);
      case Outcome.Heads(Epoch epoch, var numbers) ->
          out.number(5).int64(epoch.value()).packed(numbers, out::number);
    }
  }

  public static Outcome readOutcome(WireReader in) {
    return switch (in.kind(6)) {
      case 0 ->
          new Outcome.Stored(
              new Cursor(new Epoch(in.int64()), in.count()),
              in.flag(),
              in.hasMore() ? in.below(Integer.MAX_VALUE) : Outcome.Stored.UNTOLD);
      case 1 -> new Outcome.WrongSeq(in.count());
      case 2 -> in.choice(Outcome.Refused.values());
      case 3 -> new Outcome.Unknown();
      case 4 -> new Outcome.Owned(in.count());
      default -> new Outcome.Heads(new Epoch(in.int64()), in.packed(in::count));
    };
  }
}
