package lantern.node.net;

import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.IntConsumer;
import lantern.base.peer.Datagrams;

/**
 * Finds the largest datagram that a UDP path carries, by the method of RFC 8899, with shorter
 * timers: start from a base size, grow only to a size that has arrived, and fall back when large
 * packets vanish while small ones cross.
 *
 * <p>Each report asks for the largest packet that has arrived from some number on. Between searches
 * it asks about the largest datagram lately sent, so a working path costs no probes. Falling back
 * takes one such loss, since a search undoes a mistake in a round trip.
 *
 * <p>In doubt, a probe of the base size goes with a tiny <b>escort</b> right behind it. A cut takes
 * both, so escorts that arrive alone show that the path is too small for UDP.
 */
final class PathMtu {
  /**
   * The packet with this number, or a later one, should have brought so many bytes.
   *
   * @param bytes 0 if nothing is expected yet
   */
  record Expectation(long fromNumber, int bytes) {}

  static final int BASE_BYTES = Datagrams.MIN_BYTES;

  /** Fits the 8,500-byte packets that some clouds carry between regions. */
  static final int MAX_BYTES = 8400;

  static final int ESCORT_BYTES = 1;

  /** Sealed, this fits the 576-byte packet that every IP host must take. */
  private static final int SMALL_BYTES = 476;

  /** The three in the middle fit an MTU of 1,380, 1,420 and 1,500 over IPv6. */
  private static final List<Integer> SIZES = List.of(BASE_BYTES, 1300, 1340, 1420, MAX_BYTES);

  /** A search sends each size this often, a tick apart. RFC 8899 calls it MAX_PROBES. */
  private static final int ROUNDS = 3;

  // Larger sizes are tried again after this long, and after so many datagrams that would gain.
  private static final long RAISE_NANOS = SECONDS.toNanos(30);
  private static final int RAISE_DATAGRAMS = 1000;

  /** So many, after a lost datagram, are not taken for chance. */
  private static final int MISSED_PROBES_MAX = 2;

  /** A full queue also has room for an escort and none for its probe, but not time after time. */
  private static final int MISSED_IN_A_QUEUE_MAX = 25;

  private static final Expectation NOTHING = new Expectation(0, 0);

  private final BooleanSupplier mayGrow;
  private int maxBytes = BASE_BYTES;

  /** A datagram was lost, and nothing of the base size has arrived since. */
  private boolean hasFailed;

  private boolean isBelowBase;
  private long searchFromNumber;
  private long searchAtNanos;
  private long datagramsUntilSearch;

  /** The rounds of probes that are left, and one more in which to ask for their fate. */
  private int roundsLeft;

  private Expectation largestThisTick = NOTHING;

  /** Since the last report, and a tick old, so that a report cannot overtake it. */
  private Expectation largestUnreported = NOTHING;

  /**
   * @param mayGrow false where the kernel would fragment a probe, which then proves nothing
   */
  PathMtu(BooleanSupplier mayGrow, long nowNanos) {
    this.mayGrow = mayGrow;
    this.searchAtNanos = nowNanos;
  }

  int maxBytes() {
    return maxBytes;
  }

  /** Not even the base size arrives, although smaller packets do. */
  boolean isBelowBase() {
    return isBelowBase;
  }

  boolean isSearching() {
    return roundsLeft > 0;
  }

  /** Only a session that fills its datagrams looks for larger ones. */
  void sent(long number, int bytes, long nowNanos) {
    if (bytes <= SMALL_BYTES || bytes > maxBytes) return;
    if (bytes >= largestThisTick.bytes) largestThisTick = new Expectation(number, bytes);
    boolean wantsMore = 2 * bytes > maxBytes && maxBytes < sizes().getLast();
    if (wantsMore && --datagramsUntilSearch < 0 && nowNanos - searchAtNanos >= 0)
      search(number, nowNanos);
  }

  void endTick() {
    if (largestThisTick.bytes >= largestUnreported.bytes) largestUnreported = largestThisTick;
    largestThisTick = NOTHING;
  }

  /** Sends the probes that go with a report, smallest first, and says what it is to ask. */
  Expectation probe(boolean isInDoubt, IntConsumer sendProbe) {
    boolean sendsLarge = largestUnreported.bytes > 0 || largestThisTick.bytes > 0;
    if (isBelowBase || isSearching() || (isInDoubt && sendsLarge)) {
      sendProbe.accept(BASE_BYTES);
      sendProbe.accept(ESCORT_BYTES);
    }
    if (isSearching()) {
      if (--roundsLeft == 0) return new Expectation(searchFromNumber, maxBytes);
      for (int bytes : sizes())
        if (bytes > BASE_BYTES && bytes >= maxBytes) sendProbe.accept(bytes);
    } else if (!isBelowBase) {
      var largest = largestUnreported;
      largestUnreported = NOTHING;
      return largest;
    }
    return new Expectation(searchFromNumber, 0);
  }

  /**
   * @param nextNumber is above that of every packet sent so far
   */
  void learn(Signal.Receipt receipt, boolean pathQueues, long nextNumber, long nowNanos) {
    learnSize(receipt.report().expected(), receipt.largestBytes(), nextNumber, nowNanos);
    if (!hasFailed) {
      isBelowBase = false;
    } else if (receipt.missedProbes() >= (pathQueues ? MISSED_IN_A_QUEUE_MAX : MISSED_PROBES_MAX)) {
      isBelowBase = true;
      roundsLeft = 0;
      searchSoon(nowNanos);
    }
  }

  /**
   * @param arrivedBytes the largest that arrived of what was expected, or -1 if nothing did
   */
  private void learnSize(Expectation asked, int arrivedBytes, long nextNumber, long nowNanos) {
    if (asked.equals(NOTHING) || asked.fromNumber < searchFromNumber) return;
    int proven =
        sizes().stream().filter(size -> size <= arrivedBytes).reduce(BASE_BYTES, Math::max);
    if (arrivedBytes >= BASE_BYTES) hasFailed = false;
    if (arrivedBytes >= asked.bytes) {
      maxBytes = Math.max(maxBytes, proven);
      if (proven == sizes().getLast()) roundsLeft = 0;
    } else if (arrivedBytes >= 0) {
      maxBytes = proven;
      hasFailed = arrivedBytes < BASE_BYTES;
      search(nextNumber, nowNanos);
    } else if (asked.bytes > 0) {
      // A cut says nothing about sizes, but it may have taken a search's probes.
      searchSoon(nowNanos);
    }
  }

  /** Packets are numbered afresh under a new key. */
  void renumber() {
    forgetBefore(0);
  }

  private List<Integer> sizes() {
    return mayGrow.getAsBoolean() ? SIZES : List.of(BASE_BYTES);
  }

  private void searchSoon(long nowNanos) {
    searchAtNanos = nowNanos;
    datagramsUntilSearch = 0;
  }

  private void search(long fromNumber, long nowNanos) {
    forgetBefore(fromNumber);
    searchAtNanos = nowNanos + RAISE_NANOS;
    datagramsUntilSearch = RAISE_DATAGRAMS;
    roundsLeft = ROUNDS + 1;
  }

  private void forgetBefore(long number) {
    searchFromNumber = Math.max(1, number);
    largestThisTick = NOTHING;
    largestUnreported = NOTHING;
    if (isSearching()) roundsLeft = ROUNDS + 1;
  }
}
