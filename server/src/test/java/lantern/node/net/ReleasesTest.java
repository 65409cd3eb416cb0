package lantern.node.net;

import static lantern.node.net.Loopback.A;
import static lantern.node.net.Loopback.B;
import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import lantern.base.cluster.FeatureLevel;
import lantern.base.cluster.Levels;
import lantern.base.config.Config;
import lantern.base.peer.Service;
import lantern.base.peer.WireReader;
import lantern.base.peer.WireWriter;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The peer port, against the bytes that other releases greet it with. */
@Timeout(60)
class ReleasesTest {
  private static final long RELAY = Greeting.purposeOf(Optional.of(Service.RELAY));

  private final Levels levels = new Levels(Levels.Release.THIS, Levels.Folder.NONE);
  private final Config config;
  private final String cluster;

  @AutoClose
  private final ServerSocket portOfA = new ServerSocket(0, 9, InetAddress.getLoopbackAddress());

  @AutoClose private final Loopback b;

  ReleasesTest(@TempDir Path folder) throws IOException {
    config = Loopback.config(folder, portOfA.getLocalPort(), FreePorts.reserve());
    cluster = config.cluster();
    b = new Loopback(config, B, _ -> {});
    b.network.judgeReleasesBy(levels);
  }

  @Test
  void callersOfEveryReleaseBefore070AreRefusedAndTheCureIsNamed() throws IOException {
    for (var greeting : List.of(start(1).number(2), of040(), of050(), of(1, 2), of(2, 2))) {
      try (var caller = call(greeting)) {
        var answer = read(caller);
        answer.text();
        assertEquals(5, answer.number(), "a peer format that they refuse");
        assertContains("refuses a at 127.0.0.1, which is too old", refusal());
        assertContains("Stop it, and start it on Lantern 0.7.0 or later", refusal());
        assertEquals(Optional.empty(), levels.older());
      }
    }
  }

  @Test
  void aReplicaOf060ThatAnswersIsHungUpOn() throws Exception {
    var link = b.loop.submit(() -> b.network.dial(A, Service.RELAY)).get();
    try (var called = portOfA.accept()) {
      read(called);
      send(called, of(2, 2).toBytes());
      while (!b.loop.submit(link::isClosed).get()) Thread.onSpinWait();
    }
    assertContains("start it on Lantern 0.7.0 or later", refusal());
    assertEquals(0, b.frames.get());
  }

  /** Its gateways, and its replicas on empty folders, have the first floor. */
  @Test
  void aCallerOf070IsHeardWhateverItsFloorAndHoldsTheLevelBack() throws IOException {
    try (var caller = call(of(1, 3))) {
      read(caller);
      send(caller, new byte[16]);
      while (b.frames.get() == 0) Thread.onSpinWait();
      assertEquals(A, levels.older().orElseThrow().peer());
      assertEquals(List.of(), b.network.report().otherReleases());
    }
  }

  @Test
  void itsConnectionEndsWhenTheFloorRisesAndItsNextCallIsRefused() throws IOException {
    try (var caller = call(of(3, 3))) {
      read(caller);
      levels.raiseFloor(FeatureLevel.RELEASE_0_8);
      send(caller, new byte[16]);
      assertThrows(IOException.class, () -> read(caller));
      assertEquals(0, b.frames.get());
    }
    try (var caller = call(of(3, 3))) {
      read(caller);
      assertContains("start it on Lantern 0.8.0 or later", refusal());
    }
  }

  @ParameterizedTest
  @CsvSource({"1, 1", "2, 2", "1, 3", "2, 3"})
  void aProcessDoesNotStartBesideAClusterBelowTheOldestLevel(int floor, int newest)
      throws Exception {
    var refusal =
        assertThrows(IOException.class, askAtStart(of(floor, newest))::refuseOlderCluster);
    assertContains("a runs below feature level 3", refusal.getMessage());
    assertContains("run `lantern upgrade finish`, or stop every process", refusal.getMessage());
  }

