package lantern.edge.port.publishing;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.netty.buffer.ByteBuf;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ScheduledFuture;
import lantern.base.access.Grant;
import lantern.base.access.Verdict;
import lantern.base.admission.AdmissionController;
import lantern.base.admission.Draft;
import lantern.base.admission.Outcome;
import lantern.base.admission.PublishService;
import lantern.base.cluster.Region;
import lantern.base.topic.Topic;
import lantern.edge.delivery.ErrorCode;
import lantern.edge.port.limits.ClientAdmission;
import lantern.edge.port.limits.Counters;
import lantern.edge.port.protocol.ArrivalWindow;
import lantern.edge.port.protocol.Exchange;
import lantern.edge.port.protocol.HttpReply;
import lantern.edge.port.protocol.Opening;
import lantern.edge.port.protocol.PlainPublish;
import lantern.edge.port.protocol.PublishBody;
import lantern.edge.port.protocol.Refusal;
import lantern.edge.port.protocol.RevokedTokens;
import lantern.edge.port.protocol.TopicNames;
import org.jspecify.annotations.Nullable;

/** Takes one thread's requests to {@code POST /v1/publish} through its door, and answers them. */
public final class Publishes {
  /** The connection that a request came on. */
  public interface Asker {
    /** Or has finished sending, which looks the same until it is answered. */
    boolean hasLeft();

    /** See {@link Screen#isStale}. */
    boolean isStale();

    void answer(Exchange exchange, HttpReply reply);

    /** Answers a request that was never decoded, in its turn. */
    void answerNext(HttpReply reply);

    /** Sends no reply until the result is run. Null if it is holding its replies already. */
    @Nullable Runnable holdReplies();
  }

  private interface Step {
    void run() throws Refusal;
  }

  /** Refusals that fall due within this time share a beat. */
  private static final long ALARM_MIN_NANOS = 2_000_000;

  /** Of a request's objects, beside its text. */
  private static final int CALL_BYTES = 512;

  public final PublishReplies replies;
  public final PublishBeat beat;

  private final TopicNames names;
  private final List<Region> homes;
  private final ClientAdmission admission;
  private final ScheduledExecutorService loop;
  private final InstantSource wallClock;
  private final RevokedTokens revoked;
  private final AdmissionController door;
  private final Brake brake = new Brake(System.nanoTime());
  private final RefusedLately refusedLately = new RefusedLately();
  private @Nullable ScheduledFuture<?> alarm;
  private long alarmAtNanos;

  /** Of requests that wait while their token is held against revocations. */
  private long unjudgedBytes;

  /**
   * @param isForPublishers the loop serves no subscribers
   */
  public Publishes(
      TopicNames names,
      PublishService publisher,
      InstantSource wallClock,
      RevokedTokens revoked,
      ClientAdmission admission,
      Counters results,
      ScheduledExecutorService loop,
      boolean isForPublishers) {
    this.names = names;
    this.homes = names.topology().regionsView();
    this.admission = admission;
    this.loop = loop;
    this.wallClock = wallClock;
    this.revoked = revoked;
    this.replies =
        new PublishReplies(results, admission.publishRequests, admission.meters.refusals);
    this.beat = new PublishBeat(publisher, loop, isForPublishers, this::turn);
    this.door =
        new AdmissionController(beat, admission.publishBytes, names.region(), admission::doorNanos);
  }

  /** Whether the request will be refused, whatever the rest of its text is. */
  public boolean turnsAway(Upload upload, Asker asker) {
    if (!door.isRefusing() && !asker.isStale()) return false;
    return upload.opening(homes) instanceof Opening opening
        && (asker.isStale() || turnsAway(opening, upload.length()));
  }

