package lantern.storage.replay;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.Map;
import lantern.storage.disk.EntryParts;
import lantern.storage.disk.LaneReader;
import org.jspecify.annotations.Nullable;

/**
 * Decides when one thread stops picking small pieces out of a run's file or its stretch of the log,
 * and maps the whole: once the picking has cost about as much as that would, or sooner if a crowd
 * is waiting for the same lane.
 */
final class Mappings implements AutoCloseable {
  /** How many others are likely to want the same stretch. */
  enum Demand {
    /** Only enough picks to pass over a stretch that one or two of the crowd need. */
    CROWD(2),
    /** A seek costs about as much as 100 KiB in sequence, and a run covers up to 24 MiB of log. */
    FEW(256),
    /** The reads go from lane to lane, and whole stretches would push the crowds' out of memory. */
    SCATTERED(Integer.MAX_VALUE);

    private final int maxPicks;

    Demand(int maxPicks) {
      this.maxPicks = maxPicks;
    }
  }

  private static final class Use {
    int filePicks;
    int logPicks;
    @Nullable ByteBuffer file;
    @Nullable EntryParts log;
  }

  private final Map<Run, Use> uses = new HashMap<>();
  private @Nullable Arena arena;
  private int maxPicks;

  void expect(Demand demand) {
    maxPicks = demand.maxPicks;
  }

  /** Null if the caller should pick its piece from the file. */
  @Nullable ByteBuffer fileOf(StoredRun run) throws IOException {
    Use use = useOf(run);
    if (use.file == null && ++use.filePicks > maxPicks) {
      use.file = run.folder().map(run.file(), 0, (int) run.folder().size(run.file()), arena());
    }
    return use.file;
  }

  /** As {@link EntryParts#readPart}, for an entry of that run. */
  boolean readPart(LaneReader log, Run run, long position, int offset, ByteBuffer into) {
    Use use = useOf(run);
    if (use.log == null && ++use.logPicks > maxPicks) {
      use.log = log.map(run.span().firstPosition(), run.span().last().position(), arena());
    }
    return (use.log != null && use.log.readPart(position, offset, into))
        || log.readPart(position, offset, into);
  }

  /** Unmaps everything, and starts counting again. */
  @Override
  public void close() {
    uses.clear();
    if (arena != null) arena.close();
    arena = null;
  }

  private Use useOf(Run run) {
    return uses.computeIfAbsent(run, _ -> new Use());
  }

  @SuppressWarnings("MustBeClosedChecker") // In close().
  private Arena arena() {
    if (arena == null) arena = Arena.ofConfined();
    return arena;
  }
}
