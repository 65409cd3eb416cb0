package lantern.replication.copying;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import lantern.base.admission.Draft;
import lantern.base.admission.Outcome;
import lantern.base.admission.PublishService;
import lantern.base.cluster.Region;
import lantern.base.revoked.HeadRaiser;
import lantern.base.revoked.HomeHistory;
import lantern.base.revoked.RegisterPage;
import lantern.base.revoked.Revocation;
import lantern.base.topic.Epoch;
import org.jspecify.annotations.Nullable;

/** Reads one home's register, a page at a time, and stores each revocation in this home. */
final class RegisterCopy {
  private final Region donor;
  private final HomeHistory own;
  private final PublishService publisher;
  private final LongSupplier clockNanos;

  /** Of the donor's register. Another epoch may have other rows under the same numbers. */
  private Epoch epoch = Epoch.NONE;

  private long copiedThrough;
  private @Nullable RegisterPage end;
  private boolean isBusy;
  private boolean hasMore = true;
  private long askedNanos;
  private long answeredNanos;

  RegisterCopy(Region donor, HomeHistory own, PublishService publisher, LongSupplier clockNanos) {
    this.donor = donor;
    this.own = own;
    this.publisher = publisher;
    this.clockNanos = clockNanos;
    this.answeredNanos = clockNanos.getAsLong();
  }

  /** The donor's last page, if that was its latest answer and all has been stored here. */
  Optional<RegisterPage> end() {
    return Optional.ofNullable(end);
  }

  long silentNanos() {
    return clockNanos.getAsLong() - answeredNanos;
  }

  /**
   * @param restNanos between two questions, if the first brought nothing more or failed
   */
  void advance(long restNanos) {
    if (isBusy || (!hasMore && clockNanos.getAsLong() - askedNanos < restNanos)) return;
    isBusy = true;
    askedNanos = clockNanos.getAsLong();
    int rows = epoch.equals(Epoch.NONE) ? 0 : RegisterPage.MAX_ROWS;
    ask(
        new RegisterPage.Wanted(copiedThrough, rows).questionTo(donor),
        answer -> {
          end = null;
          RegisterPage.in(answer).ifPresentOrElse(this::take, () -> finish(false));
        });
  }

  private void take(RegisterPage page) {
    answeredNanos = clockNanos.getAsLong();
    if (!page.epoch().equals(epoch)) {
      resume(page.epoch());
    } else if (page.through() <= copiedThrough) {
      noteStored(page);
    } else {
      Revocation.storeAll(
          page.revocations(), own.home(), publisher, answeredNanos, ifStored(() -> record(page)));
    }
  }

  /** An earlier leader may have copied some of it. */
  private void resume(Epoch itsEpoch) {
    ask(
        List.of(Draft.question(own.copiedFrom(donor, itsEpoch))),
        answer -> {
          if (answer instanceof Outcome.WrongSeq(long head)) {
            epoch = itsEpoch;
            copiedThrough = head;
          }
          finish(answer instanceof Outcome.WrongSeq);
        });
  }

  private void record(RegisterPage page) {
    HeadRaiser.raise(
        Map.of(own.copiedFrom(donor, epoch), page.through()),
        publisher,
        clockNanos.getAsLong(),
        ifStored(() -> noteStored(page)));
  }

  private void noteStored(RegisterPage page) {
    copiedThrough = page.through();
    if (copiedThrough == page.last()) end = page;
    finish(end == null);
  }

  private Consumer<Optional<Outcome>> ifStored(Runnable next) {
    return failure -> failure.ifPresentOrElse(_ -> finish(false), next);
  }

  private void finish(boolean goesOnAtOnce) {
    isBusy = false;
    hasMore = goesOnAtOnce;
  }

  private void ask(List<Draft> question, Consumer<Outcome> then) {
    publisher.publish(question, clockNanos.getAsLong(), told -> then.accept(told.getFirst()));
  }
}
