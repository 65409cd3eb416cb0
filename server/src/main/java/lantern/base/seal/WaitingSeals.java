package lantern.base.seal;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;

/**
 * The seals that a process has been shown and has yet to see cleared. Any of them may be the only
 * evidence of a rollback, so each stays until it is removed. Holders take turns, so that one who
 * brings many forgeries keeps no witness out.
 */
final class WaitingSeals {
  /** Each of them has a place for one seal. */
  static final int MAX_HOLDERS = 1024;

  /** For all holders' further seals together. */
  private static final int SHARED_PLACES = 1024;

  private static final int MAX_OF_ONE_HOLDER = 128;

  /** At least 2 s. A seal whose entry lies in a damaged segment may never get its verdict. */
  private static final int MAX_QUESTIONS_IN_A_ROW = 20;

  private final SequencedMap<Object, List<Seal>> byHolder = new LinkedHashMap<>();
  private final Map<Seal, Object> holders = new HashMap<>();
  private final Map<Seal, Integer> questions = new HashMap<>();

  /** Past a limit it does nothing. The holder is then given no new seal, and keeps this one. */
  void add(Seal seal, Object holder) {
    if (holders.containsKey(seal) || !hasRoomFor(holder)) return;
    holders.put(seal, holder);
    byHolder.computeIfAbsent(holder, _ -> new ArrayList<>(1)).add(seal);
  }

  boolean isEmpty() {
    return holders.isEmpty();
  }

  private boolean hasRoomFor(Object holder) {
    var own = byHolder.get(holder);
    return own == null
        ? byHolder.size() < MAX_HOLDERS
        : own.size() < MAX_OF_ONE_HOLDER && holders.size() - byHolder.size() < SHARED_PLACES;
  }

  /** Each holder's oldest, then each one's second, and so on. */
  List<Seal> first(int count) {
    var first = new ArrayList<Seal>();
    for (int round = 0; first.size() < holders.size(); round++) {
      for (var own : byHolder.values()) {
        if (first.size() == count) return first;
        if (round < own.size()) first.add(own.get(round));
      }
    }
    return first;
  }

  /** One that has long been asked about in vain goes to the back. */
  void noteAsked(Seal seal) {
    if (questions.merge(seal, 1, Integer::sum) < MAX_QUESTIONS_IN_A_ROW) return;
    var holder = requireNonNull(holders.get(seal));
    remove(seal);
    add(seal, holder);
  }

  /** Its holder has had a turn, and goes to the back. */
  void remove(Seal seal) {
    var holder = requireNonNull(holders.remove(seal));
    var own = requireNonNull(byHolder.remove(holder));
    own.remove(seal);
    questions.remove(seal);
    if (!own.isEmpty()) byHolder.put(holder, own);
  }
}
