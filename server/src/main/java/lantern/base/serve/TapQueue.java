package lantern.base.serve;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import lantern.base.topic.Cursor;
import lantern.base.topic.Topic;
import lantern.base.topic.Topics.Change;

/**
 * The changes on their way to one tap, bounded in the bytes that they hold. A tap that falls behind
 * is told only where each topic's head has got to, and its readers replay the rest from the log.
 * Safe on any thread.
 */
public final class TapQueue {
  private static final int CHANGE_OVERHEAD_BYTES = 96;

  private final Consumer<List<Change>> sink;
  private final long maxBytes;
  private final Map<Topic, Cursor> skippedThrough = new LinkedHashMap<>();
  private List<Change> gathered = new ArrayList<>();
  private long untakenBytes;

  /** See {@link lantern.base.topic.Topics.Tap#setBusy}. */
  volatile boolean isBusy;

  TapQueue(Consumer<List<Change>> sink, long maxBytes) {
    this.sink = sink;
    this.maxBytes = maxBytes;
  }

  synchronized boolean hasRoom() {
    return untakenBytes < maxBytes;
  }

  synchronized long untakenBytes() {
    return untakenBytes;
  }

  synchronized void add(Change change) {
    if (hasRoom()) {
      gathered.add(change);
      untakenBytes += bytesOf(change);
      return;
    }
    switch (change) {
      case Change.Published(var epoch, var event) ->
          skippedThrough.put(event.topic(), new Cursor(epoch, event.seq()));
      case Change.Jumped(var topic, var head) -> skippedThrough.put(topic, head);
    }
  }

  synchronized void flush() {
    if (gathered.isEmpty()) return;
    var changes = gathered;
    gathered = new ArrayList<>();
    sink.accept(changes);
  }

  /** A tap that has taken all that it was given has heard of every entry that was flushed. */
  public synchronized void taken(List<Change> changes) {
    for (var change : changes) untakenBytes -= bytesOf(change);
    if (skippedThrough.isEmpty()) return;
    if (hasRoom()) {
      skippedThrough.forEach((topic, head) -> gathered.add(new Change.Jumped(topic, head)));
      untakenBytes += (long) skippedThrough.size() * CHANGE_OVERHEAD_BYTES;
      skippedThrough.clear();
    }
    flush();
  }

  private static int bytesOf(Change change) {
    return CHANGE_OVERHEAD_BYTES
        + (change instanceof Change.Published published ? published.event().data().length : 0);
  }
}
