package lantern.base.cluster;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.time.Duration;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Where one process stands with {@linkplain FeatureLevel feature levels}. Any thread may ask it,
 * and only the core thread raises it.
 *
 * <p>A level is first a replica's <b>floor</b>: its folder and its peer port then refuse every
 * release that lacks the level. The level is <b>in force</b> once it is every replica's floor.
 */
public final class Levels {
  private static final long NOTE_EVERY_NANOS = MILLISECONDS.toNanos(100);

  /**
   * What a process runs. Only the simulator runs any but {@link #THIS}.
   *
   * @param trial how long an upgrade to it can be taken back
   */
  public record Release(FeatureLevel newest, Duration trial) {
    public static final Release THIS = new Release(FeatureLevel.NEWEST, Duration.ofHours(1));
  }

  /** Keeps a floor across restarts. */
  public interface Folder {
    /** That of a process with no disk. */
    Folder NONE =
        new Folder() {
          @Override
          public FeatureLevel floor() {
            return FeatureLevel.OLDEST;
          }

          @Override
          public void raiseFloor(FeatureLevel level) {}
        };

    /** No release that lacks this level can open the folder, even after a power cut. */
    FeatureLevel floor();

    /** Returns at once, and {@link #floor} rises later. */
    void raiseFloor(FeatureLevel level);
  }

  /** A peer of an older release, and when it was last heard. */
  public record Older(ReplicaId peer, long heardAtNanos) {}

  private final Release release;
  private final Folder folder;
  private final UndatedTokens undatedTokens = new UndatedTokens();
  private volatile FeatureLevel floor;
  private volatile FeatureLevel inForce = FeatureLevel.OLDEST;
  private volatile @Nullable Older older;

  public Levels(Release release, Folder folder) {
    this.release = release;
    this.folder = folder;
    this.floor = folder.floor();
    raiseFloor(FeatureLevel.OLDEST);
  }

  /** Whether this level's formats may be written. Once true, it stays so. */
  public boolean allows(FeatureLevel level) {
    return !inForce.isBelow(level);
  }

  /** Why a request that needs a level is refused with {@code not_ready}. */
  public String refusal(FeatureLevel level) {
    return "this needs feature level %d, which the cluster reaches once all its replicas and gateways run Lantern %s or later; see `lantern status`"
        .formatted(level.number(), level.firstRelease());
  }

  public Release release() {
    return release;
  }

  public UndatedTokens undatedTokens() {
    return undatedTokens;
  }

  public FeatureLevel inForce() {
    return inForce;
  }

  /** Peers that lack this level are refused. */
  public FeatureLevel floor() {
    return floor;
  }

  /** The part of the floor that is safe on disk. */
  public FeatureLevel storedFloor() {
    return folder.floor();
  }

  /**
   * Whether a peer may be listened to. The network asks for each frame.
   *
   * @param theirs the newest level of its release
   */
  public boolean admits(ReplicaId peer, FeatureLevel theirs, long nowNanos) {
    if (theirs.isBelow(floor)) return false;
    if (theirs.isBelow(release.newest)
        && !(older instanceof Older last && nowNanos - last.heardAtNanos < NOTE_EVERY_NANOS)) {
      older = new Older(peer, nowNanos);
    }
    return true;
  }

  /** The latest peer of an older release that was admitted. */
  public Optional<Older> older() {
    return Optional.ofNullable(older);
  }

  /** After this, the process cannot go back to a release that lacks the level. */
  public void raiseFloor(FeatureLevel level) {
    if (!floor.isBelow(level)) return;
    floor = level;
    folder.raiseFloor(level);
  }

  /** Takes proof that a level has been every replica's floor. */
  public void enter(FeatureLevel level) {
    raiseFloor(level);
    if (!level.isBelow(FeatureLevel.RELEASE_0_8)) undatedTokens.learn(UndatedTokens.Rule.REFUSED);
    inForce = inForce.max(level);
  }
}
