package lantern.base.admission;

import static lantern.base.cluster.Invariants.check;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import lantern.base.topic.Topic;

/**
 * Splits a client's drafts into parts, and puts their answers back in the client's order. Each lane
 * or home has its own, and so has a project with a large part of the request: a flood is then
 * charged under its own name, and the events that came with it do not share its fate.
 */
public final class SplitRequest {
  /** The project is empty for those that travel together. */
  private record Key(Object place, String project) {}

  /** One part's drafts, and their places in the request. */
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

  private SplitRequest(int drafts, Consumer<List<Outcome>> caller) {
    this.outcomes = new Outcome[drafts];
    this.caller = caller;
    this.unanswered = drafts;
  }

  /**
   * @param placeOf gives a topic's lane, or its home
   * @param send takes one part's drafts, and where to answer them
   */
  public static void split(
      List<Draft> drafts,
      Function<Topic, ?> placeOf,
      Consumer<List<Outcome>> caller,
      BiConsumer<List<Draft>, Consumer<List<Outcome>>> send) {
    if (drafts.size() == 1) {
      send.accept(drafts, caller);
      return;
    }
    var apart = Draft.bytesByProject(drafts);
    long total = apart.values().stream().mapToLong(Long::longValue).sum();
    apart.values().removeIf(bytes -> bytes * Party.LARGE_PART <= total);
    var parts = new LinkedHashMap<Key, Part>();
    for (int i = 0; i < drafts.size(); i++) {
      var draft = drafts.get(i);
      String project = draft.topic().project();
      var key = new Key(placeOf.apply(draft.topic()), apart.containsKey(project) ? project : "");
      parts.computeIfAbsent(key, _ -> new Part()).add(draft, i);
    }
    if (parts.size() == 1) {
      send.accept(drafts, caller);
      return;
    }
    var request = new SplitRequest(drafts.size(), caller);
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
