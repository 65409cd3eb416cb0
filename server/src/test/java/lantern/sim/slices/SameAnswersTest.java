package lantern.sim.slices;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofSeconds;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.UnaryOperator;
import java.util.stream.LongStream;
import lantern.base.admission.Outcome;
import lantern.base.topic.Cursor;
import lantern.base.topic.Topic;
import lantern.edge.delivery.Start;
import lantern.sim.Host;
import lantern.sim.Machine;
import lantern.sim.Settings;
import lantern.sim.Visitor;
import lantern.sim.World;
import lantern.storage.index.IndexLimits;
import lantern.storage.replay.Replayer;
import org.junit.jupiter.api.Test;

/**
 * Gives the same cursors to a well replica and to a troubled consumer of slices, and compares the
 * answers. By the seed, that is a gateway of a small region, a gateway of two columns, or a replica
 * in one of them.
 *
 * <p>The replica is asked twice, just before and just after the consumer, since a cursor's fate may
 * change in between. {@code -Dseeds=N} runs more seeds.
 */
class SameAnswersTest {
  /** A cursor may share the page of one that came a second before it. */
  private static final Duration BEFORE = ofMillis(1100);

  /** Two well replicas apply an entry within this of each other. */
  private static final Duration AFTER = ofMillis(100);

  private final Map<String, Long> equalAnswers = new ConcurrentHashMap<>();

  @Test
  void throughResetsExpiryEpochsLoadAndMoves() {
    assertSameAnswers(SameAnswersTest::keepingNoPages);
  }

  @Test
  void alsoWithTheUsualLimits() {
    assertSameAnswers(UnaryOperator.identity());
  }

  private void assertSameAnswers(UnaryOperator<IndexLimits> limits) {
    LongStream.rangeClosed(1, Long.getLong("seeds", 9))
        .parallel()
        .forEach(seed -> run(seed, limits));
    for (var kind : List.of("SUBSCRIBED", "EXPIRED", "REQUESTED", "UNKNOWN_CURSOR")) {
      assertTrue(equalAnswers.getOrDefault(kind, 0L) >= 100, "compared: " + equalAnswers);
    }
  }

  private void run(long seed, UnaryOperator<IndexLimits> limits) {
    var shape = seed % 3 == 0 ? Settings.of(1, 3) : Settings.of(1, 4).inColumns();
    var settings = shape.withLanes(2).withRetention(ofSeconds(4), ofMinutes(30));
    try (var world = new World(settings, seed)) {
      world.indexLimits = limits.apply(world.indexLimits);
      var trial = new Trial(world.settle(), seed % 3 == 2);
      for (int round = 0; round < 12; round++) trial.round();
      world.runFor(ofSeconds(10));
      trial.probes.forEach(probe -> compare(probe, world, "seed " + seed + ": " + probe));
    }
  }

  /** The replica's answers are the standard, so no other cursor's page may stand in for them. */
  private static IndexLimits keepingNoPages(IndexLimits usual) {
    return new IndexLimits(
        usual.keys(),
        usual.topicsInMemory(),
        usual.filterBytes(),
        usual.tapBytes(),
        usual.runsBytes(),
        usual.headReadsBytes(),
        new Replayer.Limits(usual.replay().waitingBytes(), usual.replay().unsentBytes(), 0),
        usual.threads(),
        usual.dictionaryReachBytes());
  }

  private void compare(Probe probe, World world, String story) {
    var before = probe.before.answer;
    var after = probe.after.answer;
    var answer = probe.onConsumer.answer;
    assertNotEquals(null, answer, story);
    if (answer.head() == null || before.head() == null || after.head() == null) return;
    // A replica that shares pages may serve a cursor for a second after it has expired.
    if (after.kind().equals("SUBSCRIBED") && probe.after.hasExpiredInStore)
      after = new Visitor.Answer("EXPIRED", after.head());
    var cursor = probe.cursor;
    var head = answer.head();
    long resetSeq = world.judge.truth(probe.topic, head.epoch()).lastReset(probe.topic, head.seq());
    String owed =
        !head.epoch().equals(cursor.epoch())
            ? "UNKNOWN_CURSOR"
            : cursor.seq() < resetSeq ? "REQUESTED" : "";
    boolean isOwn = answer.kind().equals("UNKNOWN_CURSOR") || answer.kind().equals("REQUESTED");
    assertEquals(owed, isOwn ? answer.kind() : "", "the answer fits its own head; " + story);
    if (answer.kind().equals("EXPIRED") && after.head().seq() > cursor.seq()) {
      assertNotEquals("SUBSCRIBED", after.kind(), story);
    }
    if (before.equals(after) && before.head().equals(head)) {
      assertEquals(before, answer, story);
      equalAnswers.merge(answer.kind(), 1L, Long::sum);
    }
  }

