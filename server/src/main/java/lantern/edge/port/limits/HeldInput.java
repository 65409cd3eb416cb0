package lantern.edge.port.limits;

import lantern.base.fairness.Holdings;
import lantern.base.fairness.Holdings.Owner;
import org.jspecify.annotations.Nullable;

/**
 * Bounds the memory that one thread's clients hold with requests that are half sent or wait, or
 * with replies that they do not read. Past the bound, clients are sent away: first those that have
 * shown no token, and then those of whoever holds most, the longest silent first.
 */
public final class HeldInput {
  /** A connection, on either port. */
  public interface Holder {
    int heldBytes();

    /** So much of that is counted as part of the socket, whether it is used or not. */
    int freeBytes();

    /** Null until it has shown a token. */
    default @Nullable Owner owner() {
      return null;
    }

    /** Lets go of what it holds now. */
    void shed();
  }

  private static final Owner NOBODY = new Owner(null, null);

  // What each held when it was last heard.
  private final Holdings<Holder> strangers = new Holdings<>();
  private final Holdings<Holder> known = new Holdings<>();

  private final long maxBytes;
  private boolean shedding;

  public HeldInput(long maxBytes) {
    this.maxBytes = maxBytes;
  }

  /** Call it after reading from a client, or answering it. */
  public void measure(Holder client) {
    if (shedding) return;
    forget(client);
    int held = client.heldBytes();
    if (held <= client.freeBytes()) return;
    if (client.owner() instanceof Owner owner) known.put(client, owner, held);
    else strangers.put(client, NOBODY, held);
    while (strangers.used() + known.used() > maxBytes) {
      Holder victim = (strangers.used() > 0 ? strangers : known).victim();
      forget(victim);
      // Its requests may have been answered since.
      if (victim.heldBytes() > victim.freeBytes()) shed(victim);
    }
  }

  /** A decoder that is removed passes on its bytes as one last read, which must not count. */
  private void shed(Holder client) {
    shedding = true;
    try {
      client.shed();
    } finally {
      shedding = false;
    }
  }

  /** Call it once a client's requests have been answered, or it would stay counted for them. */
  public void forgetIfFree(Holder client) {
    if (client.heldBytes() <= client.freeBytes()) forget(client);
  }

  public void forget(Holder client) {
    strangers.remove(client);
    known.remove(client);
  }
}
