package lantern.lab.dev;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.net.Socket;
import java.nio.file.Path;
import java.util.List;
import lantern.lab.dev.wan.Conditions;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** No replica is started. */
class ControlServerTest {
  @AutoClose private final DevCluster cluster;
  @AutoClose private final ControlServer server;
  private final String ownHost;

  ControlServerTest(@TempDir Path folder) throws IOException {
    cluster = new DevCluster(DevLayout.of(folder, List.of("lisbon", "mumbai", "sydney"), 1));
    server = new ControlServer(cluster, 0);
    ownHost = "Host: " + server.url().getAuthority();
  }

  private int status(String request, String... headers) throws IOException {
    try (var socket = new Socket(server.url().getHost(), server.url().getPort())) {
      var text = request + " HTTP/1.1\r\n" + String.join("\r\n", headers) + "\r\n\r\n";
      socket.getOutputStream().write(text.getBytes(UTF_8));
      return Integer.parseInt(
          new String(socket.getInputStream().readNBytes(12), UTF_8).substring(9));
    }
  }

  private Conditions link(String a, String b) {
    return cluster.wan().conditions(cluster.region(a), cluster.region(b));
  }

  @Test
  void ordersChangeBothDirectionsAndHealingUndoesThem() throws IOException {
    assertEquals(200, status("POST /dev/cut/sydney", ownHost));
    assertEquals(200, status("POST /dev/cap/lisbon/sydney/2.5", ownHost));
    assertEquals(
        200, status("POST /dev/delay/lisbon/sydney/7", ownHost, "Origin: " + server.url()));
    assertEquals(200, status("POST /dev/loss/sydney/0.5", ownHost));
    assertEquals(
        Conditions.healthy(7).withCap(2.5).withLoss(0.5).withCut(), link("sydney", "lisbon"));
    assertTrue(link("mumbai", "sydney").cut());
    assertFalse(link("lisbon", "mumbai").cut());

    assertEquals(200, status("POST /dev/egress/lisbon/4", ownHost));
    assertEquals(new DevState.Egress("lisbon", 4), DevState.of(cluster).egresses().getFirst());

    assertEquals(200, status("POST /dev/heal", ownHost));
    assertEquals(new DevState.Egress("lisbon", 0), DevState.of(cluster).egresses().getFirst());
    assertEquals(Conditions.healthy(200), link("lisbon", "sydney"));
  }

  @Test
  void anotherSitesPageCanGiveNoOrder() throws IOException {
    var cut = "/dev/cut/lisbon/sydney";
    var rebound = "other.example:" + server.url().getPort();
    assertEquals(403, status("POST " + cut, ownHost, "Origin: https://other.example"));
    assertEquals(403, status("POST " + cut, ownHost, "Origin: null"));
    assertEquals(403, status("POST " + cut, "Host: " + rebound, "Origin: http://" + rebound));
    assertEquals(404, status("GET " + cut, ownHost));
    assertFalse(link("lisbon", "sydney").cut());
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "cut",
        "cut/paris",
        "cut/lisbon/lisbon",
        "cut/lisbon/mumbai/sydney",
        "delay/lisbon/sydney",
        "delay/lisbon/sydney/-1",
        "delay/lisbon/sydney/60001",
        "cap/lisbon/sydney/NaN",
        "loss/lisbon/101",
        "egress/lisbon/-1",
        "egress/lisbon/sydney/1",
        "rival/lisbon",
        "kill",
        "kill/lisbon-9",
        "melt/lisbon"
      })
  void aBadOrderIsRefusedAndChangesNothing(String order) throws IOException {
    var before = DevState.of(cluster);
    assertEquals(400, status("POST /dev/" + order, ownHost));
    assertEquals(before, DevState.of(cluster));
  }
}
