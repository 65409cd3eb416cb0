import static java.nio.charset.StandardCharsets.UTF_8;

import lantern.client.FeedEvent;
import lantern.client.FeedListener;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.HashMap;
import java.util.Map;
import java.util.logging.LogManager;
import lantern.client.*;

/** Drives the Java library by the protocol in ../README.md. An instance is one command. */
public record JavaAdapter(JsonNode command) implements TopicListener, ValueListener, FeedListener {
  private static final ObjectMapper JSON = new ObjectMapper();
  private static final Map<Integer, Publisher> publishers = new HashMap<>();
  private static final Map<Integer, AutoCloseable> opened = new HashMap<>();

  public static void main(String[] args) throws Exception {
    LogManager.getLogManager().reset(); // Whatever is logged is reported too.
    var lines = new BufferedReader(new InputStreamReader(System.in, UTF_8));
    for (String line; (line = lines.readLine()) != null; ) {
      var adapter = new JavaAdapter(JSON.readTree(line));
      try {
        adapter.obey();
      } catch (LanternException e) {
        adapter.reportError("error", e);
      } catch (IllegalArgumentException e) {
        adapter.report("error", Map.of("code", "invalid"));
      }
    }
    System.exit(0);
  }

  private void obey() throws Exception {
    var subscriber = (TopicSubscriber) opened.get(number("client"));
    var topic = text("topic");
    switch (text("do")) {
      case "open" -> open();
      case "publish" -> publish(publishers.get(number("client")), topic);
      case "subscribe" -> {
        TopicListener listener = command.has("ignore_resets") ? this::onEvent : this;
        keep(
            command.has("last")
                ? subscriber.subscribeToLast(topic, number("last"), listener)
                : subscriber.subscribe(topic, text("cursor"), listener));
      }
      case "feed" -> keep(subscriber.feed(topic, text("cursor"), this));
      case "watch" -> keep(subscriber.watch(topic, Duration.ofMillis(number("every_ms")), this));
      case "revoke" -> revoke(publishers.get(number("client")));
      case "sign" -> {
        var token = new TokenBuilder().subject(text("sub"));
        token.subscribe(texts(command.get("subscribe"))).publish(texts(command.get("publish")));
        report("token", Map.of("token", token.sign(text("secret").getBytes(UTF_8))));
      }
      case "close" -> {
        opened.getOrDefault(number("of"), () -> {}).close();
        report("closed", Map.of());
      }
      default -> throw new IllegalStateException("no such command: " + command);
    }
  }

  private void open() {
    var addresses = texts(command.get("addresses"));
    var publisher = Publisher.to(addresses);
    var subscriber = TopicSubscriber.to(addresses).onTrouble(e -> reportError("trouble", e));
    for (var home : command.path("homes").properties()) {
      publisher.home(home.getKey(), texts(home.getValue()));
      subscriber.home(home.getKey(), texts(home.getValue()));
    }
    if (command.has("token")) {
      publisher.token(() -> text("token"));
      subscriber.token(text("token"));
    } else if (command.has("token_file")) {
      publisher.token(this::readToken);
      subscriber.token(this::readToken);
    }
    if (command.has("timeout_ms")) publisher.timeout(Duration.ofMillis(number("timeout_ms")));
    if (command.has("max_pending_bytes")) publisher.maxPendingBytes(number("max_pending_bytes"));
    publishers.put(number("id"), publisher.build());
    opened.put(number("id"), subscriber.build());
  }

  private void publish(Publisher publisher, String topic) {
    Long seq = command.has("seq") ? command.get("seq").asLong() : null;
    var keep = command.has("keep") ? Duration.parse("PT" + text("keep")) : null;
    var outcome =
        command.has("json")
            ? publisher.publish(
                new Event(topic, text("json"), text("key"), seq, text("writer"), keep))
            : publisher.reset(topic, text("key"), seq, text("writer"));
    outcome.whenComplete(
        (receipt, error) -> {
          if (error == null) report("receipt", receipt);
          else reportError("error", (LanternException) error);
        });
  }

  private void revoke(Publisher publisher) {
    var before = Instant.ofEpochMilli((long) (command.path("before").asDouble() * 1000));
    if (command.has("jti")) call(() -> publisher.revokeToken(text("jti")));
    else if (command.has("before")) call(() -> publisher.revokeUser(text("sub"), before));
    else call(() -> publisher.revokeUser(text("sub")));
  }

  private interface BlockingCall {
    void run() throws InterruptedException;
  }

  private void call(BlockingCall call) {
    Thread.startVirtualThread(
        () -> {
          try {
            call.run();
            report("done", Map.of());
          } catch (LanternException e) {
            reportError("error", e);
          } catch (InterruptedException e) {
            throw new IllegalStateException(e);
          }
        });
  }

  private void keep(TopicSubscription subscription) {
    opened.put(number("id"), subscription);
    subscription
        .done()
        .whenComplete(
            (none, error) -> {
              if (error != null) reportError("error", (LanternException) error.getCause());
            });
  }

  @Override
  public void onEvent(ReceivedEvent event) throws InterruptedException {
    if (event.seq() == 1) Thread.sleep(number("stall_ms"));
    report("event", command.has("omit_json") ? Map.of("seq", event.seq()) : event);
  }

  @Override
  public void onReset(TopicReset it) {
    report("reset", Map.of("topic", it.topic(), "seq", it.seq(), "cursor", it.cursor(), "reason", it.reason()));
  }

  @Override
  public void onStart(String cursor) {
    report("start", Map.of("cursor", cursor));
  }

  @Override
  public void onEvent(FeedEvent it) {
    var members = new HashMap<String, Object>(Map.of("topic", it.topic(), "seq", it.seq()));
    members.putAll(Map.of("cursor", it.cursor(), "json", it.json(), "time", it.time().toString()));
    report("event", members);
  }

  @Override
  public void onValue(ReceivedEvent value) {
    report("value", value);
  }

  @Override
  public void onNoValue(NoValue none) {
    report("no_value", none);
  }

  /** The subscription's future reports it. */
  @Override
  public void onError(SubscribeException error) {}

  private void reportError(String type, LanternException error) {
    var members = new HashMap<String, Object>();
    members.putAll(Map.of("code", error.code(), "regions", error.regions()));
    error.limit().ifPresent(limit -> members.put("limit", limit));
    if (error instanceof PublishException e) e.head().ifPresent(head -> members.put("head", head));
    report(type, members);
  }

  private void report(String type, Object members) {
    ObjectNode report = JSON.valueToTree(members);
    report.put("id", number("id")).put("type", type);
    System.out.writeBytes((report + "\n").getBytes(UTF_8));
  }

  private String readToken() {
    try {
      return Files.readString(Path.of(text("token_file")));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private String text(String name) {
    return command.path(name).textValue();
  }

  private int number(String name) {
    return command.path(name).asInt();
  }

  private static String[] texts(JsonNode array) {
    return JSON.convertValue(array, String[].class);
  }
}
