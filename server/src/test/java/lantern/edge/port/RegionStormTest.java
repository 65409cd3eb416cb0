package lantern.edge.port;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.OptionalLong;
import java.util.PriorityQueue;
import java.util.SplittableRandom;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * A model of a storm on a region's lobbies, behind a balancer that takes the emptier of two. Hosts
 * speed up and slow down, a refusal costs an eighth of a return, and news is late and rough.
 */
class RegionStormTest {
  private static final int VIEWERS_EACH = 3300;
  private static final int ARRIVING_MILLIS = 700;
  private static final int NEWS_EVERY_MILLIS = 400;
  private static final double REFUSAL_COST = 1.0 / 8;

  private record Dial(int atMillis, int failures) {}

  private final class Host {
    final Lobby<Dial> lobby = new Lobby<>(1, this::start, this::sendAway, 0);
    final double perMilli;
    double luck = 1;
    double credit;
    int sockets;
    long toldNanos;

    Host(double perSecond) {
      perMilli = perSecond / 1000;
    }

    boolean start(Dial dial) {
      credit--;
      return backAtMillis.add(nowMillis);
    }

    boolean sendAway(Dial dial) {
      credit -= REFUSAL_COST;
      sockets--;
      refusals++;
      int ceiling = Math.min(10_000, 500 << Math.clamp(dial.failures - 3, 0, 5));
      return dials.add(new Dial(nowMillis + random.nextInt(ceiling), dial.failures + 1));
    }

    void step(long nowNanos) {
      if (random.nextInt(500) == 0) luck = random.nextDouble(0.7, 1.3);
      credit = Math.min(credit + perMilli * luck, 2 + perMilli);
      while (credit > 0 && !lobby.isEmpty()) lobby.work(false, nowNanos);
    }

    void tell(long nowNanos) {
      long nanos = lobby.waitNanos(nowNanos);
      long unnoticedNanos = Math.min(nanos, toldNanos) / 5 + MILLISECONDS.toNanos(250);
      if (Math.abs(nanos - toldNanos) > unnoticedNanos) toldNanos = nanos;
    }

    void listen() {
      long[] told =
          hosts.stream().filter(it -> !equals(it)).mapToLong(it -> it.toldNanos).sorted().toArray();
      lobby.compareWith(OptionalLong.of(told[told.length / 2]));
    }
  }

  private final SplittableRandom random = new SplittableRandom(1);
  private final List<Host> hosts = new ArrayList<>();
  private final PriorityQueue<Dial> dials =
      new PriorityQueue<>(Comparator.comparingInt(Dial::atMillis));
  private final List<Integer> backAtMillis = new ArrayList<>();
  private int nowMillis;
  private int refusals;

  @ParameterizedTest
  @CsvSource({"2, 500", "3, 500", "40, 500", "40, 1200"})
  void anEvenStormTurnsFewAway(int replicas, int perSecond) {
    play(replicas, perSecond, 0, 1);

    assertTrue(refusals < backAtMillis.size() / 4, refusals + " refusals");
  }

  @ParameterizedTest
  @CsvSource({
    "4, 500, 1, 0.3",
    "4, 1200, 1, 0.3",
    "40, 500, 10, 0.3",
    "40, 1200, 10, 0.3",
    "40, 1200, 10, 0.15",
    "3, 500, 1, 0.5"
  })
  void slowReplicasDoNotSetTheTime(int replicas, int perSecond, int slow, double speed) {
    int tookMillis = play(replicas, perSecond, slow, speed);

    double leastMillis =
        1000.0 * backAtMillis.size() / (perSecond * (replicas - slow + slow * speed));
    assertTrue(
        tookMillis < 1.2 * leastMillis + 1500, tookMillis + " ms, of at least " + leastMillis);
  }

  /** Returns the time by which 99.9% have started. */
  private int play(int replicas, int perSecond, int slow, double speed) {
    for (int i = 0; i < replicas; i++) hosts.add(new Host(perSecond * (i < slow ? speed : 1)));
    int viewers = replicas * VIEWERS_EACH;
    for (int i = 0; i < viewers; i++) dials.add(new Dial(random.nextInt(ARRIVING_MILLIS), 0));
    for (; backAtMillis.size() < viewers; nowMillis++) {
      long nowNanos = MILLISECONDS.toNanos(nowMillis);
      while (!dials.isEmpty() && dials.peek().atMillis <= nowMillis) {
        Host one = hosts.get(random.nextInt(replicas));
        Host other = hosts.get(random.nextInt(replicas));
        Host emptier = other.sockets < one.sockets ? other : one;
        emptier.sockets++;
        emptier.lobby.add(dials.remove(), true, nowNanos);
      }
      for (Host host : hosts) host.step(nowNanos);
      if (nowMillis % NEWS_EVERY_MILLIS == NEWS_EVERY_MILLIS / 2) hosts.forEach(Host::listen);
      if (nowMillis % NEWS_EVERY_MILLIS == 0) hosts.forEach(it -> it.tell(nowNanos));
    }
    return backAtMillis.get(viewers * 999 / 1000);
  }
}
