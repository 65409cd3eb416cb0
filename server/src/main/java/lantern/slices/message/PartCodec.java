package lantern.slices.message;

import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.Map;
import lantern.base.peer.WireReader;
import lantern.base.peer.WireWriter;
import lantern.base.topic.Topics.Page.Part;
import org.jspecify.annotations.Nullable;

/**
 * Writes or reads the compressed events of one link. A dictionary crosses with the first part that
 * needs it, into one of a fixed number of slots, and later parts name the slot.
 */
public final class PartCodec {
  private static final int SLOTS = 128;
  private static final int NO_DICTIONARY = 0;

  private final byte[] @Nullable [] slots = new byte[SLOTS + 1][];

  // The writer's. Comparing arrays by identity spares it reading 16 KiB for each part.
  private final Map<Object, Integer> byIdentity = new HashMap<>();
  private final Map<ByteBuffer, Integer> byContents = new HashMap<>();

  void write(Part part, WireWriter out) {
    if (part.dictionary() instanceof byte[] dictionary) writeDictionary(dictionary, out);
    else out.number(NO_DICTIONARY);
    out.number(part.count()).bytes(part.blobs());
  }

  Part read(WireReader in) {
    int slot = in.below(slots.length);
    if (slot != NO_DICTIONARY) {
      if (in.flag()) slots[slot] = in.bytes();
      if (slots[slot] == null) throw new WireReader.Malformed("a dictionary was never sent");
    }
    return new Part(slots[slot], in.below(Integer.MAX_VALUE), in.bytes());
  }

  private void writeDictionary(byte[] dictionary, WireWriter out) {
    if (byIdentity.get(dictionary) instanceof Integer slot) {
      out.number(slot).flag(false);
      return;
    }
    if (byIdentity.size() == SLOTS) byIdentity.clear();
    var contents = ByteBuffer.wrap(dictionary);
    boolean isNew = !byContents.containsKey(contents);
    if (isNew && byContents.size() == SLOTS) {
      byIdentity.clear();
      byContents.clear();
    }
    int slot = byContents.computeIfAbsent(contents, _ -> byContents.size() + 1);
    byIdentity.put(dictionary, slot);
    out.number(slot).flag(isNew);
    if (isNew) out.bytes(dictionary);
  }
}
