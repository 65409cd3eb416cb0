package lantern.edge.port.protocol;

/** What a socket's first bytes show of its purpose, before anything is spent on it. */
public final class FirstBytes {
  public static final String WEB_SOCKET = "GET /v1/ws";
  public static final String EVENT_STREAM = "GET /v1/events";

  private static final char HANDSHAKE_RECORD = 22;

  /** Past a ClientHello's headers, version and random bytes (RFC 8446, section 4.1.2). */
  private static final int SESSION_ID_AT = 43;

  /** The extension of RFC 9345. */
  private static final int DELEGATED_CREDENTIALS = 34;

  private FirstBytes() {}

  /**
   * False if it may be a backend's. Under TLS only a browser can be told: the first cipher of
   * Chromium and Safari is a made-up one (RFC 8701), and Firefox offers delegated credentials.
   *
   * @param start one character for each byte
   */
  public static boolean areOfAViewer(String start) {
    if (start.startsWith(WEB_SOCKET) || start.startsWith(EVENT_STREAM)) return true;
    if (byteAt(start, 0) != HANDSHAKE_RECORD) return false;
    int firstCipher = pairAt(start, ciphersAt(start) + 2);
    boolean isMadeUp = (firstCipher & 0xf) == 0xa && firstCipher >> 8 == (firstCipher & 0xff);
    return isMadeUp || areOfFirefox(start);
  }

  public static boolean areOfFirefox(String start) {
    if (byteAt(start, 0) != HANDSHAKE_RECORD) return false;
    int ciphersAt = ciphersAt(start);
    int compressionsAt = ciphersAt + 2 + pairAt(start, ciphersAt);
    int extensionsAt = compressionsAt + 1 + byteAt(start, compressionsAt) + 2;
    for (int at = extensionsAt; at < start.length(); at += 4 + pairAt(start, at + 2)) {
      if (pairAt(start, at) == DELEGATED_CREDENTIALS) return true;
    }
    return false;
  }

  private static int ciphersAt(String hello) {
    return SESSION_ID_AT + 1 + byteAt(hello, SESSION_ID_AT);
  }

  private static int pairAt(String bytes, int at) {
    return byteAt(bytes, at) << 8 | byteAt(bytes, at + 1);
  }

  /** A hello that is cut short reads as zeros from there. */
  private static int byteAt(String bytes, int at) {
    return at < bytes.length() ? bytes.charAt(at) : 0;
  }
}
