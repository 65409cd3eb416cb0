package lantern.edge.port.protocol;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import lantern.base.admission.Draft;
import lantern.base.config.Notation;
import lantern.base.topic.Keep;
import lantern.base.topic.TopicEvent;
import lantern.base.topic.Writer;
import lantern.edge.delivery.ErrorCode;

/** The events of one publish request. An array of one is answered as an array, so that is kept. */
public record PublishBody(List<Draft> drafts, boolean isArray) {
  public static final int MAX_BYTES = Draft.MAX_REQUEST_BYTES;
  static final int MAX_EVENTS = Draft.MAX_PER_REQUEST;
  static final int MAX_KEY_BYTES = Draft.MAX_KEY_BYTES;

  public static PublishBody parse(byte[] text, int length, TopicNames names) throws Refusal {
    var json = new JsonReader(text, length);
    json.skipByteOrderMark();
    boolean isArray = json.enter('[');
    var body =
        new PublishBody(isArray ? drafts(json, names) : List.of(draft(json, names)), isArray);
    json.expectEnd();
    return body;
  }

  private static List<Draft> drafts(JsonReader json, TopicNames names) throws Refusal {
    var drafts = new ArrayList<Draft>();
    while (json.nextElement()) {
      if (drafts.size() == MAX_EVENTS) {
        throw new Refusal(ErrorCode.TOO_LARGE, "an array holds at most 1000 events; split it");
      }
      try {
        drafts.add(draft(json, names));
      } catch (Refusal refusal) {
        throw refusal.atIndex(drafts.size());
      }
    }
    if (drafts.isEmpty()) throw Refusal.badRequest("an array needs at least one event");
    return drafts;
  }

  private static Draft draft(JsonReader json, TopicNames names) throws Refusal {
    if (!json.enter('{')) throw Refusal.badRequest("an event is an object with topic and data");
    String topic = null;
    byte[] data = null;
    byte[] key = null;
    var seq = OptionalLong.empty();
    boolean reset = false;
    var writer = Writer.NONE;
    int keepSeconds = 0;
    for (String name; (name = json.nextMember()) != null; ) {
      boolean repeated = false;
      switch (name) {
        case "topic" -> {
          repeated = topic != null;
          topic = json.string("topic");
        }
        case "data" -> {
          repeated = data != null;
          data = json.value();
        }
        case "key" -> {
          repeated = key != null;
          if (!json.takeNull()) key = label("key", json.string("key"));
        }
        case "seq" -> {
          repeated = seq.isPresent();
          if (!json.takeNull()) seq = OptionalLong.of(json.positiveInteger("seq"));
        }
        case "reset" -> {
          repeated = reset;
          if (!json.takeNull()) reset = json.bool("reset");
        }
        case "writer" -> {
          repeated = !writer.isNone();
          if (!json.takeNull()) writer = Writer.of(label("writer", json.string("writer")));
        }
        case "keep" -> {
          repeated = keepSeconds > 0;
          if (!json.takeNull()) keepSeconds = keepSeconds(json);
        }
        // A misspelt key or seq would make a retry store the event twice.
        default ->
            throw Refusal.badRequest(
                "unknown field "
                    + quoted(name)
                    + "; an event has topic, data, key, seq, keep, writer and reset");
      }
      if (repeated) throw Refusal.badRequest("an event has " + name + " twice");
    }
    if (reset && topic != null) {
      if (data != null) throw Refusal.badRequest("a reset has no data");
      if (keepSeconds > 0) throw Refusal.badRequest("a reset has no value to keep");
      if (seq.orElse(0) > Draft.MAX_RESET_SEQ)
        throw Refusal.badRequest("a reset's seq is at most 2^48");
      return Draft.reset(names.resolve(topic), key, seq).by(writer);
    }
    if (topic == null || data == null) throw Refusal.badRequest("an event needs topic and data");
    if (data.length > TopicEvent.MAX_DATA_BYTES) {
      throw new Refusal(ErrorCode.TOO_LARGE, "data is at most 256 KiB; publish a link to more");
    }
    if (writer.equals(Writer.ANYONE)) {
      throw Refusal.badRequest("the writer * frees a topic, which only a reset can do");
    }
    if (keepSeconds > 0 && data.length > Keep.MAX_DATA_BYTES) {
      throw new Refusal(ErrorCode.TOO_LARGE, "with keep, data is at most 4 KiB");
    }
    return new Draft(names.resolve(topic), data, key, seq, false, writer, keepSeconds);
  }

  private static int keepSeconds(JsonReader json) throws Refusal {
    try {
      long seconds = Math.ceilDiv(Notation.duration(json.string("keep")).toMillis(), 1000);
      if (seconds > 0 && seconds <= Keep.MAX_SECONDS) return (int) seconds;
    } catch (IllegalArgumentException notADuration) {
      // It gets the same advice as one that is too long.
    }
    throw Refusal.badRequest("keep is a time of up to 30 days, such as \"90s\", \"12h\" or \"7d\"");
  }

  private static String quoted(String name) {
    return '"' + (name.length() > 64 ? name.substring(0, 64) + "..." : name) + '"';
  }

  /** Half a surrogate pair has no UTF-8, and two labels that differed only there would be one. */
  private static byte[] label(String field, String text) throws Refusal {
    if (text.isEmpty())
      throw Refusal.badRequest(field + " is empty; for none, leave it out or send null");
    byte[] utf8 = text.getBytes(UTF_8);
    if (utf8.length > MAX_KEY_BYTES || !new String(utf8, UTF_8).equals(text)) {
      throw Refusal.badRequest(field + " is at most 128 bytes of UTF-8");
    }
    return utf8;
  }
}
