package lantern.edge.port.protocol;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.OptionalLong;
import lantern.base.cluster.Region;

/** Builds one line of JSON, and puts in the commas. */
public final class JsonWriter {
  private byte[] bytes;
  private int length;

  public JsonWriter() {
    this(128);
  }

  public JsonWriter(long expectedBytes) {
    bytes = new byte[(int) expectedBytes];
  }

  /** How a constant is spelt on the wire. */
  public static String wireName(Enum<?> constant) {
    return constant.name().toLowerCase(Locale.ROOT);
  }

  /** Opens an object or an array. */
  public JsonWriter open(char bracket) {
    return separate().put(bracket);
  }

  public JsonWriter close(char bracket) {
    return put(bracket);
  }

  /** Starts a member whose value is to follow. The name is one of ours, and needs no escapes. */
  public JsonWriter name(String name) {
    return separate().put('"').ascii(name).put('"').put(':');
  }

  public JsonWriter member(String name, String value) {
    return name(name).put('"').put(escape(value).getBytes(UTF_8)).put('"');
  }

  JsonWriter member(String name, Enum<?> value) {
    return member(name, wireName(value));
  }

  public JsonWriter member(String name, long value) {
    return name(name).ascii(Long.toString(value));
  }

  public JsonWriter member(String name, OptionalLong value) {
    return value.isPresent() ? member(name, value.getAsLong()) : name(name).ascii("null");
  }

  JsonWriter member(String name, boolean value) {
    return name(name).ascii(Boolean.toString(value));
  }

  /** Left out if there are none. Their names need no escapes. */
  JsonWriter member(String name, List<Region> regions) {
    if (regions.isEmpty()) return this;
    name(name).open('[');
    regions.forEach(region -> rawElement('"' + region.name() + '"'));
    return close(']');
  }

  /** A member whose value is JSON already. */
  public JsonWriter rawMember(String name, byte[] json) {
    return name(name).put(json);
  }

  /** An array's element that is JSON already. */
  public JsonWriter rawElement(String json) {
    return separate().put(json.getBytes(UTF_8));
  }

  public byte[] toBytes() {
    return Arrays.copyOf(bytes, length);
  }

  private JsonWriter separate() {
    int last = length == 0 ? '[' : bytes[length - 1];
    return last == '[' || last == '{' || last == ':' ? this : put(',');
  }

  /** Surrogates that are not in pairs are escaped too, so a refused name is echoed as it came. */
  public static String escape(String text) {
    int plain = 0;
    while (plain < text.length() && !needsEscape(text.charAt(plain))) plain++;
    if (plain == text.length()) return text;
    var escaped = new StringBuilder();
    for (int c : text.codePoints().toArray()) {
      if (c == '"' || c == '\\') escaped.append('\\').append((char) c);
      else if (needsEscape(c)) escaped.append("\\u%04x".formatted(c));
      else escaped.appendCodePoint(c);
    }
    return escaped.toString();
  }

  private static boolean needsEscape(int c) {
    boolean surrogate = c >= Character.MIN_SURROGATE && c <= Character.MAX_SURROGATE;
    return c < ' ' || c == '"' || c == '\\' || surrogate;
  }

  private JsonWriter ascii(String text) {
    makeRoom(text.length());
    for (int i = 0; i < text.length(); i++) bytes[length++] = (byte) text.charAt(i);
    return this;
  }

  private JsonWriter put(char token) {
    makeRoom(1);
    bytes[length++] = (byte) token;
    return this;
  }

  private JsonWriter put(byte[] more) {
    makeRoom(more.length);
    System.arraycopy(more, 0, bytes, length, more.length);
    length += more.length;
    return this;
  }

  private void makeRoom(int more) {
    if (length + more > bytes.length) {
      bytes = Arrays.copyOf(bytes, Math.max(2 * bytes.length, length + more + 128));
    }
  }
}
