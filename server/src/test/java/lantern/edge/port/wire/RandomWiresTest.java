package lantern.edge.port.wire;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.util.InsecureTrustManagerFactory;
import java.io.ByteArrayOutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/**
 * The wires of one thread send frames of any size, in runs of turns, to sockets that take any
 * number of bytes at a time. The budgets are small, and the disk works when the seed says so.
 */
class RandomWiresTest {
  private static final int SEEDS = Integer.getInteger("wireSeeds", 150);
  private static final int READERS = 6;
  private static final int MAX_DATA_BYTES = 70_000;

  /** The sizes near which a wire changes its ways: a small write, a block, a buffer. */
  private static final int[] EDGES = {2 << 10, 16 << 10, 20 << 10, 32 << 10, 40 << 10, 64 << 10};

  private final Path folder = Files.createTempDirectory("lantern-wires");
  private final SslContext serverTls;
  private final SslContext clientTls;

  RandomWiresTest() throws Exception {
    serverTls = LoopbackTls.create(folder).server();
    clientTls =
        SslContextBuilder.forClient()
            .trustManager(InsecureTrustManagerFactory.INSTANCE)
            .endpointIdentificationAlgorithm(null)
            .build();
  }

  @Test
  void everyReaderGetsItsOwnBytesOnceAndInOrder() throws Exception {
    playEverySeed(false);
  }

  @Test
  void soItDoesWhenSmallWritesLeaveInBursts() throws Exception {
    playEverySeed(true);
  }

  private void playEverySeed(boolean inBursts) throws Exception {
    for (int seed = 0; seed < SEEDS; seed++) {
      try {
        new Play(seed, inBursts, folder.resolve("spill")).run();
      } catch (AssertionError | RuntimeException failure) {
        throw new AssertionError("seed " + seed + ": " + failure, failure);
      }
    }
    Files.delete(folder);
  }

  private final class Play {
    private final SplittableRandom random;
    private final SteppedDisk disk = new SteppedDisk();
    private final SpillFile file;
    private final WriteBuffer buffer;
    private final List<byte[]> events = new ArrayList<>();

    private final boolean inBursts;

    Play(int seed, boolean inBursts, Path path) {
      this.inBursts = inBursts;
      random = new SplittableRandom(seed);
      // A reader is in one large frame at a time, so the disk falls behind but refuses none.
      file =
          new SpillFile(path, (long) READERS * MAX_DATA_BYTES, () -> true, disk, System::nanoTime);
      buffer = new WriteBuffer(anyUpTo(1 << 20), anyUpTo(1 << 19), file, disk::answer);
    }

    void run() throws InterruptedException {
      List<Reader> readers = Stream.generate(this::connect).limit(READERS).toList();
      for (int i = 0; i < 1500; i++) step(readers.get(random.nextInt(READERS)));
      buffer.sendBurst();
      readers.forEach(reader -> reader.socket.allow(Integer.MAX_VALUE));
      do {
        disk.work();
        disk.passOnAnswer();
        readers.forEach(reader -> reader.socket.poll());
      } while (!disk.isIdle());
      readers.forEach(Reader::check);
      assertEquals(0, file.sizeBytes(), "the disk is given back");
      readers.forEach(Reader::leave);
      file.close();
    }

    private Reader connect() {
      var socket = new NarrowSocket();
      if (random.nextBoolean()) socket.shakeHands(serverTls, clientTls);
      return new Reader(
          socket, new ClientWire(socket, buffer, random.nextBoolean() ? socket : null));
    }

    private void step(Reader reader) throws InterruptedException {
      int kind = random.nextInt(inBursts ? 16 : 8);
      // Only turns and interjections come between a burst's first write and its end.
      if (kind >= 2 && kind <= 6) buffer.sendBurst();
      switch (kind) {
        case 0, 1 -> {
          for (int i = random.nextInt(4); i >= 0 && !reader.isWaiting; i--) takeTurn(reader);
        }
        case 2, 3 -> reader.socket.allow(anyUpTo(1 << 16));
        case 4 -> reader.socket.poll();
        case 5 -> disk.work();
        case 6 -> disk.passOnAnswer();
        case 7 -> {
          if (random.nextInt(200) == 0) reader.leave();
          else if (random.nextInt(4) == 0) interject(reader);
        }
        default -> {
          if (reader.isWaiting) return;
          reader.putFrame(bytes(anyUpTo(2048)));
          reader.flushSoon();
        }
      }
    }

    private void takeTurn(Reader reader) {
      for (int frames = anyUpTo(16); frames > 0 && reader.wire.hasRoom(); frames--) {
        byte[] data = event();
        if (!reader.wire.hasRoomFor(data)) break;
        reader.putFrame(data);
      }
      if (inBursts) reader.flushSoon();
      else reader.flush();
    }

    /** As a refusal or a goodbye is written, whether there is room or not. */
    private void interject(Reader reader) {
      reader.putFrame(bytes(anyUpTo(128)));
      reader.flush();
    }

    /** Readers share some, as they do a live event. */
    private byte[] event() {
      if (events.size() > 4) events.removeFirst();
      if (!events.isEmpty() && random.nextBoolean())
        return events.get(random.nextInt(events.size()));
      int nearEdge = EDGES[random.nextInt(EDGES.length)] + random.nextInt(-1, 2) * anyUpTo(2048);
      events.add(bytes(random.nextBoolean() ? nearEdge : anyUpTo(4096)));
      return events.getLast();
    }

    private byte[] bytes(int length) {
      var bytes = new byte[length];
      random.nextBytes(bytes);
      return bytes;
    }

    /** From 1 to a power of two, with small numbers as likely as large ones. */
    private int anyUpTo(int most) {
      return 1 + random.nextInt(most >> random.nextInt(Integer.numberOfTrailingZeros(most)));
    }
  }

  private static final class Reader {
    final NarrowSocket socket;
    final ClientWire wire;
    private final ByteArrayOutputStream owed = new ByteArrayOutputStream();
    private boolean hasLeft;

    /** It has no turn until its wire says that it has drained. */
    boolean isWaiting;

    Reader(NarrowSocket socket, ClientWire wire) {
      this.socket = socket;
      this.wire = wire;
      wire.onDrained(() -> isWaiting = false);
    }

    void putFrame(byte[] data) {
      wire.putDecimal(owed.size());
      owed.writeBytes(Integer.toString(owed.size()).getBytes(US_ASCII));
      wire.put(data);
      owed.writeBytes(data);
      wire.put('}');
      owed.write('}');
    }

    void flush() {
      if (!wire.flush()) isWaiting = true;
    }

    void flushSoon() {
      if (!wire.flushSoon()) isWaiting = true;
    }

    void leave() {
      hasLeft = true;
      socket.unsafe().close(socket.voidPromise());
      wire.discard();
    }

    void check() {
      byte[] received = socket.received();
      int length = hasLeft ? Math.min(received.length, owed.size()) : owed.size();
      assertTrue(hasLeft || socket.isOpen(), "a reader was dropped");
      assertArrayEquals(Arrays.copyOf(owed.toByteArray(), length), received);
      assertFalse(isWaiting && !hasLeft, "a reader was never given another turn");
    }
  }
}
