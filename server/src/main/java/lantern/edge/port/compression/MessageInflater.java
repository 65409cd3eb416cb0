package lantern.edge.port.compression;

import java.util.Arrays;
import java.util.zip.DataFormatException;
import java.util.zip.Inflater;
import lantern.edge.port.protocol.Fragments;
import org.jspecify.annotations.Nullable;

/** Inflates the messages of one thread's clients, each whole and by itself. */
public final class MessageInflater {
  private final Inflater inflater = new Inflater(true);
  private final byte[] text = new byte[Fragments.MESSAGE_MAX_BYTES + 1];

  /**
   * Null if the text is longer than a message may be. Inflating stops there.
   *
   * <p>RFC 7692 has the receiver add the last four bytes of an empty block. They would yield
   * nothing, and the next message starts afresh, so they are left off.
   */
  public byte @Nullable [] inflate(byte[] message) throws DataFormatException {
    inflater.reset();
    inflater.setInput(message);
    int length = inflater.inflate(text);
    return length == text.length ? null : Arrays.copyOf(text, length);
  }
}