  /**
   * The same for a request that has not been decoded. If so, it is stepped over and answered. Each
   * of a long pipeline then costs a fraction of what decoding it would.
   */
  public boolean skim(ByteBuf in, Asker asker) {
    if (!door.isRefusing() || !(PlainPublish.at(in) instanceof PlainPublish plain)) return false;
    var opening = Opening.of(plain.body(), homes);
    if (opening == null || !turnsAway(opening, plain.body().length())) return false;
    beat.noteRequest();
    in.skipBytes(plain.bytes());
    slowDown(asker, plain.bytes(), beat.cameAtNanos());
    asker.answerNext(refusalOf(opening));
    return true;
  }

  /** Takes a request whose text is whole. */
  public void publish(Upload upload, ArrivalWindow window, Exchange exchange, Asker asker)
      throws Refusal {
    take(upload);
    var call = new Call(upload, exchange, asker);
    whenJudged(call, () -> publish(call, window));
  }

  /** The same for a request to {@code POST /v1/revoke}. */
  public void revoke(Upload upload, Exchange exchange, Asker asker) throws Refusal {
    take(upload);
    var call =
        new RevokeCall(names, admission.meters.revocations, reply -> asker.answer(exchange, reply));
    Grant grant = upload.grant();
    whenJudged(
        new Call(upload, exchange, asker),
        () ->
            call.start(upload.parseRevocation(wallClock.millis()), grant, revoked, door::publish));
  }

  /** The same for a request to {@code POST /v1/feeds}. */
  public void switchFeed(Upload upload, Exchange exchange, Asker asker) throws Refusal {
    take(upload);
    Grant grant = upload.grant();
    whenJudged(
        new Call(upload, exchange, asker),
        () ->
            FeedCall.of(upload.parseSwitch(), grant, names, revoked)
                .start(door::publish, reply -> asker.answer(exchange, reply)));
  }

  private void take(Upload upload) throws Refusal {
    if (!admission.takesPublishes()) throw admission.refuse(ClientAdmission.Reason.STOPPING);
    // A body may take any time to come.
    if (wallClock.millis() >= upload.grant().expiresAtEpochMillis()) {
      throw Refusal.unauthorized(Verdict.EXPIRED);
    }
    upload.finish();
    beat.noteRequest();
  }

  private void whenJudged(Call call, Step step) throws Refusal {
    if (revoked.fetch(call.upload.grant().id(), () -> call.resume(step))) {
      step.run();
      return;
    }
    if (unjudgedBytes > PublishBody.MAX_BYTES)
      throw admission.refuse(ClientAdmission.Reason.MEMORY);
    call.waitingBytes = CALL_BYTES + call.upload.heldBytes();
    unjudgedBytes += call.waitingBytes;
  }

  private void publish(Call call, ArrivalWindow window) throws Refusal {
    Upload upload = call.upload;
    // Read after the call's own time, so that a pause between the two cannot extend the window.
    long nowMillis = admission.windowClock.millis(wallClock.millis());
    if (upload.isTurnedAway()) {
      call.refuse();
    } else if (!window.contains(nowMillis)) {
      upload.discard();
      replies.countRefused(window.codeIfMissed(), 1);
      call.asker.answer(call.exchange, window.missedAt(admission.windowClock, nowMillis));
    } else if (!door.isOpen() && upload.opening(homes) instanceof Opening opening) {
      long bytes = (long) upload.length() + upload.grant().extraBytes();
      door.knock(opening.party(), bytes, call.askedAtNanos, call);
    } else {
      door.publish(call.parse(), call.askedAtNanos, call::answer);
    }
  }

  private boolean turnsAway(Opening opening, int bytes) {
    boolean isRetry = refusedLately.contains(opening.identity());
    return door.turnsAway(opening.party(), bytes, isRetry, beat.cameAtNanos());
  }

  private HttpReply refusalOf(Opening opening) {
    refusedLately.add(opening.identity());
    return replies.turnedAway(opening.party());
  }

  private void slowDown(Asker asker, int requestBytes, long askedAtNanos) {
    if (asker.holdReplies() instanceof Runnable release) {
      brake.add(release, requestBytes, askedAtNanos - beat.lastPassNanos(), System.nanoTime());
    }
  }

