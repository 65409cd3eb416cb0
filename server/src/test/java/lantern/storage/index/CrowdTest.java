package lantern.storage.index;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import lantern.base.batch.PartUnpacker;
import lantern.base.log.LaneIndex.Numbered;
import lantern.base.topic.Cursor;
import lantern.base.topic.Epoch;
import lantern.base.topic.Topics;
import lantern.base.topic.Topics.Answer;
import lantern.base.topic.Topics.Asker;
import lantern.base.topic.Topics.Page;
import lantern.base.topic.Topics.Read;
import lantern.storage.disk.SerialExecutor;
import lantern.storage.disk.Workers;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Crowds of reads, on replay threads that run only when a test lets them. */
final class CrowdTest {
  private static final int TOPICS = 1_000;
  private static final int ROUNDS = 6;
  private static final int BUDGET_BYTES = 64 << 10;

  private final HeldThreads threads = new HeldThreads();
  private IndexRig rig;

  /** Each topic gets an event a round. The rounds lie in several runs, under two dictionaries. */
  @BeforeEach
  void publish(@TempDir Path folder) {
    rig = new IndexRig(folder, 1 << 20, threads);
    for (int round = 1; round <= ROUNDS; round++) {
      rig.clockMillis += 31_000;
      for (int half = 0; half < 2; half++) {
        int seq = round;
        var topics = IntStream.range(half * TOPICS / 2, (half + 1) * TOPICS / 2);
        var drafts =
            topics.mapToObj(i -> new IndexRig.Draft(IndexRig.topic(i), null, data(i, seq)));
        rig.commit(rig.number(drafts.toList()));
        rig.indexes.tick();
      }
    }
  }

  @AfterEach
  void stop() {
    rig.close();
  }

  @Test
  void cursorsOfEveryAgeGetTheirOwnEventsStillCompressed() {
    var gateway = new Gateway(Long.MAX_VALUE / 4);
    for (int i = 0; i < TOPICS; i++) gateway.ask(i, i % ROUNDS, Asker.ANYONE);
    threads.runAll();

    assertEquals(TOPICS, gateway.answers.size());
    gateway.answers.forEach(this::assertWhole);
    long bytes = gateway.answers.stream().mapToLong(got -> got.answer.heapBytes()).sum();
    assertTrue(bytes < (long) TOPICS * ROUNDS / 2 * data(0, 1).length(), bytes + " bytes");
  }

  @Test
  void aFullGatewayWaitsAloneAndGoesOnAsItReleasesPages() {
    var stalled = new Gateway(BUDGET_BYTES).askAll();
    var other = new Gateway(Long.MAX_VALUE / 4).askAll();
    threads.runAll();
    assertEquals(TOPICS, other.answers.size());

    int served = 0;
    while (!stalled.answers.isEmpty()) {
      long held = stalled.answers.stream().mapToLong(got -> got.answer.heapBytes()).sum();
      assertTrue(held < 2 * BUDGET_BYTES, held + " bytes");
      served += stalled.answers.size();
      stalled.answers.forEach(this::assertWhole);
      stalled.releaseAll();
    }
    assertEquals(TOPICS, served);
    assertEquals(0, rig.indexes.report().replayReadsWaiting());
  }

  @Test
  void cursorsThatWaitForABudgetNeitherExpireNorLoseTheirLog() {
    var gateway = new Gateway(BUDGET_BYTES).fill().askAll();
    threads.pass(Duration.ofSeconds(2));

    rig.expiredThrough = rig.log.committedThrough();
    rig.noOpAfter(IndexRig.RETENTION.minusSeconds(31 * ROUNDS));
    for (int i = 0; i < 4; i++) {
      rig.noOpAfter(Duration.ofSeconds(30));
      rig.indexes.tick();
    }

    var answers = gateway.drain();
    assertEquals(TOPICS, answers.size());
    answers.forEach(this::assertWhole);
  }

