package lantern.base.batch;

import java.util.IdentityHashMap;
import lantern.base.topic.Topics.Answer;
import lantern.base.topic.Topics.Page;

/**
 * Counts the dictionaries that waiting pages keep in memory. Most pages share theirs, but one of a
 * hundred bytes may also be alone in keeping 16 KiB. Safe on any thread.
 */
public final class HeldDictionaries {
  private final IdentityHashMap<byte[], Integer> parts = new IdentityHashMap<>();
  private long bytes;

  public synchronized long bytes() {
    return bytes;
  }

  /** Returns the bytes of those that no other page keeps. */
  public long hold(Answer page) {
    return page instanceof Page.Packed packed ? count(packed, 1) : 0;
  }

  /** Likewise. */
  public long release(Answer page) {
    return page instanceof Page.Packed packed ? -count(packed, -1) : 0;
  }

  private synchronized long count(Page.Packed page, int step) {
    long before = bytes;
    for (var part : page.parts()) {
      if (!(part.dictionary() instanceof byte[] dictionary)) continue;
      if (!parts.containsKey(dictionary)) bytes += dictionary.length;
      if (parts.merge(dictionary, step, Integer::sum) > 0) continue;
      parts.remove(dictionary);
      bytes -= dictionary.length;
    }
    return bytes - before;
  }
}