  private void turn() {
    long nowNanos = System.nanoTime();
    if (beat.isBehind()) door.noteOverload(nowNanos);
    long nextNanos = Math.min(door.turn(admission.doorNanos()), brake.turn(nowNanos));
    if (door.hasWaiting() || brake.isHolding() || beat.isBehind())
      admission.turnstile.noteCrowd(nowNanos);
    if (nextNanos == Long.MAX_VALUE || (alarm != null && alarmAtNanos <= nextNanos)) return;
    if (alarm != null) alarm.cancel(false);
    alarmAtNanos = nextNanos;
    alarm = loop.schedule(this::ring, Math.max(nextNanos - nowNanos, ALARM_MIN_NANOS), NANOSECONDS);
  }

  private void ring() {
    alarm = null;
    beat.wake();
  }

  /** One request, from its last byte until its reply. */
  private final class Call implements AdmissionController.Caller {
    final long askedAtNanos;
    private final Upload upload;
    private final Exchange exchange;
    private final Asker asker;

    // All that the reply needs. The drafts' data must be free to go as each part is answered.
    private List<Topic> topics = List.of();
    private boolean isArray;
    private @Nullable PublishBill bill;

    private int waitingBytes;

    Call(Upload upload, Exchange exchange, Asker asker) {
      this.upload = upload;
      this.exchange = exchange;
      this.asker = asker;
      this.askedAtNanos = beat.cameAtNanos();
    }

    void resume(Step step) {
      unjudgedBytes -= waitingBytes;
      if (exchange.isOver() || exchange.reply() != null) return;
      try {
        step.run();
      } catch (Refusal refusal) {
        replies.countRefused(refusal);
        send(HttpReply.of(refusal));
      }
      beat.wake();
    }

    List<Draft> parse() throws Refusal {
      Grant grant = upload.grant();
      PublishBody body = upload.parse(names);
      var named = new ArrayList<Topic>(body.drafts().size());
      var drafts = new ArrayList<Draft>(body.drafts().size());
      Region judged = null;
      for (Draft draft : body.drafts()) {
        if (!draft.topic().home().equals(judged)) revoked.checkWriter(grant, draft.topic().home());
        judged = draft.topic().home();
        if (!grant.mayPublish(draft.topic())) {
          String advice = "the token's publish patterns do not cover " + draft.topic();
          throw new Refusal(ErrorCode.FORBIDDEN, advice);
        }
        if (!draft.writer().isNone() && !grant.maySkipNumbers(draft.topic())) {
          String advice = "to name a writer, the token's reset grant must cover " + draft.topic();
          throw new Refusal(ErrorCode.FORBIDDEN, advice);
        }
        boolean maySkip = draft.isReset() && grant.maySkipNumbers(draft.topic());
        drafts.add(maySkip ? draft.allowedToSkip() : draft);
        named.add(draft.topic());
      }
      bill = new PublishBill(drafts, grant.limits(), admission);
      topics = named;
      isArray = body.isArray();
      return drafts;
    }

    @Override
    public List<Draft> drafts() {
      try {
        if (!asker.hasLeft()) return parse();
        refuse();
      } catch (Refusal refusal) {
        replies.countRefused(refusal);
        send(HttpReply.of(refusal));
      }
      return List.of();
    }

    @Override
    public void answer(List<Outcome> outcomes) {
      admission.meters.acknowledgement.add(System.nanoTime() - askedAtNanos, outcomes.size());
      if (bill != null) bill.settle(topics, outcomes);
      send(replies.of(topics, isArray, outcomes));
    }

    @Override
    public void refuse() {
      var opening = requireNonNull(upload.opening(homes));
      upload.discard();
      send(refusalOf(opening));
    }

    private void send(HttpReply reply) {
      if (reply.isOverloaded()) slowDown(asker, upload.length(), askedAtNanos);
      asker.answer(exchange, reply);
    }
  }
}
