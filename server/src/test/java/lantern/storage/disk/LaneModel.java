package lantern.storage.disk;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNotNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import lantern.base.cluster.LaneId;
import lantern.base.log.Entry;
import lantern.base.log.HardState;
import lantern.base.log.LaneLog;
import lantern.base.log.LaneLog.Read;
import lantern.base.log.MemoryLog;
import lantern.base.topic.Epoch;

/** Makes the same random changes to a stored lane and a log in memory, and holds it to its word. */
final class LaneModel {
  /** How a process ended, and what the next one may therefore have lost. */
  enum Fault {
    KILL,
    POWER_LOSS,
    DAMAGE
  }

  private record State(HardState hardState, Entry last, long first, long committed) {}

  private final StoreRig machine;
  private final LaneId id;
  private final boolean isHome;
  private final RandomGenerator random;
  private final Map<Long, Entry> byChain = new HashMap<>(Map.of(0L, Entry.NONE));
  private final Set<Long> committedChains = new HashSet<>(Set.of(0L));

  /** The states that a restart may come back to without breaking a promise. */
  private final List<State> allowed = new ArrayList<>();

  private MemoryLog expected = new MemoryLog().keepRecent(Integer.MAX_VALUE);
  private boolean mayBeDamaged;

  LaneModel(StoreRig machine, LaneId id, RandomGenerator random) {
    this.machine = machine;
    this.id = id;
    this.isHome = id.home().equals(StoreRig.HOME);
    this.random = random;
    remember();
  }

  void change() {
    long committed = expected.committedThrough();
    long last = expected.last().position();
    int dice = random.nextInt(200);
    if (dice < 110) {
      Entry entry = make(expected.last(), committed);
      if (log().canAppend()) apply(log -> log.append(entry));
    } else if (dice < 170) {
      long through = random.nextLong(Math.max(committed, last - 2), last + 1);
      apply(log -> log.commit(through));
    } else if (dice < 180) {
      long after = random.nextLong(committed, last + 1);
      apply(log -> log.truncateAfter(after));
    } else if (dice < 184) {
      long before = random.nextLong(committed + 1);
      apply(log -> log.trimBefore(before));
    } else if (dice < 199 && isHome) {
      long term = Math.max(expected.hardState().term(), expected.last().term()) + 1;
      var hardState = new HardState(term, random.nextLong(1, 99), random.nextLong(1, 99));
      apply(log -> log.store(hardState));
    } else if (dice == 199) {
      apply(LaneLog::clear);
      if (random.nextBoolean()) install();
    }
  }

  /** Compares all that is in memory, and takes note of what the log now reports as synced. */
  void check() {
    DiskLog log = log();
    assertEquals(expected.firstPosition(), log.firstPosition());
    assertEquals(expected.last().chain(), log.last().chain());
    assertEquals(expected.committedThrough(), log.committedThrough());
    assertEquals(expected.hardState(), log.hardState());
    long position = expected.last().position();
    for (; log.recent(position).isPresent(); position--) {
      assertEquals(chain(expected.recent(position)), chain(log.recent(position)));
    }
    assertTrue(position < expected.committedThrough(), "the committed entry is in memory");
    assertTrue(position < 0 || log.recent(0).isEmpty(), "what is in memory has no gap");
    assertTrue(log.syncedThrough() <= log.last().position());

    if (log.isHardStateSynced())
      allowed.removeIf(state -> !state.hardState.equals(log.hardState()));
    Optional<Entry> synced = expected.recent(log.syncedThrough());
    while (synced.isPresent() && !descends(allowed.getFirst().last, synced.get())) {
      allowed.removeFirst();
    }
  }

  /** Reads somewhere, as the core or as another thread, and repairs any damage met. */
  void read() {
    long from = random.nextLong(expected.firstPosition() - 1, expected.committedThrough() + 2);
    checkRead(from, random.nextInt(3) * random.nextInt(2_000), random.nextBoolean());
    if (!mayBeDamaged) {
      long held = Math.max(from, expected.firstPosition());
      assertEquals(chain(expected.configurationAt(held)), chain(log().configurationAt(held)));
      checkReached(expected.recent(held).map(Entry::clockMillis).orElse(0L));
    }
  }

  void readAll() {
    for (long from = expected.firstPosition(); from <= expected.committedThrough(); ) {
      from += checkRead(from, 1_000, false);
    }
  }

  /** Judges what a new process found, and carries on from there. */
  void restarted(Fault fault) {
    DiskLog log = log();
    assertNotNull(byChain.get(log.last().chain()), "the last entry was once appended");
    Entry committed = log.recent(log.committedThrough()).orElseThrow();
    assertTrue(committedChains.contains(committed.chain()), "only what committed is committed");
    assertTrue(log.committedThrough() >= log.last().committedThrough());
    mayBeDamaged |= fault == Fault.DAMAGE;
    if (isHome) {
      boolean keptIncarnation = log.hardState().incarnation() != 0;
      assertFalse(keptIncarnation && fault == Fault.POWER_LOSS, "a reboot proves nothing");
      if (keptIncarnation || fault != Fault.DAMAGE) {
        boolean mustProve = keptIncarnation || (fault == Fault.KILL && !mayBeDamaged);
        assertTrue(
            allowed.stream().anyMatch(state -> isAt(state, mustProve)),
            () ->
                id + " is back at " + log.last() + " with " + log.hardState() + ", not " + allowed);
      }
    }
    rebuildExpected();
    allowed.clear();
    remember();
  }

