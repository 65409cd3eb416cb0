package lantern.base.batch;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import lantern.base.cluster.LaneId;
import lantern.base.topic.Topics;
import lantern.base.topic.Topics.Page;

/** Packs the pages of any {@link Topics}, with no compression and no budget. */
public record PlainReader(Topics topics) implements Topics.Reader {
  @Override
  public void read(Topics.Read read, Consumer<Topics.Answer> answer) {
    topics.read(read, page -> answer.accept(pack(page)));
  }

  @Override
  public void release(Topics.Answer answer) {}

  @Override
  public void holdForReplay(LaneId lane) {}

  @Override
  public void close() {}

  private static Topics.Answer pack(Page page) {
    if (!(page instanceof Page.Events(var events, var head)) || events.isEmpty()) return page;
    var out = ByteBuffer.allocate((int) page.heapBytes());
    for (var event : events) {
      Batch.putNumber(out, (long) event.data().length << Batch.FLAG_BITS);
      out.put(event.data());
    }
    var part = new Page.Part(null, events.size(), Arrays.copyOf(out.array(), out.position()));
    return new Page.Packed(events.getFirst().seq(), List.of(part), head);
  }
}
