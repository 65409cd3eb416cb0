package lantern.lab.bench.wire;

import static lantern.lab.bench.wire.RecordKeys.APPLICATION_DATA;
import static lantern.lab.bench.wire.RecordKeys.HEADER_BYTES;
import static lantern.lab.bench.wire.RecordKeys.OVERHEAD_BYTES;
import static lantern.lab.bench.wire.TlsCrypto.RECORD_MAX_BYTES;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.security.GeneralSecurityException;
import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A TLS 1.3 client that costs a server as much as a browser does, and itself very little. <b>It is
 * not secure:</b> its keys are no secret, and it checks no certificate. It does check every
 * record's tag.
 */
public final class OpenTls extends Splitter {
  private static final int CHANGE_CIPHER_SPEC = 20;
  private static final int ALERT = 21;
  private static final int HANDSHAKE = 22;
  private static final byte[] CHANGE_CIPHER_SPEC_RECORD = {CHANGE_CIPHER_SPEC, 3, 3, 0, 1, 1};
  private static final byte[] CLOSE_NOTIFY = {1, 0};

  /** The socket below, and the reader above. */
  public interface Ends {
    void write(byte[] bytes);

    /** The handshake is over. */
    void secured();

    void read(byte[] bytes, int from, int to) throws IOException;

    void close();
  }

  private final TlsCrypto crypto;
  private final Ends ends;
  private @Nullable OpenHandshake handshake;
  private @Nullable RecordKeys outgoing;
  private @Nullable RecordKeys incoming;
  private boolean secured;

  public OpenTls(TlsCrypto crypto, Ends ends) {
    this.crypto = crypto;
    this.ends = ends;
  }

  public void start(String host) {
    handshake = new OpenHandshake(this, crypto);
    byte[] hello = handshake.hello(host);
    var out = ByteBuffer.allocate(HEADER_BYTES + hello.length);
    out.put((byte) HANDSHAKE).putChar((char) 0x0301).putChar((char) hello.length).put(hello);
    ends.write(out.array());
  }

  /** Call it only after {@link Ends#secured}. */
  public void send(byte[] bytes) {
    ends.write(seal(new byte[0], APPLICATION_DATA, bytes));
  }

  public void sayGoodbye() {
    if (secured) ends.write(seal(new byte[0], ALERT, CLOSE_NOTIFY));
  }

  void useSecrets(byte[] client, byte[] server) throws GeneralSecurityException {
    outgoing = new RecordKeys(crypto, client);
    incoming = new RecordKeys(crypto, server);
  }

  void finish(byte[] finished, byte[] client, byte[] server) throws GeneralSecurityException {
    ends.write(seal(CHANGE_CIPHER_SPEC_RECORD, HANDSHAKE, finished));
    useSecrets(client, server);
    handshake = null;
    secured = true;
    ends.secured();
  }

  @Override
  protected int take(byte[] bytes, int from, int to) throws IOException {
    if (to - from < HEADER_BYTES) return from;
    int end = from + HEADER_BYTES + (int) number(bytes, from + 3, 2);
    if (end > to) return from;
    if (bytes[from] == CHANGE_CIPHER_SPEC && !secured) return end;
    if (incoming == null) {
      handle(bytes[from], bytes, from + HEADER_BYTES, end);
      return end;
    }
    int typeAt;
    try {
      typeAt = incoming.open(bytes, from, end) - 1;
    } catch (GeneralSecurityException e) {
      throw new IOException("a TLS record is damaged", e);
    }
    while (crypto.plain[typeAt] == 0) typeAt--;
    handle(crypto.plain[typeAt], crypto.plain, 0, typeAt);
    return end;
  }

  private void handle(int type, byte[] bytes, int from, int to) throws IOException {
    if (type == APPLICATION_DATA && secured) ends.read(bytes, from, to);
    else if (type != HANDSHAKE) ends.close();
    // Later messages are tickets, which are dropped so that every handshake is a full one.
    else if (handshake != null) handshake.accept(bytes, from, to);
  }

  private byte[] seal(byte[] before, int type, byte[] bytes) {
    int records = Math.ceilDiv(bytes.length, RECORD_MAX_BYTES);
    byte[] out = Arrays.copyOf(before, before.length + bytes.length + records * OVERHEAD_BYTES);
    int filled = before.length;
    try {
      for (int at = 0; at < bytes.length; at += RECORD_MAX_BYTES) {
        int end = Math.min(bytes.length, at + RECORD_MAX_BYTES);
        filled = Objects.requireNonNull(outgoing).seal(type, bytes, at, end, out, filled);
      }
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("keys that were derived cannot seal", e);
    }
    return out;
  }
}
