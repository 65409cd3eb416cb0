package lantern.publish;

import static lantern.cluster.Invariants.check;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import lantern.cluster.LaneId;
import lantern.cluster.Topology;

/**
 * Splits a client's drafts into parcels, and puts their answers back in the client's order. Each
 * lane has its own, and so has a project with a large part of the request: a flood is then charged
 * under its own name, and the events that came with it do not share its fate.
 */
final class Request {
  /** A project with over one in this many of a request's bytes travels apart. */
  private static final int LARGE_PART = 4;

  /** The project is empty for those that travel together. */
  private record Key(LaneId lane, String project) {}

  /** One parcel's drafts, and their places in the request. */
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
   * @param send takes one parcel's drafts, and where to answer them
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
    var apart = Draft.bytesByProject(drafts);
    long total = apart.values().stream().mapToLong(Long::longValue).sum();
    apart.values().removeIf(bytes -> bytes * LARGE_PART <= total);
    var parts = new LinkedHashMap<Key, Part>();
    for (int i = 0; i < drafts.size(); i++) {
      var draft = drafts.get(i);
      String project = draft.topic().project();
      var key = new Key(draft.topic().lane(topology), apart.containsKey(project) ? project : "");
      parts.computeIfAbsent(key, _ -> new Part()).add(draft, i);
    }
    var request = new Request(drafts.size(), caller);
    for (var part : parts.values()) {
      send.accept(part.drafts, outcomes -> request.fill(part, outcomes));
    }
  }

  private void fill(Part part, List<Outcome> answers) {
    for (int i = 0; i < answers.size(); i++) outcomes[part.places[i]] = answers.get(i);
    unanswered -= answers.size();
    check(unanswered >= 0, "each draft is answered once");
    if (unanswered == 0) caller.accept(Arrays.asList(outcomes));
  }
}
