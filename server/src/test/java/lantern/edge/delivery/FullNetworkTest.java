package lantern.edge.delivery;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import lantern.KnownBug;
import lantern.base.topic.Topic;
import org.junit.jupiter.api.Test;

/** A host's network as a fluid: it queues for 50 ms, and drops the rest, which is sent again. */
class FullNetworkTest {
  private static final int CAPACITY = 2_500_000;
  private static final int PACKET_BYTES = 1000;
  private static final int EVENTS_A_SECOND = 25;
  private static final Topic HOT = Scene.topic("stadium/score");
  private static final Topic QUIET = Scene.topic("acme/board");

  private final Scene scene = new Scene(32 << 20);
  private double capacity = CAPACITY;
  private double peersBytesASecond = 100_000;
  private double queueSeconds = 0.05;
  private double compression = 1;
  private double transferSeconds = 0.001;

  /** Each of them does just as this one. */
  private int processes = 1;

  // Of all packets, and of readers' alone.
  private double strayLostShare;
  private double readersLostShare;

  private double othersQueueSeconds;
  private boolean isBlackedOut;
  private double backlogBytes;
  private long seenBytes;
  private long leftBytes;
  private long lookedNanos = scene.nowNanos();
  private Acks readersAcks = Acks.NONE;
  private int looks;
  private long packets;
  private long lostPackets;

  FullNetworkTest() {
    scene.uplink.watch(this::look);
    scene.readersAcks = () -> readersAcks;
    scene.leftBytes = this::takeLeftBytes;
  }

  @Test
  void aHotTopicGetsMostOfTheNetworkAndCostsPeersFewPackets() {
    assertAHotTopicLeavesRoom();
  }

  private void assertAHotTopicLeavesRoom() {
    crowd(HOT, 150);
    play(10, HOT);
    packets = lostPackets = 0;
    long before = scene.sentBytes;
    play(40, HOT);
    assertTrue(lostPackets < packets / 100, lostPackets + " of " + packets);
    assertTrue(scene.sentBytes - before > 40 * 0.75 * CAPACITY, scene.sentBytes - before + " B");
  }

  @Test
  void peersThatNeedMostOfTheNetworkGetIt() {
    crowd(HOT, 150);
    play(10, HOT);
    peersBytesASecond = 0.6 * CAPACITY;
    play(5, HOT);
    packets = lostPackets = 0;
    play(30, HOT);
    assertTrue(lostPackets < packets / 100, lostPackets + " of " + packets);
  }

  @Test
  void threeProcessesOnOneHostShareItsNetwork() {
    processes = 3;
    crowd(HOT, 50);
    play(3, HOT);
    packets = lostPackets = 0;
    play(30, HOT);
    assertTrue(lostPackets < packets / 100, lostPackets + " of " + packets);
  }

  @Test
  void aQuietProjectDoesNotWaitBehindIt() {
    crowd(HOT, 150);
    var quiet = crowd(QUIET, 10);
    for (int second = 1; second <= 30; second++) {
      play(1, HOT);
      scene.topics.publish(QUIET, new byte[PACKET_BYTES]);
      scene.passInNaps(50);
      for (var reader : quiet) assertEquals(second, events(reader));
    }
  }

  @Test
  void busyProjectsGetEqualBytesWhateverTheirCrowdsAndEventSizes() {
    var large = Scene.topic("maps/tiles");
    var many = crowd(HOT, 300);
    var few = crowd(large, 20);
    for (int second = 0; second < 60; second++) {
      scene.topics.publish(large, new byte[200 * PACKET_BYTES]);
      play(1, HOT);
    }
    long ofSmall = many.stream().mapToLong(FullNetworkTest::events).sum();
    long ofLarge = 200 * few.stream().mapToLong(FullNetworkTest::events).sum();
    assertEquals(1, (double) ofSmall / ofLarge, 0.25);
  }

  @Test
  void aLargeEventFillsANetworkThatLosesNothingAndDoesNotPileUp() {
    assertALargeEventDoesNotPileUp();
  }

  private void assertALargeEventDoesNotPileUp() {
    capacity = 5 * CAPACITY;
    queueSeconds = 60;
    var crowd = crowd(HOT, 1000);
    scene.topics.publish(HOT, new byte[250_000]);
    for (int second = 0; second < 21; second++) {
      scene.passInNaps(1000);
      assertTrue(backlogBytes < 2 * Window.HARMLESS_BYTES, backlogBytes + " B at " + second + " s");
    }
    assertEquals(0, mostLacking(crowd));
  }

  @Test
  void distantViewersOfALargeEventGetALargerWindow() {
    assertDistantViewersAreSoonServed();
  }

