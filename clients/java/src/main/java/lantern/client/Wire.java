package lantern.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParseException;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.StreamReadConstraints;
import com.fasterxml.jackson.core.io.JsonStringEncoder;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The JSON of {@code POST /v1/publish}, both ways. */
final class Wire {
  private static final byte[] DATA = ",\"data\":".getBytes(UTF_8);

  /** Data's field names and number lengths are the application's business, so none is refused. */
  static final JsonFactory JSON =
      JsonFactory.builder()
          .disable(JsonFactory.Feature.INTERN_FIELD_NAMES)
          .disable(JsonFactory.Feature.FAIL_ON_SYMBOL_HASH_OVERFLOW)
          .streamReadConstraints(
              StreamReadConstraints.builder()
                  .maxNumberLength(Integer.MAX_VALUE)
                  .maxNameLength(Integer.MAX_VALUE)
                  .build())
          .build();

  /**
   * A replica refuses with no others. A proxy's 408, say, may come after it passed the request on.
   */
  private static final Set<Integer> REFUSALS = Set.of(400, 401, 403, 404, 405, 413, 429);

  private Wire() {}

  /** The event followed by a comma, ready to be copied into an array. With no data, a reset. */
  static byte[] encode(
      String topic,
      @Nullable String json,
      String key,
      @Nullable Long seq,
      @Nullable String writer,
      @Nullable Duration keep) {
    if (json != null) requireOneValue(json);
    var text =
        "{\"topic\":\""
            + escape(topic)
            + "\",\"key\":\""
            + escape(key)
            + (writer == null ? "" : "\",\"writer\":\"" + escape(writer))
            + (keep == null ? "" : "\",\"keep\":\"" + keep.toSeconds() + "s")
            + (seq == null ? "\"" : "\",\"seq\":" + seq)
            + (json == null ? ",\"reset\":" : ",\"data\":")
            + (json == null ? "true" : json)
            + "},";
    requireWholeCharacters(text);
    return text.getBytes(UTF_8);
  }

  /** What counts against a token's {@code bytes_per_s}. No string before the data can match. */
  static int dataBytes(byte[] event) {
    for (int end = DATA.length; end < event.length; end++) {
      if (Arrays.equals(event, end - DATA.length, end, DATA, 0, DATA.length)) {
        return bytesLessSpace(event, end, event.length - "},".length());
      }
    }
    return 0;
  }

  /** A replica drops the whitespace between tokens. */
  private static int bytesLessSpace(byte[] json, int from, int to) {
    int count = 0;
    boolean isInString = false;
    boolean isEscaped = false;
    for (int i = from; i < to; i++) {
      if (json[i] == '"' && !isEscaped) isInString = !isInString;
      isEscaped = json[i] == '\\' && !isEscaped;
      if (isInString || json[i] > ' ') count++;
    }
    return count;
  }

  static byte[] request(List<Pending> events) {
    var body = ByteBuffer.allocate(1 + events.stream().mapToInt(event -> event.json.length).sum());
    body.put((byte) '[');
    events.forEach(event -> body.put(event.json));
    return body.put(body.limit() - 1, (byte) ']').array();
  }

  /**
   * Only a well-formed answer is believed. Anything else, such as a proxy's 502, proves nothing.
   */
  static Reply reply(int status, byte[] body, int count, OptionalLong retryAfterMillis) {
    String flaw = "it is not an answer to this request";
    try (var parser = JSON.createParser(body)) {
      var first = parser.nextToken();
      if (status == 200 || status == 424) {
        var results = new ArrayList<Result>(count);
        while (first == JsonToken.START_ARRAY && parser.nextToken() == JsonToken.START_OBJECT) {
          results.add(result(parser));
        }
        if (results.size() == count) return new Reply.PerEvent(results, retryAfterMillis);
      } else if (result(parser) instanceof Failure failure
          && (REFUSALS.contains(status) || failure.passing())) {
        return new Reply.Whole(failure, retryAfterMillis);
      }
    } catch (IOException e) {
      flaw = "its body is not a replica's";
    }
    var code =
        switch (status) {
          case 413 -> "too_large";
          case 429 -> "overloaded";
          default -> Failure.OUTCOME_UNKNOWN;
        };
    return new Reply.Whole(
        new Failure(code, "the answer was " + status + ", and " + flaw), retryAfterMillis);
  }

