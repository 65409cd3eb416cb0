package lantern.edge.port.rehearsal;

import static java.util.stream.Collectors.joining;
import static lantern.edge.port.rehearsal.StagedClient.bytes;

import io.netty.handler.codec.http.websocketx.TextWebSocketFrame;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import lantern.base.cluster.Region;
import lantern.base.topic.Cursor;
import lantern.base.topic.Topic;
import lantern.edge.port.rehearsal.StagedClient.Step;

/** What the staged clients say. It is what Lantern's own clients would. */
record Scripts(StagedTopics topics, IntFunction<String> tokenOf) {
  static final Region HOME = new Region("rehearsal");

  private static final int TOPICS = 600;
  private static final int TOPICS_EACH = 6;
  private static final int REQUESTS_EACH = 16;

  private static final String UPGRADE =
      """
      GET /v1/ws?heartbeat=2&clock=1 HTTP/1.1\r
      Host: localhost\r
      Connection: Upgrade\r
      Upgrade: websocket\r
      Origin: http://localhost\r
      User-Agent: Lantern\r
      Sec-WebSocket-Version: 13\r
      Sec-WebSocket-Key: AAAAAAAAAAAAAAAAAAAAAA==\r
      \r
      """;

  /** A page that returns, and lacks a few events of most of its topics. */
  List<Step> viewer(int id) {
    var frames = new ArrayList<TextWebSocketFrame>();
    frames.add(frame("{'type':'auth','token':'" + tokenOf.apply(id) + "'}"));
    frames.add(frame("{'type':'heartbeat','seconds':2,'seal':''}"));
    for (int i = 0; i < TOPICS_EACH; i++) {
      Topic topic = topic(id * (TOPICS_EACH - 1) + i);
      Cursor head = topics.latest(topic).renamedFor(topic);
      var cursor = new Cursor(head.epoch(), Math.max(0, head.seq() - i));
      frames.add(frame("{'type':'subscribe','topic':'" + topic + "','cursor':'" + cursor + "'}"));
    }
    return List.of(
        new Step(List.of(bytes(UPGRADE)), "\r\n\r\n"),
        new Step(frames, "\"status\""),
        new Step(List.of(frame("{'type':'unsubscribe','topic':''}")), "unsubscribed"));
  }

  /** A backend that sends single events and arrays. */
  List<Step> publisher(int id) {
    String head =
        "POST /v1/publish HTTP/1.1\r\nHost: localhost\r\nContent-Type: application/json\r\n"
            + ("Authorization: Bearer " + tokenOf.apply(id) + "\r\nContent-Length: ");
    var steps = new ArrayList<Step>();
    for (int count = 1; count <= REQUESTS_EACH; count++) {
      int first = (id * REQUESTS_EACH + count) * REQUESTS_EACH;
      var events = IntStream.range(first, first + count).mapToObj(Scripts::event);
      String body = count % 2 == 1 ? event(first) : events.collect(joining(",", "[", "]"));
      steps.add(new Step(List.of(bytes(head + body.length() + "\r\n\r\n" + body)), "\"cursor\""));
    }
    return steps;
  }

  private static String event(int number) {
    return json("{'topic':'" + topic(number) + "','key':'edit-" + number + "','data':")
        + (StagedTopics.DATA + "}");
  }

  private static Topic topic(int number) {
    return Topic.parse(HOME.name() + "/project/board-" + number % TOPICS).orElseThrow();
  }

  private static TextWebSocketFrame frame(String text) {
    return new TextWebSocketFrame(json(text));
  }

  private static String json(String text) {
    return text.replace('\'', '"');
  }
}
