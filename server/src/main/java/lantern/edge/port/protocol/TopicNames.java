package lantern.edge.port.protocol;

import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import lantern.base.cluster.Region;
import lantern.base.cluster.Topology;
import lantern.base.topic.Feed;
import lantern.base.topic.Topic;
import lantern.edge.delivery.ErrorCode;

/**
 * Turns a client's text into a topic of one of the homes that this region keeps.
 *
 * @param hasFeeds whether every process of the cluster is known to understand a feed's parts
 */
public record TopicNames(Topology topology, Region region, BooleanSupplier hasFeeds) {
  private static final String BEFORE_FEEDS =
      "feeds need feature level 4, which this process does not know to be in force; see `lantern status`";

  public Topic resolve(String name) throws Refusal {
    return served(
        Topic.parse(name).orElseThrow(() -> new Refusal(ErrorCode.BAD_TOPIC, Topic.RULE)));
  }

  /** For a reader, who may also name a part of a feed. */
  public Topic resolveOrPart(String name) throws Refusal {
    if (Feed.parsePart(name).orElse(null) instanceof Topic part) return servedPart(part);
    if (Feed.parse(name).isEmpty()) return resolve(name);
    throw new Refusal(
        ErrorCode.BAD_TOPIC,
        "that is a feed; name each of its parts here, from %1$s/0 to %1$s/7".formatted(name));
  }

  /** The feed's parts. */
  public List<Topic> resolveFeed(String name) throws Refusal {
    var parts =
        Feed.parse(name).orElseThrow(() -> new Refusal(ErrorCode.BAD_TOPIC, Feed.RULE)).parts();
    servedPart(parts.getFirst());
    return parts;
  }

  private Topic servedPart(Topic part) throws Refusal {
    served(part);
    if (!hasFeeds.getAsBoolean()) throw new Refusal(ErrorCode.NOT_READY, BEFORE_FEEDS);
    return part;
  }

  private Topic served(Topic topic) throws Refusal {
    if (topic.isHidden()) {
      throw new Refusal(ErrorCode.BAD_TOPIC, "the segment _lantern is the server's; use another");
    }
    if (topology.isDisputed(topic.home())) {
      throw new Refusal(
          ErrorCode.NOT_READY,
          "this process and others disagree on that home's count of lanes; see `lantern status`");
    }
    if (serves(topic.home())) return topic;
    if (topology.has(topic.home())) throw wrongRegion(topic.home());
    String advice = "a topic starts with its home, one of " + topology.regions();
    throw new Refusal(ErrorCode.UNKNOWN_HOME, advice);
  }

  public boolean serves(Region home) {
    return topology.keeps(region, home);
  }

  public Refusal wrongRegion(Region home) {
    return Refusal.wrongRegion(home, regionsServing(home));
  }

  public HttpReply homes() {
    var json = new JsonWriter().open('{').member("homes", topology.regions());
    var listed = topology.regions().stream().filter(topology.residency()::hasList).toList();
    if (!listed.isEmpty()) {
      json.name("residency").open('{');
      listed.forEach(home -> json.member(home.name(), regionsServing(home)));
      json.close('}');
    }
    return HttpReply.json(200, json.close('}'));
  }

  private List<Region> regionsServing(Region home) {
    return Stream.concat(Stream.of(home), topology.regionsKeeping(home).stream())
        .distinct()
        .toList();
  }
}
