package lantern.edge.port.protocol;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.HashSet;

/** The body of {@code POST /v1/feeds}. */
public record FeedBody(String feed, boolean isOn) {
  private static final String SHAPE = "send {\"feed\":\"HOME/PROJECT/*\",\"on\":true}, or false";

  public static FeedBody parse(byte[] text, int length) throws Refusal {
    var json = new JsonReader(text, length);
    json.skipByteOrderMark();
    if (!json.enter('{')) throw Refusal.badRequest("the body is one JSON object; " + SHAPE);
    String feed = null;
    String on = "";
    var seen = new HashSet<String>();
    for (String name; (name = json.nextMember()) != null; ) {
      if (!seen.add(name)) throw Refusal.badRequest(name + " is given twice");
      switch (name) {
        case "feed" -> feed = json.string("feed");
        case "on" -> on = new String(json.value(), UTF_8);
        default -> throw Refusal.badRequest("%.40s is not a field here; %s".formatted(name, SHAPE));
      }
    }
    json.expectEnd();
    if (feed == null || !on.matches("true|false")) throw Refusal.badRequest(SHAPE);
    return new FeedBody(feed, on.equals("true"));
  }
}
