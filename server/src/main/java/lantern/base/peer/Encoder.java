package lantern.base.peer;

import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Encodes a message once for all the neighbours that are sent it in a row. */
public final class Encoder<M> {
  private final Function<M, byte[]> write;
  private @Nullable M last;
  private byte[] bytes = {};

  public Encoder(Function<M, byte[]> write) {
    this.write = write;
  }

  public byte[] encode(M message) {
    if (!message.equals(last)) bytes = write.apply(message);
    last = message;
    return bytes;
  }
}
