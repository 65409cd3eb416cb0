package lantern.edge.port.protocol;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Map;
import java.util.OptionalLong;
import java.util.concurrent.ConcurrentHashMap;
import lantern.base.cluster.Region;
import lantern.base.seal.Seal;
import lantern.base.topic.Cursor;
import lantern.base.topic.Epoch;
import lantern.base.topic.Topic;
import lantern.edge.delivery.ErrorCode;
import lantern.edge.delivery.Frame;
import lantern.edge.port.wire.ClientWire;
import org.jspecify.annotations.Nullable;

/**
 * A frame's JSON text, in parts, so that an event's data goes to each socket straight from the
 * array that the log gave. The number is an event's seq or a status's lag, whose openings are
 * encoded once for all. Any other frame is all opening.
 */
public record FrameJson(byte[] opening, long number, byte[] dataName, byte[] data) {
  private static final byte[] DATA_NAME = ",\"data\":".getBytes(UTF_8);
  private static final byte[] DELTA_NAME = ",\"delta\":".getBytes(UTF_8);
  private static final byte[] NO_DATA = {};
  private static final long NO_NUMBER = -1;
  private static final FrameJson PING = withoutData(typed("ping"));
  private static final FrameJson ROUND_TRIP = unsubscribed("");

  private record StatusKind(Region home, Frame.State state) {}

  private static final Map<StatusKind, byte[]> STATUS_OPENINGS = new ConcurrentHashMap<>();

  private record SealFrame(Seal seal, FrameJson json) {}

  /** Each home's latest, which a whole storm of viewers is sent. */
  private static final Map<Region, SealFrame> SEALS = new ConcurrentHashMap<>();

  public FrameJson(byte[] opening, long number, byte[] data) {
    this(opening, number, DATA_NAME, data);
  }

  public static FrameJson of(Frame frame) {
    return switch (frame) {
      case Frame.Published published ->
          new FrameJson(published.opening(FrameJson::opening), published.seq(), published.data());
      case Frame.Subscribed(Topic topic, Cursor at, long head, Epoch quietSince, var claim) -> {
        var json = positioned("subscribed", topic, at).member("head", head);
        if (claim != null) json.member("owned_after", claim.afterSeq());
        yield noting(quietSince, topic, json);
      }
      case Frame.Reset(Topic topic, Cursor at, Frame.Reason reason, Epoch quietSince) ->
          noting(quietSince, topic, positioned("reset", topic, at).member("reason", reason));
      case Frame.Watching(Topic topic, Cursor head) ->
          withoutData(inEpoch("watching", topic, head.epoch()).member("head", head.seq()));
      case Frame.Value value ->
          new FrameJson(
              value.opening(it -> positioned("value", it.topic(), it.at()).toBytes()),
              NO_NUMBER,
              value.data());
      case Frame.Delta delta ->
          new FrameJson(
              delta.opening(it -> positioned("value", it.topic(), it.at()).name("base").toBytes()),
              delta.baseSeq(),
              DELTA_NAME,
              delta.text());
      case Frame.NoValue none -> withoutData(members(none));
      case Frame.Unsubscribed(String topic) -> topic.isEmpty() ? ROUND_TRIP : unsubscribed(topic);
      case Frame.Status(Region home, Frame.State state, OptionalLong lagMillis) ->
          lagMillis.isPresent()
              ? new FrameJson(statusOpening(home, state), lagMillis.getAsLong(), NO_DATA)
              : withoutData(status(home, state).member("lag_ms", lagMillis));
      case Frame.Failure(ErrorCode code, String message, var topic, var regions) -> {
        var json = HttpReply.error(typed("error"), code, message);
        json.member("regions", regions);
        yield withoutData(topic == null ? json : json.member("topic", topic));
      }
      case Frame.Authed(OptionalLong millis) -> {
        var json = typed("authed");
        yield withoutData(millis.isEmpty() ? json : json.member("expires_in_ms", millis));
      }
      case Frame.Ping() -> PING;
      case Frame.NewSeal(var seal) ->
          SEALS.compute(seal.home(), (_, last) -> sealed(seal, last)).json;
    };
  }

