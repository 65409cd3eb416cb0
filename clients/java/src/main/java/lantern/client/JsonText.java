package lantern.client;

import com.fasterxml.jackson.core.JsonGenerator;
import java.io.IOException;
import java.io.StringWriter;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Map;

/** Text that is JSON already. */
record JsonText(String text) {
  /** Writes maps, lists, strings, numbers and booleans, and a {@code JsonText} as it is. */
  static String of(Map<String, Object> members) {
    var text = new StringWriter();
    try (var json = Wire.JSON.createGenerator(text)) {
      write(json, members);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return text.toString();
  }

  private static void write(JsonGenerator json, Object value) throws IOException {
    switch (value) {
      case JsonText raw -> json.writeRawValue(raw.text());
      case List<?> items -> {
        json.writeStartArray();
        for (var item : items) write(json, item);
        json.writeEndArray();
      }
      case Map<?, ?> members -> {
        json.writeStartObject();
        for (var member : members.entrySet()) {
          json.writeFieldName(member.getKey().toString());
          write(json, member.getValue());
        }
        json.writeEndObject();
      }
      default -> json.writeObject(value);
    }
  }
}
