package lantern.edge.port.limits;

import lantern.base.fairness.Holdings;
import lantern.base.fairness.Holdings.Owner;
import lantern.base.fairness.Shares;
import lantern.base.meter.Usage;

/**
 * Bounds the history pages that are being read or sent. An owner past its share is refused, unless
 * another holds more, whose oldest pages are then dropped to make room. Safe on any thread.
 */
public final class HeldPages {
  /** One request's claim. */
  public static final class Claim {
    private final Owner owner;
    private final Runnable drop;
    private boolean isOver;

    /**
     * @param drop lets go of the page soon. It is called on any thread, and must not block
     */
    public Claim(Owner owner, Runnable drop) {
      this.owner = owner;
      this.drop = drop;
    }
  }

  private final Holdings<Claim> holdings = new Holdings<>();
  private final long maxBytes;

  HeldPages(long maxBytes) {
    this.maxBytes = maxBytes;
  }

  /** Sets how much the claim holds. If that is refused, it holds nothing. */
  public synchronized boolean tryHold(Claim claim, long bytes) {
    if (claim.isOver) return false;
    holdings.remove(claim);
    while (holdings.used() > 0) {
      long weight = holdings.weight(claim.owner) + bytes;
      if (Shares.admits(weight, maxBytes - holdings.used() - bytes)) break;
      Claim victim = holdings.victimFor(claim.owner, bytes).orElse(null);
      if (victim == null) return false;
      release(victim);
      victim.drop.run();
    }
    holdings.put(claim, claim.owner, bytes);
    return true;
  }

  /** Ends the claim for good. */
  public synchronized void release(Claim claim) {
    claim.isOver = true;
    holdings.remove(claim);
  }

  public synchronized Usage usage() {
    return new Usage("history_bytes", holdings.used(), maxBytes);
  }
}
