package lantern.edge.port.protocol;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.handler.codec.http.QueryStringDecoder;
import java.nio.charset.CharacterCodingException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.regex.Pattern;
import lantern.base.topic.Feed;
import lantern.base.topic.Topic;
import lantern.edge.delivery.ErrorCode;
import lantern.edge.delivery.Session;

/** A URL's parameters, held as one character for each byte until they are known to be UTF-8. */
public record Query(Map<String, List<String>> parameters) {
  private static final int MAX_PARAMETERS = 1024;
  private static final Pattern SECONDS = Pattern.compile("[0-9]{1,2}");

  public static Query of(String uri) throws Refusal {
    try {
      return new Query(
          new QueryStringDecoder(uri, ISO_8859_1, true, MAX_PARAMETERS, true).parameters());
    } catch (IllegalArgumentException badEscape) {
      throw Refusal.badRequest("the URL has a % that two hex digits do not follow");
    }
  }

  /** For a parameter whose valid values are all ASCII. */
  public Optional<String> single(String name) throws Refusal {
    List<String> values = parameters.getOrDefault(name, List.of());
    if (values.size() > 1) throw Refusal.badRequest("the URL has " + name + " more than once");
    return values.isEmpty() ? Optional.empty() : Optional.of(values.getFirst());
  }

  public boolean isOn(String name) throws Refusal {
    return isOn(name, false);
  }

  public boolean isOn(String name, boolean byDefault) throws Refusal {
    return switch (single(name).orElse(byDefault ? "1" : "0")) {
      case "0" -> false;
      case "1" -> true;
      default -> throw Refusal.badRequest(name + " is 0 or 1");
    };
  }

  public static int heartbeatSeconds(String text) throws Refusal {
    int seconds = SECONDS.matcher(text).matches() ? Integer.parseInt(text) : 0;
    if (seconds < 1 || seconds > Session.MAX_HEARTBEAT_SECONDS) {
      throw Refusal.badRequest("heartbeat is a whole number of seconds, from 1 to 25");
    }
    return seconds;
  }

  /** A feed stands for its parts. */
  public List<Topic> topics(String parameter, TopicNames names) throws Refusal {
    var topics = new ArrayList<Topic>();
    for (String bytes : parameters.getOrDefault(parameter, List.of())) {
      try {
        String name = UTF_8.newDecoder().decode(ISO_8859_1.encode(bytes)).toString();
        if (Feed.parse(name).isPresent()) topics.addAll(names.resolveFeed(name));
        else topics.add(names.resolveOrPart(name));
      } catch (CharacterCodingException notUtf8) {
        throw new Refusal(ErrorCode.BAD_TOPIC, Topic.RULE);
      }
    }
    return topics;
  }
}
