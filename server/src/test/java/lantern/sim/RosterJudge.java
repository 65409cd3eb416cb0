package lantern.sim;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import lantern.base.admission.Outcome;
import lantern.base.admission.PublishService;
import lantern.base.cluster.Region;
import lantern.base.topic.Topic;
import lantern.edge.presence.Attendee;

/**
 * Holds every roster to the times of docs/guides/presence.md: when it is sent, and ten times a
 * second for as long as it is a member's last. Those times run while a process reaches the room's
 * home: it lags by under 2 s, and what it publishes there is answered within that.
 */
final class RosterJudge {
  private static final long AFTER_A_CHANGE = SECONDS.toNanos(10);
  private static final long AFTER_AN_ELECTION = SECONDS.toNanos(20);
  private static final long STAY = SECONDS.toNanos(30);
  private static final long OUT_OF_REACH = SECONDS.toNanos(2);
  private static final long LOOK_EVERY = MILLISECONDS.toNanos(100);

  private record Way(Program from, Region home) {}

  private final World world;
  private final List<Guest> guests;
  private final Set<Way> ways = new LinkedHashSet<>();
  private final Map<Way, Long> troubleNanos = new HashMap<>();
  private final Map<Topic, List<?>> leaders = new HashMap<>();
  private final Map<Topic, Long> electionNanos = new HashMap<>();

  /** When every roster last had to list each. */
  private final Map<Guest, Long> dueNanos = new HashMap<>();

  private final Set<Guest> surelyLeft = new HashSet<>();

  /** Until then a home may lose its history, or a clock may jump, and either cuts a stay short. */
  long disastersEndNanos;

  RosterJudge(World world, List<Guest> guests) {
    this.world = world;
    this.guests = guests;
    world.time.after(LOOK_EVERY, this::look);
  }

  PublishService watching(Program process, PublishService publisher) {
    return (drafts, askedNanos, answer) -> {
      var way = new Way(process, drafts.getFirst().topic().home());
      boolean[] isAnswered = {false};
      world.time.after(OUT_OF_REACH, () -> noteTroubleUntil(isAnswered, way));
      publisher.publish(
          drafts,
          askedNanos,
          outcomes -> {
            isAnswered[0] = true;
            var outcome = outcomes.getFirst();
            if (outcome instanceof Outcome.Refused || outcome instanceof Outcome.Unknown) {
              troubleNanos.put(way, now());
            }
            answer.accept(outcomes);
          });
    };
  }

  /**
   * @param before those in its last roster on this connection
   */
  void sent(Guest viewer, Set<String> before) {
    if (viewer.count <= 50) {
      Judge.require(viewer.states.containsKey(viewer.user), "a roster includes its member");
      for (Guest other : guests) {
        if (before.contains(other.user) && isOwedAStay(other)) {
          require(viewer.states.containsKey(other.user), "a member stays for 30 s", viewer, other);
        }
      }
    }
    long everJoined = guests.stream().filter(it -> it.room.equals(viewer.room)).count();
    Judge.require(everJoined > 50 || viewer.count <= everJoined, "a small room counts a tab once");
    judge(viewer);
  }

  private void noteTroubleUntil(boolean[] isAnswered, Way way) {
    if (isAnswered[0] || way.from.hasEnded()) return;
    troubleNanos.put(way, now());
    world.time.after(LOOK_EVERY, () -> noteTroubleUntil(isAnswered, way));
  }

  private void look() {
    world.time.after(LOOK_EVERY, this::look);
    for (Guest it : guests) if (it.process != null) ways.add(new Way(it.process, it.room.home()));
    for (Way way : ways) if (!reaches(way)) troubleNanos.put(way, now());
    guests.stream().map(it -> it.room).distinct().forEach(this::lookForElection);
    for (Guest guest : guests) {
      if (guest.isListable() && isDue(guest, guest.joinedNanos)) dueNanos.put(guest, now());
      if (guest.leftNanos != null && isDue(guest, guest.leftNanos)) surelyLeft.add(guest);
    }
    guests.forEach(this::judge);
  }

  private static boolean reaches(Way way) {
    if (way.from.hasEnded() || way.from.isPaused()) return false;
    var asOfNanos = way.from.standing(way.home).asOfNanos();
    return asOfNanos.isPresent() && way.from.nowNanos() - asOfNanos.getAsLong() < OUT_OF_REACH;
  }

  private void lookForElection(Topic room) {
    var lane = Attendee.rosterOf(room).lane(world.topology);
    List<?> present =
        world.leaders(lane).stream()
            .map(it -> List.of(it.process, world.group(it, lane).term()))
            .toList();
    if (!present.equals(leaders.put(room, present)) || present.size() != 1) {
      electionNanos.put(room, now());
    }
  }

  private void judge(Guest viewer) {
    if (!viewer.isListable() || !isDue(viewer, viewer.joinedNanos)) return;
    int least = 0;
    for (Guest other : guests) {
      if (!other.room.equals(viewer.room)) continue;
      Integer shown = viewer.states.get(other.user);
      if (other.isListable() && isDue(other, other.joinedNanos)) {
        least++;
        boolean isRight = shown != null && shown >= other.stateSentBy(now() - AFTER_A_CHANGE);
        require(isRight || viewer.count > 50, "a join or state shows in 10 s", viewer, other);
      } else if (surelyLeft.contains(other)) {
        require(shown == null, "a leave shows in 10 s", viewer, other);
      } else if (other.goneNanos != null && now() - other.goneNanos > STAY + AFTER_A_CHANGE) {
        require(shown == null, "a member goes after 30 s", viewer, other);
      }
    }
    require(viewer.count >= least, "a count has every member", viewer, viewer);
  }

  /** Whether what that guest told its process at that time must be in every roster by now. */
  private boolean isDue(Guest guest, long toldNanos) {
    var way = new Way(guest.process, guest.room.home());
    return !guest.process.hasEnded()
        && now() - Math.max(toldNanos, troubleNanos.getOrDefault(way, 0L)) > AFTER_A_CHANGE
        && now() - electionNanos.getOrDefault(guest.room, now()) > AFTER_AN_ELECTION;
  }

  private boolean isOwedAStay(Guest guest) {
    if (guest.leftNanos != null || !(dueNanos.get(guest) instanceof Long seenNanos)) return false;
    if (seenNanos < disastersEndNanos) return false;
    // It may have been out of reach for a while when it was last seen.
    return now() - seenNanos < STAY - OUT_OF_REACH - LOOK_EVERY;
  }

  private void require(boolean holds, String rule, Guest viewer, Guest other) {
    world.count("roster rule: " + rule);
    if (holds) return;
    Judge.require(
        false,
        "%s: %s on %s has %s, about %s on %s"
            .formatted(
                rule,
                viewer.user,
                viewer.process.host,
                viewer.states,
                other.user,
                other.process.host));
  }

  private long now() {
    return world.time.nowNanos();
  }
}
