package lantern.sim.cost;

import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import lantern.base.topic.Cursor;
import lantern.base.topic.Epoch;
import lantern.base.topic.Topic;
import lantern.base.topic.Topics;
import lantern.sim.Instance;

/** What a port sees of the stored events. The thread that hands it a page or an event pays. */
record PaidTopics(Instance process, Scoreboard scores) implements Topics {
  @Override
  public void read(Read read, Consumer<Page> answer) {
    scores.add(Scoreboard.Count.LOG_READS, 1);
    boolean isRemote = process.upstream().takes(read.topic());
    process
        .topics()
        .read(
            read,
            page -> {
              process.host.processor.charge(isRemote ? Price.REMOTE_READ : Price.LOG_READ, 1);
              answer.accept(page);
            });
  }

  @Override
  public Tap tap(Consumer<List<Change>> sink) {
    return process
        .topics()
        .tap(
            changes -> {
              process.host.processor.charge(Price.HAND_EVENT_TO_PORT, changes.size());
              sink.accept(changes);
            });
  }

  @Override
  public Optional<Cursor> head(Topic topic) {
    return process.topics().head(topic);
  }

  @Override
  public Epoch quietSince(Topic topic, Cursor head) {
    return process.topics().quietSince(topic, head);
  }

  @Override
  public boolean fetch(Topic topic, Runnable then) {
    return process.topics().fetch(topic, then);
  }

  @Override
  public boolean fetchFor(String user, Topic topic, Runnable then) {
    return process.topics().fetchFor(user, topic, then);
  }

  @Override
  public void holdForReplay(Topic topic) {
    process.topics().holdForReplay(topic);
  }

  @Override
  public void backlog(long moreBytes) {
    process.topics().backlog(moreBytes);
  }
}
