package lantern.edge.port;

import static java.nio.charset.StandardCharsets.UTF_8;
import static lantern.edge.port.AdmissionTest.usage;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.lang.ref.WeakReference;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.stream.IntStream;
import lantern.base.access.Grant;
import lantern.base.admission.Outcome;
import lantern.base.config.HeapPlan;
import lantern.base.meter.Meters;
import lantern.edge.port.limits.ClientAdmission;
import lantern.edge.port.limits.PortLimits;
import lantern.edge.port.wire.Transport;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** What a connection keeps is counted for as long as it is kept, and no longer. */
@Timeout(60)
class KeptBytesTest {
  private static final String TOKEN = "Authorization: Bearer ";
  private static final String SLOW_EVENT = "{'topic':'lisbon/slow/a','data':1}";

  private static Port port(int inputBytes, int grantBytes) throws IOException {
    int plenty = 4 << 20;
    return new Port(
        new PortLimits(
            1,
            1000,
            9000,
            plenty,
            plenty,
            inputBytes,
            plenty,
            plenty,
            plenty,
            plenty,
            grantBytes,
            Port.ROOMY.clientBytes(),
            1 << 20,
            Port.ROOMY.compressionBytes()),
        Transport.best());
  }

  private static Grant listing(String project, int boards) {
    var topics = IntStream.range(0, boards).mapToObj(i -> project + "/" + i).toList();
    return new Grant(topics, topics, false, Long.MAX_VALUE);
  }

  /** Holds back the answers to one project's publishes, and watches the data of the others'. */
  private static final class SlowProject {
    final LinkedBlockingQueue<Runnable> answers = new LinkedBlockingQueue<>();
    final List<WeakReference<byte[]>> answeredData = new CopyOnWriteArrayList<>();

    SlowProject(Port port) {
      port.publisher =
          (drafts, _, answer) -> {
            var copies = drafts.stream().map(it -> port.topics.publish(it.topic(), new byte[1]));
            var outcomes = copies.<Outcome>map(at -> new Outcome.Stored(at, false)).toList();
            if (drafts.getFirst().topic().project().equals("lisbon/slow")) {
              answers.add(() -> answer.accept(outcomes));
            } else {
              drafts.forEach(draft -> answeredData.add(new WeakReference<>(draft.data())));
              answer.accept(outcomes);
            }
          };
    }
  }

  @Test
  void largeTokensPastTheirShareAreTurnedAwayAndOthersAreServed() throws Exception {
    try (var port = port(1 << 20, 200_000)) {
      port.grants.put("wide", listing("lisbon/wide", 300));
      port.grants.put("other", listing("lisbon/other", 100));
      port.grants.put("small", listing("lisbon/wide", 3));
      var served = new ArrayList<Caller>();
      while (true) {
        Caller viewer = port.webSocket().say("{'type':'auth','token':'wide'}");
        if (viewer.message().opcode() == 8) break;
        served.add(viewer);
        assertTrue(served.size() < 10, "each keeps over 20 kB");
      }
      port.webSocket(TOKEN + "wide").expectClose(1013);
      port.webSocket().say("{'type':'auth','token':'small'}").expectFrame("authed");
      served.add(port.webSocket().say("{'type':'auth','token':'other'}").expectFrame("authed"));

      served.removeFirst().say("{'type':'auth','token':'small'}").expectFrame("authed");
      for (Caller viewer : served) viewer.close();
      Port.await(() -> usage(port, "token_bytes") == 0);
    }
  }

