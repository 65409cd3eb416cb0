package lantern.sim;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.Consumer;
import java.util.stream.Stream;
import lantern.base.admission.Draft;
import lantern.base.admission.Outcome;
import lantern.base.topic.Keep;
import lantern.base.topic.Topic;

/** The publishers of a world. */
public final class Author {
  /** Starts the data of each event that is kept, which is for longer than any run lasts. */
  static final String KEPT = "kept value ";

  private final World world;
  private long attempts;
  private long keys;
  private boolean writing;

  /** About how many fields each event has. With many, lanes come to use dictionaries. */
  public int fields;

  /** Whether its events are much alike, as a widget's values are, so that watchers get deltas. */
  public boolean widgets;

  /** Whether some of its publishes are resets, and some topics have owners. */
  public boolean resets;

  /** Whether some of its publishes are kept values. */
  public boolean keeps;

  Author(World world) {
    this.world = world;
  }

  public Draft draft(Topic topic) {
    return draft(topic, null, OptionalLong.empty());
  }

  public Draft draft(Topic topic, String key, OptionalLong seq) {
    return new Draft(topic, data().getBytes(UTF_8), key == null ? null : key.getBytes(UTF_8), seq);
  }

  public Draft kept(Topic topic) {
    byte[] data = (KEPT + data()).getBytes(UTF_8);
    data = Arrays.copyOf(data, Math.min(data.length, Keep.MAX_DATA_BYTES));
    return new Draft(topic, data, null, OptionalLong.empty()).keptFor(Keep.MAX_SECONDS);
  }

  /** An event that takes so many bytes even when it is compressed. */
  public Draft noise(Topic topic, int bytes) {
    byte[] data = new byte[bytes];
    world.random.nextBytes(data);
    return new Draft(topic, data, null, OptionalLong.empty());
  }

  public Draft reset(Topic topic, OptionalLong seq) {
    return Draft.reset(topic, ("reset" + attempts++).getBytes(UTF_8), seq).allowedToSkip();
  }

  private String data() {
    var data = new StringBuilder().append(attempts++);
    for (int left = fields == 0 ? 0 : world.random.nextInt(2 * fields); left > 0; left--) {
      data.append(",\"card\":{\"column\":\"in progress\",\"rank\":").append(world.random.nextInt());
    }
    if (widgets) data.append(",\"queue\":{\"state\":\"open\"}".repeat(12));
    return data.toString();
  }

  /** One attempt. There is no answer if the replica dies first, or is in the wrong region. */
  public void publish(Host via, List<Draft> drafts, Consumer<List<Outcome>> answer) {
    publish(via, drafts, List.of(), answer);
  }

  /**
   * @param ballast adds to the request's bytes. It is for topics that nobody reads, and no judge
   *     sees it
   */
  public void publish(
      Host via, List<Draft> drafts, List<Draft> ballast, Consumer<List<Outcome>> answer) {
    var process = via.running();
    if (process == null) return;
    if (!drafts.stream().allMatch(it -> process.keeps(it.topic().home()))) return;
    long askedAtNanos = world.time.nowNanos();
    var answers = new ArrayList<List<Outcome>>();
    var request =
        ballast.isEmpty() ? drafts : Stream.concat(drafts.stream(), ballast.stream()).toList();
    var fenceCheck = world.fenceJudge.asked(process, drafts);
    Consumer<List<Outcome>> judged =
        outcomes -> {
          fenceCheck.accept(outcomes);
          Judge.require(
              answers.isEmpty() && outcomes.size() == request.size(),
              "each draft is answered once");
          answers.add(outcomes);
          for (int i = 0; i < drafts.size(); i++)
            world.judge.answered(drafts.get(i), outcomes.get(i));
          world.time.after(0, () -> answer.accept(outcomes));
        };
    process.takePublish(
        () -> {
          drafts.forEach(world.judge::asked);
          process.publish(request, process.nowNanos(), judged);
        });
    world.time.after(
        SECONDS.toNanos(5),
        () -> {
          boolean excused =
              process.hasEnded() || process.isPaused() || process.disturbedAtNanos >= askedAtNanos;
          Judge.require(excused || !answers.isEmpty(), "every publish is answered within 5 s");
        });
  }

  /** Publishes a mix of requests through random replicas, until {@link #stop}. */
  public void start(long meanGapNanos) {
    writing = true;
    if (resets) Owners.contend(world);
    write(meanGapNanos);
  }

  public void stop() {
    writing = false;
  }

  boolean isWriting() {
    return writing;
  }

  private void write(long meanGapNanos) {
    if (!writing) return;
    var random = world.random;
    var drafts = new ArrayList<Draft>();
    for (int left = random.nextInt(4) == 0 ? random.nextInt(2, 6) : 1; left > 0; left--) {
      var topic = world.any(world.topics);
      String key =
          random.nextInt(3) == 0 ? null : "k" + (random.nextInt(10) == 0 ? keys - 1 : keys++);
      var seq =
          random.nextInt(8) == 0
              ? OptionalLong.of(world.judge.head(topic) + random.nextInt(1, 3))
              : OptionalLong.empty();
      boolean isReset = resets && random.nextInt(30) == 0;
      drafts.add(isReset ? reset(topic, seq) : draft(topic, key, seq));
      if (keeps && random.nextInt(4) == 0) drafts.add(kept(topic));
    }
    insist(drafts, 3);
    world.time.after((long) (meanGapNanos * random.nextExponential()), () -> write(meanGapNanos));
  }

  /**
   * Retries what has a key, sometimes without waiting for the answer, as an impatient client would.
   */
  private void insist(List<Draft> drafts, int triesLeft) {
    if (drafts.isEmpty() || triesLeft == 0) return;
    Runnable retry =
        () ->
            insist(
                drafts.stream()
                    .filter(draft -> draft.key() != null && !draft.isReset())
                    .map(draft -> draft(draft.topic(), new String(draft.key(), UTF_8), draft.seq()))
                    .toList(),
                triesLeft - 1);
    if (world.random.nextInt(10) == 0)
      world.time.after(world.random.nextLong(MILLISECONDS.toNanos(300)), retry);
    publish(
        world.any(world.hosts()),
        drafts,
        outcomes -> {
          if (outcomes.stream().anyMatch(Outcome.Unknown.class::isInstance)) retry.run();
        });
  }
}
