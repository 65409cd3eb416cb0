package lantern.lab.bench.report;

import java.util.Map;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import lantern.lab.bench.history.Violation;
import lantern.lab.bench.history.Violation.Kind;

/**
 * Holds what subscribers have at the end against what was acknowledged. Viewers check order and
 * content as they go, but cannot see a missing tail, or a good event under another's number.
 */
public final class Audit {
  /**
   * How far some topics got, as parallel arrays, since there may be millions.
   *
   * @param digests each the sum of {@code Stamp.digest} from seq 1, or {@link #PARTIAL}
   */
  public record Marks(int[] topics, int[] seqs, int[] digests) {}

  /** For a viewer that did not start at seq 1, or a publisher with an outcome still unknown. */
  public static final int PARTIAL = Integer.MIN_VALUE;

  private static final int MOST_LACKED = 1000;

  private final IntFunction<String> names;
  private final int[] heads;
  private final int[] digests;

  public Audit(int topics, IntFunction<String> names) {
    this.names = names;
    this.heads = new int[topics];
    this.digests = new int[topics];
  }

  public void acknowledged(Marks marks) {
    for (int i = 0; i < marks.topics().length; i++) {
      heads[marks.topics()[i]] = marks.seqs()[i];
      digests[marks.topics()[i]] = marks.digests()[i];
    }
  }

  /** Call this once every publisher has reported. */
  public void judge(Marks held, Measurements findings) {
    for (int i = 0; i < held.topics().length; i++) {
      int topic = held.topics()[i];
      int seq = held.seqs()[i];
      boolean certain = digests[topic] != PARTIAL;
      if (seq < heads[topic]) {
        findings.violated(violation(Kind.LOST, topic, seq));
      } else if (certain && seq > heads[topic]) {
        findings.violated(violation(Kind.REFUSED_BUT_STORED, topic, seq));
      } else if (certain && held.digests()[i] != PARTIAL && held.digests()[i] != digests[topic]) {
        findings.violated(violation(Kind.FORK, topic, seq));
      }
    }
  }

  /** The acknowledged heads of the first few topics in which these viewers are behind. */
  public Map<Integer, Integer> lackedHeads(Marks held) {
    return IntStream.range(0, held.topics().length)
        .filter(i -> held.seqs()[i] < heads[held.topics()[i]])
        .mapToObj(i -> held.topics()[i])
        .distinct()
        .limit(MOST_LACKED)
        .collect(Collectors.toMap(topic -> topic, topic -> heads[topic]));
  }

  private Violation violation(Kind kind, int topic, int seq) {
    return new Violation(
        kind,
        "a viewer has "
            + names.apply(topic)
            + " through "
            + seq
            + "; acknowledged "
            + heads[topic]);
  }
}