  @Test
  void aResetOrANewEpochOvertakesTheReadsThatWait() {
    var gateway = new Gateway(BUDGET_BYTES).fill();
    gateway.ask(1, 0, Asker.ANYONE);
    rig.commit(List.of(new Numbered(IndexRig.topic(1), ROUNDS + 1, null, new byte[0])));
    assertInstanceOf(Page.Requested.class, gateway.drain().getFirst().answer);

    gateway.fill().ask(2, 0, Asker.ANYONE);
    rig.epoch = new Epoch(8);
    rig.commit(List.of());
    assertInstanceOf(Page.OtherEpoch.class, gateway.drain().getFirst().answer);
  }

  @Test
  void damageRefusesOnlyTheReadsThatNeedIt() {
    rig.damagedPosition = 1;
    var answers = new Gateway(BUDGET_BYTES).askAll().drain();

    assertEquals(TOPICS, answers.size());
    for (var got : answers) {
      if (got.topic < TOPICS / 2) assertInstanceOf(Page.Unavailable.class, got.answer);
      else assertWhole(got);
    }
  }

  @Test
  void aGatewayThatLeavesFreesItsPlaces() {
    var gateway = new Gateway(BUDGET_BYTES).askAll();
    gateway.reader.close();
    gateway.ask(0, 0, Asker.ANYONE);
    threads.runAll();

    assertEquals(List.of(), gateway.answers);
    assertEquals(0, rig.indexes.report().replayReadsWaiting());
  }

  @ParameterizedTest
  @ValueSource(strings = {"the flooder", "another user"})
  void aResumeDoesNotWaitForAFlood(String user) {
    var gateway = new Gateway(4 * BUDGET_BYTES);
    for (int i = 0; i < 20_000; i++) gateway.ask(i % TOPICS, 0, new Asker("the flooder", i % 2));
    threads.runAll();
    assertTrue(gateway.answers.size() < 2_000, "the flood has spent the budget");
    gateway.answers.clear();

    threads.pass(Duration.ofMillis(100));
    for (int i = 0; i < 20_000; i++) gateway.ask(i % TOPICS, 0, new Asker("the flooder", i % 2));
    for (int i = 0; i < 6; i++) gateway.ask(i, 0, new Asker(user, "a new one"));
    threads.run(name -> !name.endsWith("crowd"));

    assertEquals(6, gateway.answers.size());
    gateway.answers.forEach(this::assertWhole);
  }

  @Test
  void aLoneReadDoesNotWaitForACrowdOfItsEquals() {
    var answered = new ArrayList<Integer>();
    for (int i = 0; i <= TOPICS; i++) {
      int client = i;
      if (client == TOPICS) threads.pass(Duration.ofMillis(100));
      var read = read(client % TOPICS, 0, new Asker(client, client));
      rig.topics().read(read, _ -> answered.add(client));
    }
    threads.run(name -> !name.endsWith("crowd"));

    assertTrue(answered.contains(TOPICS));
    assertFalse(answered.contains(TOPICS - 1));
  }

  @Test
  void aCrowdOfLightUsersIsNotServedAfterAnEarlierFlood() {
    var gateway = new Gateway(Long.MAX_VALUE / 4);
    for (int i = 0; i < 20_000; i++) gateway.ask(0, ROUNDS - 1, Asker.ANYONE);
    for (int i = 1; i <= 200; i++) gateway.ask(i, ROUNDS - 1, new Asker(i, i));
    threads.run(name -> !name.endsWith("crowd"));
    threads.runAll();

    var first = gateway.answers.subList(0, 2_000);
    assertEquals(200, first.stream().filter(got -> got.topic > 0).count());
  }

  @Test
  void aCrowdOfTheReplicasOwnClientsWaitsWhileTheirPagesAreUnsent() {
    var answered = new ArrayList<Page>();
    rig.topics().backlog(1 << 30);
    for (int i = 0; i < TOPICS; i++) rig.topics().read(read(i, 0, Asker.ANYONE), answered::add);
    threads.runAll();
    assertEquals(List.of(), answered);

    rig.topics().backlog(-(1 << 30));
    threads.runAll();
    assertEquals(TOPICS, answered.size());
  }

