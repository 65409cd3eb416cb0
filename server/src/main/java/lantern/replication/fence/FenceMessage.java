package lantern.replication.fence;

import java.util.List;
import lantern.base.cluster.Lives;
import lantern.base.cluster.Region;
import lantern.base.peer.WireReader;
import lantern.base.peer.WireWriter;
import lantern.base.topic.Epoch;
import lantern.replication.history.Tenure;

/**
 * All that one end of a link has to say. It is sent first, and again whenever it changes. Release
 * 0.8.0 sends and reads it only up to {@code former}.
 *
 * @param isFenced the sender's fence is on its disk
 * @param yours the tenure in the sender's copy of the receiver's home, if the receiver runs 0.8.0
 *     or both are of one raised life. Otherwise 0
 * @param successor for 0.8.0: the heir that works where the sender lists that home, or 0
 * @param life that of the sender's folder, or {@link #UNNUMBERED}
 * @param hasBegun it is not fenced, and its life is confirmed or in its log
 * @param lives of the homes for which it has any number above 1
 * @param yourAddresses where the sender's config file lists the receiver
 * @param homeAddresses where it lists all of the receiver's home, if it raises that home's life or
 *     hears it in another epoch
 * @param yourEpoch that in which the receiver's home works where the sender lists it, or none
 */
record FenceMessage(
    Region home,
    Holding holding,
    boolean isFenced,
    long yours,
    long successor,
    FormerFence former,
    int life,
    boolean isConfirmed,
    boolean hasBegun,
    List<HomeLife> lives,
    List<String> yourAddresses,
    List<String> homeAddresses,
    Epoch yourEpoch) {
  /** The sender runs 0.8.0. */
  static final int UNNUMBERED = 0;

  long tenure() {
    return holding.tenure().id();
  }

  boolean hearsTheHome() {
    return !yourEpoch.equals(Epoch.NONE);
  }

  int lifeOrFirst() {
    return Math.max(life, Lives.FIRST);
  }

  HomeLife on(Region region) {
    return lives.stream()
        .filter(it -> it.home().equals(region))
        .findAny()
        .orElse(HomeLife.first(region));
  }

  static FenceMessage decode(WireReader in) {
    in.kind(1);
    var home = new Region(in.text());
    var holding = Holding.read(in);
    boolean isFenced = in.flag();
    for (int retired = 0; retired < 3; retired++) in.flag();
    long yours = in.int64();
    long successor = in.int64();
    in.int64();
    var former = FormerFence.read(in);
    boolean isNumbered = in.hasMore();
    return new FenceMessage(
        home,
        holding,
        isFenced,
        yours,
        successor,
        former,
        isNumbered ? Tenure.readLife(in) : UNNUMBERED,
        !isNumbered || in.flag(),
        isNumbered && in.flag(),
        isNumbered ? in.list(() -> HomeLife.read(in)) : List.of(),
        isNumbered ? in.packed(in::text) : List.of(),
        isNumbered ? in.packed(in::text) : List.of(),
        isNumbered ? new Epoch(in.int64()) : Epoch.NONE);
  }

  byte[] encode() {
    var out = new WireWriter().number(0).text(home.name());
    holding.write(out);
    // Three retired flags and a retired number, which 0.8.0 still reads.
    out.flag(isFenced).flag(false).flag(false).flag(false);
    former.write(out.int64(yours).int64(successor).int64(0));
    out.number(life).flag(isConfirmed).flag(hasBegun);
    out.list(lives, it -> it.write(out)).packed(yourAddresses, out::text);
    return out.packed(homeAddresses, out::text).int64(yourEpoch.value()).toBytes();
  }
}