  private void assertDistantViewersAreSoonServed() {
    capacity = 500 * CAPACITY;
    queueSeconds = 60;
    transferSeconds = 1;
    var crowd = crowd(HOT, 1000);
    scene.topics.publish(HOT, new byte[250_000]);
    scene.passInNaps(3000);
    assertEquals(0, mostLacking(crowd));
  }

  @Test
  void aLargeEventThatIsCompressedStillLeavesSoon() {
    capacity = 5 * CAPACITY;
    queueSeconds = 60;
    compression = 3;
    var crowd = crowd(HOT, 1000);
    scene.topics.publish(HOT, new byte[250_000]);
    scene.passInNaps(15_000);
    assertEquals(0, mostLacking(crowd));
  }

  @Test
  void onceThereIsRoomAllCatchUpInOrder() {
    var crowd = crowd(HOT, 150);
    play(20, HOT);
    capacity = 100 * CAPACITY;
    play(25, HOT);
    for (var reader : crowd) {
      var seqs = reader.take().stream().filter(it -> Character.isDigit(it.charAt(0))).toList();
      assertEquals(Scene.numbers(1, 45 * EVENTS_A_SECOND), seqs);
    }
  }

  @Test
  void aCalmHostIsLookedAtOnceATickAndAnIdleOneNever() {
    crowd(HOT, 50);
    scene.pass(10_000);
    assertEquals(0, looks);
    play(20, HOT);
    assertEquals(200, looks, 3);
  }

  @Test
  void aHiccupAtTheUsualLoadHoldsNobodyBack() {
    var crowd = crowd(HOT, 50);
    play(5, HOT);
    for (int i = 0; i < 10; i++) {
      strayLostShare = 0.4;
      playEvents(EVENTS_A_SECOND / 2, HOT);
      assertEquals(0, mostLacking(crowd));
      strayLostShare = 0;
      play(1, HOT);
    }
  }

  @Test
  void aHostThatStallsAgainAndAgainCatchesUpInBetween() {
    capacity = 3 * CAPACITY;
    var crowd = crowd(HOT, 100);
    play(5, HOT);
    stall(40);
    for (int i = 0; i < 20; i++) {
      play(2 + i % 2, HOT);
      if (i >= 3) assertEquals(0, mostLacking(crowd), "after stall " + i);
      stall(5 + i % 8);
    }
  }

  @Test
  void longSpellsOfLossesAtTheUsualLoadHoldNobodyBack() {
    capacity = 3 * CAPACITY;
    var crowd = crowd(HOT, 100);
    play(30, HOT);
    for (int i = 0; i < 20; i++) {
      strayLostShare = 0.4;
      play(2, HOT);
      assertEquals(0, mostLacking(crowd), "after spell " + i);
      strayLostShare = 0;
      play(4, HOT);
    }
  }

  @Test
  void aHostThatUsuallyFillsMostOfItsNetworkStillMakesRoom() {
    crowd(HOT, 85);
    play(30, HOT);
    crowd(HOT, 30);
    play(20, HOT);
    packets = lostPackets = 0;
    play(30, HOT);
    assertTrue(lostPackets < packets / 100, lostPackets + " of " + packets);
  }

  @Test
  void aNetworkThatShrinksIsLearntInHalfAMinute() {
    capacity = 3 * CAPACITY;
    crowd(HOT, 150);
    play(10, HOT);
    capacity = CAPACITY;
    play(30, HOT);
    packets = lostPackets = 0;
    play(30, HOT);
    assertTrue(lostPackets < packets / 100, lostPackets + " of " + packets);
  }

  @Test
  void lossesOnTheClientsOwnLinksHoldNobodyBack() {
    capacity = 100 * CAPACITY;
    var crowd = crowd(HOT, 150);
    for (int second = 0; second < 60; second++) {
      readersLostShare = second % 20 < 10 ? 0.25 : 0.05;
      play(1, HOT);
      assertEquals(0, mostLacking(crowd), "at " + second + " s");
    }
  }

  @Test
  void lossesOnTheClientsOwnLinksCostThemUnderASecondOnce() {
    capacity = 100 * CAPACITY;
    var crowd = crowd(HOT, 150);
    play(5, HOT);
    strayLostShare = 0.05;
    for (int second = 0; second < 60; second++) {
      play(1, HOT);
      assertTrue(mostLacking(crowd) <= (second < 3 ? EVENTS_A_SECOND : 0), "at " + second + " s");
    }
  }

