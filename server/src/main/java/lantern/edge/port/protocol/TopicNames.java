package lantern.edge.port.protocol;

import lantern.base.cluster.Topology;
import lantern.base.topic.Topic;
import lantern.edge.delivery.ErrorCode;

/** Turns a client's text into a topic of one of this cluster's homes. */
public record TopicNames(Topology topology) {
  public Topic resolve(String name) throws Refusal {
    Topic topic = Topic.parse(name).orElseThrow(() -> new Refusal(ErrorCode.BAD_TOPIC, Topic.RULE));
    if (topic.isHidden()) {
      throw new Refusal(ErrorCode.BAD_TOPIC, "the segment _lantern is the server's; use another");
    }
    if (!topology.has(topic.home())) {
      String advice = "a topic starts with its home, one of " + topology.regions();
      throw new Refusal(ErrorCode.UNKNOWN_HOME, advice);
    }
    return topic;
  }

  public HttpReply homes() {
    var json = new JsonWriter().open('{').name("homes").open('[');
    topology.regions().forEach(home -> json.rawElement('"' + JsonWriter.escape(home.name()) + '"'));
    return HttpReply.json(200, json.close(']').close('}'));
  }
}
