package lantern.storage.disk;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import lantern.base.cluster.FolderLife;
import lantern.base.cluster.FolderLife.Claim;
import lantern.base.cluster.FolderLife.Seen;
import lantern.base.cluster.Lives;
import lantern.base.cluster.Region;
import lantern.base.cluster.Topology;
import lantern.base.peer.WireReader;
import lantern.base.peer.WireWriter;

/**
 * Keeps a folder's {@link FolderLife}. It is stored twice, so that either copy may be damaged. A
 * folder that an earlier release wrote has neither.
 */
final class LifeFile implements FolderLife.Store {
  private static final List<String> FILES = List.of("life", "life.copy");
  private static final String UNNAMED = "life.new";

  private final Volume volume;
  private final boolean wasCopy;
  private final Runnable wakeWriter;
  private volatile FolderLife stored = FolderLife.FIRST;
  private volatile FolderLife wanted = FolderLife.FIRST;
  private volatile boolean isFlawed;

  /**
   * Throws if it cannot be read, since an old machine would then pass for a sound one.
   *
   * @param isMarked the operator has said which life it is, so damage does not matter
   */
  LifeFile(Volume volume, boolean wasCopy, boolean isMarked, Runnable wakeWriter)
      throws IOException {
    this.volume = volume;
    this.wasCopy = wasCopy;
    this.wakeWriter = wakeWriter;
    if (volume.list().stream().noneMatch(FILES::contains)) return;
    var first = read(FILES.getFirst());
    var second = read(FILES.getLast());
    isFlawed = first.isEmpty() || !first.equals(second);
    if (first.isEmpty() && second.isEmpty() && !isMarked) {
      throw new IOException(
          "its file `life` is damaged, so it may hold a home that was replaced. Start this replica on an empty folder. If its home has no other copy, mark it as restored");
    }
    stored = wanted = first.or(() -> second).orElse(FolderLife.FIRST);
  }

  /**
   * Gives the folder the config file's life, if it may take one. Call it before a mark is removed.
   */
  void claim(Region home, Topology file, boolean isMarked, boolean hasEntries) throws IOException {
    int life = file.life(home);
    // A copy may be a drill's.
    if (wasCopy) wanted = wanted.with(Seen.NONE);
    if (isMarked || !hasEntries) {
      wanted = wanted.taking(life);
    } else if (stored.number() > life) {
      throw new IOException(
          "it holds life %d of %s, and the config file says %d. If the home was replaced, give this replica today's file, with `%s`. If the folder was marked under that number by mistake, mark it again. If it is from a drill, use an empty one"
              .formatted(
                  stored.number(), home, life, file.lives().with(home, stored.number()).line()));
    }
    if (!wanted.equals(stored) || (isMarked && isFlawed)) store();
  }

  @Override
  public FolderLife kept() {
    return stored;
  }

  @Override
  public void keep(FolderLife next) {
    wanted = next;
    wakeWriter.run();
  }

  @Override
  public boolean wasCopy() {
    return wasCopy;
  }

  boolean isDue() {
    return isFlawed || !wanted.equals(stored);
  }

  synchronized void store() throws IOException {
    var life = wanted;
    var body = encode(life);
    var bytes = Envelope.wrap(body.length, out -> out.put(body));
    isFlawed = true;
    for (String file : FILES) {
      volume.delete(UNNAMED);
      volume.write(UNNAMED, 0, bytes.duplicate());
      volume.sync(UNNAMED);
      volume.rename(UNNAMED, file);
      volume.syncNames();
    }
    stored = life;
    isFlawed = false;
  }

  private Optional<FolderLife> read(String file) throws IOException {
    return Envelope.open(volume.readAll(file)).map(LifeFile::decode);
  }

  private static byte[] encode(FolderLife life) {
    var out = new WireWriter().int32(life.number()).choice(life.claim()).int32(life.fencedBy());
    var seen = life.seen().lives().raised().entrySet();
    out.packed(seen, it -> out.text(it.getKey().name()).int32(it.getValue()));
    return out.int32(life.seen().place()).toBytes();
  }

  private static FolderLife decode(ByteBuffer body) {
    var bytes = new byte[body.remaining()];
    body.get(bytes);
    var in = new WireReader(bytes);
    return new FolderLife(in.int32(), in.choice(Claim.values()), in.int32(), readSeen(in));
  }

  private static Seen readSeen(WireReader in) {
    var lives = Lives.UNSTATED;
    for (var it : in.packed(() -> Map.entry(new Region(in.text()), in.int32())))
      lives = lives.with(it.getKey(), it.getValue());
    return new Seen(lives, in.int32());
  }
}
