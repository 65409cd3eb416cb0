package lantern.sim.cost;

import java.util.function.Consumer;
import lantern.base.cluster.LaneId;
import lantern.base.topic.Topics;

/** Charges a replica for the pages that it reads for another column. */
public record PaidReader(Topics.Reader reader, Processor processor) implements Topics.Reader {
  @Override
  public void read(Topics.Read read, Consumer<Topics.Answer> answer) {
    processor.charge(Price.REMOTE_READ, 1);
    reader.read(
        read,
        page -> {
          processor.charge(Price.LOG_READ, 1);
          answer.accept(page);
        });
  }

  @Override
  public void release(Topics.Answer answer) {
    reader.release(answer);
  }

  @Override
  public void holdForReplay(LaneId lane) {
    reader.holdForReplay(lane);
  }

  @Override
  public void close() {
    reader.close();
  }
}
