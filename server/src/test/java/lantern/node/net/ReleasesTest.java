package lantern.node.net;

import static lantern.node.net.Loopback.A;
import static lantern.node.net.Loopback.B;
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
  void aCallerOf040IsRefusedAndBothEndsNameTheWayUp() throws IOException {
    try (var caller = call(of040())) {
      assertContains("Upgrade every process to 0.5.0 first", nameAsOldReleasesReadIt(caller));
      assertContains("refuses a at 127.0.0.1, which is too old", refusal());
      assertContains("Upgrade every process to 0.5.0 first", refusal());
      assertEquals(Optional.empty(), levels.older());
    }
  }

  @Test
  void soIsOneOfAnEarlierPeerFormat() throws IOException {
    try (var caller = call(start(1).number(2))) {
      read(caller);
      assertContains("Upgrade every process to 0.5.0 first", refusal());
    }
  }

  @Test
  void aReplicaOf040ThatAnswersIsHungUpOn() throws Exception {
    var link = b.loop.submit(() -> b.network.dial(A, Service.RELAY)).get();
    try (var called = portOfA.accept()) {
      read(called);
      send(called, of040().toBytes());
      while (!b.loop.submit(link::isClosed).get()) Thread.onSpinWait();
    }
    assertContains("Upgrade every process to 0.5.0 first", refusal());
    assertEquals(0, b.frames.get());
  }

  @Test
  void aCallerOf050IsHeardAndHoldsTheLevelBack() throws IOException {
    try (var caller = call(of050())) {
      assertEquals(cluster, nameAsOldReleasesReadIt(caller));
      send(caller, new byte[16]);
      while (b.frames.get() == 0) Thread.onSpinWait();
      assertEquals(A, levels.older().orElseThrow().peer());
      assertEquals(List.of(), b.network.report().otherReleases());
    }
  }

  @Test
  void itsConnectionEndsWhenTheFloorRisesAndItsNextCallIsToldWhy() throws IOException {
    try (var caller = call(of050())) {
      read(caller);
      levels.raiseFloor(FeatureLevel.RELEASE_0_6);
      send(caller, new byte[16]);
      assertThrows(IOException.class, () -> read(caller));
      assertEquals(0, b.frames.get());
    }
    try (var caller = call(of050())) {
      assertContains("needs Lantern 0.6.0 or later", nameAsOldReleasesReadIt(caller));
      assertContains("needs Lantern 0.6.0 or later", refusal());
    }
  }

  @Test
  void aCallFromAboveTheFirstLevelIsInAFormatThat050Refuses() throws Exception {
    levels.raiseFloor(FeatureLevel.RELEASE_0_6);
    b.loop.submit(() -> b.network.dial(A, Service.RELAY)).get();
    try (var called = portOfA.accept()) {
      var greeting = read(called);
      greeting.text();
      assertEquals(4, greeting.number());
    }
  }

  @Test
  void butARollCallStillReachesAnOldImageOf050() throws Exception {
    levels.raiseFloor(FeatureLevel.RELEASE_0_6);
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
