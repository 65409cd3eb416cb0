import com.github.luben.zstd.ZstdCompressCtx;
import com.github.luben.zstd.ZstdDecompressCtx;
import com.github.luben.zstd.ZstdDictTrainer;
import io.netty.buffer.ByteBufAllocator;
import io.netty.handler.ssl.OpenSslContextOption;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import io.netty.handler.ssl.util.InsecureTrustManagerFactory;
import io.netty.util.ReferenceCountUtil;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import javax.net.ssl.SSLEngine;
import lantern.lab.bench.workload.Payloads;
import lantern.lab.bench.workload.Stamp;
import lantern.lab.bench.workload.WorkloadFile;

// The part of a returning viewer's floor that is outside the kernel: a TLS handshake, and unpacking
// the events that it missed. Both use Lantern's own libraries. bench/floors/port-floor runs it.

static final int ROUNDS = 9;
static final int VIEWERS_A_ROUND = 1000;
static final int EVENTS_MISSED = 24;

/** 20 s of the full feed, so that an event is as unlikely to be in a cache as in a real storm. */
static final int EVENTS_STORED = 3_000_000;

static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();

interface Viewer {
  long cpuNanos() throws IOException;
}

void main(String[] arguments) throws IOException {
  print("handshake", handshake(new File(arguments[0]), new File(arguments[1])));
  print("unpack", unpack(Path.of(arguments[2])));
}

/** The median round. The first ones, which the compiler slows, fall above it. */
void print(String stage, Viewer viewer) throws IOException {
  long[] nanos = new long[ROUNDS];
  for (int i = 0; i < ROUNDS * VIEWERS_A_ROUND; i++) {
    nanos[i / VIEWERS_A_ROUND] += viewer.cpuNanos();
  }
  Arrays.sort(nanos);
  System.out.printf(Locale.ROOT, "%s %.1f%n", stage, nanos[ROUNDS / 2] / 1e3 / VIEWERS_A_ROUND);
}

/** TLS 1.3 with X25519, between two engines in memory. Only the server's side is timed. */
Viewer handshake(File cert, File key) throws IOException {
  SslContext servers =
      SslContextBuilder.forServer(cert, key).sslProvider(SslProvider.OPENSSL).build();
  SslContext clients =
      SslContextBuilder.forClient()
          .sslProvider(SslProvider.OPENSSL)
          .protocols("TLSv1.3")
          .option(OpenSslContextOption.GROUPS, new String[] {"x25519"})
          .endpointIdentificationAlgorithm(null)
          .trustManager(InsecureTrustManagerFactory.INSTANCE)
          .build();
  ByteBuffer toServer = ByteBuffer.allocateDirect(1 << 16);
  ByteBuffer toClient = ByteBuffer.allocateDirect(1 << 16);
  ByteBuffer text = ByteBuffer.allocateDirect(1 << 16);
  return () -> {
    SSLEngine client = clients.newEngine(ByteBufAllocator.DEFAULT);
    answer(client, toClient.clear(), toServer.clear(), text);
    long nanos = -THREADS.getCurrentThreadCpuTime();
    SSLEngine server = servers.newEngine(ByteBufAllocator.DEFAULT);
    answer(server, toServer, toClient, text);
    nanos += THREADS.getCurrentThreadCpuTime();
    answer(client, toClient, toServer, text);
    nanos -= THREADS.getCurrentThreadCpuTime();
    answer(server, toServer, toClient, text);
    nanos += THREADS.getCurrentThreadCpuTime();
    if (!server.getSession().getProtocol().equals("TLSv1.3")) throw new IOException("no session");
    ReferenceCountUtil.release(client);
    ReferenceCountUtil.release(server);
    return nanos;
  };
}

/** Takes in one flight of records, and writes the next. */
void answer(SSLEngine engine, ByteBuffer in, ByteBuffer out, ByteBuffer text) throws IOException {
  in.flip();
  int progress;
  do {
    progress = in.hasRemaining() ? engine.unwrap(in, text.clear()).bytesConsumed() : 0;
    if (engine.getDelegatedTask() instanceof Runnable task) {
      task.run();
      progress++;
    }
    progress += engine.wrap(text.limit(0), out).bytesProduced();
  } while (progress > 0);
  in.clear();
}

/** Events lie one after another, each compressed by itself with a dictionary, as in the log. */
Viewer unpack(Path workload) throws IOException {
  var random = new SplittableRandom(1);
  var payloads = new Payloads(WorkloadFile.parse(Files.readString(workload), List.of()), random);
  byte[][] samples = new byte[20_000][];
  for (int i = 0; i < samples.length; i++) {
    ByteBuffer data = payloads.next(new Stamp(i, i, i));
    samples[i] = Arrays.copyOf(data.array(), data.limit());
  }
  var trainer = new ZstdDictTrainer(1 << 20, 16 << 10);
  Arrays.stream(samples).limit(1000).forEach(trainer::addSample);
  byte[] dictionary = trainer.trainSamples();
  var packer = new ZstdCompressCtx().setLevel(1).loadDict(dictionary);
  Arrays.setAll(samples, i -> packer.compress(samples[i]));

  int[] ends = new int[EVENTS_STORED + 1];
  for (int i = 0; i < EVENTS_STORED; i++) ends[i + 1] = ends[i] + samples[i % samples.length].length;
  ByteBuffer log = ByteBuffer.allocateDirect(ends[EVENTS_STORED]);
  for (int i = 0; i < EVENTS_STORED; i++) log.put(samples[i % samples.length]);

  var unpacker = new ZstdDecompressCtx().loadDict(dictionary);
  ByteBuffer out = ByteBuffer.allocateDirect(1 << 17);
  return () -> {
    long nanos = -THREADS.getCurrentThreadCpuTime();
    for (int i = 0; i < EVENTS_MISSED; i++) {
      int event = random.nextInt(EVENTS_STORED);
      int length = ends[event + 1] - ends[event];
      unpacker.decompressDirectByteBuffer(out, 0, out.capacity(), log, ends[event], length);
    }
    return nanos + THREADS.getCurrentThreadCpuTime();
  };
}
