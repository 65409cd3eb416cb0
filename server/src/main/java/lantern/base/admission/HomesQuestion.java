package lantern.base.admission;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;

import java.util.List;
import lantern.base.cluster.Region;
import lantern.base.cluster.Topology;
import lantern.base.topic.Topic;

/**
 * Asks whether a process's config file lacks a home that others list. The question is a publish
 * with a wrong number, so it stores nothing, and a replica that has no objection just passes it on.
 */
public final class HomesQuestion {
  /** The question has reached its lane's leader, and no replica on the way lists another home. */
  public static final Outcome COMPLETE = new Outcome.WrongSeq(0);

  public static final Outcome LACKS_A_HOME = new Outcome.WrongSeq(1);

  private static final String PATH = "homes/";
  private static final String AFTER_HOME = "/" + Topic.HIDDEN + "/" + PATH;

  private HomesQuestion() {}

  /** One question for each lane, since any one leader may have the asker's file. */
  public static List<Draft> to(Region home, Topology asker) {
    byte[] names =
        asker.regions().stream()
            .map(HomesQuestion::quoted)
            .collect(joining(",", "[", "]"))
            .getBytes(UTF_8);
    return asker.lanes(home).stream()
        .map(lane -> Draft.question(Topic.hiddenIn(lane, PATH, asker), names))
        .toList();
  }

  /** Whether the draft is such a question, and omits a home of that topology. */
  public static boolean lacksAHome(Draft draft, Topology topology) {
    Topic topic = draft.topic();
    if (!topic.name().startsWith(AFTER_HOME, topic.home().name().length())) return false;
    var names = new String(draft.data(), UTF_8);
    return !topology.regions().stream().map(HomesQuestion::quoted).allMatch(names::contains);
  }

  private static String quoted(Region home) {
    return '"' + home.name() + '"';
  }
}