  @Test
  void lossesThatWereThereFromTheStartCostUnderTwoSecondsOnce() {
    capacity = 100 * CAPACITY;
    strayLostShare = 0.05;
    var crowd = crowd(HOT, 150);
    for (int second = 0; second < 60; second++) {
      play(1, HOT);
      assertTrue(mostLacking(crowd) <= (second < 4 ? 2 * EVENTS_A_SECOND : 0), second + " s");
    }
  }

  @Test
  void heavyLossesOnTheClientsOwnLinksDoNotLeaveThemEverFurtherBehind() {
    capacity = 100 * CAPACITY;
    strayLostShare = 0.25;
    var crowd = crowd(HOT, 150);
    for (int second = 0; second < 60; second++) {
      play(1, HOT);
      assertTrue(mostLacking(crowd) <= 3 * EVENTS_A_SECOND, mostLacking(crowd) + " at " + second);
    }
  }

  @Test
  void thoseWhoLeaveWhileTheyWaitHoldNobodyUp() {
    var stayer = crowd(HOT, 1);
    var leavers = crowd(HOT, 3000);
    play(3, HOT);
    leavers.forEach(it -> it.session.close());
    backlogBytes = 0;
    play(2, HOT);
    assertEquals(0, mostLacking(stayer));
  }

  @Test
  void norDoThoseWhoVanishOnABusyHost() {
    capacity = 100 * CAPACITY;
    peersBytesASecond = 8_000_000;
    crowd(HOT, 1000).forEach(Scene.Reader::vanish);
    var stayers = crowd(HOT, 20);
    crowd(HOT, 1000).forEach(Scene.Reader::vanish);

    scene.topics.publish(HOT, new byte[250_000]);
    scene.passInNaps(5000);

    assertEquals(0, mostLacking(stayers), "events that those who stayed lack");
  }

  @Test
  void aProjectWhoseEventsDeflateStaysOnTimeWithinItsShare() {
    crowd(HOT, 200);
    var quiet = crowd(QUIET, 100);
    quiet.forEach(it -> it.deflatesToAHundredth = true);

    for (int second = 0; second < 40; second++) {
      scene.topics.publish(QUIET, new byte[40_000]);
      play(1, HOT);
    }

    long lacking = 40 - events(quiet.getLast());
    assertTrue(lacking <= 2, "it is " + lacking + " s behind");
  }

  @Test
  void aPolicerThatQueuesNothingStillLeavesRoomForPeers() {
    queueSeconds = 0.002;
    assertAHotTopicLeavesRoom();
  }

  @Test
  void soDoesANetworkWhoseViewersAreBehindAProxyOnThisHost() {
    scene.isBehindAProxy = true;
    assertAHotTopicLeavesRoom();
  }

  @Test
  @KnownBug("policer-behind-a-proxy")
  void andOneWithBoth() {
    queueSeconds = 0.002;
    scene.isBehindAProxy = true;
    assertAHotTopicLeavesRoom();
  }

  @Test
  void aLargeEventDoesNotPileUpOnANetworkThatPeersDoNotShare() {
    scene.uplink.watch(this::lookWithPeersElsewhere);
    assertALargeEventDoesNotPileUp();
  }

  @Test
  void norBehindAProxyOnAHostWithNoPeer() {
    hideEveryConnection();
    assertALargeEventDoesNotPileUp();
  }

  @Test
  void distantViewersGetALargerWindowThereToo() {
    hideEveryConnection();
    assertDistantViewersAreSoonServed();
  }

  @Test
  void andThoseWhoVanishedThereDoNotStopTheRest() {
    hideEveryConnection();
    capacity = 100 * CAPACITY;
    crowd(HOT, 100).forEach(Scene.Reader::vanish);
    var stayers = crowd(HOT, 20);
    scene.topics.publish(HOT, new byte[250_000]);
    scene.passInNaps(2000);
    assertEquals(0, mostLacking(stayers));
  }

  private void hideEveryConnection() {
    scene.isBehindAProxy = true;
    scene.uplink.watch(
        () -> {
          var _ = look();
          return Acks.NONE;
        });
  }

  private Acks lookWithPeersElsewhere() {
    var _ = look();
    return new Acks(1, 1, 0, 0, 0, 0, 0);
  }

  @Test
  void aTunnelsStrayLossesHoldNobodyBackHoweverLongTheyLast() {
    capacity = 100 * CAPACITY;
    strayLostShare = 0.06;
    var crowd = crowd(HOT, 150);
    for (int second = 0; second < 60; second++) {
      play(1, HOT);
      assertEquals(0, mostLacking(crowd), "at " + second + " s");
    }
  }