  private boolean isAt(State state, boolean isProven) {
    DiskLog log = log();
    long term = Math.max(state.hardState.term(), state.last.term());
    boolean lostIncarnation = !isProven && log.hardState().equals(new HardState(term, 0, 0));
    return (lostIncarnation || log.hardState().equals(state.hardState))
        && log.last().chain() == state.last.chain()
        && (log.firstPosition() == state.first || (mayBeDamaged && !isProven))
        && log.committedThrough() >= state.committed;
  }

  private int checkRead(long from, int maxBytes, boolean asCore) {
    Read wanted = expected.read(from, maxBytes);
    Read found = asCore ? log().read(from, maxBytes) : log().readWaiting(from, maxBytes);
    for (int tries = 0; found instanceof Read.Pending; tries++) {
      assertTrue(tries < 200, () -> id + " never gave position " + from);
      machine.store.load();
      machine.store.write();
      if (!repair()) return 0;
      found = asCore ? log().read(from, maxBytes) : log().readWaiting(from, maxBytes);
    }
    assertEquals(wanted.getClass(), found.getClass());
    if (!(wanted instanceof Read.Entries(var all) && found instanceof Read.Entries(var some))) {
      return 0;
    }
    assertEquals(all.isEmpty(), some.isEmpty());
    assertTrue(some.size() <= all.size());
    for (int i = 0; i < some.size(); i++)
      assertArrayEquals(all.get(i).bytes(), some.get(i).bytes());
    if (!some.isEmpty()) checkPart(some.getLast());
    return some.size();
  }

  private void checkPart(Entry entry) {
    int offset = entry.sizeBytes() / 3;
    var part = ByteBuffer.allocate(entry.sizeBytes() - offset);
    assertTrue(log().readPart(entry.position(), offset, part));
    assertEquals(ByteBuffer.wrap(entry.bytes()).position(offset), part.flip());
    assertFalse(log().readPart(entry.position(), offset + 1, part.clear()), "it ends too late");
  }

  /** Plays a peer, and also one whose history is another. */
  private boolean repair() {
    if (log().damagedPosition().isEmpty()) return true;
    long damaged = log().damagedPosition().getAsLong();
    assertTrue(mayBeDamaged, () -> id + " is damaged at " + damaged);
    if (expected.read(damaged, random.nextInt(2_000)) instanceof Read.Entries(var entries)) {
      var stamp = new Entry.Stamp(new Epoch(2), 1, 0, 0, 0, 0);
      Entry stranger = Entry.NONE;
      while (stranger.position() < damaged) {
        stranger = stranger.next(Entry.Kind.NO_OP, stamp, 0, new byte[0]);
      }
      if (random.nextInt(4) == 0) log().repair(stranger.epoch(), List.of(stranger));
      else log().repair(expected.last().epoch(), entries);
    }
    return machine.maintain();
  }

  private void checkReached(long clockMillis) {
    if (expected.last().position() == 0 || clockMillis > committedClock()) return;
    long reached = log().reachedAsOf(clockMillis);
    assertTrue(reached <= expected.reachedAsOf(clockMillis));
    assertTrue(reached >= expected.reachedAsOf(clockMillis - 1_000));
  }

  private long committedClock() {
    return expected.recent(expected.committedThrough()).orElseThrow().clockMillis();
  }

  private void install() {
    Entry first = Entry.NONE;
    for (int i = random.nextInt(1, 30); i > 0; i--) first = make(first, 0);
    Entry start = first;
    apply(log -> log.startAt(start, configurationOf(start)));
  }

  private void apply(Consumer<LaneLog> change) {
    change.accept(expected);
    change.accept(log());
    remember();
  }

  private void remember() {
    expected.sync();
    Entry committed = expected.recent(expected.committedThrough()).orElseThrow();
    while (committedChains.add(committed.chain())) committed = parent(committed);
    allowed.add(
        new State(
            expected.hardState(),
            expected.last(),
            expected.firstPosition(),
            expected.committedThrough()));
  }

  private void rebuildExpected() {
    var held = new ArrayList<Entry>();
    for (Entry entry = log().last(); entry.position() >= log().firstPosition(); ) {
      held.addFirst(entry);
      entry = parent(entry);
    }
    expected = new MemoryLog().keepRecent(Integer.MAX_VALUE);
    expected.store(log().hardState());
    if (log().firstPosition() > 1)
      expected.startAt(held.getFirst(), configurationOf(held.removeFirst()));
    held.forEach(expected::append);
    expected.commit(log().committedThrough());
  }

  private Entry make(Entry previous, long committed) {
    int dice = random.nextInt(20);
    var kind =
        dice == 0 ? Entry.Kind.CONFIGURATION : dice < 6 ? Entry.Kind.NO_OP : Entry.Kind.BATCH;
    byte[] body = new byte[kind == Entry.Kind.NO_OP ? 0 : random.nextInt(300)];
    random.nextBytes(body);
    long clockMillis = previous.clockMillis() + random.nextInt(1, 300);
    var stamp =
        new Entry.Stamp(
            new Epoch(1),
            expected.hardState().term(),
            clockMillis,
            committed,
            previous.position(),
            random.nextLong());
    Entry entry = previous.next(kind, stamp, 0, body);
    byChain.put(entry.chain(), entry);
    return entry;
  }

  private Entry configurationOf(Entry entry) {
    return entry.position() == 0 || entry.kind() == Entry.Kind.CONFIGURATION
        ? entry
        : configurationOf(parent(entry));
  }

  private boolean descends(Entry entry, Entry ancestor) {
    while (entry.position() > ancestor.position()) entry = parent(entry);
    return entry.chain() == ancestor.chain();
  }

  private Entry parent(Entry entry) {
    return byChain.get(entry.previousChain());
  }

  private DiskLog log() {
    return machine.store.lane(id);
  }

  private static Optional<Long> chain(Optional<Entry> entry) {
    return entry.map(Entry::chain);
  }
}
