package lantern.sim;

import static lantern.sim.Judge.require;

import java.util.stream.Stream;
import lantern.base.topic.Cursor;
import lantern.base.topic.Topic;
import lantern.base.topic.Topics.Page;
import lantern.base.topic.Topics.Read;
import lantern.slices.consume.Upstream;

/** Reads one topic's unexpired events back from one replica, and holds them against the truth. */
public final class Auditor {
  private static final long RETRY_NANOS = 100_000_000;

  private final World world;
  private final Machine machine;
  private final Topic topic;
  private final Truth truth;
  private final long throughSeq;
  private long seq;

  private Auditor(Machine machine, Topic topic) {
    this.world = machine.world;
    this.machine = machine;
    this.topic = topic;
    this.truth = world.judge.newest(topic);
    this.throughSeq = truth.head(topic);
    if (topic.isPart()) seq = truth.lastReset(topic, throughSeq);
  }

  /** Damage that nobody has read yet shows here, and must be repaired in time. */
  public static void readEverything(World world) {
    var topics = Stream.concat(world.topics.stream(), world.feedParts.stream()).toList();
    var auditors =
        world.machines.stream()
            .flatMap(machine -> topics.stream().map(topic -> new Auditor(machine, topic)))
            .filter(it -> it.machine.process.keeps(it.topic.home()))
            .toList();
    auditors.forEach(Auditor::readOn);
    for (var auditor : auditors) {
      world.runUntil(
          "every replica serves every unexpired event: %s of %s"
              .formatted(auditor.topic, auditor.machine),
          () -> auditor.seq >= auditor.throughSeq);
    }
  }

  private void readOn() {
    while (truth.hasExpired(topic, seq + 1)) seq++;
    if (seq >= throughSeq) return;
    var read = new Read(topic, new Cursor(truth.last().epoch(), seq), 50, 64 << 10, false);
    var topics = machine.process.topics();
    boolean isTaken = machine.process.upstream() instanceof Upstream it && it.takes(topic);
    if (isTaken && !topics.fetch(topic, () -> world.time.after(0, this::readOn))) return;
    topics.read(read, page -> world.time.after(0, () -> take(page)));
  }

  private void take(Page page) {
    long before = seq;
    switch (page) {
      case Page.Events(var events, _) -> {
        for (var event : events) {
          require(
              event.seq() == ++seq
                  && truth.event(topic, seq).data().equals(Batches.name(event.data())),
              "a replay gives the events that follow its cursor");
        }
      }
      case Page.Expired _ ->
          require(
              truth.hasExpired(topic, seq + 1), "only an expired cursor is refused: " + machine);
      case Page.Requested(Cursor head) -> {
        seq = truth.lastReset(topic, head.seq());
        require(seq > before, "only a cursor from before a reset is told of it");
      }
      case Page.OtherEpoch _ -> require(false, "a good cursor is known");
      case Page.Unavailable _ -> {}
    }
    world.time.after(seq > before ? 0 : RETRY_NANOS, this::readOn);
  }
}
