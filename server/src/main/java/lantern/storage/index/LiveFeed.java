package lantern.storage.index;

import java.util.List;
import lantern.base.batch.Batch;
import lantern.base.batch.Dictionary;
import lantern.base.batch.Unpacker;
import lantern.base.log.Entry;
import lantern.base.log.LaneIndex.Numbered;
import lantern.base.serve.Watchers;
import lantern.base.topic.Cursor;
import lantern.base.topic.TopicEvent;
import org.jspecify.annotations.Nullable;

/** Turns one lane's batches into changes for the taps. It belongs to the lane's apply thread. */
final class LiveFeed implements AutoCloseable {
  /**
   * A group that someone watches.
   *
   * @param firstEvent how many of the batch's events come before it
   */
  record Watched(Watchers watchers, Batch.Group group, int firstEvent) {}

  private final Unpacker unpacker;
  private volatile @Nullable Dictionary dictionary;
  private long toldBytes;

  /** The lanes of one thread share an unpacker. */
  LiveFeed(Unpacker unpacker) {
    this.unpacker = unpacker;
  }

  /** The newest among the applied entries. Other threads may read it, but not decompress. */
  @Nullable Dictionary dictionary() {
    return dictionary;
  }

  void takeDictionary(Entry carrier) {
    close();
    // Lanes are restored side by side.
    synchronized (unpacker) {
      dictionary = unpacker.dictionaryIn(carrier);
    }
  }

  /** Of events, uncompressed, since the process started. */
  long toldBytes() {
    return toldBytes;
  }

  /**
   * @param packed the batch's events, if this replica wrote it and so need not decompress it
   */
  void tell(Entry entry, Batch batch, Watched watched, List<Numbered> packed) {
    var group = watched.group;
    var needed = batch.dictionaryPosition() == 0 ? null : dictionary;
    // Replay can fetch a missing dictionary; the live feed may not wait for it.
    boolean hasDictionary = batch.dictionaryPosition() == (needed == null ? 0 : needed.position());
    if (batch.isReset(group) || !hasDictionary || !watched.watchers.haveRoom()) {
      jump(entry, watched);
    } else if (packed.isEmpty() || batch.isOfPart(group)) {
      unpacker.unpack(
          batch.bytesOf(group),
          group,
          needed,
          watched.watchers.topic(),
          group.firstSeq(),
          event -> offer(entry, watched, event));
    } else {
      for (var next : packed.subList(watched.firstEvent, watched.firstEvent + group.count())) {
        if (!offer(entry, watched, new TopicEvent(next.topic(), next.seq(), next.data()))) return;
      }
    }
  }

  /** Drops the dictionary. The feed may go on being used. */
  @Override
  public void close() {
    if (dictionary instanceof Dictionary old) old.close();
    dictionary = null;
  }

  /** Returns whether the group's next event is wanted. */
  private boolean offer(Entry entry, Watched watched, TopicEvent event) {
    toldBytes += event.data().length;
    watched.watchers.publish(entry.epoch(), event);
    if (event.seq() == watched.group.lastSeq() || watched.watchers.haveRoom()) return true;
    jump(entry, watched);
    return false;
  }

  private static void jump(Entry entry, Watched watched) {
    watched.watchers.jump(new Cursor(entry.epoch(), watched.group.lastSeq()));
  }
}
