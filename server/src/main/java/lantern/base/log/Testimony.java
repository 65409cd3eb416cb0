package lantern.base.log;

import lantern.base.topic.Epoch;

/**
 * What a witness knows of a lane's past. The lane's home holds it against its own history, to learn
 * whether that has gone back.
 */
public sealed interface Testimony {
  /** In place of a term that the witness was not told. */
  long UNKNOWN_TERM = 0;

  /** This entry had committed. Only the lower half of its chain hash counts, as in a seal. */
  record Saw(LogId entry, long term) implements Testimony {}

  /** The same, and it has been compared with the home's log, which lacked it. */
  record Missed(LogId entry) implements Testimony {}

  /** Some history ended this epoch after an entry that may not have committed in any other. */
  record SawEnd(Epoch epoch, long position, long term) implements Testimony {}

  /**
   * The home had worked in one epoch, and was then found in another.
   *
   * @param term the last that was seen in the first
   */
  record SawSwitch(Epoch from, long term, LogId to) implements Testimony {}

  /** The only epoch that it can end. */
  default Epoch epoch() {
    return switch (this) {
      case Saw it -> it.entry.epoch();
      case Missed it -> it.entry.epoch();
      case SawEnd it -> it.epoch;
      case SawSwitch it -> it.to.epoch();
    };
  }
}
