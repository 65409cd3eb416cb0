package lantern.edge.revocation;

import lantern.base.admission.LevelQuestion;
import lantern.base.admission.Outcome;
import lantern.base.cluster.FeatureLevel;
import lantern.base.cluster.Region;

/** Finds out whether a home lacks its whole mark only because an upgrade is unfinished. */
final class CopyingLevel {
  private final LevelQuestion question;
  private final Revocations all;
  private boolean isAsking;
  private boolean isInForce;

  CopyingLevel(Region own, Revocations all) {
    this.question = new LevelQuestion(own);
    this.all = all;
  }

  /** Does nothing while a question is under way, or once the level is known to be in force. */
  void ask(Runnable ifBelow) {
    if (isAsking || isInForce) return;
    isAsking = true;
    all.publisher.publish(
        question.drafts(),
        all.nowNanos(),
        told -> all.heads.post(() -> take(told.getFirst(), ifBelow)));
  }

  private void take(Outcome answer, Runnable ifBelow) {
    isAsking = false;
    if (!(LevelQuestion.levelIn(answer).orElse(null) instanceof FeatureLevel level)) return;
    isInForce = !level.isBelow(FeatureLevel.RELEASE_0_7);
    if (!isInForce) ifBelow.run();
  }
}