  @Test
  void socketsTokensAndTopicsShareOneBudgetWhichIsAllGivenBack() throws Exception {
    int plenty = 4 << 20;
    var limits =
        new PortLimits(
            1,
            1000,
            9000,
            plenty,
            plenty,
            plenty,
            plenty,
            plenty,
            plenty,
            plenty,
            plenty,
            99_000,
            1 << 20,
            Port.ROOMY.compressionBytes());
    try (var port = new Port(limits, Transport.best())) {
      port.grants.put("wide", listing("lisbon/wide", 300));
      port.grants.put("quiet", listing("lisbon/quiet", 3));
      Caller greedy = port.webSocket().say("{'type':'auth','token':'wide'}").expectFrame("authed");
      int topics = 0;
      for (String answer = ""; !answer.contains("overloaded"); topics++) {
        assertTrue(topics < 150, "its token takes a quarter, and each topic 600 bytes");
        greedy.say("{'type':'subscribe','topic':'lisbon/wide/" + topics + "'}");
        do answer = new String(greedy.message().payload(), StandardCharsets.UTF_8);
        while (answer.contains("status"));
      }

      port.webSocket(TOKEN + "wide").expectClose(1013);
      Caller quiet = port.webSocket(TOKEN + "quiet");
      quiet.say("{'type':'subscribe','topic':'lisbon/quiet/0'}").expectFrame("subscribed");
      Caller stream =
          port.connect().request("GET /v1/events?topic=lisbon/quiet/1", TOKEN + "quiet");
      while (!stream.line().contains("subscribed")) {}

      for (Caller viewer : List.of(greedy, quiet, stream)) viewer.close();
      Port.await(() -> usage(port, "client_bytes") == 0);
    }
  }

  @Test
  void socketsWithNoTokenMayFillOnlyWhatViewersHaveLeftOfTheHeap() {
    var limits = PortLimits.of(HeapPlan.ofGateway(128 << 20, 2), 20_000, false);
    var admission = new ClientAdmission(limits, () -> true, new Meters());
    for (int i = 0; i < limits.sockets(); i++) admission.sockets.accepted();
    assertFalse(admission.sockets.areTooMany());

    assertTrue(admission.heap.tryTake("ana", "lisbon/acme", (int) limits.clientBytes() / 2));

    assertTrue(admission.sockets.areTooMany());
  }

  @Test
  void manyCoresDoNotMultiplyWhatHalfSentRequestsMayTakeOfASmallHeap() {
    for (long heapBytes = 64 << 20; heapBytes <= 4L << 30; heapBytes += 32 << 20) {
      var limits = PortLimits.of(HeapPlan.ofGateway(heapBytes, 32), 20_000, false);
      int threads = limits.shards() + Math.ceilDiv(limits.shards(), 2);

      assertTrue(threads * limits.inputBytes() <= heapBytes / 4, "a heap of " + heapBytes);
    }
  }

  @Test
  void anIdLongerThanAnyThatIsGivenIsNotKept() throws Exception {
    try (var port = new Port()) {
      port.grants.put("good", Grant.EVERYTHING);
      String stream = "GET /v1/events?topic=lisbon/board";
      String id = "Last-Event-ID: " + "x".repeat(30_000) + "-1";

      String refusal = port.connect().request(stream, id).expect(200, "").rest();
      assertTrue(refusal.contains("unauthorized"));
      assertFalse(refusal.contains("xxx"));
      String frame = port.connect().request(stream, id, TOKEN + "good").expect(200, "").line();
      assertTrue(frame.contains("bad_cursor"), frame);
    }
  }

  @Test
  void anArraysAnsweredDataIsLetGoWhileAnotherPartWaits() throws Exception {
    try (var port = new Port()) {
      var slow = new SlowProject(port);
      String large = "{'topic':'lisbon/quick/a','data':'" + "x".repeat(200_000) + "'}";
      Caller caller = port.connect().post("[" + large + "," + SLOW_EVENT + "]");
      Runnable answer = slow.answers.take();

      Port.await(
          () -> {
            System.gc();
            return slow.answeredData.getFirst().refersTo(null);
          });

      answer.run();
      caller.expect(200, "quick/a','seq':1");
    }
  }

