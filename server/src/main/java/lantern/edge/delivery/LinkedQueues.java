package lantern.edge.delivery;

import java.util.Arrays;
import java.util.function.Consumer;

/**
 * Many short queues in one pair of arrays. Each is a ring of links, known by its last link's index.
 *
 * <p>Linking the members themselves would store references into old objects all over the heap, and
 * the collector rescans the surroundings of each such store. Here they fall close together.
 */
final class LinkedQueues<T> {
  static final int EMPTY = -1;

  private Object[] members = new Object[64];
  private int[] next = new int[64];

  /** Links from here on have never been used. */
  private int fresh;

  /** The top of a stack of links that have been given back. */
  private int spare = EMPTY;

  /** Returns what the chain is known by now. */
  int addLast(int chain, T member) {
    int link = takeLink();
    members[link] = member;
    if (chain == EMPTY) {
      next[link] = link;
    } else {
      next[link] = next[chain];
      next[chain] = link;
    }
    return link;
  }

  T first(int chain) {
    return memberAt(next[chain]);
  }

  /** Returns what the chain is known by now. */
  int removeFirst(int chain) {
    int link = next[chain];
    next[chain] = next[link];
    members[link] = null;
    next[link] = spare;
    spare = link;
    return link == chain ? EMPTY : chain;
  }

  /** The action must not change the chain. */
  void forEach(int chain, Consumer<T> action) {
    if (chain == EMPTY) return;
    for (int link = next[chain]; link != chain; link = next[link]) action.accept(memberAt(link));
    action.accept(memberAt(chain));
  }

  @SuppressWarnings("unchecked") // Only addLast stores members.
  private T memberAt(int link) {
    return (T) members[link];
  }

  private int takeLink() {
    if (spare != EMPTY) {
      int link = spare;
      spare = next[link];
      return link;
    }
    if (fresh == next.length) {
      members = Arrays.copyOf(members, 2 * fresh);
      next = Arrays.copyOf(next, 2 * fresh);
    }
    return fresh++;
  }
}
