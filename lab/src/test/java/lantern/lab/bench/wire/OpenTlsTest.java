package lantern.lab.bench.wire;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.ssl.OpenSslContextOption;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslHandler;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Random;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;

/** Against BoringSSL, in memory. */
class OpenTlsTest {
  private static final int X25519_MLKEM768 = 0x11ec;

  /** In a ServerHello whose first extension is the key share. A ticket's would come before it. */
  private static final int GROUP_AT = 5 + 4 + 2 + 32 + 1 + 32 + 2 + 1 + 2 + 4;

  private static final class Connection implements OpenTls.Ends {
    final EmbeddedChannel server;
    final OpenTls client = new OpenTls(new TlsCrypto(), this);
    final ByteArrayOutputStream read = new ByteArrayOutputStream();
    boolean secured;
    boolean closed;

    Connection(SslContext context) {
      server = new EmbeddedChannel(context.newHandler(ByteBufAllocator.DEFAULT));
      client.start("a.example");
    }

    /** Returns the server's first flight. */
    byte[] shakeHands() throws IOException {
      byte[] flight = drain(server::readOutbound);
      client.accept(flight, 0, flight.length);
      assertTrue(secured && server.pipeline().get(SslHandler.class).handshakeFuture().isSuccess());
      return flight;
    }

    byte[] serverSays(byte[] bytes) {
      server.writeAndFlush(Unpooled.wrappedBuffer(bytes));
      return drain(server::readOutbound);
    }

    @Override
    public void write(byte[] bytes) {
      server.writeInbound(Unpooled.wrappedBuffer(bytes));
    }

    @Override
    public void secured() {
      secured = true;
    }

    @Override
    public void read(byte[] bytes, int from, int to) {
      read.write(bytes, from, to - from);
    }

    @Override
    public void close() {
      closed = true;
    }
  }

  @Test
  void theServerDoesTheHandshakeThatItDoesForBoringSsl() throws IOException {
    SslContext context = TestCertificate.server().build();
    var real = SslContextBuilder.forClient().trustManager(TestCertificate.CERTIFICATE).build();
    var client = new EmbeddedChannel(real.newHandler(ByteBufAllocator.DEFAULT, "localhost", 443));
    var server = new EmbeddedChannel(context.newHandler(ByteBufAllocator.DEFAULT));
    server.writeInbound(Unpooled.wrappedBuffer(drain(client::readOutbound)));
    byte[] forReal = drain(server::readOutbound);
    client.writeInbound(Unpooled.wrappedBuffer(forReal));
    server.writeInbound(Unpooled.wrappedBuffer(drain(client::readOutbound)));
    server.writeAndFlush(Unpooled.wrappedBuffer(new byte[1]));
    int ticketsAndAByte = drain(server::readOutbound).length;
    String suite = server.pipeline().get(SslHandler.class).engine().getSession().getCipherSuite();
    assertEquals(X25519_MLKEM768, ByteBuffer.wrap(forReal).getChar(GROUP_AT));

    // The server's noise differs each time, and must never change what the client decodes.
    for (int i = 0; i < 200; i++) {
      var open = new Connection(context);
      byte[] flight = open.shakeHands();
      assertEquals(X25519_MLKEM768, ByteBuffer.wrap(flight).getChar(GROUP_AT));
      assertEquals(forReal.length, flight.length, 8, "only the signature's length may differ");
      assertEquals(ticketsAndAByte, open.serverSays(new byte[1]).length);
      var engine = open.server.pipeline().get(SslHandler.class).engine();
      assertEquals(suite, engine.getSession().getCipherSuite());
    }
  }

  @Test
  void aServerMayChooseX25519Alone() throws IOException {
    var classic =
        TestCertificate.server().option(OpenSslContextOption.GROUPS, new String[] {"X25519"});
    assertEquals(
        0x001d, ByteBuffer.wrap(new Connection(classic.build()).shakeHands()).getChar(GROUP_AT));
  }

  @Test
  void dataOfManyRecordsCrossesBothWaysHoweverItIsCut() throws IOException {
    var connection = new Connection(TestCertificate.server().build());
    byte[] flight = drain(connection.server::readOutbound);
    for (int at = 0; at < flight.length; at++) connection.client.accept(flight, at, at + 1);
    var random = new Random(1);
    byte[] data = new byte[100_000];
    random.nextBytes(data);

    connection.client.send(data);
    assertArrayEquals(data, drain(connection.server::readInbound));
    byte[] wire = connection.serverSays(data);
    for (int at = 0, end; at < wire.length; at = end) {
      end = Math.min(wire.length, at + 1 + random.nextInt(1 << random.nextInt(16)));
      connection.client.accept(wire, at, end);
    }
    assertArrayEquals(data, connection.read.toByteArray());

    assertFalse(connection.closed);
    connection.server.close();
    byte[] goodbye = drain(connection.server::readOutbound);
    connection.client.accept(goodbye, 0, goodbye.length);
    assertTrue(connection.closed);
  }

  @Test
  void aDamagedRecordIsRefused() throws IOException {
    var connection = new Connection(TestCertificate.server().build());
    connection.shakeHands();
    byte[] wire = connection.serverSays(new byte[100]);
    wire[wire.length - 50] ^= 1;
    assertThrows(IOException.class, () -> connection.client.accept(wire, 0, wire.length));
    assertEquals(0, connection.read.size());
  }

  private static byte[] drain(Supplier<ByteBuf> queue) {
    var all = new ByteArrayOutputStream();
    for (ByteBuf next = queue.get(); next != null; next = queue.get()) {
      all.writeBytes(ByteBufUtil.getBytes(next));
      next.release();
    }
    return all.toByteArray();
  }
}
