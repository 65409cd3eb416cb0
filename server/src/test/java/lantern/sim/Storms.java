package lantern.sim;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static lantern.sim.Judge.require;

import java.util.function.Consumer;
import lantern.base.batch.PartUnpacker;
import lantern.base.topic.Cursor;
import lantern.base.topic.Topics.Answer;
import lantern.base.topic.Topics.Asker;
import lantern.base.topic.Topics.Page;
import lantern.base.topic.Topics.Read;

/**
 * Now and then a crowd of cursors comes to one replica, too many to be read one by one. Half come
 * as its own clients do, and half through a slow gateway with a small budget.
 */
final class Storms {
  private static final int READS = 400;
  private static final long MAX_GAP_NANOS = SECONDS.toNanos(20);
  private static final long MAX_RELEASE_NANOS = MILLISECONDS.toNanos(30);

  private final World world;
  private final PartUnpacker unpacker = new PartUnpacker();
  private boolean isStopped;

  /** The process that the last crowd came to, and how many of that crowd still wait. */
  private Instance stormed;

  private int[] unanswered = {0};

  Storms(World world) {
    this.world = world;
    later();
  }

  /** Call it once the faults are over. */
  void finish() {
    isStopped = true;
    world.runUntil("every read of a crowd is answered", this::isOver);
  }

  private boolean isOver() {
    return unanswered[0] == 0 || !stormed.machine.isUp() || stormed.machine.process != stormed;
  }

  private void later() {
    world.time.after(
        world.random.nextLong(MAX_GAP_NANOS),
        () -> {
          if (isStopped) return;
          var machine = world.any(world.machines);
          if (machine.isUp() && isOver()) storm(machine.process);
          later();
        });
  }

  private void storm(Instance process) {
    world.count("crowds of cursors");
    stormed = process;
    var left = unanswered = new int[] {READS};
    var gateway = process.indexes.packedReader(1 << world.random.nextInt(8, 16));
    for (int i = 0; i < READS; i++) {
      var topic = world.any(world.topics);
      var truth = world.judge.newest(topic);
      var cursor = new Cursor(truth.last().epoch(), world.random.nextLong(truth.head(topic) + 1));
      var asker = new Asker(world.random.nextInt(3), world.random.nextInt(20));
      var read = new Read(topic, cursor, 1 + world.random.nextInt(20), 4096, false, asker);
      boolean isPacked = i % 2 == 0;
      Consumer<Answer> take =
          answer ->
              world.time.after(
                  world.random.nextLong(MAX_RELEASE_NANOS),
                  () -> {
                    left[0]--;
                    check(read, answer);
                    if (isPacked) gateway.release(answer);
                  });
      if (isPacked) gateway.read(read, take);
      else process.topics.read(read, take::accept);
    }
  }

  private void check(Read read, Answer answer) {
    var topic = read.topic();
    long seq = read.after().seq();
    switch (answer) {
      case Page.Packed packed -> {
        var page = unpacker.unpack(packed, read);
        require(!page.events().isEmpty(), "a packed page has the event after its cursor");
        check(read, page);
      }
      case Page.Events(var events, var head) -> {
        require(!events.isEmpty() || head.seq() <= seq, "only a cursor at the head gets no event");
        for (var event : events) {
          var stored = world.judge.truth(topic, head.epoch()).event(topic, ++seq);
          require(
              event.seq() == seq && stored.data().equals(Batches.name(event.data())),
              "a crowd's cursor is given the events that follow it");
        }
      }
      case Page.Expired(var head) ->
          require(
              world.judge.truth(topic, head.epoch()).mayBeRefused(topic, seq + 1),
              "only an expired cursor of a crowd is refused");
      case Page.Requested(var head) ->
          require(
              world.judge.truth(topic, head.epoch()).lastReset(topic, head.seq()) > seq,
              "only a cursor from before a reset is told of it");
      case Page.OtherEpoch(var head) ->
          require(!head.epoch().equals(read.after().epoch()), "a cursor of this epoch is known");
      case Page.Unavailable _ -> {}
    }
  }
}
