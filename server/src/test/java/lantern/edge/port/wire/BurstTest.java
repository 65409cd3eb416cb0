package lantern.edge.port.wire;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.netty.buffer.AbstractByteBufAllocator;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.util.InsecureTrustManagerFactory;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.SplittableRandom;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class BurstTest {
  @TempDir Path folder;
  private SpillFile file;
  private WriteBuffer buffer;

  @BeforeEach
  void open() {
    file = new SpillFile(folder.resolve("spill"), 1 << 20, () -> true, System::nanoTime);
    buffer = new WriteBuffer(1 << 20, 1 << 20, file, Runnable::run);
  }

  @AfterEach
  void close() {
    file.close();
  }

  /** The sizes fill a burst by its count, by its records alone, and by its bytes. */
  @ParameterizedTest
  @ValueSource(ints = {1, 512, WriteBuffer.SMALL_BYTES})
  void eachOfACrowdGetsItsOwnBytesThoughSomeHaveLeft(int size) throws Exception {
    var serverTls = LoopbackTls.create(folder).server();
    var clientTls =
        SslContextBuilder.forClient()
            .trustManager(InsecureTrustManagerFactory.INSTANCE)
            .endpointIdentificationAlgorithm(null)
            .build();
    var sockets = new ArrayList<NarrowSocket>();
    for (int i = 0; i < 150; i++) {
      var socket = new NarrowSocket();
      if (i % 10 != 0) socket.shakeHands(serverTls, clientTls);
      socket.allow(Integer.MAX_VALUE);
      sockets.add(socket);
      var wire = new ClientWire(socket, buffer, socket);
      wire.put(bytes(i, size));
      assertTrue(wire.flushSoon());
      if (i % 7 == 0) socket.unsafe().close(socket.voidPromise());
    }

    buffer.sendBurst();

    for (int i = 0; i < sockets.size(); i++) {
      if (i % 7 != 0) assertArrayEquals(bytes(i, size), sockets.get(i).received());
    }
  }

  @Test
  void aSocketThatABurstFoundFullHasNoRoomAtItsNextTurn() {
    var socket = new NarrowSocket();
    var wire = new ClientWire(socket, buffer, socket);
    wire.put(bytes(1, 100));
    assertTrue(wire.flushSoon());

    assertFalse(wire.hasRoom());
    assertFalse(wire.flushSoon());
    assertEquals(0, socket.received().length);
  }

  @Test
  void withNoDirectMemoryOnlyTheSocketThatNeedsSomeIsClosedAndItGetsNoLaterBytes() {
    var full = new NarrowSocket();
    full.allow(10);
    full.config().setAllocator(new Exhausted());
    var other = new NarrowSocket();
    other.allow(100);
    var wire = new ClientWire(full, buffer, full);
    wire.put(bytes(1, 100));
    wire.flushSoon();
    var next = new ClientWire(other, buffer, other);
    next.put(bytes(2, 100));
    next.flushSoon();

    buffer.sendBurst();

    full.allow(100);
    wire.put(bytes(3, 100));
    assertFalse(wire.flush());
    full.poll();
    assertFalse(full.isOpen());
    assertEquals(10, full.received().length);
    assertArrayEquals(bytes(2, 100), other.received());
  }

  /** As Netty's are at the limit on direct memory. */
  private static final class Exhausted extends AbstractByteBufAllocator {
    @Override
    public ByteBuf ioBuffer(int bytes) {
      return newDirectBuffer(bytes, bytes);
    }

    @Override
    protected ByteBuf newDirectBuffer(int bytes, int mostBytes) {
      throw new OutOfMemoryError("no direct memory, on purpose");
    }

    @Override
    protected ByteBuf newHeapBuffer(int bytes, int mostBytes) {
      return Unpooled.buffer(bytes, mostBytes);
    }

    @Override
    public boolean isDirectBufferPooled() {
      return false;
    }
  }

  private static byte[] bytes(int seed, int size) {
    var bytes = new byte[size];
    new SplittableRandom(seed).nextBytes(bytes);
    return bytes;
  }
}
