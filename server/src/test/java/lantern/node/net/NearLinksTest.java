package lantern.node.net;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.unix.RawUnixChannelOption;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import lantern.base.cluster.Region;
import lantern.base.cluster.ReplicaId;
import lantern.base.cluster.Topology;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** How the kernel is told to treat a loss, inside a region and between regions. */
class NearLinksTest {
  private static final ReplicaId SELF = new ReplicaId("self");
  private static final ReplicaId NEIGHBOUR = new ReplicaId("neighbour");
  private static final ReplicaId GATEWAY = new ReplicaId("gateway");
  private static final ReplicaId FAR = new ReplicaId("far");

  @BeforeEach
  void needsLinux() {
    assumeTrue(Epoll.isAvailable(), "only Linux has the option");
  }

  @Test
  void onlyLinksInsideARegionUseBbr() {
    assumeTrue(onLink(SELF, FAR, CongestionControl.BBR::tryOn), "this user may not use BBR");
    assumeTrue(onLink(SELF, FAR, CongestionControl.CUBIC::tryOn), "or CUBIC");

    assertEquals("bbr", onLink(SELF, NEIGHBOUR, NearLinksTest::congestionControl));
    assertEquals("bbr", onLink(SELF, GATEWAY, NearLinksTest::congestionControl));
    assertEquals("bbr", onLink(GATEWAY, SELF, NearLinksTest::congestionControl));
    assertNotEquals("bbr", onLink(SELF, FAR, NearLinksTest::congestionControl));
  }

  private static <T> T onLink(ReplicaId from, ReplicaId to, Function<EpollSocketChannel, T> read) {
    var regions = new LinkedHashMap<Region, List<ReplicaId>>();
    regions.put(new Region("east"), List.of(SELF, NEIGHBOUR));
    regions.put(new Region("west"), List.of(FAR));
    var channels = new Channels(Optional.empty(), "test", new Topology(regions, 1), from);
    var socket = new EpollSocketChannel();
    try {
      channels.newConnection(to).connected(socket);
      return read.apply(socket);
    } finally {
      socket.unsafe().closeForcibly();
    }
  }

  private static String congestionControl(EpollSocketChannel socket) {
    var name = socket.config().getOption(new RawUnixChannelOption("TCP_CONGESTION", 6, 13, 16));
    return US_ASCII.decode(name).toString().trim();
  }
}