  @Test
  void norBesideOneOf050WhichGreetsOnlyARollCall() throws Exception {
    var questions = new InForceQuestions(config, B, Optional.empty(), AddressBook.none());
    var listened = CompletableFuture.runAsync(() -> questions.listenForFirstRelease(config));
    try (var called = portOfA.accept()) {
      assertEquals(cluster, nameAsOldReleasesReadIt(called));
      long rollCall = Greeting.purposeOf(Optional.of(Service.ROLL_CALL));
      send(called, withSender(start(3).text(cluster).number(rollCall)).toBytes());
      listened.get();
    }
    assertThrows(IOException.class, questions::refuseOlderCluster);
  }

  @Test
  void itStartsBesideOneThatHasReachedIt() throws Exception {
    assertDoesNotThrow(askAtStart(of(3, 3))::refuseOlderCluster);
  }

  @Test
  void aRollCallStillReachesAnOldImageOf050() throws Exception {
    b.loop.submit(() -> b.network.dial(A, Service.ROLL_CALL)).get();
    try (var called = portOfA.accept()) {
      assertEquals(cluster, nameAsOldReleasesReadIt(called));
      long rollCall = Greeting.purposeOf(Optional.of(Service.ROLL_CALL));
      send(called, withSender(start(3).text(cluster).number(rollCall)).toBytes());
      send(called, new byte[16]);
      while (b.frames.get() == 0) Thread.onSpinWait();
    }
  }

  @Test
  void thisReleaseSaysWhenItIsTheOneThatIsTooOld() throws IOException {
    int next = FeatureLevel.NEWEST.number() + 1;
    try (var caller = call(withSender(start(2 + next).text(cluster).number(RELAY)).number(next))) {
      read(caller);
      assertContains("needs feature level " + next + ". This process is too old", refusal());
    }
  }

  private static WireWriter start(int format) {
    return new WireWriter().text("lantern").number(format).text("a").text("b");
  }

  private WireWriter of040() {
    return start(3).text(cluster).number(RELAY);
  }

  private WireWriter of050() {
    return withSender(of040());
  }

  private WireWriter of(int floor, int newest) {
    return withSender(start(2 + floor).text(cluster).number(RELAY)).number(newest);
  }

  private InForceQuestions askAtStart(WireWriter answer) throws Exception {
    var questions = new InForceQuestions(config, B, Optional.empty(), AddressBook.none());
    var asked =
        CompletableFuture.runAsync(() -> questions.askAtStart(config, config.topology().regions()));
    try (var called = portOfA.accept()) {
      read(called);
      send(called, answer.toBytes());
      called.shutdownOutput();
      asked.get();
    }
    return questions;
  }

  private static WireWriter withSender(WireWriter out) {
    return out.int64(0).text("").text("").number(0);
  }

  private String refusal() {
    return b.network.report().otherReleases().getFirst();
  }

  private Socket call(WireWriter greeting) throws IOException {
    var socket = new Socket(InetAddress.getLoopbackAddress(), config.replica(B).peer().getPort());
    send(socket, greeting.toBytes());
    return socket;
  }

  private static String nameAsOldReleasesReadIt(Socket socket) throws IOException {
    var in = read(socket);
    assertEquals(
        List.of("lantern", 3L, "b", "a"), List.of(in.text(), in.number(), in.text(), in.text()));
    String name = in.text();
    assertTrue(name.matches("[ -~]{1,300}"), name);
    return name;
  }

  private static void send(Socket socket, byte[] frame) throws IOException {
    var out = new DataOutputStream(socket.getOutputStream());
    out.writeInt(frame.length);
    out.write(frame);
  }

  private static WireReader read(Socket socket) throws IOException {
    var in = new DataInputStream(socket.getInputStream());
    return new WireReader(in.readNBytes(in.readInt()));
  }

  private static void assertContains(String part, String text) {
    assertTrue(text.contains(part), text);
  }
}
