package lantern.node.net;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.function.Consumer;
import lantern.base.cluster.ReplicaId;
import lantern.base.config.Config;
import org.HdrHistogram.ConcurrentHistogram;

/**
 * Times datagrams alone, from replica {@code a} to replica {@code b} of a config file. Run both
 * ends on one machine, which shares their clock, with an emulated link between them.
 *
 * <pre>
 * CarrierBench CONFIG a|b START_NANOS MBIT...
 * </pre>
 *
 * Each rate is offered for 10 s, and each end prints a line for it. 0 is ten small datagrams a
 * second.
 */
public final class CarrierBench {
  private static final long PHASE_NANOS = SECONDS.toNanos(10);
  private static final int DATAGRAM_BYTES = 1350;

  private CarrierBench() {}

  public static void main(String[] args) throws Exception {
    var config = Config.load(Path.of(args[0]));
    boolean sends = args[1].equals("a");
    long startNanos = Long.parseLong(args[2]);
    int phases = args.length - 3;
    var micros = new ConcurrentHistogram[phases];
    for (int i = 0; i < phases; i++) micros[i] = new ConcurrentHistogram(2);
    Consumer<byte[]> arrived =
        datagram -> {
          long sentNanos = ByteBuffer.wrap(datagram).getLong();
          int phase = (int) Math.floorDiv(sentNanos - startNanos, PHASE_NANOS);
          if (phase >= 0 && phase < phases)
            micros[phase].recordValue((System.nanoTime() - sentNanos) / 1000);
        };
    var carrier = new Loopback(config, sends ? Loopback.A : Loopback.B, arrived);
    long[] sent = new long[phases];
    double[] cores = new double[phases];
    for (int phase = 0; phase < phases; phase++) {
      long fromNanos = startNanos + phase * PHASE_NANOS;
      Thread.sleep(Duration.ofNanos(Math.max(0, fromNanos - System.nanoTime())));
      long cpuNanos = cpuNanos();
      double mbit = sends ? Double.parseDouble(args[3 + phase]) : 0;
      sent[phase] = offer(carrier, sends ? Loopback.B : Loopback.A, mbit, fromNanos);
      cores[phase] = (cpuNanos() - cpuNanos) / (double) PHASE_NANOS;
    }
    Thread.sleep(3000);
    for (int phase = 0; phase < phases; phase++) {
      System.out.printf(
          "%s phase %d: sent %d, received %d, p50 %d ms, p99 %d ms, %.3f cores%n",
          args[1],
          phase,
          sent[phase],
          micros[phase].getTotalCount(),
          micros[phase].getValueAtPercentile(50) / 1000,
          micros[phase].getValueAtPercentile(99) / 1000,
          cores[phase]);
    }
    System.exit(0);
  }

  /** A turn every 3 ms, as a busy lane has. Returns how many were sent. */
  private static long offer(Loopback carrier, ReplicaId peer, double mbit, long fromNanos)
      throws Exception {
    double perNano = mbit == 0 ? 1e-8 : mbit / 8e3 / DATAGRAM_BYTES;
    long[] sent = {0};
    Runnable turn =
        () -> {
          long nowNanos = System.nanoTime();
          for (; sent[0] < (nowNanos - fromNanos) * perNano; sent[0]++) {
            var datagram = ByteBuffer.allocate(mbit == 0 ? 100 : DATAGRAM_BYTES);
            carrier.network.datagrams().send(peer, datagram.putLong(nowNanos).array());
          }
          carrier.network.flush();
        };
    var turns = carrier.loop.scheduleAtFixedRate(turn, 0, mbit == 0 ? 100 : 3, MILLISECONDS);
    Thread.sleep(Duration.ofNanos(fromNanos + PHASE_NANOS - System.nanoTime()));
    turns.cancel(false);
    return carrier.loop.submit(() -> sent[0]).get();
  }

  private static long cpuNanos() {
    return ProcessHandle.current().info().totalCpuDuration().orElseThrow().toNanos();
  }
}
