package lantern.replication.history;

import lantern.base.cluster.Lives;
import lantern.base.peer.WireReader;
import lantern.base.peer.WireWriter;

/**
 * What a replica says of its folder, so that its peers can refuse an old machine.
 *
 * @param isConfirmed see {@link lantern.base.cluster.FolderLife}
 * @param tenure the id of its {@link Tenure}, or 0 if the folder is empty
 */
public record ShownLife(int number, boolean isConfirmed, long tenure) {
  /** That of a process which shows none. */
  public static final ShownLife FIRST = new ShownLife(Lives.FIRST, true, 0);

  /** It ends a message. Release 0.8.0 sends only the tenure, and earlier ones nothing. */
  public static ShownLife read(WireReader in) {
    long tenure = in.hasMore() ? in.int64() : 0;
    return in.hasMore()
        ? new ShownLife(Tenure.readLife(in), in.flag(), tenure)
        : new ShownLife(Lives.FIRST, true, tenure);
  }

  public WireWriter write(WireWriter out) {
    return out.int64(tenure).number(number).flag(isConfirmed);
  }
}
