package lantern.sim;

import lantern.base.topic.Cursor;
import lantern.edge.delivery.Frame;

/** Holds what a watcher is sent against the true history. */
final class ValueJudge {
  private ValueJudge() {}

  /**
   * @param held null if it has been sent nothing yet
   */
  static void check(Judge judge, Cursor held, Frame.Latest sent) {
    if (judge.historyIsLost) return;
    var topic = sent.topic();
    var at = sent.at();
    Judge.require(
        held == null
            || (held.epoch().equals(at.epoch())
                ? at.seq() > held.seq()
                : !judge.isEarlier(topic, at.epoch(), held.epoch())),
        "a watcher's numbers only rise");
    var truth = judge.truth(topic, at.epoch());
    if (sent instanceof Frame.NoValue none && none.reason() == Frame.Absence.EXPIRED) {
      Judge.require(
          !truth.event(topic, at.seq()).data().startsWith(Author.KEPT),
          "a watcher gets a kept value after it has expired");
    }
    switch (sent) {
      case Frame.Value value ->
          Judge.require(
              truth.event(topic, at.seq()).data().equals(Batches.name(value.data())),
              "a watcher gets the event that has that number");
      case Frame.NoValue none ->
          Judge.require(
              switch (none.reason()) {
                case UNUSED -> at.seq() == 0;
                case EXPIRED -> truth.mayBeRefused(topic, at.seq());
                case REQUESTED -> truth.lastReset(topic, at.seq()) == at.seq();
              },
              "a watcher is told of no value only for the reason given");
    }
  }
}
