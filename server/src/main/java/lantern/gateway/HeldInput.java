package lantern.gateway;

import java.util.LinkedHashMap;
import java.util.SequencedMap;

/**
 * Bounds the memory that one shard's clients hold with requests that are half sent, or that wait
 * behind answers which they do not read. Past the bound, whoever has been silent for longest is
 * told to come back later, so those who sit on their bytes cannot shut out those who are sending.
 */
final class HeldInput {
  /** This much is part of a socket's own cost, which the limit on sockets covers. */
  private static final int FREE_BYTES = 4 * 1024;

  /** What each held when it was last heard, in that order. */
  private final SequencedMap<Client, Integer> holders = new LinkedHashMap<>();

  private final long maxBytes;
  private long bytes;
  private boolean shedding;

  HeldInput(long maxBytes) {
    this.maxBytes = maxBytes;
  }

  /** Call it after reading from a client. */
  void measure(Client client) {
    if (shedding) return;
    forget(client);
    int held = client.heldBytes();
    if (held <= FREE_BYTES) return;
    holders.putLast(client, held);
    bytes += held;
    while (bytes > maxBytes) {
      Client longestSilent = holders.firstEntry().getKey();
      forget(longestSilent);
      // Its requests may have been answered since.
      if (longestSilent.heldBytes() > FREE_BYTES) shed(longestSilent);
    }
  }

  /** A decoder that is removed passes on its bytes as one last read, which must not count. */
  private void shed(Client client) {
    shedding = true;
    try {
      client.shed();
    } finally {
      shedding = false;
    }
  }

  void forget(Client client) {
    if (!holders.isEmpty() && holders.remove(client) instanceof Integer held) bytes -= held;
  }
}