  /** The same frame, as the body of a reply, with what a status frame would say beside it. */
  public static JsonWriter body(Frame.Latest latest, Frame.State state, OptionalLong lagMillis) {
    return members(latest).member("state", state).member("lag_ms", lagMillis).close('}');
  }

  public static FrameJson announcing(FrameJson next) {
    return announcing(next.length());
  }

  /** Clients give an announced frame the time that it needs at 32 kbit/s. */
  public static FrameJson askingToWait(int millis) {
    return announcing(4 * millis);
  }

  private static FrameJson announcing(int bytes) {
    return withoutData(typed("ping").member("next_bytes", bytes));
  }

  /** A frame that lacks only its last bracket. */
  static FrameJson ofUnclosed(byte[] text) {
    return new FrameJson(text, NO_NUMBER, NO_DATA);
  }

  public int length() {
    int numberBytes = number == NO_NUMBER ? 0 : ClientWire.digits(number);
    int dataBytes = data.length == 0 ? 0 : dataName.length + data.length;
    return opening.length + numberBytes + dataBytes + 1;
  }

  public void writeTo(ClientWire wire) {
    writeUpToData(wire);
    if (data.length > 0) wire.put(data);
    wire.put('}');
  }

  public int lengthUpToData() {
    return length() - data.length - 1;
  }

  public void writeUpToData(ClientWire wire) {
    wire.put(opening);
    if (number != NO_NUMBER) wire.putDecimal(number);
    if (data.length > 0) wire.put(dataName);
  }

  private static SealFrame sealed(Seal seal, @Nullable SealFrame last) {
    if (last != null && last.seal.equals(seal)) return last;
    var json = typed("seal").member("home", seal.home().name()).member("seal", seal.text());
    return new SealFrame(seal, withoutData(json));
  }

  private static FrameJson unsubscribed(String topic) {
    return withoutData(typed("unsubscribed").member("topic", topic));
  }

  private static byte[] statusOpening(Region home, Frame.State state) {
    return STATUS_OPENINGS.computeIfAbsent(
        new StatusKind(home, state),
        kind -> status(kind.home, kind.state).name("lag_ms").toBytes());
  }

  private static JsonWriter status(Region home, Frame.State state) {
    return typed("status").member("home", home.name()).member("state", state);
  }

  private static byte[] opening(Topic topic) {
    return typed("event").member("topic", topic.name()).name("seq").toBytes();
  }

  private static FrameJson withoutData(JsonWriter json) {
    return new FrameJson(json.toBytes(), NO_NUMBER, NO_DATA);
  }

  private static JsonWriter positioned(String type, Topic topic, Cursor at) {
    return inEpoch(type, topic, at.epoch()).member("seq", at.seq());
  }

  private static JsonWriter members(Frame.Latest latest) {
    return switch (latest) {
      case Frame.Value it -> positioned("value", it.topic(), it.at()).rawMember("data", it.data());
      case Frame.NoValue it ->
          positioned("no_value", it.topic(), it.at()).member("reason", it.reason());
    };
  }

  private static JsonWriter inEpoch(String type, Topic topic, Epoch epoch) {
    return typed(type)
        .member("topic", topic.name())
        .member("epoch", epoch.renamedFor(topic).toString());
  }

  private static FrameJson noting(Epoch quietSince, Topic topic, JsonWriter json) {
    if (quietSince.equals(Epoch.NONE)) return withoutData(json);
    return withoutData(json.member("quiet_since", quietSince.renamedFor(topic).toString()));
  }

  private static JsonWriter typed(String type) {
    return new JsonWriter().open('{').member("type", type);
  }
}
