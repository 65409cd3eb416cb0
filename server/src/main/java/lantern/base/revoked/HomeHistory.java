package lantern.base.revoked;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.List;
import lantern.base.cluster.LaneId;
import lantern.base.cluster.Region;
import lantern.base.cluster.Topology;
import lantern.base.topic.Epoch;
import lantern.base.topic.Sha256;
import lantern.base.topic.Topic;

/**
 * A time in which a home has lost nothing. What it has copied is recorded under this history's
 * name, so no record outlasts a loss. The names are disk formats.
 *
 * @param epochs one for each lane, in order
 */
public record HomeHistory(Region home, List<Epoch> epochs) {
  /** Its head is a {@link WholeMark}, once the lane has its part of the earlier revocations. */
  public Topic wholeMark(LaneId lane, Topology topology) {
    return Topic.hiddenIn(lane, "whole/" + name() + "/", topology);
  }

  /** Its head is the last number of that register which has been stored here. */
  public Topic copiedFrom(Region donor, Epoch itsEpoch) {
    return Topic.hidden(home.name(), "copied/%s/%s/%s".formatted(name(), donor, itsEpoch))
        .orElseThrow();
  }

  private String name() {
    return Long.toHexString(Sha256.of(epochs.toString().getBytes(UTF_8)).getLong());
  }
}
