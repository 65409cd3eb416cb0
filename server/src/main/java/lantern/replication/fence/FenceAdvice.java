package lantern.replication.fence;

import lantern.base.cluster.FolderLife;
import lantern.base.cluster.Lives;
import lantern.base.cluster.Region;

/** Why the fence stops a replica, and what its operator should do. */
final class FenceAdvice {
  private FenceAdvice() {}

  static String ended(Region home, FolderLife life, Lives file, boolean isEmpty) {
    if (isEmpty) {
      return "it is fenced: %s is in life %d. This folder has none of its events, so give this replica today's config file, with `%s`"
          .formatted(home, life.fencedBy(), file.with(home, life.fencedBy()).line());
    }
    return "it is fenced: this folder holds life %d of %s, which has been replaced. Stop this replica, and keep the folder if you want its events. To use the machine again, start it on an empty folder, with today's config file. If the home is to go on from these folders, as after a mistake, give every process a file that lists their machines, with `%s`. Then stop them, mark each as restored, and start them"
        .formatted(life.number(), home, file.with(home, life.fencedBy() + 1).line());
  }

  static String disowned(Region home, FolderLife life) {
    return "it is fenced: another region takes other machines for %s. If you gave this replica up, stop it. If it is the right one, stop those, and give every region the file that lists it for life %d. It then goes on. If no other region is left, mark its folder as restored"
        .formatted(home, life.number());
  }

  static String atOdds(Region home, FolderLife life, int logged, Lives file) {
    if (logged > life.number()) {
      return "it is fenced: its log is of life %d of %s, which is later than its folder's. Stop it, give it a config file with `%s`, mark the folder as restored, and start it"
          .formatted(logged, home, file.with(home, logged).line());
    }
    if (file.of(home) <= life.number()) return "recording life " + life.number() + " of " + home;
    return "it is fenced: its config file gives %s life %d, and this folder holds life %d. If the file is wrong, mend it and restart this replica, which loses nothing. If the home was replaced, start it on an empty folder. If this is a backup that you restore, mark it"
        .formatted(home, file.of(home), life.number());
  }

  static String unconfirmed(Region home, Lives file) {
    return "life %d of %s waits for another region to confirm it. Give the other regions the file that lists these machines, with `%s`. If they are all down, add --unconfirmed to `lantern form`"
        .formatted(file.of(home), home, file.line());
  }
}
