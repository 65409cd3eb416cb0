package lantern.storage.index;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Random;
import java.util.stream.IntStream;
import lantern.base.log.Entry;
import lantern.base.log.LaneIndex.Numbered;
import lantern.base.topic.Cursor;
import lantern.base.topic.Epoch;
import lantern.base.topic.KeyDigest;
import lantern.base.topic.Topic;
import lantern.base.topic.Topics;
import lantern.base.topic.Topics.Change;
import lantern.base.topic.Topics.Page;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * A leader and a follower live random lives, and everything they say is compared with a plain list
 * of all the events. Run more seeds with {@code -Dseeds=N}.
 */
final class ModelTest {
  private static final int STEPS = 500;
  private static final List<Topic> TOPICS =
      IntStream.range(0, 30).mapToObj(IndexRig::topic).toList();

  private record Stored(Numbered event, Entry entry) {}

  private final List<Entry> entries = new ArrayList<>();
  private final Map<Topic, List<Stored>> stored = new HashMap<>();
  private final Map<Topic, Cursor> watched = new HashMap<>();
  private Random random;
  private IndexRig leader;
  private IndexRig follower;
  private Topics.Tap tap;
  private int nextKey;
  private boolean isClearUnsynced;

  static IntStream seeds() {
    return IntStream.range(0, Integer.getInteger("seeds", 8));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void agreesWithAListOfEvents(int seed, @TempDir Path folder) throws IOException {
    random = new Random(seed);
    int topicsInMemory = seed % 2 == 0 ? 1000 : 36;
    try (var first = new IndexRig(folder.resolve("leader"), topicsInMemory);
        var second = new IndexRig(folder.resolve("follower"), topicsInMemory)) {
      leader = first;
      follower = second;
      openTap();
      for (int i = 0; i < STEPS; i++) {
        step();
        verify(leader);
        verify(follower);
        watched.forEach(
            (topic, seen) ->
                follower.topics().head(topic).ifPresent(head -> assertEquals(head, seen)));
      }
      feed(Integer.MAX_VALUE);
      assertEquals(entries.size(), follower.index().appliedThrough());
      assertTrue(follower.index().isWhole());
    }
  }

  private void step() throws IOException {
    int dice = random.nextInt(100);
    if (dice < 45) lead();
    else if (dice < 65) feed(random.nextInt(12));
    else if (dice < 73) leader.indexes.tick();
    else if (dice < 81) follower.indexes.tick();
    else if (dice < 87) toggleWatch();
    else if (dice < 90) sync();
    else if (dice < 94) cutPower();
    else if (dice < 96) leader.restart();
    else if (dice < 98) damageRun(random.nextBoolean() ? leader : follower);
    else if (dice < 99) leader.epoch = new Epoch(random.nextLong());
    else clear();
  }

  private void lead() {
    leader.clockMillis += random.nextInt(random.nextInt(4) == 0 ? 40_000 : 500);
    while (leader.expiredThrough < entries.size()
        && entries.get((int) leader.expiredThrough).clockMillis()
            < leader.clockMillis - IndexRig.RETENTION.toMillis() / 2) {
      leader.expiredThrough++;
    }
    var drafts = new ArrayList<IndexRig.Draft>();
    for (int i = random.nextInt(random.nextInt(8) == 0 ? 600 : 6); i > 0; i--) {
      String key = random.nextBoolean() ? "key-" + nextKey++ : null;
      String data =
          "{\"card\":%d,\"column\":\"%s\"}"
              .formatted(random.nextInt(), "done ".repeat(random.nextInt(150)));
      drafts.add(new IndexRig.Draft(anyTopic(), key, random.nextInt(400) == 0 ? "" : data));
    }
    var events = leader.number(drafts);
    var entry = leader.commit(events);
    entries.add(entry);
    events.forEach(event -> eventsOf(event.topic()).add(new Stored(event, entry)));
  }

  private void feed(int count) {
    if (follower.log.committedThrough() + 1 < leader.log.firstPosition()) copyLane();
    for (int i = 0; i < count && follower.log.committedThrough() < entries.size(); i++) {
      follower.take(entries.get((int) follower.log.committedThrough()));
    }
  }

  private void copyLane() {
    var export = leader.index().export();
    var heads = follower.index().startImport();
    for (var piece = export.next(); piece.isPresent(); piece = export.next()) {
      assertTrue(heads.add(piece.get()));
      lead();
    }
    var first = entries.get((int) leader.log.firstPosition() - 1);
    follower.locked(() -> follower.lane.install(heads, entries.size(), first, Entry.NONE));
    follower.applyAll();
    follower.indexes.tick();
    sync();
  }

  private void cutPower() {
    follower.close();
    follower.log.crash(random);
    long committed = follower.log.committedThrough();

    follower.start();
    // Only a log that was cleared, and comes back all the same, may find its heads gone.
    if (!isClearUnsynced) assertEquals(committed, follower.index().appliedThrough());
    sync();
    watched.clear();
    openTap();
  }

  private void clear() {
    follower.locked(follower.lane::yieldToOtherHistory);
    isClearUnsynced = true;
  }

  private void sync() {
    follower.locked(follower.log::sync);
    isClearUnsynced = false;
  }

  private void damageRun(IndexRig rig) throws IOException {
    var runs = rig.files(".run");
    if (!runs.isEmpty()) Damage.flipByte(runs.get(random.nextInt(runs.size())), random);
  }

  private void openTap() {
    tap =
        follower
            .topics()
            .tap(
                changes -> {
                  changes.forEach(this::see);
                  tap.taken(changes);
                });
  }

  private void toggleWatch() {
    var topic = anyTopic();
    if (watched.remove(topic) != null) tap.unwatch(topic);
    else tap.watch(topic).ifPresent(head -> watched.put(topic, head));
  }

  private void see(Change change) {
    switch (change) {
      case Change.Jumped(var topic, var head) -> watched.put(topic, head);
      case Change.Published(var epoch, var event) -> {
        var before = watched.put(event.topic(), new Cursor(epoch, event.seq()));
        assertEquals(new Cursor(epoch, event.seq() - 1), before);
        assertFalse(storedAt(event.topic(), event.seq()).event.isReset());
        assertArrayEquals(storedAt(event.topic(), event.seq()).event.data(), event.data());
      }
    }
  }

  private void verify(IndexRig rig) {
    var topic = anyTopic();
    var head = rig.topics().head(topic);
    long applied = rig.index().appliedThrough();
    assertEquals(rig.index().isWhole() && applied > 0, head.isPresent());
    if (head.isEmpty()) return;
    var last = entries.get((int) applied - 1);
    long lastSeq = eventsOf(topic).stream().filter(e -> e.entry.position() <= applied).count();
    assertEquals(new Cursor(last.epoch(), lastSeq), head.get());
    assertEquals(lastSeq, rig.index().lastSeq(topic));
    if (lastSeq == 0) return;
    long seq = lastSeq - random.nextLong(random.nextBoolean() ? lastSeq : Math.min(lastSeq, 40));
    verifyKey(rig, storedAt(topic, seq), last);
    verifyRead(rig, storedAt(topic, seq), last, head.get());
  }

  private static void verifyKey(IndexRig rig, Stored one, Entry last) {
    var topic = one.event.topic();
    assertEquals(
        OptionalLong.empty(), rig.index().seqOfKey(KeyDigest.of(topic, "unused".getBytes(UTF_8))));
    if (one.event.key() == null) return;
    long ageMillis = last.clockMillis() - one.entry.clockMillis();
    var found = rig.index().seqOfKey(one.event.key());
    if (ageMillis <= 300_000) assertEquals(OptionalLong.of(one.event.seq()), found);
    if (ageMillis > 310_000) assertEquals(OptionalLong.empty(), found);
  }

  private void verifyRead(IndexRig rig, Stored first, Entry last, Cursor head) {
    var topic = first.event.topic();
    var after = new Cursor(head.epoch(), first.event.seq() - 1);
    var read =
        new Topics.Read(
            topic, after, 1 + random.nextInt(200), random.nextInt(100_000), random.nextBoolean());
    var page = rig.ask(read).join();
    for (int tries = 0; page instanceof Page.Unavailable && tries < 10; tries++) {
      rig.indexes.tick();
      page = rig.ask(read).join();
    }
    if (eventsOf(topic).subList((int) after.seq(), (int) head.seq()).stream()
        .anyMatch(later -> later.event.isReset())) {
      assertEquals(new Page.Requested(head), page);
      return;
    }
    boolean isExpired = first.entry.position() <= last.expiredThrough();
    if (isExpired && (!read.underWay() || page instanceof Page.Expired)) {
      assertEquals(new Page.Expired(head), page);
      return;
    }
    var events = assertInstanceOf(Page.Events.class, page).events();
    assertFalse(events.isEmpty());
    assertTrue(events.size() <= read.maxEvents());
    int bytes = events.stream().mapToInt(event -> event.data().length).sum();
    assertTrue(events.size() == 1 || bytes <= read.maxBytes());
    long seq = after.seq();
    for (var event : events) {
      assertEquals(++seq, event.seq());
      assertArrayEquals(storedAt(topic, seq).event.data(), event.data());
    }
    assertTrue(seq <= head.seq());
  }

  private Topic anyTopic() {
    return TOPICS.get((int) (TOPICS.size() * Math.pow(random.nextDouble(), 5)));
  }

  private List<Stored> eventsOf(Topic topic) {
    return stored.computeIfAbsent(topic, _ -> new ArrayList<>());
  }

  private Stored storedAt(Topic topic, long seq) {
    return eventsOf(topic).get((int) seq - 1);
  }
}
