package lantern.lab.bench;

import com.fasterxml.jackson.annotation.JsonSubTypes;
import com.fasterxml.jackson.annotation.JsonSubTypes.Type;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import java.util.List;
import java.util.Map;
import lantern.lab.bench.load.RunPlan;
import lantern.lab.bench.load.RunPlan.Share;
import lantern.lab.bench.report.Audit.Marks;
import lantern.lab.bench.report.Measurements;
import lantern.lab.bench.report.RunResult.ClockOffset;

/** What the leader and a worker tell each other, in the order of a run. */
@JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME)
@JsonSubTypes({
  @Type(Note.Hello.class),
  @Type(Note.Ping.class),
  @Type(Note.Pong.class),
  @Type(Note.Assign.class),
  @Type(Note.Ready.class),
  @Type(Note.Start.class),
  @Type(Note.Second.class),
  @Type(Note.Stop.class),
  @Type(Note.Acknowledged.class),
  @Type(Note.Count.class),
  @Type(Note.Held.class),
  @Type(Note.Explain.class),
  @Type(Note.Explained.class),
  @Type(Note.Own.class),
  @Type(Note.Bye.class),
  @Type(Note.Failed.class)
})
sealed interface Note {
  /** The worker acts for these regions; for all, if it names none. */
  record Hello(List<String> regions) implements Note {}

  record Ping(long sentMicros) implements Note {}

  record Pong(long sentMicros, long leaderMicros) implements Note {}

  record Assign(RunPlan plan, List<Share> shares) implements Note {}

  record Ready(ClockOffset clock) implements Note {}

  record Start(long atMicros) implements Note {}

  record Second(long second, Measurements.Packed tally) implements Note {}

  /** Publish no more. Answered by {@link Acknowledged}. */
  record Stop() implements Note {}

  record Acknowledged(Marks marks) implements Note {}

  /** Say what the viewers have. Answered by {@link Held}. */
  record Count() implements Note {}

  record Held(List<Marks> marks) implements Note {}

  /** Describe the viewers that are short of these topics' heads. Answered by {@link Explained}. */
  record Explain(Map<Integer, Integer> heads) implements Note {}

  record Explained(List<String> viewers) implements Note {}

  /** The worker's own tallies once more, by the first second of each phase. */
  record Own(String host, Map<Long, Measurements.Packed> phases) implements Note {}

  /** Answered in kind, after the last tallies. The leader then closes the connection. */
  record Bye() implements Note {}

  /** Fails the run whenever it comes. The leader takes a lost connection for one. */
  record Failed(String cause) implements Note {}
}
