package lantern.node.admin;

import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.function.Supplier;
import lantern.base.cluster.Region;
import lantern.edge.revocation.RequestPasses.Ruling;
import lantern.node.admin.ReplicaState.Lane;
import lantern.node.replica.Controls.Change;

/** Carries a change through all of a region's lanes, each of which has a leader of its own. */
public final class Rollout {
  private static final Duration ROUND_GAP = Duration.ofMillis(250);

  /** A refusal may pass by itself: a lane is between leaders, or a new replica nearly level. */
  private static final int REFUSED_MAX_ROUNDS = 20;

  /**
   * @param refusals the reasons given in the last round
   */
  public record Result(long lanesDone, int lanes, List<String> refusals) {
    public boolean isDone() {
      return lanesDone == lanes;
    }
  }

  private Rollout() {}

  /** Safe to repeat, and to interrupt. */
  public static Result run(
      AdminClient client,
      Supplier<Optional<String>> token,
      Region region,
      Change change,
      Duration timeout)
      throws InterruptedException {
    long deadlineNanos = System.nanoTime() + timeout.toNanos();
    for (int refusedRounds = 0; ; ) {
      List<String> refusals = client.offer(region, change, token.get());
      Thread.sleep(ROUND_GAP);
      var view = client.view(region, token.get());
      // A replica voids older tokens, such as this one, only once its whole home has formed.
      boolean hasFormed =
          change instanceof Change.Form && refusals.contains(Ruling.TOO_OLD.cause());
      long lanesDone = hasFormed ? view.lanes() : lanesDone(view.states(), change);
      var result = new Result(lanesDone, view.lanes(), refusals);
      refusedRounds = refusals.isEmpty() ? 0 : refusedRounds + 1;
      boolean outOfTime = System.nanoTime() - deadlineNanos > 0;
      if (result.isDone() || outOfTime || refusedRounds == REFUSED_MAX_ROUNDS) return result;
    }
  }

  /** A lane is done once its leader has committed the change, and a majority shows it. */
  static long lanesDone(List<ReplicaState> states, Change change) {
    Predicate<Lane> shows =
        switch (change) {
          case Change.Add(var id) -> lane -> lane.voters().contains(id.name());
          case Change.Remove(var id) -> lane -> !lane.voters().contains(id.name());
          case Change.Vouch _, Change.Form _ -> lane -> lane.trouble() == null;
        };
    return states.stream()
        .flatMap(state -> state.lanes().stream().filter(l -> state.replica().equals(l.leader())))
        .filter(led -> shows.test(led) && !led.changing())
        .filter(led -> 2 * agreeing(states, led) > led.voters().size())
        .map(Lane::lane)
        .distinct()
        .count();
  }

  private static long agreeing(List<ReplicaState> states, Lane led) {
    return states.stream()
        .filter(state -> led.voters().contains(state.replica()))
        .flatMap(state -> state.lanes().stream())
        .filter(lane -> lane.lane() == led.lane() && lane.term() == led.term())
        .filter(lane -> lane.voters().equals(led.voters()))
        .count();
  }
}
