package lantern.node.net;

import java.nio.ByteBuffer;
import java.util.Optional;
import java.util.function.Consumer;
import lantern.base.cluster.FeatureLevel;
import lantern.base.cluster.Levels;
import lantern.base.cluster.ReplicaId;
import org.jspecify.annotations.Nullable;

/** Judges whether a peer's release can work with this process, and tells both ends why not. */
final class Releases {
  final RecentRefusals<String> refusals = new RecentRefusals<>(advice -> advice);
  private volatile Levels levels = new Levels(Levels.Release.THIS, Levels.Folder.NONE);
  private volatile @Nullable ReplicaId belowOldest;
  private volatile boolean hasHeardOldest;

  void judgeBy(Levels own) {
    levels = own;
  }

  /** A roll call knows no floor. It stops a machine from an old image, which has an old release. */
  Greeting.Range own(long purpose) {
    var floor = Greeting.knowsNoFloor(purpose) ? FeatureLevel.BASE : levels.floor();
    return new Greeting.Range(floor.number(), levels.release().newest().number());
  }

  /** If not, operators are told. */
  boolean fits(Greeting greeting, String address) {
    var theirs = greeting.levels();
    var own = own(greeting.purpose());
    long level = greeting.isRollCall() ? theirs.newest() : theirs.floor();
    if (level < FeatureLevel.OLDEST.number()) belowOldest = greeting.from();
    else if (!greeting.isRollCall()) hasHeardOldest = true;
    if (theirs.overlaps(own)) return true;
    String why =
        theirs.floor() > own.newest()
            ? "which needs feature level %d. This process is too old for that; upgrade it"
                .formatted(theirs.floor())
            : "which is too old: the cluster has moved on to feature level %d. Stop it, and start it on Lantern %s or later"
                .formatted(levels.floor().number(), levels.floor().firstRelease());
    refuse(greeting, address, why);
    return false;
  }

  /** A peer that has greeted, if the floor of every one was below {@link FeatureLevel#OLDEST}. */
  Optional<ReplicaId> peerOfOlderCluster() {
    return Optional.ofNullable(hasHeardOldest ? null : belowOldest);
  }

  void refuse(Greeting greeting, String address, String why) {
    refusals.refused("refuses %s at %s, %s".formatted(greeting.from(), address, why));
  }

  /** Passes a peer's frames on, until the floor rises past its release. */
  Consumer<ByteBuffer> guard(Greeting peer, Connection connection, Consumer<ByteBuffer> frames) {
    var theirs = FeatureLevel.nearest(peer.levels().newest());
    if (theirs == FeatureLevel.NEWEST || Greeting.knowsNoFloor(peer.purpose())) return frames;
    return frame -> {
      if (levels.admits(peer.from(), theirs, System.nanoTime())) frames.accept(frame);
      else connection.close();
    };
  }
}
