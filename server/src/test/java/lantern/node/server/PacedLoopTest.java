package lantern.node.server;

import static java.util.concurrent.TimeUnit.DAYS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelInitializer;
import java.net.InetAddress;
import java.nio.channels.SocketChannel;
import java.util.concurrent.CountDownLatch;
import lantern.node.net.Sockets;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/**
 * A rest lasts a day here. A nap that nothing ended would last a second, and each test would take
 * ten minutes.
 */
class PacedLoopTest {
  private static final int STEPS = 600;

  @AutoClose("stop")
  private final CoreThread core = new CoreThread("paced");

  @BeforeEach
  void slowDown() {
    core.execute(nowNanos -> core.loop().restUntil(nowNanos + DAYS.toNanos(1)));
  }

  @Test
  @Timeout(60)
  void anotherThreadsInputEndsANap() throws Exception {
    int[] count = {0};
    for (int step = 1; step <= STEPS; step++) assertEquals(step, core.ask(_ -> ++count[0]).get());
  }

  @Test
  @Timeout(60)
  void aConnectionWaitsUntilTheRestIsSkipped() throws Exception {
    var accepted = new CountDownLatch(1);
    var server =
        new ServerBootstrap()
            .group(core.loop())
            .channel(Sockets.serverChannel())
            .childHandler(
                new ChannelInitializer<>() {
                  @Override
                  protected void initChannel(Channel channel) {
                    accepted.countDown();
                  }
                })
            .bind(InetAddress.getLoopbackAddress(), 0)
            .sync();

    try (var _ = SocketChannel.open(server.channel().localAddress())) {
      for (int step = 0; step < STEPS; step++)
        assertEquals(1, core.ask(_ -> accepted.getCount()).get());
      core.execute(_ -> core.loop().skipRest());
      accepted.await();
    }
  }

  @Test
  void aTimerEndsANap() throws InterruptedException {
    var turns = new CountDownLatch(STEPS);
    core.start(
        nowNanos -> {
          turns.countDown();
          return nowNanos + MILLISECONDS.toNanos(1);
        });

    assertTrue(turns.await(60, SECONDS));
  }
}
