package lantern.sim;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import lantern.cluster.LaneId;
import lantern.cluster.Region;
import lantern.log.Entry;
import lantern.peer.WireReader;
import lantern.publish.Draft;
import lantern.publish.Outcome;
import lantern.topic.Cursor;
import lantern.topic.Topic;

/** Keeps the one true history of each lane, and holds every step against the promises. */
final class Judge implements Watcher, AutoCloseable {
  /** Simulated clocks drift, so their measure of a long time may be off by this much. */
  private static final long SLACK_NANOS = MILLISECONDS.toNanos(20);

  /** A committed event. Each attempt has its own data, so the data names it. */
  record Stored(String data, String key, long position, long atNanos) {}

  private record Attempt(String key, long askedAtNanos) {}

  private static final class Truth {
    final List<Entry> entries = new ArrayList<>();
    final List<Long> committedAtNanos = new ArrayList<>();
    final Map<Region, List<Long>> reachedAtNanos = new HashMap<>();
    int voters;

    Entry last() {
      return entries.isEmpty() ? Entry.NONE : entries.getLast();
    }
  }

  private final World world;
  private final Batches batches = new Batches();
  private final Map<Long, BitSet> syncedBy = new HashMap<>();
  private final Map<LaneId, Truth> truths = new HashMap<>();
  private final Map<Topic, List<Stored>> topics = new HashMap<>();
  private final Map<String, Stored> byKey = new HashMap<>();
  private final Map<String, Attempt> attempts = new HashMap<>();
  private final Set<String> stored = new HashSet<>();
  private final Set<String> refused = new HashSet<>();

  /** More disks were lost than the promises allow for, so there is no one history any more. */
  boolean historyIsLost;

  Judge(World world) {
    this.world = world;
  }

  static void require(boolean holds, String promise) {
    if (!holds) throw new AssertionError("broken: " + promise);
  }

  void synced(Machine machine, Entry entry) {
    syncedBy.computeIfAbsent(entry.chain(), _ -> new BitSet()).set(machine.number);
  }

  void committed(Machine machine, LaneId lane, Entry entry) {
    if (historyIsLost) return;
    var truth = truth(lane);
    if (entry.position() > truth.entries.size()) commit(lane, truth, entry);
    require(
        truth.entries.get((int) entry.position() - 1).chain() == entry.chain(),
        "every replica commits the same entry at the same position");
    var reached = truth.reachedAtNanos.computeIfAbsent(machine.region, _ -> new ArrayList<>());
    while (reached.size() < entry.position()) reached.add(world.time.nowNanos());
  }

  private void commit(LaneId lane, Truth truth, Entry entry) {
    var previous = truth.last();
    require(entry.follows(previous), "a committed entry is never replaced or skipped");
    require(
        previous.position() == 0 || entry.epoch().equals(previous.epoch()),
        "the epoch stays while the history does");
    int votersBefore = truth.voters;
    if (entry.kind() == Entry.Kind.ROSTER) truth.voters = seats(entry);
    // An inherited entry commits under the roster that follows it, which may have one seat less.
    int voters = truth.voters - (world.settings.changesVoters() ? 1 : 0);
    require(
        syncedBy.getOrDefault(entry.chain(), new BitSet()).cardinality() > voters / 2,
        "an entry commits only once a majority has synced it");
    truth.entries.add(entry);
    truth.committedAtNanos.add(world.time.nowNanos());
    if (entry.expiredThrough() > previous.expiredThrough())
      checkExpiry(lane, truth, entry.expiredThrough());
    for (var event : batches.eventsOf(entry)) {
      String data = Batches.name(event.data());
      var stored =
          new Stored(data, attempts.get(data).key, entry.position(), world.time.nowNanos());
      store(event.topic(), event.seq(), stored);
    }
    boolean newTerm = entry.term() != previous.term();
    if (entry.kind() != Entry.Kind.ROSTER) {
      if (newTerm) world.count("leaders elected, or handed a lane");
    } else if (previous.position() > 0) {
      world.count(
          newTerm
              ? "recoveries with all replicas"
              : votersBefore != truth.voters ? "voters added or removed" : "joins of new boots");
    }
  }

  private void store(Topic topic, long seq, Stored event) {
    var events = topics.computeIfAbsent(topic, _ -> new ArrayList<>());
    require(seq == events.size() + 1, "a topic's numbers have no gap and no repeat");
    require(stored.add(event.data), "one attempt is stored at most once");
    require(!refused.contains(event.data), "a refused attempt is never stored");
    var first = event.key == null ? null : byKey.put(event.key, event);
    require(
        first == null
            || !world.settings.steadyClocks()
            || event.atNanos - first.atNanos > retentionNanos(),
        "a key is stored once");
    events.add(event);
  }

