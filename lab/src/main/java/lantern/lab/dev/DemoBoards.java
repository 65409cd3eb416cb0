package lantern.lab.dev;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.net.URLEncoder;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import lantern.node.admin.Json;

/**
 * Stands in for the database behind the console's demo board. It follows the topics that were asked
 * for, and keeps a snapshot of each, which outlives their events. It has a token of its own, since
 * it must read while no page is open.
 */
final class DemoBoards implements AutoCloseable {
  private static final int MAX_BOARDS = 8;
  private static final int COLUMNS = 3;
  private static final Board FIRST = new Board("0", List.of(0, 1, 2, 0));
  private static final Duration READ_EVERY = Duration.ofMillis(500);
  private static final Duration READ_TIMEOUT = Duration.ofSeconds(2);

  /** The column of each card, after the events up to the cursor. */
  record Board(String cursor, List<Integer> columns) {}

  private record Saved(LinkedHashMap<String, Board> boards) {}

  private record History(List<JsonNode> events, String cursor) {}

  private final DevCluster cluster;
  private final HttpClient http;
  private final Path file;
  private final LinkedHashMap<String, Board> boards;
  private final ScheduledExecutorService reader =
      Executors.newSingleThreadScheduledExecutor(Thread.ofVirtual().factory());

  DemoBoards(DevCluster cluster, HttpClient http) throws IOException {
    this.cluster = cluster;
    this.http = http;
    this.file = cluster.plan().folder().resolve("data").resolve("demo-boards.json");
    this.boards =
        Files.exists(file)
            ? Json.read(Files.readAllBytes(file), Saved.class).boards()
            : new LinkedHashMap<>();
    reader.scheduleWithFixedDelay(this::readAll, 0, READ_EVERY.toMillis(), TimeUnit.MILLISECONDS);
  }

  /** Empty if the topic has never been read, and cannot be now. */
  synchronized Optional<Board> snapshot(String topic) {
    read(topic);
    return Optional.ofNullable(boards.get(topic));
  }

  @Override
  public void close() {
    reader.shutdownNow();
  }

  private synchronized void readAll() {
    List.copyOf(boards.keySet()).forEach(this::read);
  }

  /** Only the home is asked, since another region may still hold a history that it has lost. */
  private void read(String topic) {
    var board = boards.getOrDefault(topic, FIRST);
    var token = cluster.token();
    for (var replica : cluster.replicas()) {
      if (replica.state() != ReplicaProcess.State.RUNNING) continue;
      if (!topic.startsWith(replica.region().name() + "/")) continue;
      try {
        var reply = history(replica, token, topic, "&limit=1000&cursor=" + board.cursor());
        // Like a database, it keeps the board when events are gone, and goes on from the latest.
        if (reply.statusCode() == 410) reply = history(replica, token, topic, "");
        if (reply.statusCode() != 200) continue;
        var next = after(board, Json.read(reply.body(), History.class));
        if (!next.equals(board)) save(topic, next);
        return;
      } catch (IOException e) {
        // The next replica may answer, or this one in the next round.
      } catch (InterruptedException e) {
        Thread.currentThread().interrupt();
        return;
      }
    }
  }

  private HttpResponse<byte[]> history(
      ReplicaProcess replica, Optional<String> token, String topic, String options)
      throws IOException, InterruptedException {
    var path = "/v1/history?topic=" + URLEncoder.encode(topic, UTF_8) + options;
    var request = HttpRequest.newBuilder(replica.clientUrl().resolve(path)).timeout(READ_TIMEOUT);
    token.ifPresent(jwt -> request.header("Authorization", "Bearer " + jwt));
    return http.send(request.build(), BodyHandlers.ofByteArray());
  }

  /** Anyone may publish anything to the topic. */
  private static Board after(Board board, History history) {
    var columns = new ArrayList<>(board.columns());
    for (var event : history.events()) {
      var card = event.at("/data/card");
      var column = event.at("/data/column");
      if (isBelow(card, columns.size()) && isBelow(column, COLUMNS)) {
        columns.set(card.intValue(), column.intValue());
      }
    }
    return new Board(history.cursor(), columns);
  }

  private static boolean isBelow(JsonNode index, int limit) {
    return index.canConvertToExactIntegral() && index.asDouble() >= 0 && index.asDouble() < limit;
  }

  private void save(String topic, Board board) throws IOException {
    boards.putLast(topic, board);
    if (boards.size() > MAX_BOARDS) boards.pollFirstEntry();
    var draft = file.resolveSibling("demo-boards.new");
    Files.move(Files.writeString(draft, Json.write(new Saved(boards))), file, ATOMIC_MOVE);
  }
}
