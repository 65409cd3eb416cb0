package lantern.lab.bench.history;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import lantern.lab.bench.history.Violation.Kind;

/**
 * Everything that the clients of one run sent and got. Any thread may add to it. An event is known
 * by its data, so no two publishes to one topic may carry the same data; a retry with the same key
 * is the same publish. A history covers one epoch of each home.
 *
 * <pre>{@code
 * var publish = history.sent(topic, "7");       // before the first attempt
 * publish.acknowledged(seq);                    // or refused(); or nothing, if it is unknown
 * var reader = history.reader("sydney-2");      // one for each client, kept over reconnects
 * reader.subscribed(topic, 0);
 * reader.event(topic, 1, "7");
 * assertEquals(List.of(), history.violations());
 * }</pre>
 */
public final class Transcript {
  private final Map<String, Story> stories = new HashMap<>();
  private final List<Reader> readers = new ArrayList<>();
  private final List<Violation> found = new ArrayList<>();
  private boolean resetsAllowed;

  /** What is known of one topic. */
  private static final class Story {
    final Map<String, Publish> publishes = new HashMap<>();
    final Map<Long, String> dataAt = new HashMap<>();
    long acknowledgedSeq;
  }

  /** For a run that outlasts the retention, in which a reset is an honest answer. */
  public synchronized Transcript allowingResets() {
    resetsAllowed = true;
    return this;
  }

  /** Call this before the first attempt leaves, since a subscriber may hear of it first. */
  public synchronized Publish sent(String topic, String data) {
    var publish = new Publish(topic, data, story(topic).acknowledgedSeq);
    if (story(topic).publishes.putIfAbsent(data, publish) != null) {
      throw new IllegalArgumentException(topic + " was already sent " + data);
    }
    return publish;
  }

  public synchronized Reader reader(String name) {
    var reader = new Reader(name);
    readers.add(reader);
    return reader;
  }

  /** Whether every open subscription has all that was acknowledged. Wait for it before judging. */
  public synchronized boolean caughtUp() {
    return missing().isEmpty();
  }

  /** Every broken promise. What an open subscription still lacks counts as lost. */
  public synchronized List<Violation> violations() {
    var all = new ArrayList<>(found);
    all.addAll(missing());
    return all;
  }

  private List<Violation> missing() {
    var missing = new ArrayList<Violation>();
    for (Reader reader : readers) {
      reader.cursors.forEach(
          (topic, seq) -> {
            long due = story(topic).acknowledgedSeq;
            if (seq < due) {
              String detail = "%s has %s through %d of %d".formatted(reader.name, topic, seq, due);
              missing.add(new Violation(Kind.LOST, detail));
            }
          });
    }
    return missing;
  }

  private Story story(String topic) {
    return stories.computeIfAbsent(topic, _ -> new Story());
  }

  private void report(Kind kind, String detail) {
    found.add(new Violation(kind, detail));
  }

  /** One publish, over all its attempts. */
  public final class Publish {
    private final String topic;
    private final String data;
    private final long acknowledgedBeforeSeq;
    private long storedSeq;
    private boolean refused;

    private Publish(String topic, String data, long acknowledgedBeforeSeq) {
      this.topic = topic;
      this.data = data;
      this.acknowledgedBeforeSeq = acknowledgedBeforeSeq;
    }

    public void acknowledged(long seq) {
      synchronized (Transcript.this) {
        seenAt(seq);
        story(topic).acknowledgedSeq = Math.max(story(topic).acknowledgedSeq, seq);
      }
    }

    /** Every attempt was answered with "not stored", and there will be no other. */
    public void refused() {
      synchronized (Transcript.this) {
        refused = true;
        if (storedSeq != 0) report(Kind.REFUSED_BUT_STORED, at(storedSeq));
      }
    }

    private void seenAt(long seq) {
      if (seq == storedSeq) return;
      String rival = story(topic).dataAt.putIfAbsent(seq, data);
      if (rival != null && !rival.equals(data)) report(Kind.FORK, at(seq) + ", and so is " + rival);
      if (refused) report(Kind.REFUSED_BUT_STORED, at(seq));
      if (storedSeq != 0) report(Kind.STORED_TWICE, at(seq) + " and #" + storedSeq);
      if (seq < acknowledgedBeforeSeq) {
        report(Kind.OUT_OF_ORDER, at(seq) + " but was sent after #" + acknowledgedBeforeSeq);
      }
      storedSeq = seq;
    }

    private String at(long seq) {
      return data + " is " + topic + " #" + seq;
    }
  }

  /** One subscriber, over all its connections. It must always resume from its cursor. */
  public final class Reader {
    private final String name;
    private final Map<String, Long> cursors = new HashMap<>();

    private Reader(String name) {
      this.name = name;
    }

    /** The next event was promised to be {@code seq + 1}. */
    public void subscribed(String topic, long seq) {
      synchronized (Transcript.this) {
        Long last = cursors.put(topic, seq);
        if (last != null && last != seq) {
          report(
              Kind.ofJump(last, seq), name + " resumed " + topic + " at " + seq + ", not " + last);
        }
      }
    }

    public void event(String topic, long seq, String data) {
      synchronized (Transcript.this) {
        String got = name + " got " + topic + " #" + seq;
        Long last = cursors.replace(topic, seq);
        if (last == null) report(Kind.UNASKED, got);
        else if (seq != last + 1) report(Kind.ofJump(last, seq), got + " after #" + last);
        Publish publish = story(topic).publishes.get(data);
        if (publish == null) report(Kind.CORRUPT, got + ", which nobody sent: " + data);
        else publish.seenAt(seq);
      }
    }

    public void reset(String topic, long seq) {
      synchronized (Transcript.this) {
        cursors.put(topic, seq);
        if (!resetsAllowed) report(Kind.NEEDLESS_RESET, name + " on " + topic + " at " + seq);
      }
    }

    /** The reader wants no more of the topic, so it can no longer miss anything. */
    public void unsubscribed(String topic) {
      synchronized (Transcript.this) {
        cursors.remove(topic);
      }
    }
  }
}
