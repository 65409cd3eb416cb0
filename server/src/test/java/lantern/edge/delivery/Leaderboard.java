package lantern.edge.delivery;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Collectors;

/** A widget's value, of about 95 bytes a row. Each change is to one row. */
public final class Leaderboard {
  private static final List<String> NAMES = List.of("Ana", "Zoë", "李雷", "Omar 🙂", "\\\"Bo\\\"");
  private static final List<String> STATES = List.of("open", "in review", "blocked", "done");

  private final SplittableRandom random;
  private final List<String> rows = new ArrayList<>();

  public Leaderboard(int rows, long seed) {
    this.random = new SplittableRandom(seed);
    for (int id = 0; id < rows; id++) this.rows.add(row(id));
  }

  public byte[] next() {
    int id = random.nextInt(rows.size());
    rows.set(id, row(id));
    return rows.stream().collect(Collectors.joining(",", "[", "]")).getBytes(UTF_8);
  }

  private String row(int id) {
    return "{\"id\":%d,\"title\":\"Queue %x\",\"owner\":\"%s\",\"state\":\"%s\",\"open\":%d,\"wait_ms\":%d}"
        .formatted(
            id,
            id * 0x9e3779b1,
            NAMES.get(id % NAMES.size()),
            STATES.get(random.nextInt(STATES.size())),
            random.nextInt(1000),
            random.nextInt(100_000));
  }
}
