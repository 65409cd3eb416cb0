package lantern.slices.consume;

import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import lantern.base.cluster.Region;
import lantern.base.topic.Cursor;
import lantern.base.topic.Freshness;
import lantern.base.topic.Topic;
import lantern.base.topic.Topics;
import org.jspecify.annotations.Nullable;

/**
 * What the client port of a replica in a column sees: the lanes that it keeps, from its own index,
 * and the rest from slices. A lane's route never changes while the process runs, so no subscriber
 * is switched over, and the index of another column's lane is never asked, whatever it still holds.
 */
public record RoutedTopics(Topics kept, Freshness keptFreshness, Upstream taken)
    implements Topics, Freshness {
  /** A home is as fresh as its stalest column. */
  @Override
  public Standing of(Region home) {
    return taken.worstOf(keptFreshness.of(home), home);
  }

  @Override
  public Optional<Cursor> head(Topic topic) {
    return routeOf(topic).head(topic);
  }

  @Override
  public boolean hasEventIn(Topic topic, Cursor head) {
    return routeOf(topic).hasEventIn(topic, head);
  }

  @Override
  public boolean fetch(Topic topic, Runnable then) {
    return routeOf(topic).fetch(topic, then);
  }

  @Override
  public boolean fetchFor(@Nullable String user, Topic topic, Runnable then) {
    return routeOf(topic).fetchFor(user, topic, then);
  }

  @Override
  public void read(Read read, Consumer<Page> answer) {
    routeOf(read.topic()).read(read, answer);
  }

  @Override
  public void backlog(long moreBytes) {
    kept.backlog(moreBytes);
    taken.backlog(moreBytes);
  }

  @Override
  public Tap tap(Consumer<List<Change>> sink) {
    var lock = new Object();
    Consumer<List<Change>> oneAtATime =
        changes -> {
          synchronized (lock) {
            sink.accept(changes);
          }
        };
    return new RoutedTap(taken, kept.tap(oneAtATime), taken.tap(oneAtATime));
  }

  private Topics routeOf(Topic topic) {
    return taken.takes(topic) ? taken : kept;
  }

  private record RoutedTap(Upstream upstream, Tap ofKept, Tap ofTaken) implements Tap {
    @Override
    public Optional<Cursor> watch(Topic topic) {
      return routeOf(topic).watch(topic);
    }

    @Override
    public void unwatch(Topic topic) {
      routeOf(topic).unwatch(topic);
    }

    @Override
    public void taken(List<Change> changes) {
      var topic =
          switch (changes.getFirst()) {
            case Change.Published published -> published.event().topic();
            case Change.Jumped jumped -> jumped.topic();
          };
      routeOf(topic).taken(changes);
    }

    @Override
    public void setBusy(boolean isBusy) {
      ofKept.setBusy(isBusy);
      ofTaken.setBusy(isBusy);
    }

    private Tap routeOf(Topic topic) {
      return upstream.takes(topic) ? ofTaken : ofKept;
    }
  }
}