  @Test
  void norDoesOneThatDropsEverythingForAThirdOfTheTimeEvenInASurge() {
    capacity = 100 * CAPACITY;
    var crowd = crowd(HOT, 150);
    for (int spell = 0; spell < 100; spell++) {
      isBlackedOut = spell % 2 == 0;
      playEvents(isBlackedOut ? 3 : 4, HOT);
      assertEquals(0, mostLacking(crowd), "in spell " + spell);
    }
  }

  @Test
  void anotherProgramsQueueThatLosesNothingHoldsNobodyBack() {
    capacity = 100 * CAPACITY;
    othersQueueSeconds = 0.05;
    var crowd = crowd(HOT, 150);
    for (int second = 0; second < 30; second++) {
      play(1, HOT);
      assertEquals(0, mostLacking(crowd), "at " + second + " s");
    }
  }

  @Test
  void viewersDoNotYieldToABacklogThatIsMostOfTheTraffic() {
    capacity = 4 * CAPACITY;
    peersBytesASecond = 5 * CAPACITY;
    var crowd = crowd(HOT, 100);
    for (int second = 0; second < 20; second++) {
      play(1, HOT);
      assertEquals(0, mostLacking(crowd), "at " + second + " s");
    }
  }

  @Test
  void aLimitEndsWithinSecondsOfItsCause() {
    crowd(HOT, 150);
    play(5, HOT);
    assertTrue(scene.uplink.isLimited());
    capacity = 100 * CAPACITY;
    play(7, HOT);
    assertFalse(scene.uplink.isLimited());
  }

  @Test
  void aThreadWhoseClockIsBehindAnothersWaitsForNoLimitThatIsPaid() {
    var crowd = crowd(HOT, 150);
    play(5, HOT);
    crowd.forEach(it -> it.session.close());
    assertTrue(scene.uplink.isLimited());
    assertTrue(scene.uplink.isPaidUp(scene.nowNanos() + 2_000_000_000));
    assertTrue(scene.uplink.isPaidUp(scene.nowNanos()));
  }

  private List<Scene.Reader> crowd(Topic topic, int viewers) {
    return Stream.generate(() -> scene.following(topic)).limit(viewers).toList();
  }

  private void play(int seconds, Topic topic) {
    playEvents(seconds * EVENTS_A_SECOND, topic);
  }

  private void playEvents(int events, Topic topic) {
    IntStream.range(0, events)
        .forEach(
            _ -> {
              scene.topics.publish(topic, new byte[PACKET_BYTES]);
              scene.passInNaps(1000 / EVENTS_A_SECOND);
            });
  }

  private void stall(int events) {
    double usual = capacity;
    capacity = usual / 10;
    playEvents(events, HOT);
    capacity = usual;
  }

  private long mostLacking(List<Scene.Reader> readers) {
    long head = scene.topics.headOf(HOT).seq();
    return readers.stream().mapToLong(it -> head - events(it)).max().orElseThrow();
  }

  private static long events(Scene.Reader reader) {
    return reader.frames.stream().filter(Frame.Published.class::isInstance).count();
  }

  private long takeLeftBytes() {
    long bytes = leftBytes;
    leftBytes = 0;
    return bytes;
  }

  /** Moves the fluid on, and says what the peers' links saw of it. */
  private Acks look() {
    double seconds = (scene.nowNanos() - lookedNanos) / 1e9;
    lookedNanos = scene.nowNanos();
    looks++;
    double peersBytes = peersBytesASecond * seconds;
    backlogBytes += processes * (scene.sentBytes - seenBytes) / compression + peersBytes;
    seenBytes = scene.sentBytes;
    double carried = Math.min(backlogBytes, capacity * seconds);
    boolean isLate = (backlogBytes - carried) / capacity > 0.008 && queueSeconds > 0.008;
    isLate |= othersQueueSeconds > 0;
    carried = Math.min(carried, backlogBytes * seconds / transferSeconds);
    backlogBytes -= carried;
    leftBytes += (long) carried;
    double dropped = Math.clamp(backlogBytes - capacity * queueSeconds, 0, carried / 3);
    long offered = (long) ((carried + dropped) / PACKET_BYTES);
    long lost = (long) (dropped / PACKET_BYTES + strayLostShare * offered);
    packets += offered;
    lostPackets += lost;
    if (isBlackedOut) return readersAcks = new Acks(1, 0, 0, offered, offered, 0, 0);
    int late = isLate ? 1 : 0;
    long lostByReaders = lost + (long) (readersLostShare * offered);
    readersAcks = new Acks(1, 1 - late, late, offered, lostByReaders, 0, 0);
    return new Acks(1, 1 - late, late, offered, lost, (long) Math.min(peersBytes, carried), 0);
  }
}
