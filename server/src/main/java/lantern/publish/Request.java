package lantern.publish;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import lantern.cluster.LaneId;
import lantern.cluster.Topology;

/** Splits a client's drafts by lane, and puts the lanes' answers back in the client's order. */
final class Request {
  /** One lane's drafts, and their places in the request. */
  private static final class Part {
    final List<Draft> drafts = new ArrayList<>();
    int[] places = new int[8];

    void add(Draft draft, int place) {
      if (drafts.size() == places.length) places = Arrays.copyOf(places, 4 * places.length);
      places[drafts.size()] = place;
      drafts.add(draft);
    }
  }

  private final Outcome[] outcomes;
  private final Consumer<List<Outcome>> caller;
  private int unanswered;

  private Request(int drafts, Consumer<List<Outcome>> caller) {
    this.outcomes = new Outcome[drafts];
    this.caller = caller;
    this.unanswered = drafts;
  }

  /**
   * @param send takes one lane's drafts, and where to answer them
   */
  static void split(
      List<Draft> drafts,
      Topology topology,
      Consumer<List<Outcome>> caller,
      BiConsumer<List<Draft>, Consumer<List<Outcome>>> send) {
    if (drafts.size() == 1) {
      send.accept(drafts, caller);
      return;
    }
    var byLane = new LinkedHashMap<LaneId, Part>();
    for (int i = 0; i < drafts.size(); i++) {
      var draft = drafts.get(i);
      byLane.computeIfAbsent(draft.topic().lane(topology), _ -> new Part()).add(draft, i);
    }
    var request = new Request(drafts.size(), caller);
    for (var part : byLane.values()) {
      send.accept(part.drafts, outcomes -> request.fill(part, outcomes));
    }
  }

  private void fill(Part part, List<Outcome> answers) {
    for (int i = 0; i < answers.size(); i++) outcomes[part.places[i]] = answers.get(i);
    unanswered -= answers.size();
    if (unanswered == 0) caller.accept(Arrays.asList(outcomes));
  }
}
