package lantern.lab.bench.wire;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static lantern.lab.bench.wire.TlsCrypto.HASH_BYTES;

import io.netty.util.NetUtil;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.security.GeneralSecurityException;
import java.security.MessageDigest;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.concurrent.ThreadLocalRandom;

/** The messages of {@link OpenTls}'s handshake, as in RFC 8446, section 4. */
final class OpenHandshake extends Splitter {
  private static final int CLIENT_HELLO = 1;
  private static final int SERVER_HELLO = 2;
  private static final int FINISHED = 20;
  private static final int HEADER_BYTES = 4;
  private static final char SERVER_NAME = 0;
  private static final char KEY_SHARE = 51;
  private static final int HELLO_MAX_BYTES = 2048;

  /** A version, 32 random bytes, and a session id of 32. */
  private static final int HELLO_START_BYTES = 2 + 32 + 1 + 32;

  /**
   * A made-up suite, by which the server knows a browser; TLS_AES_128_GCM_SHA256, which is a
   * browser's first choice; and no compression.
   */
  private static final byte[] SUITES = HexFormat.of().parseHex("00043a3a13010100");

  /** Those of BoringSSL's client, but for TLS 1.2. */
  private static final byte[] EXTENSIONS =
      HexFormat.of()
          .parseHex(
              "00170000" // extended_master_secret
                  + "ff01000100" // renegotiation_info
                  + "000a000c000a11ec001d001700180019" // supported_groups
                  + "000b00020100" // ec_point_formats
                  + "0010000b000908687474702f312e31" // only HTTP/1.1, as for a WebSocket
                  + "00230000" // session_ticket
                  + "000d00140012040308040401050308050501080606010201" // signature_algorithms
                  + "002d00020101" // psk_key_exchange_modes, so that the server makes tickets
                  + "002b0003020304" // supported_versions
                  + "001b0003020001"); // compress_certificate

  private final OpenTls tls;
  private final TlsCrypto crypto;
  private final OpenKeyExchange exchange;
  private final ByteArrayOutputStream transcript = new ByteArrayOutputStream(2 * HELLO_MAX_BYTES);
  private byte[] secret = {};
  private byte[] clientSecret = {};
  private byte[] serverSecret = {};

  OpenHandshake(OpenTls tls, TlsCrypto crypto) {
    this.tls = tls;
    this.crypto = crypto;
    this.exchange = new OpenKeyExchange(crypto);
  }

  byte[] hello(String host) {
    byte[] random = new byte[64];
    ThreadLocalRandom.current().nextBytes(random);
    var out = ByteBuffer.allocate(HELLO_MAX_BYTES).putChar((char) 0x0303);
    out.put(random, 0, 32).put((byte) 32).put(random, 32, 32).put(SUITES);
    int lengthAt = out.position();
    out.putChar((char) 0);
    if (host.contains(".") && !NetUtil.isValidIpV4Address(host)) {
      int length = host.length();
      out.putChar(SERVER_NAME).putChar((char) (length + 5)).putChar((char) (length + 3));
      out.put((byte) 0).putChar((char) length).put(host.getBytes(US_ASCII));
    }
    byte[] shares = exchange.shares();
    out.put(EXTENSIONS).putChar(KEY_SHARE).putChar((char) shares.length).put(shares);
    out.putChar(lengthAt, (char) (out.position() - lengthAt - 2));
    byte[] hello = message(CLIENT_HELLO, Arrays.copyOf(out.array(), out.position()));
    transcript.writeBytes(hello);
    return hello;
  }

  /** The certificate and its signature only go into the transcript. */
  @Override
  protected int take(byte[] bytes, int from, int to) throws IOException {
    if (to - from < HEADER_BYTES) return from;
    int start = from + HEADER_BYTES;
    int end = start + (int) number(bytes, from + 1, 3);
    if (end > to) return from;
    try {
      if (bytes[from] == FINISHED
          && !Arrays.equals(proof(serverSecret, hash()), Arrays.copyOfRange(bytes, start, end)))
        throw new IOException("the server's Finished is wrong");
      transcript.write(bytes, from, end - from);
      if (bytes[from] == SERVER_HELLO) agree(ByteBuffer.wrap(bytes, start, end - start));
      if (bytes[from] == FINISHED) finish();
    } catch (GeneralSecurityException e) {
      throw new IOException(e);
    }
    return end;
  }

  private void agree(ByteBuffer hello) throws IOException, GeneralSecurityException {
    // The suite, the compression and the extensions' length follow that start.
    hello.position(hello.position() + HELLO_START_BYTES + 2 + 1 + 2);
    while (hello.getChar() != KEY_SHARE) {
      int length = hello.getChar();
      hello.position(hello.position() + length);
    }
    byte[] shared = exchange.secret(hello.position(hello.position() + 2));
    byte[] zeros = new byte[HASH_BYTES];
    secret = crypto.advance(crypto.hmac(zeros, zeros), shared);
    byte[] hash = hash();
    clientSecret = crypto.expand(secret, "c hs traffic", hash, HASH_BYTES);
    serverSecret = crypto.expand(secret, "s hs traffic", hash, HASH_BYTES);
    tls.useSecrets(clientSecret, serverSecret);
  }

  private void finish() throws GeneralSecurityException {
    byte[] hash = hash();
    secret = crypto.advance(secret, new byte[HASH_BYTES]);
    tls.finish(
        message(FINISHED, proof(clientSecret, hash)),
        crypto.expand(secret, "c ap traffic", hash, HASH_BYTES),
        crypto.expand(secret, "s ap traffic", hash, HASH_BYTES));
  }

  private byte[] proof(byte[] ofSecret, byte[] hash) throws GeneralSecurityException {
    return crypto.hmac(crypto.expand(ofSecret, "finished", new byte[0], HASH_BYTES), hash);
  }

  private byte[] hash() throws GeneralSecurityException {
    return MessageDigest.getInstance("SHA-256").digest(transcript.toByteArray());
  }

  private static byte[] message(int type, byte[] body) {
    var out = ByteBuffer.allocate(HEADER_BYTES + body.length);
    return out.putInt(type << 24 | body.length).put(body).array();
  }
}
