package lantern.node.replica;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.function.Consumer;
import lantern.base.admission.Draft;
import lantern.base.admission.Outcome;
import lantern.base.cluster.Region;
import lantern.base.cluster.ReplicaId;
import lantern.base.cluster.Topology;
import lantern.base.peer.Tempo;
import lantern.base.topic.Topic;
import org.junit.jupiter.api.Test;

class PublishInboxTest {
  private static final Region HOME = new Region("lisbon");
  private static final Topology TOPOLOGY =
      new Topology(new LinkedHashMap<>(Map.of(HOME, List.of(new ReplicaId("a")))), 1);
  private static final Draft DRAFT =
      new Draft(
          Topic.parse("lisbon/a").orElseThrow(), new byte[] {'1'}, null, OptionalLong.empty());

  private final List<Consumer<List<Outcome>>> taken = new ArrayList<>();
  private int wakes;
  private final PublishInbox inbox =
      new PublishInbox(
          (_, _, answer, _) -> taken.add(answer), new Tempo(TOPOLOGY, HOME), () -> wakes++);

  @Test
  void aClientThatAwaitsEachAnswerNeverWaitsForABeat() {
    for (int sent = 1; sent <= 10; sent++) {
      send(1, 1);
      inbox.collect(sent);
      assertEquals(List.of(sent, sent), List.of(wakes, taken.size()));
      taken.getLast().accept(List.of());
    }
  }

  @Test
  void publishesThatOverlapAreTakenTogetherAtTheBeat() {
    long beatNanos = startGathering();
    send(5, 1);

    assertEquals(beatNanos, inbox.collect(beatNanos - 1));
    assertEquals(0, taken.size());
    inbox.collect(beatNanos);
    assertEquals(List.of(0, 5), List.of(wakes, taken.size()));
  }

  @Test
  void afterAQuietBeatTheNextPublishWakesTheCore() {
    assertEquals(Long.MAX_VALUE, inbox.collect(startGathering()));
    send(1, 1);

    assertEquals(1, wakes);
  }

  @Test
  void aLargeRequestGoesAtOnceAndOvertakesNone() {
    startGathering();
    send(1, 1);
    send(1, 100);
    inbox.collect(1);

    assertEquals(List.of(1, 2), List.of(wakes, taken.size()));
  }

  @Test
  void aFloodIsTakenOverSeveralTurnsWithNoWaitBetween() {
    send(1500, 1);

    assertEquals(7, inbox.collect(7));
    assertEquals(1024, taken.size());
    inbox.collect(8);
    assertEquals(1500, taken.size());
  }

  private long startGathering() {
    send(3, 1);
    long beatNanos = inbox.collect(0);
    taken.clear();
    wakes = 0;
    return beatNanos;
  }

  private void send(int requests, int eventsEach) {
    for (int i = 0; i < requests; i++)
      inbox.publish(Collections.nCopies(eventsEach, DRAFT), 0, _ -> {});
  }
}
