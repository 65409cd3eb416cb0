package lantern.replication.fence;

import lantern.base.cluster.FolderLife;

/** A folder that stays in its first life. */
public final class FirstLife implements FolderLife.Store {
  @Override
  public FolderLife kept() {
    return FolderLife.FIRST;
  }

  @Override
  public void keep(FolderLife next) {}

  @Override
  public boolean wasCopy() {
    return false;
  }
}
