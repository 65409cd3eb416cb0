package lantern.replication.publish;

import java.util.Optional;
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
 */
record Ownership(long stored, Writer owner) {
  /** Its record is a reset, and so takes two places in the table of last numbers. */
  static final int HEADS = 2;

  /** A batch's numbers stay below 2^62. */
  private static final long MAX_CHANGES = (1L << 30) - 1;

  static Ownership ofStored(long number) {
    return new Ownership(number, new Writer((int) number));
  }

  /** Only the owner may write, but a reset that names another writer takes the topic over. */
  boolean admits(Draft draft) {
    if (draft.writer().equals(owner)) return true;
    return !draft.writer().isNone() && (owner.isNone() || draft.isReset()) && mayChange();
  }

  /** Once a draft that it admits has been stored. */
  Ownership after(Draft draft) {
    return new Ownership(
        stored, draft.writer().equals(Writer.ANYONE) ? Writer.NONE : draft.writer());
  }

  /**
   * A writer that is told the last number of a topic with no owner gets the topic too. So that
   * number stays true, and an idle topic can be claimed with no event.
   */
  Ownership afterWrongSeq(Draft draft) {
    return owner.isNone() && admits(draft) ? after(draft) : this;
  }

  /** What the batch must hold, if it has changed the owner. */
  Optional<Numbered> change(Topic topic) {
    if (owner.digest() == (int) stored) return Optional.empty();
    long number = (changes() + 1) << Integer.SIZE | Integer.toUnsignedLong(owner.digest());
    return Optional.of(new Numbered(topic.ownerRecord(), number, null, new byte[0]));
  }

  private boolean mayChange() {
    return changes() < MAX_CHANGES;
  }

  private long changes() {
    return stored >>> Integer.SIZE;
  }
}
