package lantern.sim;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import lantern.base.admission.Draft;
import lantern.base.topic.Topic;
import lantern.base.topic.Writer;

/** Rival writers on a few topics of their own, and the judge of who may write where. */
final class Owners {
  private static final List<Writer> WRITERS =
      List.of(Writer.NONE, Writer.named("one"), Writer.named("two"));

  private final Map<Topic, Set<Writer>> asked = new HashMap<>();

  /** Publishes until the author stops. */
  static void contend(World world) {
    var random = world.random;
    if (!world.author.isWriting()) return;
    var model = world.topics.get(random.nextInt(Math.min(3, world.topics.size())));
    var topic = Topic.parse(model + "/owned").orElseThrow();
    var drafts = new ArrayList<Draft>();
    for (int left = random.nextInt(4) == 0 ? 3 : 1; left > 0; left--) {
      var writer = world.any(WRITERS);
      var seq = random.nextInt(4) == 0 ? OptionalLong.of(1) : OptionalLong.empty();
      drafts.add(
          switch (random.nextInt(12)) {
            case 0 -> world.author.reset(topic, seq).by(Writer.ANYONE);
            case 1 -> world.author.reset(topic, seq).by(writer);
            default -> world.author.draft(topic, null, seq).by(writer);
          });
    }

    world.author.publish(world.any(world.hosts()), drafts, _ -> {});
    world.time.after(random.nextLong(MILLISECONDS.toNanos(400)), () -> contend(world));
  }

  void asked(Draft draft) {
    if (draft.writer().isNone()) return;
    asked.computeIfAbsent(draft.topic(), _ -> new HashSet<>()).add(draft.writer());
  }

  /** An event is being added to a history that has these owners. */
  static void stored(Map<Topic, Writer> owners, Topic topic, Writer writer, boolean isReset) {
    var owner = owners.getOrDefault(topic, Writer.NONE);
    boolean takesOver = isReset && !writer.isNone();
    Judge.require(
        owner.isNone() || owner.equals(writer) || takesOver,
        "a topic that has an owner takes only that writer's events");
    if (!writer.isNone()) owners.put(topic, writer.equals(Writer.ANYONE) ? Writer.NONE : writer);
  }

  /** An entry says, after its events, who owns the topic. A refused publish may have claimed it. */
  void recorded(Map<Topic, Writer> owners, Topic topic, Writer recorded) {
    var owner = owners.getOrDefault(topic, Writer.NONE);
    Judge.require(
        owner.equals(recorded) || (owner.isNone() && askersOf(topic).contains(recorded)),
        "a topic changes its owner only by a reset, and goes only to a writer that asked");
    owners.put(topic, recorded);
  }

  void refused(Draft draft) {
    Judge.require(
        !askersOf(draft.topic()).isEmpty(), "a topic has no owner until a writer is named");
  }

  private Set<Writer> askersOf(Topic topic) {
    return asked.getOrDefault(topic, Set.of());
  }
}
