package lantern.sim;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import lantern.base.admission.FeedSwitch;
import lantern.base.admission.Outcome;
import lantern.base.admission.PublishService;
import lantern.base.topic.Feed;

/** Those who turn a world's feeds on and off, and read them. */
public final class Indexers {
  private static final long RETRY_NANOS = MILLISECONDS.toNanos(500);

  private final World world;
  private final SplittableRandom random;
  private final boolean switchesOff;

  private Indexers(World world, SplittableRandom random) {
    this.world = world;
    this.random = random;
    this.switchesOff = random.nextInt(3) == 0;
  }

  /**
   * Call it once the author has started. Two seeds in three get a feed or two, so that batches with
   * no label are met too.
   */
  static void start(World world, long seed) {
    var random = new SplittableRandom(~seed);
    if (random.nextInt(3) == 0) return;
    var indexers = new Indexers(world, random);
    var topic = world.topics.get(random.nextInt(world.topics.size()));
    var feeds = new ArrayList<>(List.of(new Feed(topic.project()), new Feed(topic.home().name())));
    if (random.nextBoolean()) feeds.remove(random.nextInt(2));
    for (var feed : feeds) {
      world.feedParts.addAll(feed.parts());
      indexers.keep(feed, true);
    }
    world.view(feeds.getFirst().parts(), world.keeping(topic.home(), world.hosts()));
  }

  /** One attempt, as a client port makes it. There is no answer if the port would refuse it. */
  public static void turn(Feed feed, boolean isOn, Host via, Consumer<List<Outcome>> answer) {
    var process = via.running();
    if (process == null || !process.hasFeeds()) return;
    new FeedSwitch(feed, isOn).start(door(via), process::nowNanos, answer);
  }

  /** No judge follows the tickets' own topic. */
  public static PublishService door(Host via) {
    return (drafts, _, answer) -> {
      if (drafts.getFirst().topic().isPart()) via.world.author.publish(via, drafts, answer);
      else if (via.running() != null && via.running().keeps(drafts.getFirst().topic().home()))
        via.world.author.publish(via, List.of(), drafts, answer);
    };
  }

  /** Repeats the switch from time to time, as it must if its home may lose its history. */
  private void keep(Feed feed, boolean isOn) {
    if (!world.author.isWriting()) return;
    var hosts = world.hosts();
    turn(feed, isOn, hosts.get(random.nextInt(hosts.size())), _ -> {});
    boolean isDone =
        feed.parts().stream().allMatch(part -> Feed.isOnAt(world.judge.head(part)) == isOn);
    boolean next = (isDone && switchesOff) ? !isOn || random.nextBoolean() : isOn;
    long waitNanos = isDone && isOn ? random.nextLong(SECONDS.toNanos(15)) : RETRY_NANOS;
    world.time.after(waitNanos, () -> keep(feed, next));
  }
}
