package lantern.lab.bench.workload;

import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A workload file. Counts and rates are totals over all regions and generator processes. */
public record Workload(
    long seed,
    List<Integer> regionWeights,
    int topics,
    int projects,
    Viewers viewers,
    Publish publish,
    List<Payload> payloads,
    Board board,
    Slow slow,
    Unwatched unwatched,
    Flood flood,
    List<Phase> phases,
    int stopAboveMs,
    int settleS,
    boolean resetsAllowed) {

  public Workload {
    require(topics >= Math.max(1, viewers.topicsEach()), "topics must be at least topics_each");
    require(projects >= 1, "projects must be at least 1");
    require(regionWeights.stream().allMatch(w -> w > 0), "region_weights must be positive");
    require(!payloads.isEmpty() && !phases.isEmpty(), "payloads and phases must not be empty");
    require(board.viewers() <= viewers.count(), "board.viewers must not pass viewers.count");
  }

  /**
   * @param skew the Zipf exponent of the topics' popularity; 0 deals them out evenly
   * @param switchesPerS how many viewers swap one of their topics for another
   * @param roundTripS how often each WebSocket asks for an answer, as the browser client does every
   *     5 s; 0 for never
   * @param heartbeatS how long the server may leave a WebSocket silent; the browser client asks for
   *     2
   * @param poll their thread never sleeps on its sockets, so a server on this machine does not pay
   *     for waking it
   */
  public record Viewers(
      int count,
      int topicsEach,
      double skew,
      double sseShare,
      double reconnectsPerS,
      double switchesPerS,
      int roundTripS,
      int heartbeatS,
      boolean deflate,
      boolean poll) {
    public Viewers {
      require(count >= 0 && topicsEach >= 1, "viewers need count >= 0 and topics_each >= 1");
      require(roundTripS >= 0, "round_trip_s must not be negative");
      require(heartbeatS >= 1 && heartbeatS <= 25, "heartbeat_s must be from 1 to 25");
    }
  }

  /**
   * @param array the most events in a request; 1 sends them bare
   * @param connections for each process and home, with one request in flight on each
   * @param giveUpMs if not 0, a request that is unanswered after this long has its connection
   *     closed. An event that is not acknowledged is tried again at each multiple of this time
   * @param tries the most attempts that such a publisher makes for an event
   */
  public record Publish(
      double rate,
      double skew,
      boolean keys,
      int array,
      int lingerMs,
      int connections,
      int giveUpMs,
      int tries) {
    public Publish {
      require(rate >= 0 && connections >= 1, "publish needs rate >= 0 and connections >= 1");
      require(array >= 1 && array <= 1000, "publish.array must be from 1 to 1000");
      require(giveUpMs >= 0 && tries >= 1, "publish needs give_up_ms >= 0 and tries >= 1");
    }

    public boolean givesUp() {
      return giveUpMs > 0;
    }
  }

  /** One sort of event. Sizes vary by a quarter to either side of {@code bytes}. */
  public record Payload(Kind kind, int bytes, double weight) {
    public Payload {
      require(bytes >= 100 && bytes <= 200_000, "a payload's bytes must be from 100 to 200000");
      require(weight > 0, "a payload's weight must be positive");
    }

    /** Structured JSON, prose, or base64 of random bytes. */
    public enum Kind {
      EDIT,
      TEXT,
      BLOB
    }
  }

  /** One more topic, which this many of the viewers also watch. */
  public record Board(int viewers, double rate) {}

  /**
   * More viewers, on a few replicas of one region, who stop reading in a phase that says so. Each
   * watches one of {@code topics} more topics, and each of those gets {@code rate} events a second.
   */
  public record Slow(int viewers, int topics, double rate, int replicas) {
    public Slow {
      require(topics >= 1 && replicas >= 1, "slow needs topics >= 1 and replicas >= 1");
    }
  }

  /** More topics, which nobody watches. They share {@code rate} events a second evenly. */
  public record Unwatched(int topics, double rate) {
    public Unwatched {
      require(topics >= 0 && rate >= 0, "unwatched needs topics >= 0 and rate >= 0");
    }
  }

  /**
   * One more project, which publishes {@code rate} events a second in the phases that say so.
   * Nobody watches it, and it is counted apart.
   *
   * @param home the first region, if null
   */
  public record Flood(double rate, @Nullable String home) {
    public Flood {
      require(rate >= 0, "flood.rate must not be negative");
    }
  }

  /**
   * A stretch of the run that is reported apart.
   *
   * @param rate multiplies {@code publish.rate}, for the one {@code home} if that is given
   * @param away the share of viewers that leave; all return at its end, to other replicas
   * @param touches the regions, and the pairs as {@code home>viewer}, that its fault is aimed at
   * @param begin a shell command that causes a fault, run by the leading process
   * @param steps repeats the phase, with {@code rate} multiplied by {@code growth} each time
   */
  public record Phase(
      String name,
      int seconds,
      @Nullable Double rate,
      @Nullable String home,
      double away,
      boolean stall,
      boolean flood,
      @JsonSetter(nulls = Nulls.AS_EMPTY) List<String> touches,
      @Nullable String begin,
      @Nullable String end,
      int steps,
      double growth) {
    public Phase {
      require(name != null && seconds > 0, "a phase needs a name and its seconds");
      require(steps <= 1 || growth > 0, "a phase with steps needs a growth");
    }

    public double rateFactor(String ofHome) {
      return home == null || home.equals(ofHome) ? Objects.requireNonNullElse(rate, 1.0) : 1;
    }

    private Phase step(int number) {
      double factor = Objects.requireNonNullElse(rate, 1.0) * Math.pow(growth, number);
      return new Phase(
          name + "-" + (number + 1),
          seconds,
          factor,
          home,
          away,
          stall,
          flood,
          touches,
          begin,
          end,
          0,
          0);
    }
  }

  /** The phases with their steps written out. */
  public List<Phase> schedule() {
    var all = new ArrayList<Phase>();
    for (Phase phase : phases) {
      if (phase.steps() <= 1) all.add(phase);
      else for (int i = 0; i < phase.steps(); i++) all.add(phase.step(i));
    }
    return all;
  }

  /** Those that the flood and the phases' {@code touches} name. */
  public Stream<String> regionsNamed() {
    Stream<String> touched = phases.stream().flatMap(phase -> phase.touches().stream());
    return Stream.concat(
        Stream.ofNullable(flood.home()), touched.flatMap(name -> Stream.of(name.split(">", 2))));
  }

  /** A region's share of viewers and topics, against the others'. */
  public int weight(int region) {
    return region < regionWeights.size() ? regionWeights.get(region) : 1;
  }

  private static void require(boolean holds, String rule) {
    if (!holds) throw new IllegalArgumentException(rule);
  }
}
