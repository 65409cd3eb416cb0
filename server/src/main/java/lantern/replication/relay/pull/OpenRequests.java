package lantern.replication.relay.pull;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import lantern.replication.relay.message.Ranges.Range;
import lantern.replication.relay.message.RelayTiming;
import lantern.replication.relay.message.WanCodec;
import lantern.replication.relay.message.WanMessage.Request;
import lantern.replication.relay.message.WanMessage.Served;
import lantern.replication.wan.WanLink;

/** A series of requests to one source, which owes their ranges until it says that it is done. */
final class OpenRequests {
  private record Asked(Request request, long atNanos) {}

  private final WanLink link;
  private final WanCodec codec;
  private final Deque<Asked> asked = new ArrayDeque<>();
  private int series;
  private long count;
  private int stripes;
  private long repeatAtNanos;

  OpenRequests(WanLink link, WanCodec codec, int series) {
    this.link = link;
    this.codec = codec;
    this.series = series;
  }

  boolean isEmpty() {
    return asked.isEmpty();
  }

  /**
   * @param stripes see {@link Request#stripes}. It is zero for all of a series or for none
   */
  void add(List<Range> ranges, int stripes, Reassembly reassembly, long nowNanos) {
    this.stripes = stripes;
    // The last one goes again, since finding out that it was lost would take a round trip.
    if (!asked.isEmpty()) sendAgain(reassembly, nowNanos);
    asked.add(new Asked(new Request(series, ++count, ranges, stripes), nowNanos));
    codec.send(link, asked.getLast().request, nowNanos);
    repeatAtNanos = nowNanos + RelayTiming.FAST_NANOS;
  }

  /** How many of the lane's stripes the source is sending. */
  int stripes() {
    return asked.isEmpty() ? 0 : stripes;
  }

  /** How much longer than a round trip the oldest has taken. */
  long waitNanos(long nowNanos) {
    if (asked.isEmpty()) return 0;
    return Math.max(0, nowNanos - asked.getFirst().atNanos - link.roundTripNanos());
  }

  void receive(Served served, Reassembly reassembly) {
    if (served.series() == series) release(served.throughNumber(), reassembly);
  }

  /** Repeats the last if it is time, and returns when to call again. */
  long repeat(Reassembly reassembly, long nowNanos) {
    if (asked.isEmpty()) return Long.MAX_VALUE;
    if (nowNanos >= repeatAtNanos) {
      sendAgain(reassembly, nowNanos);
      repeatAtNanos =
          nowNanos
              + (link.inbound().isThin() ? 2 * RelayTiming.POLL_NANOS : RelayTiming.SLOW_NANOS);
    }
    return repeatAtNanos;
  }

  void writeOff(Reassembly reassembly, long nowNanos) {
    if (asked.isEmpty()) return;
    release(count, reassembly);
    cancel(nowNanos); // Should the source still hear this end.
  }

  /** They stay owed until the source has answered, since some may be on their way. */
  void withdraw(long nowNanos) {
    if (asked.isEmpty() || asked.getLast().request.ranges().isEmpty()) return;
    asked.add(new Asked(cancel(nowNanos), nowNanos));
  }

  /** A new series cancels the old one's requests. */
  private Request cancel(long nowNanos) {
    series = (series + 1) % Integer.MAX_VALUE;
    var empty = new Request(series, ++count, List.of(), stripes);
    codec.send(link, empty, nowNanos);
    return empty;
  }

  /** Less what has arrived, since a source that has restarted would send that a second time. */
  private void sendAgain(Reassembly reassembly, long nowNanos) {
    var last = asked.getLast().request;
    var ranges =
        last.ranges().stream()
            .flatMap(it -> reassembly.missing(it.from(), it.until()).stream())
            .limit(WanCodec.MAX_RANGES)
            .toList();
    codec.send(link, new Request(series, last.number(), ranges, stripes), nowNanos);
  }

  private void release(long throughNumber, Reassembly reassembly) {
    while (!asked.isEmpty() && asked.getFirst().request.number() <= throughNumber) {
      for (var range : asked.removeFirst().request.ranges()) {
        reassembly.release(range.from(), range.until());
      }
    }
  }
}
