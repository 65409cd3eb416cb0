package lantern.replication.publish;

import java.util.List;
import lantern.base.admission.Draft;
import lantern.base.log.LaneIndex.Numbered;
import lantern.base.topic.Topic;
import lantern.base.topic.Writer;

/**
 * A topic's owner, while a batch is being numbered.
 *
 * <p>The owner is stored as the last number of the topic's {@link Topic#ownerRecord}: how often it
 * has changed, times 2^32, plus the writer's digest. That number only rises, so it is replicated,
 * copied and kept for ever as any topic's last number is.
 *
 * @param claimedAfterSeq the last event that the topic had as this batch claimed it, or 0
 */
record Ownership(long stored, Writer owner, long claimedAfterSeq) {
  /** Each record is a reset, and so takes two places in the table of last numbers. */
  static final int HEADS = 2;

  /** A batch's numbers stay below 2^62. */
  private static final long MAX_CHANGES = (1L << 30) - 1;

  static Ownership ofStored(long number) {
    return new Ownership(number, Writer.recordedAs(number), 0);
  }

  /** Only the owner may write, but a reset that names another writer takes the topic over. */
  boolean admits(Draft draft) {
    if (draft.writer().equals(owner)) return true;
    return !draft.writer().isNone() && (owner.isNone() || draft.isReset()) && mayChange();
  }

  /** Once a draft that it admits has been stored as that number. */
  Ownership after(Draft draft, long seq) {
    // No reader gets past a reset, so what came before one does not count.
    return passedTo(draft, draft.isReset() ? 0 : seq - 1);
  }

  /**
   * A writer that is told the last number of a topic with no owner gets the topic too. So that
   * number stays true, and an idle topic can be claimed with no event.
   */
  Ownership afterWrongSeq(Draft draft, long head) {
    return owner.isNone() && admits(draft) ? passedTo(draft, head) : this;
  }

  /** What the batch must hold, if it has changed the owner. */
  List<Numbered> records(Topic topic) {
    if (owner.equals(Writer.recordedAs(stored)) && claimedAfterSeq == 0) return List.of();
    long number = (changes() + 1) << Integer.SIZE | Integer.toUnsignedLong(owner.digest());
    var change = new Numbered(topic.ownerRecord(), number, null, new byte[0]);
    if (claimedAfterSeq == 0) return List.of(change);
    var claim = new Numbered(topic.claimRecord(number), claimedAfterSeq, null, new byte[0]);
    return List.of(change, claim);
  }

  private Ownership passedTo(Draft draft, long lastSeq) {
    if (draft.writer().isNone() || draft.writer().equals(Writer.ANYONE))
      return new Ownership(stored, Writer.NONE, 0);
    return new Ownership(stored, draft.writer(), owner.isNone() ? lastSeq : claimedAfterSeq);
  }

  private boolean mayChange() {
    return changes() < MAX_CHANGES;
  }

  private long changes() {
    return stored >>> Integer.SIZE;
  }
}
