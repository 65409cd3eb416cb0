package lantern.replication.publish;

import java.io.UncheckedIOException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Optional;
import lantern.base.admission.Draft;
import lantern.base.admission.Outcome;
import lantern.base.log.LaneIndex;
import lantern.base.log.LaneIndex.Numbered;
import lantern.base.revoked.Register;
import lantern.base.revoked.RegisterPage;
import lantern.base.revoked.Revocation;
import lantern.base.topic.Cursor;
import lantern.base.topic.Epoch;
import lantern.base.topic.Topic;
import lantern.replication.history.Lineage;
import org.jspecify.annotations.Nullable;

/** Keeps the home's {@link Register} while one batch is being numbered. */
final class Registrar {
  /** Makes one for each batch. */
  record Office(Register register) {
    Registrar open(LaneIndex index, Epoch epoch, Lineage lineage) {
      return new Registrar(register, index, epoch, lineage);
    }
  }

  private final Register register;
  private final LaneIndex index;
  private final Epoch epoch;
  private final Lineage lineage;

  /** Null until the batch may have a notice. */
  private Register.@Nullable Extent extent;

  private Registrar(Register register, LaneIndex index, Epoch epoch, Lineage lineage) {
    this.register = register;
    this.index = index;
    this.epoch = epoch;
    this.lineage = lineage;
  }

  boolean keeps(Topic topic) {
    return topic.equals(register.notices());
  }

  /**
   * For a draft that is to store nothing: a question, or a notice that the register has. Homes copy
   * from each other, so they would otherwise pass a notice to and fro for ever.
   */
  Optional<Outcome> answer(Draft draft) {
    try {
      if (extent == null) extent = register.extent(index::lastSeq);
      if (Revocation.inNotice(draft.data()).filter(this::isRegistered).isPresent()) {
        var last = new Cursor(epoch, index.lastSeq(draft.topic()));
        return Optional.of(new Outcome.Stored(last, true));
      }
      return RegisterPage.Wanted.in(draft)
          .map(wanted -> register.page(wanted, epoch, lineage.lastKeepingTerm(), index::lastSeq))
          .map(RegisterPage::asOutcome);
    } catch (UncheckedIOException unreadable) {
      return Optional.of(Outcome.Refused.OVERLOADED);
    }
  }

  /** What the batch must hold beside those notices. It reads nothing. */
  List<Numbered> recordsOf(List<Numbered> notices) {
    var added = new LinkedHashMap<Long, Revocation>();
    for (var notice : notices) {
      Revocation.inNotice(notice.data()).ifPresent(it -> added.put(notice.seq(), it));
    }
    if (added.isEmpty() || extent == null) return List.of();
    return register.recordsOf(added, extent).entrySet().stream()
        .map(head -> new Numbered(head.getKey(), head.getValue(), null, new byte[0]))
        .toList();
  }

  private boolean isRegistered(Revocation revocation) {
    return register.has(revocation, index::lastSeq);
  }
}