  @Test
  void theTopicsOfAnArraysAnsweredPartsCountUntilItsLastIsAnswered() throws Exception {
    try (var port = new Port()) {
      var slow = new SlowProject(port);
      String quick = "{'topic':'lisbon/quick/" + "a".repeat(200) + "','data':1},";
      Caller caller = port.connect().post("[" + quick.repeat(999) + SLOW_EVENT + "]");
      Runnable answer = slow.answers.take();

      Port.await(() -> slow.answeredData.size() == 999 && usage(port, "publish_bytes") > 300_000);

      answer.run();
      caller.expect(200, "'seq':999");
      assertEquals(0, usage(port, "publish_bytes"));
    }
  }

  /** The budget for publishes counts a tenth of what their sockets take. */
  @Test
  void aPublishThatOutlivesItsConnectionDoesNotKeepIt() throws Exception {
    try (var port = new Port()) {
      var slow = new SlowProject(port);
      var sockets = new CopyOnWriteArrayList<WeakReference<Object>>();
      var watcher =
          new ChannelInboundHandlerAdapter() {
            @Override
            public void channelRead(ChannelHandlerContext context, Object accepted) {
              sockets.add(new WeakReference<>(accepted));
              context.fireChannelRead(accepted);
            }
          };
      // From another thread, a handler takes effect only later, and would miss the socket.
      var listener = port.gateway.listener;
      listener.eventLoop().submit(() -> listener.pipeline().addFirst(watcher)).sync();
      var socket = new Socket();
      new Caller(socket, port.gateway.address()).post(SLOW_EVENT);
      Runnable answer = slow.answers.take();

      socket.setSoLinger(true, 0);
      socket.close();

      Port.await(
          () -> {
            System.gc();
            return sockets.getFirst().refersTo(null);
          });
      answer.run();
      Port.await(() -> port.gateway.admission.publishes.get() == 0);
      assertEquals(0, usage(port, "publish_bytes"));
    }
  }

  @Test
  void aViewersUnfinishedMessageCountsThoughItIsSmall() throws Exception {
    try (var port = port(20_000, 1 << 20)) {
      Caller first = port.webSocket().frame(0x01, new byte[3500]);
      port.waitForEveryShard();
      for (int i = 0; i < 10; i++) port.webSocket().frame(0x01, new byte[3500]);
      first.expectClose(1013);
    }
  }

  @Test
  void requestsThatHaveBeenAnsweredNoLongerCount() throws Exception {
    try (var port = port(60_000, 1 << 20)) {
      for (int user = 0; user < 20; user++) {
        port.grants.put("light" + user, listing("lisbon/light" + user, 20));
        subscribeInOneWrite(port, "light" + user, 20);
      }
      port.grants.put("heavy", listing("lisbon/heavy", 45));
      subscribeInOneWrite(port, "heavy", 45);
    }
  }

  private static void subscribeInOneWrite(Port port, String user, int boards) throws IOException {
    var frames = new ByteArrayOutputStream();
    for (int i = 0; i < boards; i++) {
      String request = "{\"type\":\"subscribe\",\"topic\":\"lisbon/%s/%d\"}".formatted(user, i);
      frames.write(Caller.masked(0x81, request.getBytes(UTF_8)));
    }
    Caller viewer = port.webSocket(TOKEN + user).write(frames.toByteArray());
    for (int i = 0; i < boards; i++) {
      String answer = viewer.event();
      assertTrue(answer.contains("'subscribed'"), answer);
    }
  }

  @Test
  void aBodyThatEndsAfterItsTokenHasExpiredIsNotStored() throws Exception {
    try (var port = new Port()) {
      long inAMinute = System.currentTimeMillis() + 60_000;
      port.grants.put("brief", new Grant(List.of(), List.of("*"), false, inAMinute));
      String event = "{'topic':'lisbon/board','data':1}";
      Caller caller = port.connect();
      caller.request("POST /v1/publish", "Content-Length: " + event.length(), TOKEN + "brief");
      Port.await(() -> port.tokensChecked.get() == 1);

      port.clockJump = Duration.ofMinutes(2);

      caller.write(event).expect(401, "expired");
      assertEquals(0, port.topics.head(Port.BOARD).orElseThrow().seq());
    }
  }
}
