package lantern.slices.consume;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.ArrayList;
import java.util.List;
import java.util.function.IntFunction;
import lantern.base.topic.Topic;
import org.junit.jupiter.api.Test;

/** The replica has room for 1,000 new topics, and everyone is on the same gateway. */
class TopicRoomTest {
  private final GatewayRig rig = new GatewayRig();

  @Test
  void aUserWithManyTopicsLeavesRoomForAColleagueAndForAnotherProject() {
    int taken = take("greedy", 2000, n -> "acme/" + n).size();

    assertTrue(taken > 750 && taken < 900, "it has " + taken);
    assertEquals(20, take("colleague", 20, n -> "acme/other-" + n).size());
    assertEquals(20, take("stranger", 20, n -> "quiet/" + n).size());
  }

  @Test
  void soDoesOneThatSpreadsThemOverProjects() {
    take("greedy", 2000, n -> "project-" + n + "/board");

    assertEquals(20, take("stranger", 20, n -> "quiet/" + n).size());
  }

  @Test
  void soDoesAProjectWithManyUsers() {
    for (int user = 0; user < 200; user++) {
      String name = "user-" + user;
      take(name, 10, n -> "acme/" + name + "/" + n);
    }

    assertEquals(20, take("stranger", 20, n -> "quiet/" + n).size());
  }

  @Test
  void alsoOnceItHasTakenAllThatOtherGatewaysWereOffered() {
    take("greedy", 2000, n -> "acme/" + n);
    while (rig.first.watches.roomToShare(1) > 1) rig.first.watches.count(1);
    rig.run(200);

    assertEquals(0, take("greedy", 5, n -> "acme/more-" + n).size());
    assertEquals(5, take("stranger", 5, n -> "quiet/" + n).size());
  }

  @Test
  void roomThatIsGivenUpCanBeTakenAgain() {
    var first = take("greedy", 2000, n -> "acme/" + n);
    first.forEach(rig::unwatch);
    rig.run(3500);

    assertTrue(take("greedy", 2000, n -> "acme/later-" + n).size() > 750);
  }

  private List<Topic> take(String user, int count, IntFunction<String> path) {
    var taken = new ArrayList<Topic>();
    for (int n = 0; n < count; n++) {
      var topic = Topic.parse("lisbon/" + path.apply(n)).orElseThrow();
      while (!rig.gateway.fetchFor(user, topic, () -> {})) rig.run(1);
      if (rig.gateway.head(topic).isEmpty()) continue;
      rig.watch(topic);
      taken.add(topic);
    }
    return taken;
  }
}
