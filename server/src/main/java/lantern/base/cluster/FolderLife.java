package lantern.base.cluster;

/**
 * Which of its home's {@link Lives} a data folder belongs to.
 *
 * @param isConfirmed another region has said that its config file lists these machines for that
 *     life
 * @param fencedBy the later life that has ended this one, or 0
 */
public record FolderLife(int number, boolean isConfirmed, int fencedBy) {
  /** That of a folder which records none. */
  public static final FolderLife FIRST = new FolderLife(Lives.FIRST, true, 0);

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

  /** For a folder that is marked, or has no entry of its home. */
  public FolderLife taking(int life) {
    return new FolderLife(life, false, fencedBy);
  }

  public FolderLife confirmed() {
    return new FolderLife(number, true, fencedBy);
  }

  public FolderLife endedBy(int life) {
    return life > Math.max(number, fencedBy) ? new FolderLife(number, isConfirmed, life) : this;
  }
}
