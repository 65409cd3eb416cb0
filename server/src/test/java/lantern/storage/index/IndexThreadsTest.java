package lantern.storage.index;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Random;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import lantern.Race;
import lantern.base.batch.Batch;
import lantern.base.batch.TopicDigest;
import lantern.base.log.Entry;
import lantern.base.log.LaneIndex;
import lantern.base.meter.Usage;
import lantern.base.topic.KeyDigest;
import lantern.base.topic.Topic;
import lantern.base.topic.Topics.Change;
import lantern.storage.disk.Workers;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * A leader with every thread of the index real. Its topics do not fit in memory, so heads move to
 * disk and are merged all the while.
 */
final class IndexThreadsTest {
  private static final int BATCHES = 300;
  private static final List<Topic> TOPICS =
      IntStream.range(0, 3_000).mapToObj(IndexRig::topic).toList();

  /** Each topic's last number among the batches that have been applied. */
  private final AtomicLongArray applied = new AtomicLongArray(TOPICS.size());

  private final Random random = new Random(1);

  @TempDir Path folder;
  private IndexRig rig;

  @BeforeEach
  void start() {
    rig = new IndexRig(folder, 300, Workers.threads());
    write(Entry.Kind.NO_OP, 0, new byte[0]);
  }

  @AfterEach
  void stop() {
    rig.close();
  }

  @Test
  void noHeadGoesBack() {
    Race.during(this::lead, rig.indexes::tick, this::readAHead, this::readAHead);
  }

  @Test
  void anExportHasEveryHeadFromBeforeItBegan() {
    Race.during(this::lead, rig.indexes::tick, this::copyTheHeads);
  }

  @Test
  void aWatchHasNoGapAfterItsHead() {
    Race.during(
        () -> {
          lead();
          lead();
        },
        rig.indexes::tick,
        this::watchBriefly);
  }

  @Test
  void aLaneThatStartsOverGivesNoWrongHeadOrNumber() {
    Race.Task leadThroughFlaws =
        () -> {
          for (int i = 0; i < BATCHES / 3; i++) {
            if (i % 10 == 9) ((Indexer) rig.index()).history().condemn(History.Flaw.OTHER_HISTORY);
            writeBatch();
          }
        };
    Race.during(leadThroughFlaws, rig.indexes::tick, this::readAHead, this::readAHead);
  }

  @Test
  void anImportIsInstalledWholeOrGivenUpButNeverBoth() {
    writeBatch();
    byte[] piece = rig.index().export().next().orElseThrow();
    for (int i = 0; i < 300; i++) {
      var installed = new ArrayList<HeadsReader.Copy>();
      var transfers = new Transfers(Runnable::run, () -> {}, () -> new Usage("topics", 0, 1000));
      var incoming = transfers.startImport((copy, _, _) -> copy.ifPresent(installed::add));
      assertTrue(incoming.add(piece));
      Race.run(() -> incoming.finish(1, 1), transfers::close);
      installed.forEach(copy -> assertFalse(copy.heads().isClosed()));
    }
  }

  /** Its leader's clock keeps going back, and it carries a dictionary every few batches. */
  @Test
  void aBatchFollowsThoseThatAreBeingAppliedWhileItIsNumbered() {
    rig.limits = rig.limits.withDictionaryReach(4 << 10);
    rig.restart();
    rig.index().timeBatchesBy(() -> 1_000_000 + ThreadLocalRandom.current().nextInt(1_000_000));
    Race.during(this::leadWithoutWaiting, rig.indexes::tick);
  }

  private void leadWithoutWaiting() {
    long[] heads = new long[TOPICS.size()];
    long dictionary = 0;
    long timeMillis = 0;
    for (int named = 0; named < BATCHES; named += dictionary > 0 ? 1 : 0) {
      var unapplied = rig.lane.unappliedIfFew();
      for (; unapplied.isEmpty(); unapplied = rig.lane.unappliedIfFew()) turn();
      var entry = writeAfter(unapplied.get(), heads);
      var batch = Batch.ofCommitted(entry);
      if (batch.carriesDictionary()) dictionary = entry.position();
      assertEquals(dictionary, batch.dictionaryPosition());
      assertTrue(batch.timeMillis() >= timeMillis);
      timeMillis = batch.timeMillis();
    }
  }

