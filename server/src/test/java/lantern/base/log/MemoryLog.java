package lantern.base.log;

import static lantern.base.cluster.Invariants.check;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import lantern.base.topic.Epoch;

/** The plainest log that keeps the contract: a list, and the changes that are not yet durable. */
public final class MemoryLog implements LaneLog {
  private final List<Consumer<State>> unsynced = new ArrayList<>();
  private State shown = new State();
  private State durable = new State();
  private long syncedThrough;
  private boolean isHardStateSynced = true;
  private int recentEntries = 64;
  private BooleanSupplier isLoaded;

  /** Sets how many entries before the committed one {@link #recent} still finds. */
  public MemoryLog keepRecent(int entries) {
    recentEntries = entries;
    return this;
  }

  /** Makes reads as grudging as the contract allows: one entry at a time, and old ones late. */
  public void readSlowly(BooleanSupplier isLoaded) {
    this.isLoaded = isLoaded;
  }

  public boolean hasUnsynced() {
    return !unsynced.isEmpty();
  }

  /** Makes every change so far durable. */
  public void sync() {
    unsynced.forEach(change -> change.accept(durable));
    unsynced.clear();
    syncedThrough = durable.last().position();
    isHardStateSynced = true;
  }

  /** Keeps a random number of the oldest unsynced changes, and loses the rest. */
  public void crash(RandomGenerator random) {
    unsynced.subList(random.nextInt(unsynced.size() + 1), unsynced.size()).clear();
    sync();
    durable.committed = Math.max(durable.committed, durable.last().committedThrough());
    shown = durable.copy();
  }

  /** A log with the same contents, unsynced changes included, that shares nothing with this one. */
  public MemoryLog copy() {
    var copy = new MemoryLog().keepRecent(recentEntries);
    copy.unsynced.addAll(unsynced);
    copy.shown = shown.copy();
    copy.durable = durable.copy();
    copy.syncedThrough = syncedThrough;
    copy.isHardStateSynced = isHardStateSynced;
    return copy;
  }

  /** Does what opening does to a log that cannot prove itself. Call it after {@link #crash}. */
  public void forgetIncarnation() {
    store(new HardState(hardState().term(), 0, 0));
    sync();
  }

  @Override
  public long firstPosition() {
    return shown.first();
  }

  @Override
  public Entry last() {
    return shown.last();
  }

  @Override
  public long committedThrough() {
    return shown.committed;
  }

  @Override
  public long syncedThrough() {
    return syncedThrough;
  }

  @Override
  public Optional<Entry> recent(long position) {
    if (position < shown.committed - recentEntries) return Optional.empty();
    if (position == 0) return Optional.of(Entry.NONE);
    boolean isHeld = position >= firstPosition() && position <= last().position();
    return isHeld ? Optional.of(shown.at(position)) : Optional.empty();
  }

  @Override
  public Read read(long fromPosition, int maxBytes) {
    if (fromPosition < firstPosition()) return new Read.Trimmed();
    if (isLoaded != null) {
      if (recent(fromPosition).isEmpty()
          && fromPosition <= shown.committed
          && !isLoaded.getAsBoolean()) return new Read.Pending();
      maxBytes = 0;
    }
    var entries = new ArrayList<Entry>();
    long bytes = 0;
    for (long position = fromPosition; position <= shown.committed; position++) {
      bytes += shown.at(position).sizeBytes();
      if (bytes > maxBytes && !entries.isEmpty()) break;
      entries.add(shown.at(position));
    }
    return new Read.Entries(entries);
  }

  @Override
  public Optional<Entry> configurationAt(long position) {
    return Optional.ofNullable(shown.configurations.floorEntry(position))
        .map(found -> found.getValue());
  }

  @Override
  public long reachedAsOf(long clockMillis) {
    int low = 0;
    int high = shown.entries.size();
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (shown.entries.get(middle).clockMillis() <= clockMillis) low = middle + 1;
      else high = middle;
    }
    return low == 0 ? 0 : shown.entries.get(low - 1).reachedThrough();
  }

  @Override
  public boolean canAppend() {
    return true;
  }

  @Override
  public void append(Entry entry) {
    check(entry.follows(last()), "an entry follows the last");
    change(state -> state.add(entry));
  }

  @Override
  public void truncateAfter(long position) {
    check(position >= shown.committed, "committed entries stay");
    if (position >= last().position()) return;
    syncedThrough = Math.min(syncedThrough, position);
    change(
        state -> {
          while (state.last().position() > position) state.entries.removeLast();
          state.configurations.tailMap(position, false).clear();
        });
  }

  @Override
  public void commit(long throughPosition) {
    check(throughPosition <= last().position(), "only stored entries commit");
    if (throughPosition > shown.committed) change(state -> state.committed = throughPosition);
  }

  @Override
  public void trimBefore(long position) {
    check(position <= shown.committed, "the committed entry stays");
    if (position <= firstPosition()) return;
    change(state -> state.entries.subList(0, (int) (position - state.first())).clear());
  }

  @Override
  public void clear() {
    syncedThrough = 0;
    change(
        state -> {
          state.entries.clear();
          state.configurations.clear();
          state.committed = 0;
        });
  }

  @Override
  public void startAt(Entry first, Entry configuration) {
    check(shown.entries.isEmpty(), "only an empty log starts anew");
    change(
        state -> {
          if (configuration.kind() == Entry.Kind.CONFIGURATION)
            state.configurations.put(configuration.position(), configuration);
          state.add(first);
          state.committed = first.position();
        });
  }

  @Override
  public HardState hardState() {
    return shown.hardState;
  }

  @Override
  public void store(HardState hardState) {
    isHardStateSynced = false;
    change(state -> state.hardState = hardState);
  }

  @Override
  public boolean isHardStateSynced() {
    return isHardStateSynced;
  }

  @Override
  public OptionalLong damagedPosition() {
    return OptionalLong.empty();
  }

  /** Memory takes no damage, so no entry belongs to a damaged stretch. */
  @Override
  public void repair(Epoch history, List<Entry> entries) {}

  private void change(Consumer<State> change) {
    change.accept(shown);
    unsynced.add(change);
  }

  private static final class State {
    final List<Entry> entries = new ArrayList<>();
    final TreeMap<Long, Entry> configurations = new TreeMap<>();
    long committed;
    HardState hardState = HardState.NONE;

    long first() {
      return entries.isEmpty() ? 1 : entries.getFirst().position();
    }

    Entry last() {
      return entries.isEmpty() ? Entry.NONE : entries.getLast();
    }

    Entry at(long position) {
      return entries.get((int) (position - first()));
    }

    void add(Entry entry) {
      entries.add(entry);
      if (entry.kind() == Entry.Kind.CONFIGURATION) configurations.put(entry.position(), entry);
    }

    State copy() {
      var copy = new State();
      copy.entries.addAll(entries);
      copy.configurations.putAll(configurations);
      copy.committed = committed;
      copy.hardState = hardState;
      return copy;
    }
  }
}