  private void checkExpiry(LaneId lane, Truth truth, long position) {
    if (!world.settings.steadyClocks()) return;
    for (var region :
        world.settings.holdsForAll() ? world.topology.regions() : List.of(lane.home())) {
      var reached = truth.reachedAtNanos.getOrDefault(region, List.of());
      require(
          reached.size() >= position
              && world.time.nowNanos() - reached.get((int) position - 1)
                  >= retentionNanos() - SLACK_NANOS,
          "an event is kept for the whole retention after it reached the last region");
    }
  }

  void asked(Draft draft) {
    batches.learn(draft.topic());
    String key = draft.key() == null ? null : draft.topic() + " " + new String(draft.key(), UTF_8);
    attempts.put(Batches.name(draft.data()), new Attempt(key, world.time.nowNanos()));
  }

  /** A replica is putting this entry in its log. The first to do so is its leader. */
  void written(Entry entry) {
    if (!batches.add(entry) || !world.settings.steadyClocks()) return;
    for (var event : batches.eventsOf(entry)) {
      long askedAtNanos = attempts.get(Batches.name(event.data())).askedAtNanos;
      require(
          world.time.nowNanos() - askedAtNanos < SECONDS.toNanos(3) + SLACK_NANOS,
          "a publish is not written long after it was sent");
    }
  }

  void answered(Draft draft, Outcome outcome) {
    if (historyIsLost) return;
    String data = Batches.name(draft.data());
    switch (outcome) {
      case Outcome.Stored(Cursor cursor, boolean duplicate) -> {
        require(cursor.seq() <= head(draft.topic()), "an acknowledged event has committed");
        require(
            cursor.epoch().equals(truth(draft.topic()).last().epoch()),
            "a cursor has its lane's epoch");
        var event = event(draft.topic(), cursor.seq());
        boolean sameKey = event.key != null && event.key.equals(attempts.get(data).key);
        require(
            duplicate ? sameKey : event.data.equals(data),
            "an acknowledgement names its own event");
        require(
            duplicate || draft.seq().orElse(cursor.seq()) == cursor.seq(),
            "an event gets the number that it asked for");
        if (duplicate) refuse(data);
        world.count(duplicate ? "publishes answered as duplicates" : "publishes stored");
      }
      case Outcome.WrongSeq(long head) -> {
        require(head <= head(draft.topic()), "wrong_seq gives a committed head");
        refuse(data);
      }
      case Outcome.Refused _ -> {
        refuse(data);
        world.count("publishes refused");
      }
      case Outcome.Unknown _ -> world.count("publishes of unknown outcome");
    }
  }

  private void refuse(String data) {
    require(!stored.contains(data), "a refused attempt was not stored");
    refused.add(data);
  }

  @Override
  public void turned(Instance process) {
    if (historyIsLost) return;
    for (var lane : process.lanes) {
      require(
          !((WatchedLog) lane.log()).wasDropped || process.machine.wasHarmed,
          "a lane is dropped only if its history or its files were lost");
      if (lane.asOfNanos().isEmpty() || !world.settings.steadyClocks()) continue;
      var committedAt = truth(lane.id()).committedAtNanos;
      int applied = (int) lane.index().appliedThrough();
      require(
          applied >= committedAt.size()
              || committedAt.get(applied) + SLACK_NANOS / 10
                  >= process.machine.toTrueNanos(lane.asOfNanos().getAsLong()),
          "a replica never claims less lag than it has");
    }
  }

  long head(Topic topic) {
    return topics.getOrDefault(topic, List.of()).size();
  }

  Stored event(Topic topic, long seq) {
    return topics.get(topic).get((int) seq - 1);
  }

  boolean hasExpired(Topic topic, long seq) {
    return seq <= head(topic) && event(topic, seq).position <= truth(topic).last().expiredThrough();
  }

  @Override
  public void close() {
    batches.close();
  }

  private Truth truth(Topic topic) {
    return truth(topic.lane(world.topology));
  }

  private Truth truth(LaneId lane) {
    return truths.computeIfAbsent(lane, _ -> new Truth());
  }

  private long retentionNanos() {
    return world.settings.retention().retention().toNanos();
  }

  private static int seats(Entry roster) {
    int seats = 0;
    for (var in = new WireReader(roster.body()); in.hasMore() && !in.text().isEmpty(); seats++) {
      in.int64();
      in.int64();
      in.flag();
    }
    return seats;
  }
}
