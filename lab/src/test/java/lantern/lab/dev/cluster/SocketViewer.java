package lantern.lab.dev.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.net.URI;
import java.net.http.WebSocket;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.CompletionStage;
import lantern.base.cluster.Region;
import lantern.lab.bench.history.Transcript;
import lantern.lab.dev.ReplicaProcess;
import lantern.node.admin.Json;

/** A subscriber that keeps its cursors, and resumes on another replica when its socket closes. */
final class SocketViewer {
  private static final Set<String> PASSING_ERRORS = Set.of("not_ready", "overloaded");

  enum Start {
    FIRST_EVENT,
    NOW
  }

  private final Traffic traffic;
  private final String name;
  private final Transcript.Reader reader;
  private final List<String> topics;
  private final Map<String, Long> seqs = new HashMap<>();
  private final Map<String, String> epochs = new HashMap<>();
  private final Map<String, String> homeStates = new HashMap<>();
  private final List<String> errors = new ArrayList<>();
  private Region region;
  private Connection connection;
  private long received;
  private volatile boolean left;

  SocketViewer(Traffic traffic, String name, List<String> topics, Region region, Start start) {
    this.traffic = traffic;
    this.topics = topics;
    this.name = name;
    this.reader = traffic.history.reader(name);
    this.region = region;
    for (var topic : start == Start.FIRST_EVENT ? topics : List.<String>of()) {
      seqs.put(topic, 0L);
      reader.subscribed(topic, 0);
    }
    Thread.ofVirtual().start(this::run);
  }

  /** Drops its connection, and resumes there. */
  synchronized void moveTo(Region next) {
    region = next;
    if (connection != null) connection.end();
  }

  synchronized void leave() {
    left = true;
    if (connection != null) connection.end();
  }

  /** Whether it has each of its topics at least this far. */
  synchronized boolean has(Map<String, Long> heads) {
    return topics.stream()
        .allMatch(topic -> seqs.getOrDefault(topic, -1L) >= heads.getOrDefault(topic, 0L));
  }

  synchronized long received() {
    return received;
  }

  /** What the last status frame said of a home. */
  synchronized String stateOf(Region home) {
    return homeStates.getOrDefault(home.name(), "unknown");
  }

  /** Frames that a well-behaved client should never get. */
  synchronized List<String> errors() {
    return List.copyOf(errors);
  }

  @Override
  public synchronized String toString() {
    var replica = connection == null ? null : connection.replica;
    return "%s on %s, with %d events, %s %s".formatted(name, replica, received, homeStates, errors);
  }

  private void run() {
    while (!left) {
      open().use();
      Await.pause();
    }
  }

  private synchronized Connection open() {
    connection = new Connection(traffic.anyIn(region));
    if (left) connection.end();
    return connection;
  }

  private synchronized String subscribe(String topic) {
    var request = new HashMap<>(Map.of("type", "subscribe", "topic", topic));
    if (epochs.containsKey(topic)) request.put("cursor", epochs.get(topic) + "-" + seqs.get(topic));
    else if (seqs.containsKey(topic)) request.put("cursor", "0");
    return Json.write(request);
  }

  private synchronized void receive(Connection from, String text) {
    if (from.ended.isDone()) return;
    try {
      if (!apply(Json.read(text.getBytes(UTF_8), JsonNode.class))) from.end();
    } catch (IOException notJson) {
      errors.add(text);
    }
  }

  /** False if the connection should be tried again. */
  private boolean apply(JsonNode frame) {
    var topic = frame.path("topic").asText();
    long seq = frame.path("seq").asLong();
    switch (frame.path("type").asText()) {
      case "subscribed" -> reader.subscribed(topic, seq);
      case "event" -> {
        reader.event(topic, seq, frame.path("data").asText());
        received++;
      }
      case "reset" -> reader.reset(topic, seq);
      case "status" -> homeStates.put(frame.path("home").asText(), frame.path("state").asText());
      case "error" -> {
        if (PASSING_ERRORS.contains(frame.path("error").asText())) return false;
        errors.add(frame.toString());
      }
      default -> {}
    }
    if (frame.has("seq")) seqs.put(topic, seq);
    if (frame.has("epoch")) epochs.put(topic, frame.get("epoch").asText());
    return true;
  }

  private final class Connection implements WebSocket.Listener {
    final ReplicaProcess replica;
    final CompletableFuture<Void> ended = new CompletableFuture<>();
    private final StringBuilder frame = new StringBuilder();

    Connection(ReplicaProcess replica) {
      this.replica = replica;
    }

    /** Returns when the connection has ended. */
    void use() {
      var builder = traffic.http.newWebSocketBuilder().connectTimeout(Duration.ofSeconds(5));
      traffic.token.get().ifPresent(token -> builder.header("Authorization", "Bearer " + token));
      var url = URI.create(replica.clientUrl().toString().replace("http", "ws") + "/v1/ws");
      try {
        var socket = builder.buildAsync(url, this).join();
        ended.thenRun(socket::abort);
        for (var topic : topics) socket.sendText(subscribe(topic), true).join();
        ended.join();
      } catch (CompletionException replicaIsDown) {
        end();
      }
    }

    void end() {
      // Under the viewer's lock, so that no frame is applied after the next socket takes cursors.
      synchronized (SocketViewer.this) {
        ended.complete(null);
      }
    }

    @Override
    public CompletionStage<?> onText(WebSocket socket, CharSequence part, boolean last) {
      frame.append(part);
      if (last) {
        receive(this, frame.toString());
        frame.setLength(0);
      }
      socket.request(1);
      return null;
    }

    @Override
    public CompletionStage<?> onClose(WebSocket socket, int code, String reason) {
      end();
      return null;
    }

    @Override
    public void onError(WebSocket socket, Throwable error) {
      end();
    }
  }
}
