package lantern.replication.wan;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.Arrays;
import java.util.TreeMap;
import lantern.replication.wan.Header.Kind;
import org.jspecify.annotations.Nullable;

/**
 * Puts a session's datagrams back in order. One that is missing holds up those behind it only for
 * as long as it may have been overtaken, or parity may yet rebuild it.
 */
final class Resequencer {
  interface Sink {
    void inOrder(byte[] body, long nowNanos);

    /** The numbers from one up to another are given up. */
    void lost(long from, long until);

    void rebuilt(long number);

    /** It had been given up. */
    void late(byte[] body, long nowNanos);
  }

  /**
   * How long to wait for a datagram that was overtaken, until the link shows that it needs more.
   */
  private static final long MIN_REORDER_NANOS = MILLISECONDS.toNanos(15);

  private static final long MAX_REORDER_NANOS = 10 * MIN_REORDER_NANOS;
  private static final int MAX_HELD = 8192;
  private static final int REMEMBERED = 1024;

  private record Slot(long number, long groupStart, Kind kind, byte[] body, long atNanos) {}

  private final Sink sink;
  private final TreeMap<Long, Slot> held = new TreeMap<>();
  private final byte[] @Nullable [] recentBodies = new byte[2 * Parity.MAX_GROUP][];

  /** When each of the last numbers was given up, or zero. */
  private long[] givenUpAtNanos = {};

  private long next;
  private long reorderNanos = MIN_REORDER_NANOS;

  Resequencer(int firstNumber, Sink sink) {
    this.next = firstNumber;
    this.sink = sink;
  }

  /** A number in full, of which a header has only the low bits. */
  long widen(int number) {
    return next + (number - (int) next);
  }

  void add(Header header, byte[] body, long nowNanos) {
    long number = widen(header.number());
    var slot = new Slot(number, number - header.placeInGroup(), header.kind(), body, nowNanos);
    if (number < next) {
      addLate(slot, nowNanos);
    } else if (number == next && held.isEmpty()) {
      deliver(slot, nowNanos);
    } else {
      held.putIfAbsent(number, slot);
      if (slot.kind != Kind.MESSAGES) rebuild(slot, nowNanos);
      advance(nowNanos);
    }
  }

  /** Delivers all that it can. */
  void advance(long nowNanos) {
    while (!held.isEmpty()) {
      if (held.firstKey() > next) {
        if (nowNanos < giveUpAtNanos() && held.size() < MAX_HELD) return;
        skipTo(held.firstKey(), nowNanos);
      }
      deliver(held.pollFirstEntry().getValue(), nowNanos);
    }
  }

  /** When the first gap is to be skipped, if there is one. */
  long giveUpAtNanos() {
    if (held.isEmpty()) return Long.MAX_VALUE;
    var first = held.firstEntry().getValue();
    long expected = next;
    long missing = 0;
    for (var slot : held.values()) {
      missing += slot.number - expected;
      expected = slot.number + 1;
      if (missing > 2 || slot.groupStart > next || slot.kind == Kind.SECOND_PARITY) {
        return slot.atNanos + reorderNanos;
      }
    }
    return first.atNanos + LinkSender.GROUP_NANOS + reorderNanos;
  }

  private void skipTo(long number, long nowNanos) {
    if (givenUpAtNanos.length == 0) givenUpAtNanos = new long[REMEMBERED];
    for (long lost = Math.max(next, number - REMEMBERED); lost < number; lost++) {
      givenUpAtNanos[Math.floorMod(lost, REMEMBERED)] = nowNanos;
      recentBodies[Math.floorMod(lost, recentBodies.length)] = null;
    }
    sink.lost(next, number);
    next = number;
    reorderNanos = Math.max(MIN_REORDER_NANOS, reorderNanos - reorderNanos / 256);
  }

  private void deliver(Slot slot, long nowNanos) {
    recentBodies[Math.floorMod(next, recentBodies.length)] = slot.body;
    if (givenUpAtNanos.length > 0) givenUpAtNanos[Math.floorMod(next, REMEMBERED)] = 0;
    next++;
    if (slot.kind == Kind.MESSAGES) sink.inOrder(slot.body, nowNanos);
  }

  private void addLate(Slot slot, long nowNanos) {
    if (givenUpAtNanos.length == 0 || next - slot.number > REMEMBERED) return;
    int index = Math.floorMod(slot.number, REMEMBERED);
    if (givenUpAtNanos[index] == 0) return;
    long neededNanos = reorderNanos + nowNanos - givenUpAtNanos[index];
    reorderNanos = Math.min(MAX_REORDER_NANOS, neededNanos + neededNanos / 4);
    givenUpAtNanos[index] = 0;
    if (slot.kind == Kind.MESSAGES) sink.late(slot.body, nowNanos);
  }

  private void rebuild(Slot parity, long nowNanos) {
    long end = parity.kind == Kind.FIRST_PARITY ? parity.number : parity.number - 1;
    if (end <= next || end <= parity.groupStart) return;
    byte[] @Nullable [] bodies = new byte[(int) (end - parity.groupStart)][];
    Arrays.setAll(bodies, i -> body(parity.groupStart + i));
    Parity.rebuild(bodies, body(end), body(end + 1));
    for (long number = Math.max(next, parity.groupStart); number < end; number++) {
      byte[] body = bodies[(int) (number - parity.groupStart)];
      if (body == null || held.containsKey(number)) continue;
      sink.rebuilt(number);
      held.put(number, new Slot(number, parity.groupStart, Kind.MESSAGES, body, nowNanos));
    }
  }

  private byte @Nullable [] body(long number) {
    if (number < next) return recentBodies[Math.floorMod(number, recentBodies.length)];
    var slot = held.get(number);
    return slot == null ? null : slot.body;
  }
}