  /** The answer to {@code GET /v1/homes}. */
  static List<String> homes(int status, byte[] body) throws IOException {
    if (status == 404) throw new IOException("there is no /v1/homes; upgrade the replicas first");
    if (status != 200
        && reply(status, body, 1, OptionalLong.empty()).result(0) instanceof Failure e) {
      throw new IOException(e.code() + ": " + e.message());
    }
    var homes = new ArrayList<String>();
    try (var parser = JSON.createParser(body)) {
      parser.nextToken();
      for (var name = parser.nextFieldName(); name != null; name = parser.nextFieldName()) {
        parser.nextToken();
        if (!name.equals("homes")) parser.skipChildren();
        else homes.addAll(strings(parser));
      }
    }
    return homes;
  }

  /** The array of strings that starts at the parser's current token. */
  static List<String> strings(JsonParser parser) throws IOException {
    var strings = new ArrayList<String>();
    while (parser.nextToken() == JsonToken.VALUE_STRING) strings.add(parser.getText());
    return strings;
  }

  private static Result result(JsonParser parser) throws IOException {
    String topic = "";
    String cursor = "";
    String error = "";
    String message = "";
    long seq = 0;
    var head = OptionalLong.empty();
    String clock = "";
    long clockMillis = -1;
    boolean duplicate = false;
    List<String> regions = List.of();
    String limit = null;
    for (var name = parser.nextFieldName(); name != null; name = parser.nextFieldName()) {
      parser.nextToken();
      switch (name) {
        case "topic" -> topic = parser.getText();
        case "cursor" -> cursor = parser.getText();
        case "error" -> error = parser.getText();
        case "message" -> message = parser.getText();
        case "seq" -> seq = parser.getLongValue();
        case "head" -> head = OptionalLong.of(parser.getLongValue());
        case "clock" -> clock = parser.getText();
        case "clock_ms" -> clockMillis = parser.getLongValue();
        case "duplicate" -> duplicate = parser.getBooleanValue();
        case "regions" -> regions = strings(parser);
        case "limit" -> limit = parser.getText();
        default -> parser.skipChildren();
      }
    }
    if (!error.isEmpty()) {
      var reading = Optional.of(new ArrivalWindows.Reading(clock, clockMillis));
      if (clockMillis < 0 || !clock.matches("\\w{1,20}")) reading = Optional.empty();
      return new Failure(error, message, head, reading, regions, limit);
    }
    if (seq > 0) return new Receipt(topic, seq, cursor, duplicate);
    throw new JsonParseException(parser, "neither a receipt nor an error");
  }

  /** Text such as {@code 1,"topic":"x"} must not be able to reach outside its own event. */
  static void requireOneValue(String json) {
    try (var parser = JSON.createParser(maskSurrogates(json))) {
      if (parser.nextToken() == null || parser.skipChildren().nextToken() != null) {
        throw new JsonParseException(parser, "expected exactly one value");
      }
    } catch (IOException e) {
      throw new IllegalArgumentException("the event's data is not JSON: " + e.getMessage(), e);
    }
  }

  /**
   * The same JSON, token for token and offset for offset, but with other characters in place of
   * escaped surrogates. JSON allows half of a pair in a member's name, and Jackson refuses it.
   */
  static String maskSurrogates(String json) {
    return json.replace("\\ud", "\\u1").replace("\\uD", "\\u1");
  }

  /** Encoding would turn half of a surrogate pair into a question mark, and so alter the event. */
  private static void requireWholeCharacters(String text) {
    for (int at = 0; at < text.length(); at++) {
      if (Character.isSurrogate(text.charAt(at))
          && Character.isBmpCodePoint(text.codePointAt(at++))) {
        throw new IllegalArgumentException("the event holds half of a surrogate pair");
      }
    }
  }

  private static String escape(String text) {
    return new String(JsonStringEncoder.getInstance().quoteAsString(text));
  }
}
