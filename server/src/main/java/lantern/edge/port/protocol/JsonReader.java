package lantern.edge.port.protocol;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;
import lantern.edge.delivery.ErrorCode;
import org.jspecify.annotations.Nullable;

/**
 * A strict reader of RFC 8259 JSON in UTF-8. It exists because an event's data must be checked and
 * then passed on byte for byte, where a general parser would decode it or let bad UTF-8 through.
 */
public final class JsonReader {
  public static final int MAX_DEPTH = 500;

  private static final String ESCAPES = "\"\\/bfnrt";
  private static final String ESCAPED = "\"\\/\b\f\n\r\t";

  private static final long EACH_BYTE = 0x0101010101010101L;
  private static final VarHandle WORDS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.nativeOrder());

  /** The bytes that stand for themselves in a string. */
  private static final boolean[] PLAIN = new boolean[256];

  static {
    for (int b = ' '; b < 0x80; b++) PLAIN[b] = b != '"' && b != '\\';
  }

  private final byte[] text;
  private final int end;
  private int at;
  private int whitespaceBytes;

  /** The last token was an opening bracket, so no comma is due. */
  private boolean justOpened;

  public JsonReader(byte[] text, int length) {
    this.text = text;
    this.end = length;
  }

  /** Passes over UTF-8's mark, and names the formats that a file may be in by mistake. */
  void skipByteOrderMark() throws Refusal {
    if (end < 3) return;
    int first = (text[0] & 0xff) << 8 | (text[1] & 0xff);
    if (first == 0xefbb && text[2] == (byte) 0xbf) {
      at = 3;
    } else if (first == 0x1f8b) {
      throw Refusal.badRequest("the body is gzip; send it uncompressed");
    } else if (first == 0xfffe || first == 0xfeff || text[0] == 0 || text[1] == 0) {
      throw Refusal.badRequest("the body looks like UTF-16 or UTF-32; send it as UTF-8");
    }
  }

  /** Steps into an array or object if that is what comes next. */
  boolean enter(char bracket) {
    justOpened = take(bracket);
    return justOpened;
  }

  /** Moves to the array's next element, or past its end. */
  boolean nextElement() throws Refusal {
    return next(']');
  }

  /** The name of the object's next member, whose value comes next; or null, past its end. */
  @Nullable String nextMember() throws Refusal {
    if (!next('}')) return null;
    String name = string("a member's name");
    expect(':');
    return name;
  }

  boolean takeNull() throws Refusal {
    if (peek() != 'n') return false;
    skipWord("null");
    return true;
  }

  boolean isAtString() {
    return peek() == '"';
  }

  String string(String what) throws Refusal {
    if (!isAtString()) throw Refusal.badRequest(what + " must be a JSON string");
    int from = at + 1;
    boolean escapes = skipString();
    String raw = new String(text, from, at - 1 - from, UTF_8);
    return escapes ? unescape(raw) : raw;
  }

  boolean bool(String what) throws Refusal {
    int first = peek();
    if (first != 't' && first != 'f') throw Refusal.badRequest(what + " must be true or false");
    skipValue();
    return first == 't';
  }

  long positiveInteger(String what) throws Refusal {
    try {
      long number = Long.parseLong(new String(value(), UTF_8));
      if (number > 0) return number;
    } catch (NumberFormatException notAnInteger) {
      // It gets the same advice as a number that is too low.
    }
    throw Refusal.badRequest(what + " must be a whole number, from 1 up");
  }

  /** Any value, as it was written but for the whitespace between its tokens. */
  public byte[] value() throws Refusal {
    return value(MAX_DEPTH);
  }

  byte[] value(int levels) throws Refusal {
    peek();
    int from = at;
    whitespaceBytes = 0;
    skipValue(levels);
    return whitespaceBytes == 0 ? Arrays.copyOfRange(text, from, at) : compact(from);
  }

  void skipValue() throws Refusal {
    skipValue(MAX_DEPTH);
  }

  public void expectEnd() throws Refusal {
    if (peek() != -1) throw malformed("nothing more");
  }

  private void skipValue(int levelsLeft) throws Refusal {
    int first = peek();
    switch (first) {
      case '"' -> skipString();
      case 't' -> skipWord("true");
      case 'f' -> skipWord("false");
      case 'n' -> skipWord("null");
      case '[', '{' -> skipContainer(first == '{', levelsLeft);
      default -> skipNumber();
    }
  }

  private void skipContainer(boolean object, int levelsLeft) throws Refusal {
    if (levelsLeft == 0) {
      throw new Refusal(ErrorCode.TOO_LARGE, "JSON may be nested at most 500 levels deep");
    }
    at++;
    char closing = object ? '}' : ']';
    if (take(closing)) return;
    do {
      if (object) {
        if (!isAtString()) throw malformed("a member's name");
        skipString();
        expect(':');
      }
      skipValue(levelsLeft - 1);
    } while (take(','));
    expect(closing);
  }

  /** Returns whether the string has any escape. */
  private boolean skipString() throws Refusal {
    boolean escapes = false;
    at++;
    while (true) {
      int i = at;
      while (i <= end - Long.BYTES && arePlain((long) WORDS.get(text, i))) i += Long.BYTES;
      while (i < end && PLAIN[text[i] & 0xff]) i++;
      at = i;
      int b = current();
      if (b < ' ') throw malformed("the rest of a string, with control characters escaped");
      at++;
      if (b == '"') return escapes;
      if (b == '\\') {
        escapes = true;
        skipEscape();
      } else {
        skipContinuation(b);
      }
    }
  }

  /**
   * Whether eight bytes are all {@link #PLAIN}. Subtracting from too small a byte sets its top bit.
   */
  private static boolean arePlain(long word) {
    long control = word - EACH_BYTE * ' ';
    long quote = (word ^ (EACH_BYTE * '"')) - EACH_BYTE;
    long backslash = (word ^ (EACH_BYTE * '\\')) - EACH_BYTE;
    return ((word | control | quote | backslash) & (EACH_BYTE << 7)) == 0;
  }

  private void skipEscape() throws Refusal {
    if (current() != 'u' && ESCAPES.indexOf(current()) < 0) throw malformed("a valid escape");
    if (text[at++] != 'u') return;
    for (int i = 0; i < 4; i++, at++) {
      if (Character.digit(current(), 16) < 0) throw malformed("a hex digit");
    }
  }

  /** The rest of a UTF-8 sequence, by the table of RFC 3629: not overlong, and no surrogate. */
  private void skipContinuation(int lead) throws Refusal {
    if (lead < 0xc2 || lead > 0xf4) throw malformed("valid UTF-8");
    int low = lead == 0xe0 ? 0xa0 : lead == 0xf0 ? 0x90 : 0x80;
    int high = lead == 0xed ? 0x9f : lead == 0xf4 ? 0x8f : 0xbf;
    for (int left = lead < 0xe0 ? 1 : lead < 0xf0 ? 2 : 3; left > 0; left--, at++) {
      if (current() < low || current() > high) throw malformed("valid UTF-8");
      low = 0x80;
      high = 0xbf;
    }
  }

  private void skipNumber() throws Refusal {
    if (current() == '-') at++;
    if (current() == '0') at++;
    else skipDigits("a value");
    if (current() == '.') {
      at++;
      skipDigits("a digit");
    }
    if (current() == 'e' || current() == 'E') {
      at++;
      if (current() == '+' || current() == '-') at++;
      skipDigits("a digit");
    }
  }

  private void skipDigits(String expected) throws Refusal {
    int from = at;
    while (current() >= '0' && current() <= '9') at++;
    if (at == from) throw malformed(expected);
  }

  private void skipWord(String word) throws Refusal {
    for (int i = 0; i < word.length(); i++, at++) {
      if (current() != word.charAt(i)) throw malformed(word);
    }
  }

  private boolean next(char closing) throws Refusal {
    boolean first = justOpened;
    justOpened = false;
    if (take(closing)) return false;
    if (!first) expect(',');
    return true;
  }

  private void expect(char token) throws Refusal {
    if (!take(token)) throw malformed("'" + token + "'");
  }

  private boolean take(char token) {
    boolean found = peek() == token;
    if (found) at++;
    return found;
  }

  /** The next byte that is not whitespace, or -1 at the end. */
  private int peek() {
    while (isWhitespace(current())) {
      at++;
      whitespaceBytes++;
    }
    return current();
  }

  private int current() {
    return at < end ? text[at] & 0xff : -1;
  }

  private static boolean isWhitespace(int b) {
    return b <= ' ' && (b == ' ' || b == '\n' || b == '\r' || b == '\t');
  }

  /** Copies a value that is known to be valid. */
  private byte[] compact(int from) {
    var compact = new byte[at - from - whitespaceBytes];
    boolean inString = false;
    for (int i = from, length = 0; i < at; i++) {
      byte b = text[i];
      if (inString || !isWhitespace(b)) compact[length++] = b;
      if (b == '"') inString = !inString;
      if (b == '\\') compact[length++] = text[++i];
    }
    return compact;
  }

  /** Decodes escapes that are known to be valid. */
  private static String unescape(String raw) {
    var decoded = new StringBuilder(raw.length());
    for (int i = 0; i < raw.length(); i++) {
      if (raw.charAt(i) != '\\') {
        decoded.append(raw.charAt(i));
      } else if (raw.charAt(++i) != 'u') {
        decoded.append(ESCAPED.charAt(ESCAPES.indexOf(raw.charAt(i))));
      } else {
        decoded.append((char) Integer.parseInt(raw, i + 1, i + 5, 16));
        i += 4;
      }
    }
    return decoded.toString();
  }

  private Refusal malformed(String expected) {
    return Refusal.badRequest("malformed JSON: expected " + expected + " at byte " + at);
  }
}
