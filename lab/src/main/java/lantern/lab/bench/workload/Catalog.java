package lantern.lab.bench.workload;

import it.unimi.dsi.fastutil.HashCommon;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/**
 * A run's topics, by number: the ordinary ones, from the most watched down, then the big board,
 * then those of the slow readers, then the unwatched. A flood's come after all those. How busy a
 * topic is has nothing to do with how watched it is.
 */
public final class Catalog {
  /** A prime above any count of topics, so that multiplying by it shuffles them. */
  private static final long SHUFFLE = 2_654_435_761L;

  private static final int FLOOD_TOPICS = 1000;

  private final Workload workload;
  private final List<String> regions;
  private final String run;
  private final int[] homes;

  /** The {@code run} goes into every name, so that each run's topics start at seq 0. */
  public Catalog(Workload workload, List<String> regions, String run) {
    this.workload = workload;
    this.regions = regions;
    this.run = run;
    this.homes =
        IntStream.range(0, regions.size())
            .flatMap(region -> IntStream.range(0, workload.weight(region)).map(_ -> region))
            .toArray();
  }

  public int size() {
    return firstUnwatched() + workload.unwatched().topics();
  }

  public int endOfFlood() {
    return size() + FLOOD_TOPICS;
  }

  private int firstUnwatched() {
    return board() + 1 + workload.slow().topics();
  }

  public int board() {
    return workload.topics();
  }

  public int slowTopic(int viewer) {
    return board() + 1 + viewer % workload.slow().topics();
  }

  public int home(int topic) {
    if (topic >= size())
      return workload.flood().home() == null ? 0 : regions.indexOf(workload.flood().home());
    return topic >= board() && topic < firstUnwatched() ? 0 : homes[topic % homes.length];
  }

  public String name(int topic) {
    return regions.get(home(topic)) + "/" + project(topic) + "/" + topic;
  }

  private String project(int topic) {
    if (topic >= size()) return run + "-flood";
    return workload.projects() == 1 ? run : run + "-" + topic % workload.projects();
  }

  public static int number(String name) {
    return Integer.parseInt(name, name.lastIndexOf('/') + 1, name.length(), 10);
  }

  /** Which of {@code count} processes publishes the topic. */
  public static int owner(int topic, int count) {
    return Math.floorMod(HashCommon.murmurHash3(topic), count);
  }

  /** The distinct topics that a viewer starts with. */
  public int[] topicsOf(int viewer, RandomGenerator random) {
    int each = workload.viewers().topicsEach();
    IntStream drawn =
        workload.viewers().skew() == 0
            ? IntStream.range(0, each).map(i -> (int) (((long) viewer * each + i) % board()))
            : IntStream.generate(() -> drawWatched(random)).distinct().limit(each);
    long boardViewers = workload.board().viewers();
    boolean onBoard = viewer * SHUFFLE % workload.viewers().count() < boardViewers;
    return (onBoard ? IntStream.concat(drawn, IntStream.of(board())) : drawn).toArray();
  }

  /** An ordinary topic, drawn by its popularity. */
  public int drawWatched(RandomGenerator random) {
    double skew = workload.viewers().skew();
    double point = area(0, skew) + random.nextDouble() * (area(board(), skew) - area(0, skew));
    double x = skew == 1 ? Math.exp(point) : Math.pow(point * (1 - skew), 1 / (1 - skew));
    return Math.clamp((long) (x - 0.5), 0, board() - 1);
  }

  /** Events a second on the topic, in a phase at the ordinary rate. */
  public double rate(int topic) {
    if (topic == board()) return workload.board().rate();
    if (topic >= size()) return workload.flood().rate() / FLOOD_TOPICS;
    if (topic >= firstUnwatched())
      return workload.unwatched().rate() / workload.unwatched().topics();
    if (topic > board()) return workload.slow().rate();
    long rank =
        Math.floorMod(topic * SHUFFLE + HashCommon.murmurHash3(workload.seed()) / 4, board());
    double skew = workload.publish().skew();
    double share =
        (area(rank + 1, skew) - area(rank, skew)) / (area(board(), skew) - area(0, skew));
    return workload.publish().rate() * share;
  }

  /** Zipf's weights as the area under a power law, which can be inverted without a table. */
  private static double area(long ranks, double skew) {
    return skew == 1 ? Math.log(ranks + 0.5) : Math.pow(ranks + 0.5, 1 - skew) / (1 - skew);
  }
}
