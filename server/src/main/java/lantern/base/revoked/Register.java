package lantern.base.revoked;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SequencedMap;
import java.util.function.ToLongFunction;
import lantern.base.cluster.LaneId;
import lantern.base.cluster.Region;
import lantern.base.cluster.Topology;
import lantern.base.topic.Epoch;
import lantern.base.topic.Topic;

/**
 * A home's notices, kept for ever under their numbers. Tables hold no topic's name, so nothing else
 * could list its revocations. Each record is a head in the notices' lane, whatever lane its name
 * would have, and is written in the same batch as its notice. The names are disk formats.
 */
public final class Register {
  /**
   * Which notices have rows. Those that a leader of 0.6.0 stored have none.
   *
   * @param first the lowest number that has one, or 0
   */
  public record Extent(long first, long rows) {}

  private final Region home;
  private final Topology topology;
  private final Topic notices;

  public Register(Region home, Topology topology) {
    this.home = home;
    this.topology = topology;
    this.notices = Revocation.noticesOf(home);
  }

  public Topic notices() {
    return notices;
  }

  public LaneId lane() {
    return notices.lane(topology);
  }

  /** Its head is a {@link WholeMark}, once that epoch's register has the earlier revocations. */
  public Topic wholeMark(Epoch epoch) {
    return Topic.hiddenIn(lane(), "register/whole/" + epoch + "/", topology);
  }

  /**
   * The heads to raise, to record {@link RegisterPage#unbrokenSecond} and {@link
   * RegisterPage#provenSecond}.
   *
   * @param recoveryTerm of the last recovery that kept the epoch, or 0
   */
  public Map<Topic, Long> unbrokenFrom(long second, Epoch epoch, long recoveryTerm) {
    var marks = new LinkedHashMap<Topic, Long>();
    marks.put(unbrokenMark(epoch, recoveryTerm), WholeMark.END_SECOND - second);
    marks.put(provenMark(epoch), WholeMark.END_SECOND - second);
    return marks;
  }

  public Extent extent(ToLongFunction<Topic> heads) {
    return new Extent(heads.applyAsLong(record("first")), heads.applyAsLong(record("rows")));
  }

  /** Whether it has that revocation, or a stronger one. */
  public boolean has(Revocation revocation, ToLongFunction<Topic> heads) {
    return heads.applyAsLong(record(revocation.key().toString())) >= revocation.before();
  }

  /** The heads to raise for those notices, by their numbers. There is at least one. */
  public Map<Topic, Long> recordsOf(SequencedMap<Long, Revocation> added, Extent before) {
    var records = new LinkedHashMap<Topic, Long>();
    if (before.first == 0) records.put(record("first"), added.firstEntry().getKey());
    records.put(record("rows"), before.rows + added.size());
    added.forEach(
        (number, revocation) -> {
          records.merge(record(revocation.key().toString()), revocation.before(), Math::max);
          var row = RegisterPage.rowOf(revocation);
          for (int i = 0; i < row.size(); i++) records.put(word(number, i), row.get(i));
        });
    return records;
  }

  /**
   * @param recoveryTerm of the last recovery that kept the epoch, or 0. It is no lower than the
   *     wall clock was then, in milliseconds
   */
  public RegisterPage page(
      RegisterPage.Wanted wanted, Epoch epoch, long recoveryTerm, ToLongFunction<Topic> heads) {
    long last = heads.applyAsLong(notices);
    var extent = extent(heads);
    long after = Math.max(wanted.after(), extent.first == 0 ? last : extent.first - 1);
    long through = Math.min(last, after + wanted.maxRows());
    var words = new ArrayList<Long>();
    for (long number = after + 1; number <= through; number++) {
      for (int i = 0; i < RegisterPage.ROW_WORDS; i++)
        words.add(heads.applyAsLong(word(number, i)));
    }
    long mark = heads.applyAsLong(wholeMark(epoch));
    long unbroken =
        Math.min(
            Math.max(epoch.second(), recoveryTerm / 1000),
            WholeMark.END_SECOND - heads.applyAsLong(unbrokenMark(epoch, recoveryTerm)));
    long proven =
        Math.min(epoch.second(), WholeMark.END_SECOND - heads.applyAsLong(provenMark(epoch)));
    return new RegisterPage(
        epoch, last, through, last - extent.rows, mark, unbroken, proven, words);
  }

  private Topic unbrokenMark(Epoch epoch, long recoveryTerm) {
    return Topic.hiddenIn(
        lane(), "register/unbroken/" + epoch + "/" + recoveryTerm + "/", topology);
  }

  private Topic provenMark(Epoch epoch) {
    return Topic.hiddenIn(lane(), "register/proven/" + epoch + "/", topology);
  }

  private Topic word(long number, int index) {
    return record(number + "/" + index);
  }

  private Topic record(String name) {
    return Topic.hidden(home.name(), "register/" + name).orElseThrow();
  }
}
