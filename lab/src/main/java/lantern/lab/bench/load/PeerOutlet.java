package lantern.lab.bench.load;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.LineBasedFrameDecoder;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpResponse;
import io.netty.handler.codec.http.HttpResponseDecoder;
import io.netty.handler.codec.http.HttpStatusClass;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import lantern.base.config.ConfigException;
import lantern.lab.bench.load.RunPlan.Backend;
import lantern.lab.bench.report.Measurements.Count;
import lantern.lab.bench.workload.Catalog;
import lantern.lab.bench.workload.Stamp;

/**
 * Publishes to a server that does not number events. Each topic keeps to one pipelined connection,
 * so its events arrive in the order of their serials, which then stand in for seq.
 */
abstract sealed class PeerOutlet implements PublisherCrew.Outlet {
  private static final int IN_FLIGHT_MAX_EVENTS = 500_000;

  /** One connection, and what it has carried that the server has not confirmed. */
  final class Line {
    final ArrayDeque<Stamp> inFlight = new ArrayDeque<>();
    final Channel channel = crew.dial(server, null, handlers(this));
    boolean unflushed;

    void confirm() {
      Stamp event = inFlight.remove();
      crew.acknowledged(event, event.serial(), crew.now());
    }

    void write(String text) {
      channel.write(Unpooled.wrappedBuffer(text.getBytes(US_ASCII)));
      unflushed = true;
    }
  }

  final PublisherCrew crew;
  private final Backend server;
  private final List<Line> lines = new ArrayList<>();

  private PeerOutlet(PublisherCrew crew, Backend server) {
    this.crew = crew;
    this.server = server;
  }

  abstract List<ChannelHandler> handlers(Line line);

  /** The bytes that publish one event. */
  abstract void encode(String topic, ByteBuffer payload, ByteBuf out);

  @Override
  public void offer(Stamp event) {
    Line line = lines.get(Catalog.owner(event.topic() + 1, lines.size()));
    if (!line.channel.isActive() || line.inFlight.size() >= IN_FLIGHT_MAX_EVENTS) {
      crew.tally.add(Count.UNSENT, 1);
      return;
    }
    ByteBuffer payload = crew.payloads.next(event);
    ByteBuf out = line.channel.alloc().buffer(payload.remaining() + 160);
    encode(crew.catalog.name(event.topic()), payload, out);
    line.channel.write(out);
    line.inFlight.add(event);
    line.unflushed = true;
  }

  @Override
  public void flush(long nowMicros) {
    while (lines.size() < crew.workload.publish().connections()) lines.add(new Line());
    for (Line line : lines) {
      while (!line.channel.isOpen() && !line.inFlight.isEmpty())
        crew.unknown(line.inFlight.remove());
      if (!line.unflushed) continue;
      line.channel.flush();
      line.unflushed = false;
    }
  }

  @Override
  public boolean connected() {
    return lines.stream().allMatch(line -> line.channel.isActive());
  }

  @Override
  public boolean idle() {
    return lines.stream().allMatch(line -> line.inFlight.isEmpty());
  }

  /** Core NATS over TCP, as its clients speak it: buffered PUBs, confirmed by a PING at the end. */
  static final class Nats extends PeerOutlet {
    static final String CONNECT = "CONNECT {\"verbose\":false,\"pedantic\":false}\r\n";

    Nats(PublisherCrew crew, Backend server) {
      super(crew, server);
    }

    @Override
    void encode(String topic, ByteBuffer payload, ByteBuf out) {
      out.writeCharSequence("PUB " + topic + " " + payload.remaining() + "\r\n", US_ASCII);
      out.writeBytes(payload).writeByte('\r').writeByte('\n');
    }

    @Override
    List<ChannelHandler> handlers(Line line) {
      return List.of(new LineBasedFrameDecoder(1 << 16), new Confirmer(line));
    }

    /** Asks seldom, so that confirming costs the server next to nothing. */
    private final class Confirmer extends SimpleChannelInboundHandler<ByteBuf> {
      private static final long EVERY_MILLIS = 100;

      private final Line line;
      private int askedAbout;

      Confirmer(Line line) {
        this.line = line;
      }

      @Override
      protected void channelRead0(ChannelHandlerContext context, ByteBuf bytes) {
        String said = bytes.toString(US_ASCII);
        if (said.equals("PING")) line.write("PONG\r\n");
        if (said.startsWith("INFO")) {
          line.write(CONNECT);
          ask();
        } else if (said.equals("PONG")) {
          for (; askedAbout > 0; askedAbout--) line.confirm();
          crew.after(EVERY_MILLIS, this::ask);
        }
      }

      private void ask() {
        askedAbout = line.inFlight.size();
        line.write("PING\r\n");
      }
    }
  }

  /** JetStream's asynchronous publishes, each with an id against repeats and an answer. */
  static final class JetStream extends PeerOutlet {
    private static final String CONNECT = "CONNECT {\"verbose\":false,\"headers\":true}\r\n";

    private final String inbox = "_INBOX." + UUID.randomUUID().toString().substring(0, 8);
    private long published;

    JetStream(PublisherCrew crew, Backend server) {
      super(crew, server);
      if (crew.workload.publish().connections() != 1)
        throw new ConfigException("JetStream needs publish.connections=1");
    }

    @Override
    void encode(String topic, ByteBuffer payload, ByteBuf out) {
      String headers = "NATS/1.0\r\nNats-Msg-Id: " + inbox + published++ + "\r\n\r\n";
      String sizes = headers.length() + " " + (headers.length() + payload.remaining());
      out.writeCharSequence(
          "HPUB bench." + topic + " " + inbox + " " + sizes + "\r\n" + headers, US_ASCII);
      out.writeBytes(payload).writeByte('\r').writeByte('\n');
    }

    @Override
    List<ChannelHandler> handlers(Line line) {
      var answers =
          new SimpleChannelInboundHandler<ByteBuf>() {
            @Override
            protected void channelRead0(ChannelHandlerContext context, ByteBuf bytes) {
              String said = bytes.toString(US_ASCII);
              if (said.startsWith("{\"stream\"")) line.confirm();
              else if (said.startsWith("{")) crew.unknown(line.inFlight.remove());
              else if (said.equals("PING")) line.write("PONG\r\n");
              else if (said.startsWith("INFO")) line.write(CONNECT + "SUB " + inbox + " 1\r\n");
            }
          };
      return List.of(new LineBasedFrameDecoder(1 << 16), answers);
    }
  }

  /** Nchan's publisher endpoint: one POST an event, on connections that are kept alive. */
  static final class Nchan extends PeerOutlet {
    Nchan(PublisherCrew crew, Backend server) {
      super(crew, server);
    }

    @Override
    void encode(String topic, ByteBuffer payload, ByteBuf out) {
      String head = "POST /pub/" + topic + " HTTP/1.1\r\nHost: bench\r\nContent-Length: ";
      out.writeCharSequence(head + payload.remaining() + "\r\n\r\n", US_ASCII);
      out.writeBytes(payload);
    }

    @Override
    List<ChannelHandler> handlers(Line line) {
      var answers =
          new SimpleChannelInboundHandler<HttpObject>() {
            @Override
            protected void channelRead0(ChannelHandlerContext context, HttpObject part) {
              if (!(part instanceof HttpResponse response)) return;
              if (response.status().codeClass() == HttpStatusClass.SUCCESS) line.confirm();
              else crew.unknown(line.inFlight.remove());
            }
          };
      return List.of(new HttpResponseDecoder(), answers);
    }
  }
}
