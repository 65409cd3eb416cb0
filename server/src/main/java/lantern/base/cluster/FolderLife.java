package lantern.base.cluster;

/**
 * Which of its home's {@link Lives} a data folder belongs to, and which it has seen other homes in.
 *
 * @param fencedBy the later life that has ended this one, or 0
 */
public record FolderLife(int number, Claim claim, int fencedBy, Seen seen) {
  /** That of a folder which records none. */
  public static final FolderLife FIRST = new FolderLife(Lives.FIRST, Claim.CONFIRMED, 0, Seen.NONE);

  /** What other regions have said of these machines' claim to the number. Stored by its place. */
  public enum Claim {
    UNCONFIRMED,
    /** A config file there lists them for that life. */
    CONFIRMED,
    /** One there takes other machines for the home. */
    DISOWNED
  }

  /**
   * The lives that its replica has both known and seen at work.
   *
   * @param place a hash of that replica's addresses, which tells most drills' folders from its own
   */
  public record Seen(Lives lives, int place) {
    public static final Seen NONE = new Seen(Lives.UNSTATED, 0);

    public Lives at(int here) {
      return here == place ? lives : Lives.UNSTATED;
    }
  }

  /** Keeps it across restarts. Safe on any thread. */
  public interface Store {
    /** What is synced. */
    FolderLife kept();

    /** Returns at once, and {@link #kept} follows later. */
    void keep(FolderLife next);

    /** Whether the folder was empty, copied or marked when it was opened. */
    boolean wasCopy();
  }

  public boolean isFenced() {
    return number < fencedBy;
  }

  public boolean isConfirmed() {
    return claim == Claim.CONFIRMED;
  }

  public boolean isDisowned() {
    return claim == Claim.DISOWNED;
  }

  /** For a folder that is marked, or has no entry of its home. */
  public FolderLife taking(int life) {
    return new FolderLife(life, Claim.UNCONFIRMED, fencedBy, seen);
  }

  public FolderLife with(Claim next) {
    return new FolderLife(number, next, fencedBy, seen);
  }

  public FolderLife with(Seen next) {
    return new FolderLife(number, claim, fencedBy, next);
  }

  public FolderLife endedBy(int life) {
    return life > Math.max(number, fencedBy) ? new FolderLife(number, claim, life, seen) : this;
  }
}