  @Test
  void readsThatCameAloneWaitTooIfTheBudgetIsSpentBeforeTheirTurn() {
    var answered = new ArrayList<Page>();
    for (int i = 0; i < 20; i++) rig.topics().read(read(i, 0, new Asker(i, i)), answered::add);
    rig.topics().backlog(1 << 30);
    threads.runAll();
    assertEquals(0, answered.size());

    rig.topics().backlog(-(1 << 30));
    threads.runAll();
    assertEquals(20, answered.size());
  }

  private static String data(int topic, long seq) {
    return "{\"card\":%d,\"version\":%d,\"notes\":\"%s\"}"
        .formatted(topic, seq, "moved from in progress to done by someone; ".repeat(6));
  }

  private Read read(int topic, long afterSeq, Asker asker) {
    return new Read(
        IndexRig.topic(topic), new Cursor(rig.epoch, afterSeq), 100, 32 << 10, false, asker);
  }

  private void assertWhole(Got got) {
    var page = new PartUnpacker().unpack(assertInstanceOf(Page.Packed.class, got.answer), got.read);
    assertEquals(
        LongStream.rangeClosed(got.read.after().seq() + 1, ROUNDS)
            .mapToObj(seq -> data(got.topic, seq))
            .toList(),
        page.events().stream().map(event -> new String(event.data(), UTF_8)).toList());
  }

  private record Got(int topic, Read read, Answer answer) {}

  private final class Gateway {
    final Topics.Reader reader;
    final List<Got> answers = new ArrayList<>();
    private final List<Answer> ballast = new ArrayList<>();

    Gateway(long budgetBytes) {
      reader = rig.indexes.packedReader(budgetBytes);
    }

    void ask(int topic, long afterSeq, Asker asker) {
      var read = read(topic, afterSeq, asker);
      reader.read(read, answer -> answers.add(new Got(topic, read, answer)));
    }

    Gateway askAll() {
      for (int i = 0; i < TOPICS; i++) ask(i, 0, Asker.ANYONE);
      return this;
    }

    /** Spends its budget twice over, on answers that have no event. */
    Gateway fill() {
      for (int i = 0; i < 2 * BUDGET_BYTES / 64; i++) {
        reader.read(read(0, ROUNDS, Asker.ANYONE), ballast::add);
      }
      return this;
    }

    void releaseAll() {
      ballast.forEach(reader::release);
      ballast.clear();
      answers.forEach(got -> reader.release(got.answer));
      answers.clear();
      threads.runAll();
    }

    List<Got> drain() {
      var all = new ArrayList<Got>();
      threads.runAll();
      do {
        all.addAll(answers);
        releaseAll();
      } while (!answers.isEmpty());
      return all;
    }
  }

  /** The replay threads' tasks wait to be run, and their timers never fire. Others run at once. */
  private static final class HeldThreads implements Workers {
    private record Task(String thread, Runnable action) {}

    private final Queue<Task> tasks = new ArrayDeque<>();
    private long nowNanos;

    void pass(Duration time) {
      nowNanos += time.toNanos();
    }

    void runAll() {
      run(_ -> true);
    }

    void run(Predicate<String> mayRun) {
      for (Task task;
          (task = tasks.stream().filter(it -> mayRun.test(it.thread)).findFirst().orElse(null))
              != null; ) {
        tasks.remove(task);
        task.action.run();
      }
    }

    @Override
    public SerialExecutor executor(String name) {
      return new SerialExecutor() {
        @Override
        public void schedule(Runnable task, Duration delay) {
          if (delay.isPositive()) return;
          if (name.startsWith("replay")) tasks.add(new Task(name, task));
          else task.run();
        }

        @Override
        public void close() {
          run(name::equals);
        }
      };
    }

    @Override
    public long nanoTime() {
      return nowNanos;
    }
  }
}
