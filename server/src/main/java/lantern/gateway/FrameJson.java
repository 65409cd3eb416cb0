package lantern.gateway;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.OptionalLong;
import lantern.cluster.Region;
import lantern.delivery.ErrorCode;
import lantern.delivery.Frame;
import lantern.gateway.wire.Wire;
import lantern.topic.Cursor;
import lantern.topic.Topic;

/**
 * A frame's JSON text, in parts, so that an event's data goes to each socket straight from the
 * array that the log gave. Any other frame is all opening.
 */
record FrameJson(byte[] opening, long seq, byte[] data) {
  private static final byte[] DATA_NAME = ",\"data\":".getBytes(UTF_8);
  private static final byte[] NO_DATA = {};

  static FrameJson of(Frame frame) {
    return switch (frame) {
      case Frame.Published published ->
          new FrameJson(published.opening(FrameJson::opening), published.seq(), published.data());
      case Frame.Subscribed(Topic topic, Cursor at, long head) ->
          withoutData(positioned("subscribed", topic, at).member("head", head));
      case Frame.Reset(Topic topic, Cursor at, Frame.Reason reason) ->
          withoutData(positioned("reset", topic, at).member("reason", reason));
      case Frame.Unsubscribed(String topic) ->
          withoutData(typed("unsubscribed").member("topic", topic));
      case Frame.Status(Region home, Frame.State state, OptionalLong lagMillis) ->
          withoutData(
              typed("status")
                  .member("home", home.name())
                  .member("state", state)
                  .member("lag_ms", lagMillis));
      case Frame.Failure(ErrorCode code, String message, var topic) -> {
        var json = typed("error").member("error", code).member("message", message);
        yield withoutData(topic == null ? json : json.member("topic", topic));
      }
      case Frame.Authed(OptionalLong millis) -> {
        var json = typed("authed");
        yield withoutData(millis.isEmpty() ? json : json.member("expires_in_ms", millis));
      }
      case Frame.Ping() -> withoutData(typed("ping"));
    };
  }

  static FrameJson announcing(FrameJson next) {
    return withoutData(typed("ping").member("next_bytes", next.length()));
  }

  int length() {
    return opening.length + (isEvent() ? Wire.digits(seq) + DATA_NAME.length + data.length : 0) + 1;
  }

  void writeTo(Wire wire) {
    wire.put(opening);
    if (isEvent()) {
      wire.putDecimal(seq);
      wire.put(DATA_NAME);
      wire.put(data);
    }
    wire.put('}');
  }

  private boolean isEvent() {
    return seq > 0;
  }

  private static byte[] opening(Topic topic) {
    return typed("event").member("topic", topic.name()).name("seq").toBytes();
  }

  private static FrameJson withoutData(JsonWriter json) {
    return new FrameJson(json.toBytes(), 0, NO_DATA);
  }

  private static JsonWriter positioned(String type, Topic topic, Cursor at) {
    return typed(type)
        .member("topic", topic.name())
        .member("epoch", at.epoch().toString())
        .member("seq", at.seq());
  }

  private static JsonWriter typed(String type) {
    return new JsonWriter().open('{').member("type", type);
  }
}
