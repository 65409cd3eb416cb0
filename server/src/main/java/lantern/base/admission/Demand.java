package lantern.base.admission;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.HashMap;
import java.util.Map;

/** What each party has lately offered at one door, and what it holds there now. In bytes. */
final class Demand {
  private static final long HALF_LIFE_NANOS = MILLISECONDS.toNanos(500);

  /** A party whose count has faded to this is forgotten. */
  private static final long FORGOTTEN_BYTES = 128;

  /** One party's. */
  static final class Account {
    long waiting;
    long inside;
    private long offered;
    private long admitted;
    private final boolean isMixed;

    private Account(Party party) {
      isMixed = party.isMixed();
    }
  }

  private final Map<Party, Account> accounts = new HashMap<>();
  private long mostOffered;
  private long mostAdmitted;
  private long admittedInAll;
  private long offeredByTheLight;
  private long offeredInAll;
  private long retried;
  private long halvedAtNanos;

  Demand(long nowNanos) {
    halvedAtNanos = nowNanos;
  }

  Account of(Party party) {
    return accounts.computeIfAbsent(party, Account::new);
  }

  int parties() {
    return accounts.size();
  }

  void noteOffered(Account account, long bytes) {
    if (asksLittle(account) || isOutshouted(account)) offeredByTheLight += bytes;
    account.offered += bytes;
    offeredInAll += bytes;
    mostOffered = Math.max(mostOffered, account.offered);
  }

  /** Beside {@link #noteOffered}. */
  void noteRetry(long bytes) {
    retried += bytes;
  }

  /** If anything is too much for the home, it is the retries. */
  boolean doFirstAttemptsFit() {
    return offeredInAll - retried < 0.9 * admittedInAll;
  }

  /** Half counts each way, so that shares hold while the window lets nothing in. */
  void noteInOrOut(Account account, long bytes) {
    account.admitted += bytes / 2;
    admittedInAll += bytes / 2;
    mostAdmitted = Math.max(mostAdmitted, account.admitted);
  }

  /**
   * It asks for under half of what the busiest party gets, so a fair share has room for it. Beside
   * one that asks for eight times as much, anything under what that one gets will do. If such
   * parties are so many that they alone ask for more than is stored, none counts as light.
   */
  boolean isLight(Account account) {
    return isOutshouted(account) || (asksLittle(account) && offeredByTheLight < admittedInAll);
  }

  /** Many small projects are light in any case, while one project asks for twice their sum. */
  private boolean isOutshouted(Account account) {
    return account.isMixed && account.offered < mostOffered / 2;
  }

  /** What light parties offer, in bytes a nanosecond. A count spans one to two half-lives. */
  double lightRate() {
    return offeredByTheLight / (1.5 * HALF_LIFE_NANOS);
  }

  boolean hasLight() {
    return offeredByTheLight > 0 && offeredByTheLight < admittedInAll;
  }

  private boolean asksLittle(Account account) {
    return account.offered < Math.clamp(mostOffered / 8, mostAdmitted / 2, mostAdmitted);
  }

  void advanceTo(long nowNanos) {
    long halvings = Math.min((nowNanos - halvedAtNanos) / HALF_LIFE_NANOS, Long.SIZE - 1);
    if (halvings <= 0) return;
    halvedAtNanos = nowNanos;
    mostOffered >>= halvings;
    mostAdmitted >>= halvings;
    admittedInAll >>= halvings;
    offeredByTheLight >>= halvings;
    offeredInAll >>= halvings;
    retried >>= halvings;
    for (var account : accounts.values()) {
      account.offered >>= halvings;
      account.admitted >>= halvings;
    }
    accounts.values().removeIf(it -> it.offered <= FORGOTTEN_BYTES && it.waiting + it.inside == 0);
  }
}
