package lantern.node.net;

import java.nio.ByteBuffer;
import java.util.function.Consumer;
import lantern.base.cluster.FeatureLevel;
import lantern.base.cluster.Levels;

/** Judges whether a peer's release can work with this process, and tells both ends why not. */
final class Releases {
  final RecentRefusals<String> refusals = new RecentRefusals<>(advice -> advice);
  private volatile Levels levels = new Levels(Levels.Release.THIS, Levels.Folder.NONE);

  void judgeBy(Levels own) {
    levels = own;
  }

  /** A roll call knows no floor. It stops a machine from an old image, which has an old release. */
  Greeting.Range own(long purpose) {
    var floor = Greeting.isRollCall(purpose) ? FeatureLevel.BASE : levels.floor();
    return new Greeting.Range(floor.number(), levels.release().newest().number());
  }

  /** If not, operators are told. */
  boolean fits(Greeting greeting, String address) {
    var theirs = greeting.levels();
    var own = own(greeting.purpose());
    if (theirs.overlaps(own)) return true;
    String why =
        theirs.floor() > own.newest()
            ? "which needs feature level %d. This process is too old for that; upgrade it"
                .formatted(theirs.floor())
            : "which is too old: " + wayUp(theirs);
    refuse(greeting, address, why);
    return false;
  }

  void refuse(Greeting greeting, String address, String why) {
    refusals.refused("refuses %s at %s, %s".formatted(greeting.from(), address, why));
  }

  /**
   * Releases up to 0.5.0 read no reason in an answer. They do log the name of a cluster that is not
   * theirs, and show it in their status, so the reason goes in that name's place.
   */
  Greeting explained(Greeting answer, Greeting caller) {
    var theirs = caller.levels();
    if (theirs.overlaps(answer.levels()) || theirs.newest() > FeatureLevel.BASE.number())
      return answer;
    return new Greeting(
        new Greeting.Range(FeatureLevel.BASE.number(), answer.levels().newest()),
        answer.from(),
        answer.to(),
        "in fact the same cluster, but THIS PROCESS IS TOO OLD: " + wayUp(theirs),
        answer.purpose());
  }

  /** Passes a peer's frames on, until the floor rises past its release. */
  Consumer<ByteBuffer> guard(Greeting peer, Connection connection, Consumer<ByteBuffer> frames) {
    var theirs = FeatureLevel.nearest(peer.levels().newest());
    if (theirs == FeatureLevel.NEWEST || peer.isRollCall()) return frames;
    return frame -> {
      if (levels.admits(peer.from(), theirs, System.nanoTime())) frames.accept(frame);
      else connection.close();
    };
  }

  private String wayUp(Greeting.Range theirs) {
    var floor = levels.floor();
    if (theirs.newest() < FeatureLevel.BASE.number() && floor == FeatureLevel.BASE) {
      return "Lantern 0.4.0 and earlier cannot work beside 0.6.0 and later. Upgrade every process to 0.5.0 first";
    }
    return "the cluster has moved on to feature level %d, and needs Lantern %s or later"
        .formatted(floor.number(), floor.firstRelease());
  }
}
