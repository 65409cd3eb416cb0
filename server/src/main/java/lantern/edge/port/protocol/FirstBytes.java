package lantern.edge.port.protocol;

/** What a socket's first bytes show of its purpose, before anything is spent on it. */
public final class FirstBytes {
  public static final String WEB_SOCKET = "GET /v1/ws";

  private static final char HANDSHAKE_RECORD = 22;

  /** Past a ClientHello's headers, version and random bytes (RFC 8446, section 4.1.2). */
  private static final int SESSION_ID_AT = 43;

  /** The whole extension of RFC 7301, with no other protocol in its list. */
  private static final String OFFERS_ONLY_HTTP_1 = "\0\20\0\13\0\11\10http/1.1";

  private FirstBytes() {}

  /**
   * False if it may be a publisher's. Under TLS only a browser can be told. Its first cipher is a
   * made-up one (RFC 8701), and it offers HTTP/2 for everything but a WebSocket.
   *
   * @param start one character for each byte
   */
  public static boolean areOfAWebSocket(String start) {
    if (start.startsWith(WEB_SOCKET)) return true;
    if (start.length() <= SESSION_ID_AT || start.charAt(0) != HANDSHAKE_RECORD) return false;
    int cipherAt = SESSION_ID_AT + 1 + start.charAt(SESSION_ID_AT) + 2;
    return cipherAt + 1 < start.length()
        && (start.charAt(cipherAt) & 0xf) == 0xa
        && start.charAt(cipherAt) == start.charAt(cipherAt + 1)
        && start.contains(OFFERS_ONLY_HTTP_1);
  }
}
