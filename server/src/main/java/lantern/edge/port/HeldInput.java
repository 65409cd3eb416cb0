package lantern.edge.port;

import lantern.base.fairness.Holdings;
import lantern.base.fairness.Holdings.Owner;

/**
 * Bounds the memory that one shard's clients hold with requests that are half sent, or with replies
 * to publishes that they do not read. Past the bound, clients are told to come back later: first
 * those that have shown no token, and then those of whoever holds most, the longest silent first.
 */
final class HeldInput {
  private static final Owner NOBODY = new Owner(null, null);

  // What each held when it was last heard.
  private final Holdings<Client> strangers = new Holdings<>();
  private final Holdings<Client> known = new Holdings<>();

  private final long maxBytes;
  private boolean shedding;

  HeldInput(long maxBytes) {
    this.maxBytes = maxBytes;
  }

  /** Call it after reading from a client, or answering it. */
  void measure(Client client) {
    if (shedding) return;
    forget(client);
    int held = client.heldBytes();
    if (held <= client.freeBytes()) return;
    if (client.isKnown()) known.put(client, new Owner(client.user(), client.project()), held);
    else strangers.put(client, NOBODY, held);
    while (strangers.used() + known.used() > maxBytes) {
      Client victim = (strangers.used() > 0 ? strangers : known).victim();
      forget(victim);
      // Its requests may have been answered since.
      if (victim.heldBytes() > victim.freeBytes()) shed(victim);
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

  /** Call it once a client's requests have been answered, or it would stay counted for them. */
  void forgetIfFree(Client client) {
    if (client.heldBytes() <= client.freeBytes()) forget(client);
  }

  void forget(Client client) {
    strangers.remove(client);
    known.remove(client);
  }
}
