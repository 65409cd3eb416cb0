package lantern.node.admin;

import io.netty.handler.codec.http.QueryStringDecoder;
import java.net.URI;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import lantern.base.topic.Topic;
import lantern.edge.delivery.ErrorCode;
import lantern.edge.port.protocol.Refusal;

/** A URL's parameters. An empty one counts as absent, as a form's blank field would be. */
record AdminQuery(Map<String, List<String>> parameters) {
  /** Refuses any other name, since a misspelt filter would show every user's connections. */
  static AdminQuery of(URI url, String... names) throws Refusal {
    var parameters =
        QueryStringDecoder.builder().semicolonIsNormalChar(true).build(url).parameters();
    if (!List.of(names).containsAll(parameters.keySet())) {
      throw Refusal.badRequest("this path takes only " + String.join(", ", names));
    }
    return new AdminQuery(parameters);
  }

  List<String> texts(String name) {
    return parameters.getOrDefault(name, List.of()).stream().filter(it -> !it.isEmpty()).toList();
  }

  Optional<String> text(String name) throws Refusal {
    if (texts(name).size() > 1) throw Refusal.badRequest("the URL has " + name + " more than once");
    return texts(name).stream().findFirst();
  }

  Optional<Topic> topic() throws Refusal {
    var name = text("topic");
    var topic = name.flatMap(Topic::parseOrPart);
    if (name.isPresent() && topic.isEmpty()) throw new Refusal(ErrorCode.BAD_TOPIC, Topic.RULE);
    return topic;
  }

  int count(String name, int usual, int most) throws Refusal {
    if (!(text(name).orElse(null) instanceof String text)) return usual;
    int count = text.matches("[0-9]{1,9}") ? Integer.parseInt(text) : 0;
    if (count < 1 || count > most)
      throw Refusal.badRequest(name + " is a whole number from 1 to " + most);
    return count;
  }
}