  private Entry writeAfter(List<Entry> unapplied, long[] heads) {
    int[] chosen =
        IntStream.concat(IntStream.of(0), random.ints(50, 1, TOPICS.size())).distinct().toArray();
    long last = rig.log.last().position();
    String data = "{\"card\":{\"column\":\"in progress\",\"rank\":%d}}";
    var drafts =
        IntStream.of(chosen)
            .mapToObj(
                i -> new IndexRig.Draft(TOPICS.get(i), "" + last, data.formatted(random.nextInt())))
            .toList();
    var lastKey =
        KeyDigest.of(TOPICS.getFirst(), ("" + (last - 1)).getBytes(StandardCharsets.UTF_8));
    record Packed(List<LaneIndex.Numbered> events, long seqOfLastKey, byte[] body) {}
    var prepared =
        rig.index()
            .prepare(
                unapplied,
                () -> {
                  var events = rig.number(drafts);
                  return new Packed(
                      events, rig.index().seqOfKey(lastKey).orElse(0), rig.index().encode(events));
                });
    boolean applies = random.nextBoolean();
    if (applies) rig.locked(rig.lane::apply);
    rig.indexes.flush();
    while (!prepared.isDone()) LockSupport.parkNanos(10_000);
    var packed = prepared.result().orElseThrow();
    assertEquals(heads[0], packed.seqOfLastKey);
    for (int i = 0; i < chosen.length; i++)
      assertEquals(++heads[chosen[i]], packed.events.get(i).seq());
    var stamp = new Entry.Stamp(rig.epoch, 1, 0, last, 0, 0);
    var entry = rig.log.last().next(Entry.Kind.BATCH, stamp, chosen.length, packed.body);
    rig.locked(() -> rig.lane.adopt(entry));
    return entry;
  }

  private void lead() {
    for (int i = 0; i < BATCHES; i++) writeBatch();
  }

  /** As the core does: it has a batch prepared, and writes it unless it is out of date. */
  private void writeBatch() {
    record Packed(List<LaneIndex.Numbered> events, byte[] body) {}
    int[] chosen =
        IntStream.concat(IntStream.of(0), random.ints(50, 1, TOPICS.size())).distinct().toArray();
    String key = "key-" + rig.log.committedThrough();
    var drafts =
        IntStream.of(chosen).mapToObj(i -> new IndexRig.Draft(TOPICS.get(i), key, "1")).toList();
    Optional<Packed> packed = Optional.empty();
    while (packed.isEmpty()) {
      var prepared =
          rig.index()
              .prepare(
                  () -> {
                    var events = rig.number(drafts);
                    return new Packed(events, rig.index().encode(events));
                  });
      while (!prepared.isDone()) turn();
      catchUp();
      packed = prepared.result();
    }
    var events = packed.get().events;
    for (int i = 0; i < chosen.length; i++) {
      assertEquals(applied.get(chosen[i]) + 1, events.get(i).seq());
    }
    write(Entry.Kind.BATCH, events.size(), packed.get().body);
    for (int topic : chosen) applied.incrementAndGet(topic);
    var digest = KeyDigest.of(TOPICS.getFirst(), key.getBytes(StandardCharsets.UTF_8));
    assertEquals(OptionalLong.of(applied.get(0)), rig.index().seqOfKey(digest));
  }

  private void write(Entry.Kind kind, int events, byte[] body) {
    var stamp = new Entry.Stamp(rig.epoch, 1, 0, rig.log.committedThrough(), 0, 0);
    rig.locked(() -> rig.lane.adopt(rig.log.last().next(kind, stamp, events, body)));
    catchUp();
  }

  private void catchUp() {
    do turn();
    while (rig.index().isApplying() || rig.index().appliedThrough() < rig.log.committedThrough());
  }

  private void turn() {
    rig.locked(rig.lane::apply);
    rig.indexes.flush();
    LockSupport.parkNanos(10_000);
  }

  private void readAHead() {
    int topic = ThreadLocalRandom.current().nextInt(TOPICS.size());
    long atLeast = applied.get(topic);
    rig.topics().fetch(TOPICS.get(topic), () -> {});
    rig.topics()
        .head(TOPICS.get(topic))
        .ifPresent(
            head -> assertTrue(head.seq() >= atLeast && head.seq() <= applied.get(topic) + 1));
  }

  private void copyTheHeads() {
    long[] atLeast = IntStream.range(0, TOPICS.size()).mapToLong(applied::get).toArray();
    var export = rig.index().export();
    var copy = new HeadsReader(0);
    for (var piece = export.next(); piece.isPresent(); piece = export.next()) {
      assertTrue(copy.add(piece.get()));
    }
    try (var heads = copy.finish().orElseThrow().heads()) {
      for (int i = 0; i < atLeast.length; i++) {
        assertTrue(heads.get(TopicDigest.of(TOPICS.get(i))) >= atLeast[i]);
      }
    }
  }

  /** The first topic is in every batch. */
  private void watchBriefly() {
    var heard = new LinkedBlockingQueue<Change>();
    var tap = rig.topics().tap(heard::addAll);
    long seq = tap.watch(TOPICS.getFirst()).orElseThrow().seq();
    LockSupport.parkNanos(500_000);
    long through = applied.get(0);
    tap.unwatch(TOPICS.getFirst());
    for (var change : heard) assertEquals(++seq, ((Change.Published) change).event().seq());
    assertTrue(seq >= through);
  }
}