  private record Probe(
      Topic topic, Cursor cursor, Visitor before, Visitor onConsumer, Visitor after) {
    @Override
    public String toString() {
      return "%s at %s got %s, between %s and %s"
          .formatted(topic, cursor, onConsumer.answer, before.answer, after.answer);
    }
  }

  private record Issued(Topic topic, Cursor cursor) {}

  private static final class Trial {
    final List<Probe> probes = new ArrayList<>();

    private final World world;
    private final Machine home;
    private final Host consumer;
    private final List<Topic> topics;
    private final List<Issued> issued = new ArrayList<>();

    Trial(World world, boolean isReplica) {
      this.world = world;
      this.home = world.in(0).getFirst();
      var last = world.in(1).getLast();
      this.consumer = isReplica ? last : world.addGateway(last.region);
      this.topics =
          world.topics.stream()
              .filter(it -> it.home().equals(home.region))
              .filter(consumer.running().upstream()::takes)
              .toList();
      world.view(topics.subList(0, 2), List.of(consumer));
      world.settle();
      topics.forEach(this::publish);
    }

    /** Some seconds of one trouble, with publishes and cursors throughout. */
    void round() {
      Runnable end = trouble();
      long untilNanos = world.time.nowNanos() + world.random.nextLong(ofSeconds(6).toNanos());
      while (world.time.nowNanos() < untilNanos) step();
      end.run();
      for (int i = 0; i < 100; i++) step();
    }

    private void step() {
      if (world.random.nextInt(25) == 0) publish(world.any(topics));
      if (!issued.isEmpty()) {
        probe(world.any(issued.subList(Math.max(0, issued.size() - 16), issued.size())));
      }
      world.runFor(ofMillis(world.random.nextInt(1, 60)));
    }

    private Runnable trouble() {
      var port = consumer.running().topics();
      return switch (world.random.nextInt(6)) {
        case 0 -> {
          var tap = port.tap(_ -> {});
          tap.setBusy(true);
          yield () -> tap.setBusy(false);
        }
        case 1 -> {
          port.backlog(1 << 30);
          yield () -> port.backlog(-1 << 30);
        }
        case 2 -> {
          var used = consumer.running().upstream().report(consumer.nowNanos()).replica();
          yield world.cut(List.of(consumer), used.map(world::machine).stream().toList());
        }
        case 3 -> {
          var paths = world.in(1).stream().map(one -> world.wires.path(one, consumer)).toList();
          paths.forEach(path -> path.extraNanos = ofMillis(150).toNanos());
          yield () -> paths.forEach(path -> path.extraNanos = 0);
        }
        case 4 -> {
          consumer.running().pause();
          yield consumer.running()::resume;
        }
        default -> {
          var backup = home.snapshot();
          yield () -> {
            world.judge.excuseLoss(home.region);
            home.restore(backup).start();
          };
        }
      };
    }

    private void publish(Topic topic) {
      var author = world.author;
      boolean resets = world.random.nextInt(6) == 0;
      var draft = resets ? author.reset(topic, OptionalLong.empty()) : author.draft(topic);
      author.publish(
          home,
          List.of(draft),
          outcomes -> {
            if (outcomes.getFirst() instanceof Outcome.Stored(Cursor cursor, _, _)) {
              issued.add(new Issued(topic, new Cursor(cursor.epoch(), cursor.seq() - 1)));
            }
          });
    }

    private void probe(Issued one) {
      var start = new Start.After(one.cursor);
      int lane = one.topic.lane(world.topology).number();
      var replica =
          world.in(1).stream()
              .filter(it -> world.topology.presumedColumn(it.id).keeps(lane))
              .findFirst()
              .orElseThrow();
      var before = new Visitor(replica).ask(one.topic, start);
      world.time.after(
          BEFORE.toNanos(),
          () -> {
            // A frozen process cannot know when a cursor reached its socket.
            if (consumer.running().isPaused()) return;
            var onConsumer = new Visitor(consumer).ask(one.topic, start);
            var after = new Visitor(replica);
            world.time.after(
                AFTER.toNanos(),
                () -> after.ask(one.topic, start).alsoAskTheStore(one.topic, one.cursor));
            probes.add(new Probe(one.topic, one.cursor, before, onConsumer, after));
          });
    }
  }
}
