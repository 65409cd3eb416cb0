package lantern.sim;

import lantern.base.topic.Cursor;
import lantern.edge.delivery.DeltaReader;
import lantern.edge.delivery.Frame;

/** Holds what a watcher is sent against the true history. */
final class ValueJudge {
  private ValueJudge() {}

  /**
   * Returns the value that the watcher now shows.
   *
   * @param shown null unless this watch's last frame was a value
   */
  static byte[] rebuild(Judge judge, Cursor held, byte[] shown, Frame.Delta sent) {
    var at = sent.at();
    Judge.require(
        shown != null && held.equals(new Cursor(at.epoch(), sent.baseSeq())),
        "a delta starts from the value that its watch last sent");
    Judge.require(at.seq() > held.seq(), "a watcher's numbers only rise");
    byte[] data = DeltaReader.apply(shown, sent.text()).orElse(null);
    Judge.require(
        data != null
            && (judge.historyIsLost
                || judge
                    .truth(sent.topic(), at.epoch())
                    .event(sent.topic(), at.seq())
                    .data()
                    .equals(Batches.name(data))),
        "a delta rebuilds the event that has that number");
    return data;
  }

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
