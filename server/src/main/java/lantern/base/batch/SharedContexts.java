package lantern.base.batch;

import com.github.luben.zstd.ZstdDecompressCtx;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;

/** One thread's contexts for decompressing, one for all the dictionaries with the same bytes. */
final class SharedContexts {
  private static final class InUse {
    final ZstdDecompressCtx context;
    int users;

    InUse(byte[] dictionary) {
      context = Unpacker.newContext().loadDict(dictionary);
    }
  }

  private final Map<ByteBuffer, InUse> byContents = new HashMap<>();

  synchronized ZstdDecompressCtx take(byte[] dictionary) {
    var shared =
        byContents.computeIfAbsent(ByteBuffer.wrap(dictionary), _ -> new InUse(dictionary));
    shared.users++;
    return shared.context;
  }

  /** The last to give a context back frees its native memory. */
  synchronized void giveBack(byte[] dictionary) {
    var contents = ByteBuffer.wrap(dictionary);
    var shared = Objects.requireNonNull(byContents.get(contents));
    if (--shared.users > 0) return;
    byContents.remove(contents);
    shared.context.close();
  }
}
