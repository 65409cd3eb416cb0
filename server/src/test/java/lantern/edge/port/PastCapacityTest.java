package lantern.edge.port;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import lantern.base.access.Access;
import lantern.base.meter.Meters;
import lantern.base.meter.Refusals;
import lantern.edge.port.limits.ClientAdmission;
import lantern.edge.port.limits.PortLimits;
import lantern.edge.port.limits.Turnstile;
import lantern.edge.port.publishing.Brake;
import lantern.edge.port.publishing.PublishBeat;
import lantern.edge.port.publishing.Screen;
import lantern.edge.port.publishing.Screen.Verdict;
import lantern.edge.port.wire.Newcomer;
import lantern.edge.port.wire.Transport;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class PastCapacityTest {
  private static final String LARGE =
      "{'topic':'lisbon/flood/a','data':'" + "x".repeat(250_000) + "'}";
  private static final String SMALL = "{'topic':'lisbon/flood/a','key':'k%d','data':1}";

  private final LinkedBlockingQueue<Runnable> answers = new LinkedBlockingQueue<>();

  @Test
  void aRequestWhoseClientLeavesWhileItWaitsIsNotStored() throws Exception {
    try (var port = holding(16 << 20)) {
      // However long the test is held up, nobody is let in for having waited.
      long stoppedNanos = System.nanoTime();
      port.gateway.admission.doorClock = () -> stoppedNanos;
      Caller busy = port.connect();
      for (int i = 0; i < 25; i++) busy.post(LARGE);
      Port.await(() -> port.gateway.admission.publishes.get() == 25);
      Caller impatient = port.connect().post(SMALL.formatted(0));
      Port.await(() -> port.gateway.admission.publishes.get() == 26);
      impatient.close();
      // By the time that the publishers' thread has served others, it has seen that.
      for (int i = 0; i < 2; i++) port.connect().post("{}").expect(400, "");
      assertTrue(answers.size() < 25, "the window holds some back");

      for (int seq = 1; seq <= 25; seq++) {
        answers.take().run();
        busy.expect(200, "'seq':" + seq + ",");
      }
      busy.post(SMALL.formatted(1));
      answers.take().run();
      busy.expect(200, "'seq':26,");
      assertEquals(List.of(), List.copyOf(answers));
    }
  }

  @Test
  void aPipelinedFloodIsRefusedInOrderAndAnotherProjectIsServed() throws Exception {
    try (var port = holding(2 << 20)) {
      Caller flood = port.connect();
      for (int i = 0; i < 12; i++) flood.post(LARGE);
      for (int i = 0; i < 100; i++) flood.post(SMALL.formatted(i));
      flood.request("GET /v1/homes");
      Caller quiet = port.connect().post("{'topic':'lisbon/quiet/a','data':1}");
      Port.await(() -> port.gateway.admission.publishes.get() >= 13);
      Port.await(() -> !port.meters.refusals.recent(System.nanoTime()).isEmpty());
      var home = Thread.ofPlatform().daemon().start(this::answerAll);

      quiet.expect(200, "'seq':1");
      int stored = 0;
      for (int i = 0; i < 112; i++) {
        var reply = flood.response();
        if (reply.status() == 200) assertTrue(reply.body().contains("'seq':" + ++stored + ","));
        else assertTrue(reply.status() == 429 && reply.head().contains("retry-after: 1"));
      }
      flood.expect(200, "'homes'");
      home.interrupt();
      assertTrue(stored > 0 && stored < 112, stored + " stored");
      var refused = port.meters.refusals.recent(System.nanoTime()).getFirst();
      assertEquals(
          List.of("lisbon/flood", Refusals.CAPACITY), List.of(refused.project(), refused.limit()));
    }
  }

  @Test
  void refusalsAreSpacedOutButNoneWaitsASecond() {
    var brake = new Brake(0);
    int[] sent = {0};
    for (int i = 0; i < 50_000; i++) brake.add(() -> sent[0]++, 500, 0, 0);
    brake.turn(0);
    assertEquals(1, sent[0]);
    brake.turn(MILLISECONDS.toNanos(100));
    assertEquals(1001, sent[0]);
    assertEquals(Long.MAX_VALUE, brake.turn(MILLISECONDS.toNanos(700)));
  }

  @Test
  void onlyPublishersUseUpTheTimeForNewSockets() {
    var turnstile = new Turnstile(1, 0);
    turnstile.noteCrowd(0);
    for (int i = 0; i < 10_000; i++) {
      turnstile.charge(Turnstile.Toll.SERVED, 0);
      turnstile.refund();
    }
    assertFalse(turnstile.isSpent(0));
    for (int i = 0; i < 1000; i++) turnstile.charge(Turnstile.Toll.SERVED, 0);
    assertTrue(turnstile.isShut(0));
    assertFalse(turnstile.isShut(MILLISECONDS.toNanos(60)));
  }

  @Test
  void aCrowdsNewSocketsAreRefusedAndAViewersAndAQuietProjectsAreNot() throws Exception {
    assumeTrue(Transport.best() == Transport.EPOLL);
    var accepted = new LinkedBlockingQueue<Channel>();
    var loops = new MultiThreadIoEventLoopGroup(1, Transport.EPOLL.forSubscribers());
    var listener = Transport.EPOLL.newListener();
    listener
        .pipeline()
        .addLast(
            new ChannelInboundHandlerAdapter() {
              @Override
              public void channelRead(ChannelHandlerContext context, Object channel) {
                accepted.add((Channel) channel);
              }
            });
    loops.register(listener).sync();
    listener.bind(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0)).sync();
    var admission = new ClientAdmission(Port.ROOMY, () -> true, new Meters());
    var screen = new Screen(admission, Access.OFF, Port.TOPOLOGY.regions());
    long nowNanos = System.nanoTime();
    admission.turnstile.noteCrowd(nowNanos);
    for (int i = 0; i < 2000; i++) admission.turnstile.charge(Turnstile.Toll.SERVED, nowNanos);

    var verdicts = new ArrayList<Verdict>();
    for (int i = 0; i < 22; i++) {
      try (var caller = new Caller(new Socket(), listener.localAddress())) {
        if (i < 20) caller.post(SMALL.formatted(i));
        else if (i == 20) caller.post("{'topic':'lisbon/quiet/a','data':1}");
        else caller.request("GET /v1/events?topic=lisbon/flood/a");
        Channel channel = accepted.take();
        String end = i <= 20 ? "}" : "\r\n\r\n";
        Port.await(() -> Newcomer.peek(channel, ByteBuffer.allocateDirect(999)).endsWith(end));
        verdicts.add(screen.judge(channel, nowNanos));
        if (verdicts.getLast() == Verdict.NOWHERE)
          assertEquals("", caller.expect(429, "'overloaded'").rest());
        else Newcomer.close(channel);
      }
    }
    loops.shutdownGracefully(0, 0, TimeUnit.SECONDS).sync();
    assertEquals(Verdict.PUBLISHERS, verdicts.getFirst());
    assertEquals(
        List.of(Verdict.NOWHERE, Verdict.PUBLISHERS, Verdict.VIEWERS), verdicts.subList(19, 22));
  }

  private void answerAll() {
    try {
      while (true) answers.take().run();
    } catch (InterruptedException _) {
      // The test is over.
    }
  }

  @Test
  void aLongPassCountsAsWaitingOnlyIfItHasManyRequests() throws Exception {
    var tasks = new ArrayList<Runnable>();
    var beat = new PublishBeat((_, _, _) -> {}, tasks::add, false, () -> {});
    beat.noteRequest();
    long firstNanos = beat.cameAtNanos();
    Port.await(() -> System.nanoTime() - firstNanos > MILLISECONDS.toNanos(200));
    assertFalse(beat.isBehind());
    assertTrue(beat.cameAtNanos() > firstNanos);

    for (int i = 0; i < 2000; i++) beat.noteRequest();
    assertTrue(beat.isBehind());
    assertTrue(beat.cameAtNanos() <= firstNanos);
    tasks.forEach(Runnable::run);
    assertFalse(beat.isBehind());
  }

  /** A port whose publishes are stored and answered only when the test says so. */
  private Port holding(int publishBytes) throws Exception {
    var limits =
        new PortLimits(
            1,
            100,
            100,
            publishBytes,
            1 << 20,
            8 << 20,
            1 << 20,
            1 << 20,
            1 << 20,
            7 << 20,
            1 << 20,
            Port.ROOMY.clientBytes(),
            1 << 20,
            Port.ROOMY.compressionBytes());
    var port = new Port(limits, Transport.best());
    port.publisher = (drafts, _, answer) -> answers.add(() -> answer.accept(port.store(drafts)));
    return port;
  }
}
